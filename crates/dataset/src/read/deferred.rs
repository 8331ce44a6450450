//! Lets the readers of a checkpoint divide the work of building its deferred directories.
//!
//! A reader builds a shard when it first needs it, and stores it in the run's latest state, as a cache that the next
//! commit removes. All builds of a shard are equivalent, so no reader waits for another. `journal/bugs/checkpoints/index-shard-claims.md`
//! has the costs.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Container, Epoch, Error, Object, ReadPosition, Result};
use epochstore_protocol::draw_random_id;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::DirectoryReader;
use crate::format::{
    INDEX_DKEY_PREFIX, IndexShard, ManifestStream, compress_record, decompress_record, get_index_akey,
    open_attempt_object, open_index_object,
};
use crate::names::AttemptId;
use crate::write::{build_index_shard, write_streams};

/// A get does not wait longer than this for a pool that refuses writes.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// A builder checks at this interval whether another reader has stored the shard.
const POLL_INTERVAL: Duration = Duration::from_millis(400);
/// A reader stops looking for a missing shard after it has found this many stored ones.
const PROBE_COUNT_MAX: u32 = 8;
/// A shard has one copy per this many pages of the stream table, which is 1,024 streams.
const TABLE_PAGES_PER_COPY: usize = 4;
const COPY_COUNT_MAX: usize = 64;
/// The dkey of the markers that precede the first page of each checkpoint's shards.
const MARKER_DKEY: &[u8] = b"started";
/// The prefix of a value that a builder replaces before it stores the shard. Only its epoch matters.
const VERSION_DKEY_PREFIX: &[u8] = b"c";

/// A shard, with the contents of its page streams unless they are stored.
pub(super) type AcquiredShard = (IndexShard, Vec<Bytes>);

/// The stored shards of one checkpoint.
pub(super) struct ShardStore<'a> {
    reader: &'a DirectoryReader,
    /// Cleared by the first write that fails.
    is_writable: &'a AtomicBool,
    object: Object,
    akey: [u8; 8],
}

/// Removes the shards of all the run's checkpoints, if that of `attempt` has any.
pub(crate) async fn remove_deferred_index(container: &Container, attempt: AttemptId) -> Result<()> {
    let (object, akey) = (open_index_object(container), get_index_akey(&open_attempt_object(container, attempt)));
    if object.get(MARKER_DKEY, &akey, &ReadPosition::Latest).await?.value.is_some() {
        object.punch_all().await?;
    }
    Ok(())
}

impl<'a> ShardStore<'a> {
    pub(super) fn new(reader: &'a DirectoryReader, is_writable: &'a AtomicBool) -> Self {
        Self {
            reader,
            is_writable,
            object: open_index_object(reader.object.get_container()),
            akey: get_index_akey(&reader.object),
        }
    }

    /// Loads or builds `shard`. It ignores a stored one whose first name is `unreadable_name`.
    pub(super) async fn acquire_shard(&self, shard: u32, unreadable_name: Option<u64>) -> Result<AcquiredShard> {
        match self.find_stored_shard(shard, unreadable_name).await {
            Ok(Some(stored)) => return Ok(stored),
            Ok(None) => {}
            Err(error) => {
                tracing::debug!(shard, %error, "building an index shard without storing it");
                return Box::pin(build_index_shard(self.reader, shard)).await;
            }
        }
        // The ranks of a restart need the same shards in the same order, and would otherwise each build all of them.
        if self.reader.has_missed_shard.swap(true, Ordering::Relaxed) && self.is_writable.load(Ordering::Relaxed) {
            if let Err(error) = self.build_random_shard(shard).await {
                tracing::debug!(%error, "building an index shard for other readers failed");
            }
            if let Ok(Some(stored)) = self.find_stored_shard(shard, unreadable_name).await {
                return Ok(stored);
            }
        }
        self.build_shard(shard, unreadable_name).await
    }

    async fn find_stored_shard(&self, shard: u32, unreadable_name: Option<u64>) -> Result<Option<AcquiredShard>> {
        let stored = self.load_copy(shard).await?.filter(|stored| Some(stored.first_name) != unreadable_name);
        Ok(stored.map(|stored| (stored, Vec::new())))
    }

    /// Builds a shard other than `excluded_shard` that no reader has begun to store, if it finds one.
    async fn build_random_shard(&self, excluded_shard: u32) -> Result<()> {
        let shard_count = self.reader.manifest.index_shards.len() as u32;
        for _ in 0..PROBE_COUNT_MAX.min(shard_count) {
            let shard = draw_random_id()? as u32 % shard_count;
            if shard != excluded_shard && self.load_version(shard).await?.is_none() {
                return self.build_shard(shard, None).await.map(drop);
            }
        }
        Ok(())
    }

    /// Builds `shard` and tries to store it, unless another reader stores it first.
    async fn build_shard(&self, shard: u32, unreadable_name: Option<u64>) -> Result<AcquiredShard> {
        let version = self.load_version(shard).await;
        let poll_copies = async {
            loop {
                sleep(POLL_INTERVAL).await;
                if let Ok(Some(stored)) = self.find_stored_shard(shard, unreadable_name).await {
                    return stored;
                }
            }
        };
        let built = tokio::select! {
            biased;
            result = Box::pin(build_index_shard(self.reader, shard)) => result?,
            stored = poll_copies => return Ok(stored),
        };
        let Ok(version) = version else { return Ok(built) };
        if let Ok(Some(stored)) = self.find_stored_shard(shard, unreadable_name).await {
            return Ok(stored);
        }
        if self.is_writable.load(Ordering::Relaxed) {
            match self.store_shard(shard, version, &built).await {
                Ok(()) => return Ok((built.0, Vec::new())),
                Err(Error::ConditionFailed(_)) => {}
                Err(error) => {
                    tracing::info!(shard, %error, "an index shard was not stored");
                    self.is_writable.store(false, Ordering::Relaxed);
                }
            }
        }
        Ok(built)
    }

    /// Of the builders that have started at one `version`, all but the first fail with [`Error::ConditionFailed`].
    async fn store_shard(
        &self,
        shard: u32,
        version: Option<Epoch>,
        (built, page_streams): &AcquiredShard,
    ) -> Result<()> {
        timeout(FIRST_WRITE_TIMEOUT, self.object.put_if(&build_version_dkey(shard), &self.akey, version, vec![0]))
            .await
            .map_err(|_| Error::Unavailable(format!("the pool accepted no write within {FIRST_WRITE_TIMEOUT:?}")))??;
        self.object.put(MARKER_DKEY, &self.akey, vec![0]).await?;
        let streams = (0..).map(|index| ManifestStream::Pages(index).open_at(&self.object, built.first_name));
        write_streams(streams.zip(page_streams.iter().cloned()).collect()).await?;
        let record = Bytes::from(compress_record(built));
        let dkeys = Vec::from_iter((0..self.count_copies()).map(|copy| build_copy_dkey(shard, copy)));
        try_join_all(Vec::from_iter(dkeys.iter().map(|dkey| self.object.put(dkey, &self.akey, record.clone()))))
            .await
            .map(drop)
    }

    /// Reads a random copy.
    async fn load_copy(&self, shard: u32) -> Result<Option<IndexShard>> {
        let dkey = build_copy_dkey(shard, draw_random_id()? as u32 % self.count_copies());
        let stored = self.object.get(&dkey, &self.akey, &ReadPosition::Latest).await?.value;
        stored.map(|stored| decompress_record(&stored.value)).transpose()
    }

    fn count_copies(&self) -> u32 {
        (self.reader.manifest.stream_table.len() / TABLE_PAGES_PER_COPY).clamp(1, COPY_COUNT_MAX) as u32
    }

    async fn load_version(&self, shard: u32) -> Result<Option<Epoch>> {
        let stored = self.object.get(&build_version_dkey(shard), &self.akey, &ReadPosition::Latest).await?.value;
        Ok(stored.map(|stored| stored.epoch))
    }
}

fn build_version_dkey(shard: u32) -> Vec<u8> {
    [VERSION_DKEY_PREFIX, &shard.to_be_bytes()].concat()
}

fn build_copy_dkey(shard: u32, copy: u32) -> Vec<u8> {
    [INDEX_DKEY_PREFIX, &shard.to_be_bytes(), &copy.to_be_bytes()].concat()
}
