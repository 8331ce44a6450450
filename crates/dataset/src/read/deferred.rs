//! Lets the readers of a checkpoint divide the work of building its deferred directories.
//!
//! A reader builds a shard when it first needs it, and stores it in the run's latest state, as a cache that the next
//! commit removes. Meanwhile it renews a *claim*, which tells other readers to build other shards first. A claim protects
//! nothing: all builds of a shard are equivalent, and every failure here only makes a reader build the shard itself.
//! `journal/index-shards.md` has the measurements.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Container, Epoch, Error, Object, ReadPosition, Result};
use epochstore_protocol::{Backoff, draw_random_id};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use super::DirectoryReader;
use crate::format::{
    INDEX_DKEY_PREFIX, IndexShard, ManifestStream, compress_record, decompress_record, get_index_akey,
    open_attempt_object, open_index_object,
};
use crate::names::AttemptId;
use crate::write::{build_index_shard, write_streams};

/// A builder that is paused or killed delays the other readers by at most this.
const CLAIM_LIFETIME: Duration = Duration::from_millis(1500);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(400);
/// A builder that takes longer is probably cut off from some servers, so it lets its claim expire.
const RENEWAL_DURATION_MAX: Duration = Duration::from_secs(20);
/// After a failure that all builders would share, readers ignore claims for this long, instead of failing one at a time.
const FAILURE_LIFETIME: Duration = Duration::from_secs(30);
/// A reader ignores claims after this long, in case their holders keep failing for another reason.
const WAIT_DURATION_MAX: Duration = Duration::from_secs(90);
/// A get does not wait longer than this for a pool that refuses writes.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_DELAY_MIN: Duration = Duration::from_millis(20);
const POLL_DELAY_MAX: Duration = Duration::from_millis(400);
/// A reader stops looking for an unclaimed shard after it has found this many claimed ones in a row.
const PROBE_COUNT_MAX: u32 = 8;
/// A shard has one copy per this many pages of the stream table, which is 1,024 streams.
const TABLE_PAGES_PER_COPY: usize = 4;
const COPY_COUNT_MAX: usize = 64;
/// The dkey of the markers that precede the first page of each checkpoint's shards.
const MARKER_DKEY: &[u8] = b"started";
const CLAIM_DKEY_PREFIX: &[u8] = b"c";
/// The values of a claim.
const BUILDING: &[u8] = b"building";
const FAILED: &[u8] = b"failed";

/// A shard, with the contents of its page streams unless they are stored.
pub(super) type AcquiredShard = (IndexShard, Vec<Bytes>);

/// The stored shards and the claims of one checkpoint.
pub(super) struct ShardStore<'a> {
    reader: &'a DirectoryReader,
    /// Cleared by the first write that fails.
    is_writable: &'a AtomicBool,
    object: Object,
    akey: [u8; 8],
}

enum Claim {
    /// Has the epoch of the expired claim, if there is one.
    Available(Option<Epoch>),
    Held {
        remaining_lifetime: Duration,
    },
    Failed,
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
        match self.load_or_claim(shard, unreadable_name).await {
            Ok(Some(stored)) => Ok((stored, Vec::new())),
            Ok(None) => self.build_claimed_shard(shard).await,
            Err(error) => {
                tracing::debug!(shard, %error, "building an index shard without storing it");
                Box::pin(build_index_shard(self.reader, shard)).await
            }
        }
    }

    /// Returns `None` once this reader has the claim. While another has it, this one builds unclaimed shards.
    async fn load_or_claim(&self, shard: u32, unreadable_name: Option<u64>) -> Result<Option<IndexShard>> {
        let (mut backoff, mut expiry_time) = (Backoff::new(POLL_DELAY_MIN, POLL_DELAY_MAX), Instant::now());
        let (shard_count, mut probe_count) = (self.reader.manifest.index_shards.len() as u32, 0);
        let (mut other_shard, start_time) = (draw_random_id()? as u32 % shard_count, Instant::now());
        while start_time.elapsed() < WAIT_DURATION_MAX {
            if let Some(stored) =
                self.load_copy(shard).await?.filter(|stored| Some(stored.first_name) != unreadable_name)
            {
                return Ok(Some(stored));
            }
            if Instant::now() >= expiry_time {
                match self.load_claim(shard).await? {
                    Claim::Available(epoch) if self.try_claim(shard, epoch).await? => return Ok(None),
                    Claim::Available(_) => expiry_time = Instant::now() + CLAIM_LIFETIME,
                    Claim::Held { remaining_lifetime } => expiry_time = Instant::now() + remaining_lifetime,
                    Claim::Failed => return Err(Error::Unavailable("another reader has failed to store it".into())),
                }
            }
            if probe_count < PROBE_COUNT_MAX.min(shard_count) && self.is_writable.load(Ordering::Relaxed) {
                (other_shard, probe_count) = ((other_shard + 1) % shard_count, probe_count + 1);
                // A shard with an expired claim is usually complete.
                if let Claim::Available(None) = self.load_claim(other_shard).await?
                    && let Ok(true) = self.try_claim(other_shard, None).await
                {
                    self.build_claimed_shard(other_shard).await?;
                    probe_count = 0;
                    continue;
                }
            }
            sleep(backoff.take_delay(draw_random_id()?)).await;
        }
        Err(Error::Unavailable(format!("no other reader has stored it within {WAIT_DURATION_MAX:?}")))
    }

    async fn build_claimed_shard(&self, shard: u32) -> Result<AcquiredShard> {
        let build_and_store = async {
            let (built, page_streams) = Box::pin(build_index_shard(self.reader, shard)).await?;
            let result = self.store_shard(shard, &built, &page_streams).await;
            Ok(((built, page_streams), result))
        };
        let result: Result<_> = tokio::select! {
            biased;
            never = self.renew_claim(shard) => match never {},
            result = build_and_store => result,
        };
        let (unstored, error) = match result {
            Ok(((stored, _), Ok(()))) => return Ok((stored, Vec::new())),
            Ok((unstored, Err(error))) => (Some(unstored), error),
            Err(error) => (None, error),
        };
        tracing::info!(shard, %error, "an index shard was not stored");
        if is_failure_shared(&error) {
            let _ = timeout(CLAIM_LIFETIME, self.object.put(&build_claim_dkey(shard), &self.akey, FAILED)).await;
        }
        self.is_writable.fetch_and(unstored.is_none(), Ordering::Relaxed);
        unstored.ok_or(error)
    }

    async fn store_shard(&self, shard: u32, built: &IndexShard, page_streams: &[Bytes]) -> Result<()> {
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

    async fn load_claim(&self, shard: u32) -> Result<Claim> {
        let Some(claim) = self.object.get(&build_claim_dkey(shard), &self.akey, &ReadPosition::Latest).await?.value
        else {
            return Ok(Claim::Available(None));
        };
        // The absolute difference lets a claim expire even if its epoch is far ahead of the pool time.
        let pool_time = self.object.get_container().get_pool().get_session().get_clock().to_unix_time();
        let age = pool_time.abs_diff(claim.epoch.to_unix_time());
        Ok(match CLAIM_LIFETIME.checked_sub(age) {
            _ if claim.value == FAILED && age < FAILURE_LIFETIME => Claim::Failed,
            Some(remaining_lifetime) => Claim::Held { remaining_lifetime },
            None => Claim::Available(Some(claim.epoch)),
        })
    }

    /// Returns false if another reader has replaced the claim at `expected_epoch`.
    async fn try_claim(&self, shard: u32, expected_epoch: Option<Epoch>) -> Result<bool> {
        if !self.is_writable.load(Ordering::Relaxed) {
            return Err(Error::Unavailable("an earlier write has failed".into()));
        }
        let dkey = build_claim_dkey(shard);
        let error = match timeout(CLAIM_TIMEOUT, self.object.put_if(&dkey, &self.akey, expected_epoch, BUILDING)).await
        {
            Ok(Ok(_)) => return Ok(true),
            Ok(Err(Error::ConditionFailed(_))) => return Ok(false),
            Ok(Err(error)) => error,
            Err(_) => Error::Unavailable(format!("the pool accepted no write within {CLAIM_TIMEOUT:?}")),
        };
        self.is_writable.store(false, Ordering::Relaxed);
        // Under overload many claims time out, and all their readers would otherwise build the shard.
        if let Claim::Held { .. } = self.load_claim(shard).await? { Ok(false) } else { Err(error) }
    }

    async fn renew_claim(&self, shard: u32) -> Infallible {
        let (dkey, start_time) = (build_claim_dkey(shard), Instant::now());
        while start_time.elapsed() < RENEWAL_DURATION_MAX {
            sleep(RENEWAL_INTERVAL).await;
            // After a failure, another reader may build the shard too.
            let _ = self.object.put(&dkey, &self.akey, BUILDING).await;
        }
        std::future::pending().await
    }
}

/// Returns whether every builder would get `error`. After any other, the claim expires and one reader takes it over.
fn is_failure_shared(error: &Error) -> bool {
    matches!(error, Error::NoSpace(_) | Error::Corrupt(_) | Error::Malformed(_) | Error::EpochReclaimed { .. })
}

fn build_claim_dkey(shard: u32) -> Vec<u8> {
    [CLAIM_DKEY_PREFIX, &shard.to_be_bytes()].concat()
}

fn build_copy_dkey(shard: u32, copy: u32) -> Vec<u8> {
    [INDEX_DKEY_PREFIX, &shard.to_be_bytes(), &copy.to_be_bytes()].concat()
}
