//! The states of an attempt's streams. Each is in the group of its stream's first unit, so no group hears from all ranks.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use epochstore_client::{Batch, Epoch, Error, Object, ReadPosition, Result, Stream, WriteLog};
use futures::future::try_join_all;

use super::array_puts::ArrayPuts;
use super::schemas::EncodedSchema;
use crate::format::{
    CloseRecord, FlushRecord, INDEX_DKEY_PREFIX, ProcessRecord, WRITER_DKEY_PREFIX, WriterState, open_index_object,
};
use crate::record::{encode_record, read_records, read_selected_records};

/// The akey of [`WriterState::Accepting`].
const ACCEPTING_AKEY: &[u8] = b"accepting";
/// The akey of a [`WriterState::Closed`] or a [`WriterState::Failed`] is this, followed by the name of a stream.
pub(super) const CLOSE_AKEY_PREFIX: &[u8] = b"close/";
/// The same for a [`WriterState::Process`].
pub(super) const PROCESS_AKEY_PREFIX: &[u8] = b"process/";

pub(crate) struct WriterTable {
    pub(super) object: Object,
    /// One in each group.
    dkeys: Vec<Bytes>,
}

/// Stores the states of one handle's streams.
#[derive(Clone)]
pub(super) struct StateWriter {
    pub(super) object: Object,
    /// The epoch that [`WriterState::Accepting`] must have. `None` if the write fence suffices to refuse late states.
    pub(super) marker_epoch: Option<Epoch>,
    /// A stream whose flush record must have this epoch.
    pub(super) required_record: Option<(Stream, Epoch)>,
    /// The stream of the handle's permanent close, once that may have been stored.
    pub(super) closing_stream: Arc<OnceLock<Stream>>,
    /// It has all writes of the writer's handles.
    pub(super) write_log: Arc<WriteLog>,
}

impl StateWriter {
    /// Stores [`WriterState::Open`], and atomically `process`.
    pub(super) async fn register_stream(&self, stream: &Stream, process: Option<ProcessRecord>) -> Result<()> {
        let mut batch = self.object.get_container().begin_batch();
        if let Some(state) = process.map(WriterState::Process) {
            let (dkey, akey) = build_state_key(stream, &state);
            batch.put_value(&self.object, &dkey, &akey, encode_record(&state))?;
        }
        self.commit_state(batch, stream, &WriterState::Open).await
    }

    /// Fails if a restore has lost an acknowledged write of the handle. A flush record must not vouch for those.
    pub(super) async fn verify_writes(&self, step: i64) -> Result<()> {
        if Box::pin(self.write_log.are_writes_intact(self.object.get_container().get_pool())).await? {
            return Ok(());
        }
        Err(Error::ConditionFailed(format!(
            "step {step} cannot commit: the pool has started from disks that lack puts of this process, as after a \
             restore; write the step again"
        )))
    }

    /// Sets the state of `stream`. It fails once the commit has reached the stream's group.
    pub(super) async fn store_state(&self, stream: &Stream, state: &WriterState) -> Result<()> {
        self.commit_state(self.object.get_container().begin_batch(), stream, state).await
    }

    /// Like [`Self::store_state`], for the `record` that ends a flush. It adds the other arguments atomically.
    /// `close` has no writer id.
    pub(super) async fn store_record(
        &self,
        stream: &Stream,
        record: FlushRecord,
        schema: &EncodedSchema,
        array_puts: ArrayPuts,
        close: Option<CloseRecord>,
    ) -> Result<()> {
        let (object, mut batch) = (&self.object, self.object.get_container().begin_batch());
        schema.add_puts(&mut batch, object, stream)?;
        array_puts.add_to_batch(&mut batch, object, stream)?;
        let close = close.map(|close| CloseRecord { cold_start_branch: self.get_cold_start_branch(), ..close });
        if let Some(state) = close.map(WriterState::Closed) {
            let (dkey, akey) = build_state_key(stream, &state);
            batch.put_value(object, &dkey, &akey, encode_record(&state))?;
        }
        self.commit_state(batch, stream, &WriterState::Flushed(record.into())).await
    }

    /// Stores `close`, and repeats that if the request has revealed a start of the whole pool.
    pub(super) async fn store_close(&self, stream: &Stream, mut close: CloseRecord) -> Result<()> {
        self.record_closing_stream(stream, &close);
        loop {
            close.cold_start_branch = self.get_cold_start_branch();
            self.store_outcome(stream, &WriterState::Closed(close)).await?;
            if !self.is_outdated(&close) {
                return Ok(());
            }
        }
    }

    /// Like [`Self::store_close`], if the writer's last flush is that of `flushed`, which `close` does not count. A restore can
    /// lose that record together with its own close, which the commit would not notice.
    pub(super) async fn store_close_after(
        &self,
        flushed: &Stream,
        stream: &Stream,
        close: CloseRecord,
        step: i64,
    ) -> Result<()> {
        let (dkey, akey) = build_state_key(flushed, &WriterState::Open);
        let record = self.object.get(&dkey, &akey, &ReadPosition::Latest).await?.value;
        self.verify_writes(step).await?;
        // Without the record, the attempt has ended.
        let states = Self { required_record: record.map(|record| (flushed.clone(), record.epoch)), ..self.clone() };
        let result = states.store_close(stream, close).await;
        if matches!(result, Err(Error::Fenced { .. })) {
            self.verify_writes(step).await?;
        }
        result
    }

    /// Returns whether the handle's permanent close exists at `position`.
    pub(super) async fn has_permanent_close(&self, position: &ReadPosition) -> Result<bool> {
        let Some(stream) = self.closing_stream.get() else { return Ok(false) };
        let (dkey, akey) = build_state_key(stream, &WriterState::Closed(CloseRecord::default()));
        Ok(self.object.get(&dkey, &akey, position).await?.value.is_some())
    }

    fn record_closing_stream(&self, stream: &Stream, close: &CloseRecord) {
        if close.is_permanent {
            self.closing_stream.get_or_init(|| stream.clone());
        }
    }

    fn is_outdated(&self, close: &CloseRecord) -> bool {
        close.writer_id.is_some() && !close.is_permanent && close.cold_start_branch != self.get_cold_start_branch()
    }

    fn get_cold_start_branch(&self) -> Option<u64> {
        self.object.get_container().get_pool().get_session().get_cold_start_branch()
    }

    /// Stores a close or a failure beside the record of `stream`. While that record exists, a commit may be waiting for
    /// `state`, which therefore passes the commit's fence.
    pub(super) async fn store_outcome(&self, stream: &Stream, state: &WriterState) -> Result<()> {
        let refusal = match self.store_state(stream, state).await {
            Err(error @ Error::Fenced { .. }) => error,
            result => return result,
        };
        let object = self.object.get_container().with_fence_token(u64::MAX).open_object(self.object.get_id())?;
        let (dkey, record_akey) = build_state_key(stream, &WriterState::Open);
        let Some(record) = object.get(&dkey, &record_akey, &ReadPosition::Latest).await?.value else {
            return Err(refusal);
        };
        let mut batch = object.get_container().begin_batch();
        batch.require_value(&object, &dkey, &record_akey, Some(record.epoch))?;
        batch.put_value(&object, &dkey, &build_state_key(stream, state).1, encode_record(state))?;
        match batch.commit().await {
            Err(Error::ConditionFailed(_)) => Err(refusal),
            result => result.map(drop),
        }
    }

    async fn commit_state(&self, mut batch: Batch<'_>, stream: &Stream, state: &WriterState) -> Result<()> {
        let (dkey, akey) = build_state_key(stream, state);
        if self.marker_epoch.is_some() {
            batch.require_value(&self.object, &dkey, ACCEPTING_AKEY, self.marker_epoch)?;
        }
        if let Some((flushed, epoch)) = &self.required_record {
            let (dkey, akey) = build_state_key(flushed, &WriterState::Open);
            batch.require_value(&self.object, &dkey, &akey, Some(*epoch))?;
        }
        batch.put_value(&self.object, &dkey, &akey, encode_record(state))?;
        match (batch.commit().await, self.object.get_container().get_fence_token()) {
            (Err(Error::ConditionFailed(_)), Some(token)) => Err(Error::Fenced { token, fence: token + 1 }),
            (result, _) => result.map(drop),
        }
    }
}

fn build_state_key(stream: &Stream, state: &WriterState) -> (Bytes, Vec<u8>) {
    let prefix = match state {
        WriterState::Closed(_) | WriterState::Failed(_) => CLOSE_AKEY_PREFIX,
        WriterState::Process(_) => PROCESS_AKEY_PREFIX,
        _ => b"",
    };
    (stream.find_colocated_dkey(WRITER_DKEY_PREFIX), [prefix, &stream.get_id().name.to_be_bytes()].concat())
}

impl WriterTable {
    pub(crate) fn new(attempt_object: Object) -> Self {
        Self { dkeys: attempt_object.list_group_dkeys(WRITER_DKEY_PREFIX), object: attempt_object }
    }

    pub(crate) async fn load_states(&self, position: &ReadPosition) -> Result<Vec<WriterState>> {
        let loads = self.dkeys.iter().map(|dkey| self.load_group(dkey, position.clone()));
        Ok(try_join_all(Vec::from_iter(loads)).await?.into_iter().flatten().collect())
    }

    /// Reads the closes and the reported failures whose akeys satisfy `is_selected`, without the flush records.
    pub(super) async fn load_closes(&self, is_selected: impl Fn(&Bytes) -> bool) -> Result<Vec<(Bytes, WriterState)>> {
        self.load_selected_states(CLOSE_AKEY_PREFIX, is_selected).await
    }

    /// Reads the states whose akeys start with `prefix` and satisfy `is_selected`.
    pub(super) async fn load_selected_states(
        &self,
        prefix: &[u8],
        is_selected: impl Fn(&Bytes) -> bool,
    ) -> Result<Vec<(Bytes, WriterState)>> {
        let (object, position, mut loads) = (&self.object, ReadPosition::Latest, Vec::new());
        for dkey in &self.dkeys {
            loads.push(read_selected_records(object, dkey, prefix, &position, &is_selected));
        }
        Ok(try_join_all(loads).await?.into_iter().flatten().map(|(akey, state)| (akey, state.value)).collect())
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
    /// Only a [`WriterState::Closed`] can follow.
    pub(crate) async fn close(&self, fence: u64, is_fenced: bool) -> Result<Vec<WriterState>> {
        let index_dkeys = open_index_object(self.object.get_container()).list_group_dkeys(INDEX_DKEY_PREFIX);
        let closes = self.dkeys.iter().zip(&index_dkeys).map(|dkeys| self.close_group(dkeys, fence, is_fenced));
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

    async fn load_group(&self, dkey: &[u8], position: ReadPosition) -> Result<Vec<WriterState>> {
        Ok(read_records(&self.object, dkey, "", &position).await?.into_iter().map(|(_, state)| state.value).collect())
    }
}
