//! The states of an attempt's streams. Each is in the group of its stream's first unit, so no group hears from all ranks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Batch, Epoch, Error, Object, ReadPosition, Result, Stream};
use epochstore_protocol::Backoff;
use futures::future::try_join_all;

use crate::format::{
    FlushRecord, INDEX_DKEY_PREFIX, SCHEMA_DKEY_PREFIX, WRITER_DKEY_PREFIX, WriterState, open_index_object,
};
use crate::record::{encode_record, put_parts, read_records};

/// The akey of [`WriterState::Accepting`].
const ACCEPTING_AKEY: &[u8] = b"accepting";
/// How long a commit waits for writers that have flushed to leave their blocks. A barrier at the end of the block releases
/// them and the committing process at the same time.
const BLOCK_EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_DELAY_MIN: Duration = Duration::from_millis(1);
const POLL_DELAY_MAX: Duration = Duration::from_millis(100);

pub(crate) struct WriterTable {
    object: Object,
    /// One in each group.
    dkeys: Vec<Bytes>,
}

/// Stores the states of one handle's streams.
#[derive(Clone)]
pub(super) struct StateWriter {
    pub(super) object: Object,
    /// The epoch that [`WriterState::Accepting`] must have. `None` if the write fence suffices to refuse late states.
    pub(super) marker_epoch: Option<Epoch>,
}

impl StateWriter {
    /// Sets the state of `stream`. It fails once the commit has reached the stream's group.
    pub(super) async fn store_state(&self, stream: &Stream, state: &WriterState) -> Result<()> {
        self.commit_state(self.object.get_container().begin_batch(), stream, state).await
    }

    /// Like [`Self::store_state`], for a flushed stream. `adds_block_state` adds [`WriterState::InBlock`] atomically.
    pub(super) async fn store_record(
        &self,
        stream: &Stream,
        record: FlushRecord,
        schema: &[u8],
        adds_block_state: bool,
    ) -> Result<()> {
        let (object, mut batch) = (&self.object, self.object.get_container().begin_batch());
        put_parts(&mut batch, object, &stream.find_colocated_dkey(SCHEMA_DKEY_PREFIX), &record.schema_digest, schema)?;
        if adds_block_state {
            let (dkey, akey) = build_block_key(stream);
            batch.put_value(object, &dkey, &akey, encode_record(&WriterState::InBlock))?;
        }
        self.commit_state(batch, stream, &WriterState::Flushed(record.into())).await
    }

    /// Removes the [`WriterState::InBlock`] of `stream`. It passes every fence, since the commit may be waiting for it.
    pub(super) async fn remove_block_state(&self, stream: &Stream) -> Result<()> {
        let object = self.object.get_container().with_fence_token(u64::MAX).open_object(self.object.get_id())?;
        let (dkey, akey) = build_block_key(stream);
        object.punch_akey(&dkey, &akey).await.map(drop)
    }

    async fn commit_state(&self, mut batch: Batch<'_>, stream: &Stream, state: &WriterState) -> Result<()> {
        let (dkey, akey) = (stream.find_colocated_dkey(WRITER_DKEY_PREFIX), stream.get_id().name.to_be_bytes());
        if self.marker_epoch.is_some() {
            batch.require_value(&self.object, &dkey, ACCEPTING_AKEY, self.marker_epoch)?;
        }
        batch.put_value(&self.object, &dkey, &akey, encode_record(state))?;
        match (batch.commit().await, self.object.get_container().get_fence_token()) {
            (Err(Error::ConditionFailed(_)), Some(token)) => Err(Error::Fenced { token, fence: token + 1 }),
            (result, _) => result.map(drop),
        }
    }
}

fn build_block_key(stream: &Stream) -> (Bytes, Vec<u8>) {
    (stream.find_colocated_dkey(WRITER_DKEY_PREFIX), [&stream.get_id().name.to_be_bytes()[..], b"/block"].concat())
}

/// Fails if a writer is still inside its block, or if fewer than `writer_count`, the owner included, have flushed.
pub(crate) fn verify_writers(states: &[WriterState], writer_count: u32, step: i64) -> Result<()> {
    let (mut flushed_count, mut in_block_count) = (1, 0);
    for state in states {
        match state {
            // `sort_flush_records` reports these, which are the more specific cause.
            WriterState::Open | WriterState::Failed(_) => return Ok(()),
            WriterState::Flushed(record) => flushed_count += u32::from(record.counts_writer),
            WriterState::Idle => flushed_count += 1,
            WriterState::InBlock => in_block_count += 1,
            WriterState::Accepting | WriterState::Freed(_) => {}
        }
    }
    let reason = if in_block_count > 0 {
        format!("{in_block_count} ranks have died inside their `with` block after a flush, or have not left it")
    } else if flushed_count < writer_count {
        format!("writer_count={writer_count}, but only {flushed_count} writers have flushed")
    } else {
        return Ok(());
    };
    Err(Error::ConditionFailed(format!("step {step} cannot commit: {reason}")))
}

impl WriterTable {
    pub(crate) fn new(attempt_object: Object) -> Self {
        Self { dkeys: attempt_object.list_group_dkeys(WRITER_DKEY_PREFIX), object: attempt_object }
    }

    pub(super) async fn load_states(&self, position: &ReadPosition) -> Result<Vec<WriterState>> {
        let loads = self.dkeys.iter().map(|dkey| self.load_group(dkey, position.clone()));
        Ok(try_join_all(Vec::from_iter(loads)).await?.into_iter().flatten().collect())
    }

    /// Adds [`WriterState::Accepting`] in every group to `batch`, for an attempt that the write fence may be unable to
    /// close because an older one is open. Writers require the marker's epoch, so no rollback or deletion can undo a close.
    pub(crate) fn add_markers(&self, batch: &mut Batch<'_>) -> Result<()> {
        let marker = Bytes::from(encode_record(&WriterState::Accepting));
        self.dkeys
            .iter()
            .try_for_each(|dkey| batch.put_value(&self.object, dkey, ACCEPTING_AKEY, marker.clone()).map(drop))
    }

    /// Raises each group's write fence to `fence`, and reads its states, which are then final. Unless the attempt
    /// `is_fenced` by that, because an older one is still open, the removal of its markers refuses further states.
    pub(crate) async fn close(&self, fence: u64, is_fenced: bool) -> Result<Vec<WriterState>> {
        let index_dkeys = open_index_object(self.object.get_container()).list_group_dkeys(INDEX_DKEY_PREFIX);
        let has_failed_writer = AtomicBool::new(false);
        let closes = self
            .dkeys
            .iter()
            .zip(&index_dkeys)
            .map(|dkeys| self.close_group(dkeys, fence, is_fenced, &has_failed_writer));
        Ok(try_join_all(Vec::from_iter(closes)).await?.into_iter().flatten().collect())
    }

    /// Removes the attempt's object from the latest state, with one commit in each group.
    pub(crate) async fn remove_object(&self) -> Result<()> {
        let mut commits = Vec::new();
        for dkey in &self.dkeys {
            let mut batch = self.object.get_container().begin_batch();
            batch.punch_object_in_group(&self.object, dkey);
            commits.push(batch.commit());
        }
        try_join_all(commits).await.map(drop)
    }

    async fn close_group(
        &self,
        (dkey, index_dkey): (&Bytes, &Bytes),
        fence: u64,
        is_fenced: bool,
        has_failed_writer: &AtomicBool,
    ) -> Result<Vec<WriterState>> {
        let mut batch = self.object.get_container().begin_batch();
        batch.raise_dkey_fence(&self.object, dkey, fence);
        // The snapshot must not keep the indexes that readers have built for earlier checkpoints.
        let index_object = open_index_object(self.object.get_container());
        batch.punch_object_in_group(&index_object, index_dkey);
        if !is_fenced {
            batch.punch_akey(&self.object, dkey, ACCEPTING_AKEY)?;
        }
        // A leader answers a read at its own last commit without asking its backups.
        let mut states = match self.load_group(dkey, ReadPosition::Epoch(batch.commit().await?)).await {
            Err(Error::EpochReclaimed { .. }) => self.load_group(dkey, ReadPosition::Latest).await?,
            result => result?,
        };
        // These states are final and fail the commit, so no group needs to wait. A failed rank never removes its
        // `InBlock`, which is usually in another group.
        if states.iter().any(|state| matches!(state, WriterState::Open | WriterState::Failed(_))) {
            has_failed_writer.store(true, Ordering::Relaxed);
        }
        // The sum of the delays excludes failovers, and any time for which the job is suspended.
        let (mut wait_duration, mut backoff) = (Duration::ZERO, Backoff::new(POLL_DELAY_MIN, POLL_DELAY_MAX));
        while states.contains(&WriterState::InBlock)
            && wait_duration < BLOCK_EXIT_TIMEOUT
            && !has_failed_writer.load(Ordering::Relaxed)
        {
            let delay = backoff.take_mean_delay();
            tokio::time::sleep(delay).await;
            wait_duration += delay;
            states = self.load_group(dkey, ReadPosition::Latest).await?;
        }
        Ok(states)
    }

    async fn load_group(&self, dkey: &[u8], position: ReadPosition) -> Result<Vec<WriterState>> {
        Ok(read_records(&self.object, dkey, "", &position).await?.into_iter().map(|(_, state)| state.value).collect())
    }
}
