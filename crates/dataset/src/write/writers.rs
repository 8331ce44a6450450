//! The states of an attempt's streams. Each is in the group of its stream's first unit, so no group hears from all ranks.

use bytes::Bytes;
use epochstore_client::{Batch, Error, Object, ReadPosition, Result, Stream};
use futures::future::try_join_all;

use crate::format::{SCHEMA_DKEY_PREFIX, WRITER_DKEY_PREFIX, WriterState};
use crate::record::{encode_record, put_parts, read_records};

/// The akey of [`WriterState::Closed`].
const CLOSED_AKEY: &[u8] = b"closed";

pub(crate) struct WriterTable {
    object: Object,
    /// One in each group.
    dkeys: Vec<Bytes>,
}

pub(crate) struct ClosedWriters {
    pub(crate) states: Vec<WriterState>,
    pub(crate) is_fenced: bool,
}

/// Sets the state of `stream`, with its `schema` if it is flushed. It fails once the commit has reached the stream's group.
pub(super) async fn store_state(object: &Object, stream: &Stream, state: &WriterState, schema: &[u8]) -> Result<()> {
    let (dkey, akey) = (stream.find_colocated_dkey(WRITER_DKEY_PREFIX), stream.get_id().name.to_be_bytes());
    let mut batch = object.get_container().begin_batch();
    batch.require_value(object, &dkey, CLOSED_AKEY, None)?.put_value(object, &dkey, &akey, encode_record(state))?;
    if let WriterState::Flushed(record) = state {
        put_parts(&mut batch, object, &stream.find_colocated_dkey(SCHEMA_DKEY_PREFIX), &record.schema_digest, schema)?;
    }
    match (batch.commit().await, object.get_container().get_fence_token()) {
        (Err(Error::ConditionFailed(_)), Some(token)) => Err(Error::Fenced { token, fence: token + 1 }),
        (result, _) => result.map(drop),
    }
}

impl WriterTable {
    pub(crate) fn new(attempt_object: Object) -> Self {
        Self { dkeys: attempt_object.list_group_dkeys(WRITER_DKEY_PREFIX), object: attempt_object }
    }

    /// Reads the latest states.
    pub(super) async fn load_states(&self) -> Result<Vec<WriterState>> {
        let loads = self.dkeys.iter().map(|dkey| self.load_group(dkey, ReadPosition::Latest));
        Ok(try_join_all(Vec::from_iter(loads)).await?.into_iter().flatten().collect())
    }

    /// Raises each group's write fence to `fence`, and reads its states, which are then final. Unless the attempt
    /// `is_fenced` by that, because an older one is still open, a marker refuses further states instead.
    pub(crate) async fn close(&self, fence: u64, is_fenced: bool) -> Result<ClosedWriters> {
        let closes = self.dkeys.iter().map(|dkey| self.close_group(dkey, fence, is_fenced));
        Ok(ClosedWriters {
            states: try_join_all(Vec::from_iter(closes)).await?.into_iter().flatten().collect(),
            is_fenced,
        })
    }

    /// Removes the attempt's object from the latest state, with one commit in each group. Markers stay.
    pub(crate) async fn remove_object(&self, is_fenced: bool) -> Result<()> {
        let mut commits = Vec::new();
        for dkey in &self.dkeys {
            let mut batch = self.object.get_container().begin_batch();
            batch.punch_object_in_group(&self.object, dkey);
            self.add_marker(&mut batch, dkey, is_fenced)?;
            commits.push(batch.commit());
        }
        try_join_all(commits).await.map(drop)
    }

    async fn close_group(&self, dkey: &[u8], fence: u64, is_fenced: bool) -> Result<Vec<WriterState>> {
        let mut batch = self.object.get_container().begin_batch();
        batch.raise_dkey_fence(&self.object, dkey, fence);
        self.add_marker(&mut batch, dkey, is_fenced)?;
        // A leader answers a read at its own last commit without asking its backups.
        match self.load_group(dkey, ReadPosition::Epoch(batch.commit().await?)).await {
            Err(Error::EpochReclaimed { .. }) => self.load_group(dkey, ReadPosition::Latest).await,
            result => result,
        }
    }

    fn add_marker(&self, batch: &mut Batch<'_>, dkey: &[u8], is_fenced: bool) -> Result<()> {
        if !is_fenced {
            batch.put_value(&self.object, dkey, CLOSED_AKEY, encode_record(&WriterState::Closed))?;
        }
        Ok(())
    }

    async fn load_group(&self, dkey: &[u8], position: ReadPosition) -> Result<Vec<WriterState>> {
        Ok(read_records(&self.object, dkey, "", &position).await?.into_iter().map(|(_, state)| state.value).collect())
    }
}
