//! The record of the one mount that may grant locks. See `journal/bugs/mount/local-locks-on-two-mounts.md`.

use epochstore_client::{Epoch, Versioned};
use serde::{Deserialize, Serialize};

use crate::format::{Key, decode_value};
use crate::{FileSystem, Node, Result};

/// Its holder puts it again periodically.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockLease {
    /// Identifies the holder. That of each successor is higher.
    pub acquisition_time: Epoch,
    /// Whether the holder has exited.
    pub is_released: bool,
}

impl FileSystem {
    /// Returns the lease with the epoch of its last put.
    pub async fn read_lock_lease(&self) -> Result<Option<Versioned<LockLease>>> {
        let Some(stored) = self.read_values(&[build_lease_key()]).await?.value.remove(0) else { return Ok(None) };
        Ok(Some(Versioned { epoch: stored.epoch, value: decode_value(&stored.value)? }))
    }

    /// Stores `lease` if the last put was at `expected_epoch`.
    pub async fn put_lock_lease(&self, expected_epoch: Option<Epoch>, lease: LockLease) -> Result<()> {
        let mut transaction = self.begin_transaction()?;
        transaction.require_value(&build_lease_key(), expected_epoch)?;
        transaction.put_value(&build_lease_key(), &lease)?;
        transaction.commit().await.map(drop)
    }
}

fn build_lease_key() -> Key {
    Node::ROOT.get_shard(0).build_key(b"\0l")
}
