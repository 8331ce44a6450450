//! Keeps decoded blocks for gets that each select a small part of them, as in a loop over levels.
//!
//! The blocks of a group are admitted only from its second such read on, so a restart, which reads each group once, stores
//! none. `journal/stream-format.md` has the measurements.

use std::sync::Arc;

use epochstore_client::{MemoryAccount, MemoryCharge, MemoryUse, Pool, StreamId};

use super::cache::{CacheScope, LoadCache};

/// A stream, and the stored address of one of its groups or blocks.
pub(super) type StoredAddress = (StreamId, u64);

/// The decoded blocks of one checkpoint. Those of a connection's checkpoints share one budget.
pub(super) struct DecodedBlockCache {
    read_groups: LoadCache<StoredAddress, ()>,
    blocks: LoadCache<StoredAddress, Arc<DecodedBlock>>,
    account: Arc<MemoryAccount>,
}

pub(super) struct DecodedBlock {
    pub(super) bytes: Box<[u8]>,
    _charge: MemoryCharge,
}

impl DecodedBlockCache {
    pub(super) fn new(pool: &Pool) -> Self {
        let scope = CacheScope::for_decoded_blocks(pool);
        let account = MemoryAccount::new(MemoryUse::ReadAhead, 0);
        Self { read_groups: LoadCache::new(&scope), blocks: LoadCache::new(&scope), account }
    }

    /// Records a read of a small part of `group`, and returns whether an earlier one is known.
    pub(super) fn record_group_read(&self, group: StoredAddress) -> bool {
        let is_repeated = self.read_groups.get(&group).is_some();
        if !is_repeated {
            self.read_groups.insert(group, (), 0);
        }
        is_repeated
    }

    pub(super) fn get_block(&self, block: StoredAddress) -> Option<Arc<DecodedBlock>> {
        self.blocks.get(&block)
    }

    /// Stores a copy of `bytes`, unless the memory bound of the process has no room for it.
    pub(super) fn insert_block(&self, block: StoredAddress, bytes: &[u8]) {
        if let Some(charge) = self.account.try_charge_bytes(bytes.len()) {
            self.blocks.insert(block, Arc::new(DecodedBlock { bytes: bytes.into(), _charge: charge }), bytes.len());
        }
    }
}
