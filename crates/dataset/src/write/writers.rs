//! The states of an attempt's streams. Each is in the group of its stream's first unit, so no group hears from all ranks.

use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Batch, Epoch, Error, Object, ReadPosition, Result, Stream};
use epochstore_protocol::Backoff;
use futures::future::try_join_all;

use crate::format::{INDEX_DKEY_PREFIX, SCHEMA_DKEY_PREFIX, WRITER_DKEY_PREFIX, WriterState, open_index_object};
use crate::record::{encode_record, put_parts, read_records};

/// The akey of [`WriterState::Accepting`].
const ACCEPTING_AKEY: &[u8] = b"accepting";
/// How long a commit waits for writers that have flushed to leave their blocks. A barrier at the end of the block releases
/// them and the committing process at the same time.
pub(super) const BLOCK_EXIT_TIMEOUT: Duration = Duration::from_secs(5);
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

    /// Like [`Self::store_state`], for the `state` that ends a flush. It adds `schema` and `handle_states` atomically.
    pub(super) async fn store_record(
        &self,
        stream: &Stream,
        state: &WriterState,
        schema: &[u8],
        handle_states: &[WriterState],
    ) -> Result<()> {
        let (object, mut batch) = (&self.object, self.object.get_container().begin_batch());
        if let WriterState::Flushed(record) = state {
            put_parts(
                &mut batch,
                object,
                &stream.find_colocated_dkey(SCHEMA_DKEY_PREFIX),
                &record.schema_digest,
                schema,
            )?;
        }
        for handle_state in handle_states {
            let (dkey, akey) = build_state_key(stream, handle_state);
            batch.put_value(object, &dkey, &akey, encode_record(handle_state))?;
        }
        self.commit_state(batch, stream, state).await
    }

    /// Removes the [`WriterState::Unclosed`] of `stream`. A failure is ignored: the commit has started, or checks more.
    pub(super) async fn remove_unclosed_state(&self, stream: &Stream) {
        let (dkey, akey) = build_state_key(stream, &WriterState::Unclosed);
        let _ = self.object.punch_akey(&dkey, &akey).await;
    }

    /// Removes the [`WriterState::InBlock`] of `stream`. It passes every fence, since the commit may be waiting for it.
    pub(super) async fn remove_block_state(&self, stream: &Stream) -> Result<()> {
        let object = self.object.get_container().with_fence_token(u64::MAX).open_object(self.object.get_id())?;
        let (dkey, akey) = build_state_key(stream, &WriterState::InBlock);
        object.punch_akey(&dkey, &akey).await.map(drop)
    }

    async fn commit_state(&self, mut batch: Batch<'_>, stream: &Stream, state: &WriterState) -> Result<()> {
        let (dkey, akey) = build_state_key(stream, state);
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

fn build_state_key(stream: &Stream, state: &WriterState) -> (Bytes, Vec<u8>) {
    let suffix: &[u8] = match state {
        WriterState::InBlock => b"/block",
        WriterState::Unclosed => b"/unclosed",
        WriterState::SharedProcess => b"/shared",
        _ => b"",
    };
    (stream.find_colocated_dkey(WRITER_DKEY_PREFIX), [&stream.get_id().name.to_be_bytes()[..], suffix].concat())
}

/// Fails if fewer than `writer_count` writers, the owner included, have flushed. Returns the cause and its remedy if
/// `states` do not prove that every writer has finished.
pub(crate) fn verify_writers(states: &[WriterState], writer_count: u32, step: i64) -> Result<Option<String>> {
    let (mut flushed_count, mut shared_count, mut unclosed_count) = (1, 0, 0);
    for state in states {
        match state {
            // `sort_flush_records` reports these, which are the more specific cause.
            WriterState::Open | WriterState::Failed(_) => return Ok(None),
            WriterState::Flushed(record) => flushed_count += u32::from(record.counts_writer),
            WriterState::Idle => flushed_count += 1,
            WriterState::Unclosed => unclosed_count += 1,
            WriterState::SharedProcess => shared_count += 1,
            WriterState::InBlock | WriterState::Accepting | WriterState::Freed(_) => {}
        }
    }
    if flushed_count < writer_count {
        return Err(Error::ConditionFailed(format!(
            "step {step} cannot commit: writer_count={writer_count}, but only {flushed_count} writers have flushed"
        )));
    }
    if flushed_count.saturating_sub(shared_count) < writer_count {
        return Ok(Some(format!(
            "fewer processes than writer_count={writer_count} have flushed: a worker has not started, or writer_count \
             must count processes instead of copies"
        )));
    }
    Ok((unclosed_count > 0).then(|| {
        format!("{unclosed_count} ranks have died after a flush, or must close their handles before the commit")
    }))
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
    ///
    /// Also returns the dkeys that have a [`WriterState::InBlock`], the only state that the commit waits to be removed.
    pub(crate) async fn close(&self, fence: u64, is_fenced: bool) -> Result<(Vec<WriterState>, Vec<Bytes>)> {
        let index_dkeys = open_index_object(self.object.get_container()).list_group_dkeys(INDEX_DKEY_PREFIX);
        let closes = self.dkeys.iter().zip(&index_dkeys).map(|dkeys| self.close_group(dkeys, fence, is_fenced));
        let groups = try_join_all(Vec::from_iter(closes)).await?;
        let in_block = self.dkeys.iter().zip(&groups).filter(|(_, states)| states.contains(&WriterState::InBlock));
        let block_dkeys = in_block.map(|(dkey, _)| dkey.clone()).collect();
        Ok((groups.into_iter().flatten().collect(), block_dkeys))
    }

    /// Fails unless the writers under `block_dkeys` leave their blocks within [`BLOCK_EXIT_TIMEOUT`].
    pub(crate) async fn wait_for_blocks(&self, block_dkeys: &[Bytes], step: i64) -> Result<()> {
        let waits = Vec::from_iter(block_dkeys.iter().map(|dkey| self.count_remaining_blocks(dkey)));
        match try_join_all(waits).await?.into_iter().sum() {
            0usize => Ok(()),
            rank_count => Err(Error::ConditionFailed(format!(
                "step {step} cannot commit: {rank_count} ranks have died inside their `with` block after a flush, or \
                 have not left it"
            ))),
        }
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
        match self.load_group(dkey, ReadPosition::Epoch(batch.commit().await?)).await {
            Err(Error::EpochReclaimed { .. }) => self.load_group(dkey, ReadPosition::Latest).await,
            result => result,
        }
    }

    async fn count_remaining_blocks(&self, dkey: &[u8]) -> Result<usize> {
        // The sum of the delays excludes failovers, and any time for which the job is suspended.
        let (mut wait_duration, mut backoff) = (Duration::ZERO, Backoff::new(POLL_DELAY_MIN, POLL_DELAY_MAX));
        loop {
            let states = self.load_group(dkey, ReadPosition::Latest).await?;
            let block_count = states.iter().filter(|state| **state == WriterState::InBlock).count();
            if block_count == 0 || wait_duration >= BLOCK_EXIT_TIMEOUT {
                return Ok(block_count);
            }
            let delay = backoff.take_mean_delay();
            tokio::time::sleep(delay).await;
            wait_duration += delay;
        }
    }

    async fn load_group(&self, dkey: &[u8], position: ReadPosition) -> Result<Vec<WriterState>> {
        Ok(read_records(&self.object, dkey, "", &position).await?.into_iter().map(|(_, state)| state.value).collect())
    }
}
