//! Lets small writes that are queued for the same group share a stripe and a commit.
//!
//! The first write opens a *pack*, which waits in the write queue like any stripe. Later writes join it until it reaches
//! the head of the queue, so no write waits for a pack to fill. A pack runs as its own task, because any of its writers
//! may be dropped.

use std::sync::Arc;

use epochstore_placement::locate_chunk;
use epochstore_protocol::{Epoch, Error, Result, StripeScope};
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::WriteOperation;
use super::commit::Batch;
use crate::Session;
use crate::budget::QueueHead;

/// Bounds the size of a pack's commit, and the work to repeat if the commit is refused.
const PACK_EXTENT_COUNT_MAX: usize = 1024;

/// Writes can share a commit if they agree in these.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PackKey {
    scope: StripeScope,
    data_count: u8,
    fence_token: Option<u64>,
}

/// The key and the size of a write that can join a pack, or of a pack.
#[derive(Clone, Copy)]
pub(super) struct PackMeasure {
    key: PackKey,
    byte_count: usize,
    extent_count: usize,
}

type ResultSender = oneshot::Sender<Result<Epoch>>;
type PackedWrites = Arc<Mutex<Vec<(Vec<WriteOperation>, ResultSender)>>>;

/// The latest pack of each key, for as long as it is queued.
#[derive(Default)]
pub(crate) struct OpenPacks(Mutex<HashMap<PackKey, (PackMeasure, PackedWrites)>>);

impl Session {
    /// Returns `None` unless the batch's only write is small, has only extents, and has them all in one group.
    pub(super) fn measure_packable(&self, batch: &Batch) -> Option<PackMeasure> {
        let group_count = self.get_placement().get_map().parameters.group_count;
        let (mut common_group, mut byte_count, mut extent_count) = (None, 0, 0);
        for operation in batch.writes.iter().flatten() {
            let WriteOperation::Extents { object, extents, .. } = operation else { return None };
            for (region, data) in extents {
                let group = locate_chunk(group_count, batch.container, *object, region.chunk);
                byte_count += data.len();
                extent_count += 1;
                if *common_group.get_or_insert(group) != group || !self.is_within_pack_limits(byte_count, extent_count)
                {
                    return None;
                }
            }
        }
        let scope = StripeScope { container: batch.container, group: common_group? };
        let key = PackKey { scope, data_count: batch.redundancy.data_count, fence_token: batch.fence_token };
        Some(PackMeasure { key, byte_count, extent_count })
    }

    fn is_within_pack_limits(&self, byte_count: usize, extent_count: usize) -> bool {
        byte_count <= self.shared.options.pack_bytes_max as usize && extent_count <= PACK_EXTENT_COUNT_MAX
    }

    /// Adds the batch's only write to an open pack or to a new one, and waits for its result.
    pub(super) async fn write_packed(&self, measure: PackMeasure, mut batch: Batch) -> Result<Epoch> {
        let (sender, receiver) = oneshot::channel();
        let write = (batch.writes.remove(0), sender);
        {
            let mut open_packs = self.shared.open_packs.0.lock();
            match open_packs.get_mut(&measure.key) {
                Some((total, writes))
                    if self.is_within_pack_limits(
                        total.byte_count + measure.byte_count,
                        total.extent_count + measure.extent_count,
                    ) =>
                {
                    total.byte_count += measure.byte_count;
                    total.extent_count += measure.extent_count;
                    writes.lock().push(write);
                }
                _ => {
                    let writes = Arc::new(Mutex::new(vec![write]));
                    open_packs.insert(measure.key, (measure, writes.clone()));
                    drop(open_packs);
                    self.shared.runtime.spawn(self.clone().run_pack(measure.key, writes, batch));
                }
            }
        }
        receiver.await.unwrap_or_else(|_| Err(Error::OutcomeUnknown("the runtime shut down during the write".into())))
    }

    /// `batch` has no writes yet.
    async fn run_pack(self, key: PackKey, writes: PackedWrites, mut batch: Batch) {
        let _activity = self.begin_activity();
        let queue_head = QueueHead::wait_in_queue(&self, &self.shared.budgets.write_queue).await;
        {
            let mut open_packs = self.shared.open_packs.0.lock();
            if open_packs.get(&key).is_some_and(|(_, open_writes)| Arc::ptr_eq(open_writes, &writes)) {
                open_packs.remove(&key);
            }
        }
        let mut senders: Vec<ResultSender>;
        (batch.writes, senders) = writes.lock().drain(..).filter(|(_, sender)| !sender.is_closed()).unzip();
        let Some(result) = self.commit_unless_dropped(&batch, Some(queue_head), &mut senders).await else { return };
        match result {
            Ok(first_epoch) => {
                self.observe_epoch(first_epoch.add_ticks(senders.len() as u32 - 1));
                for (write_index, sender) in (0..).zip(senders) {
                    let _ = sender.send(Ok(first_epoch.add_ticks(write_index)));
                }
            }
            Err(error) if senders.len() > 1 && may_concern_one_write(&error) => {
                let writes = std::mem::take(&mut batch.writes).into_iter().zip(senders);
                let commit_alone =
                    |(operations, sender)| self.commit_alone(Batch { writes: vec![operations], ..batch }, sender);
                join_all(writes.map(commit_alone)).await;
            }
            Err(error) => senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone())))),
        }
    }

    async fn commit_alone(&self, batch: Batch, mut sender: ResultSender) {
        if let Some(result) = self.commit_unless_dropped(&batch, None, std::slice::from_mut(&mut sender)).await {
            let _ = sender.send(result);
        }
    }

    /// Returns `None` as soon as every writer has been dropped.
    async fn commit_unless_dropped(
        &self,
        batch: &Batch,
        queue_head: Option<QueueHead<'_>>,
        senders: &mut [ResultSender],
    ) -> Option<Result<Epoch>> {
        let all_dropped = async {
            for sender in senders {
                sender.closed().await;
            }
        };
        tokio::select! {
            biased;
            () = all_dropped => None,
            result = self.commit_batch(batch, queue_head) => Some(result),
        }
    }
}

/// Returns whether a pack's other writes might succeed alone. After these errors the pack was not applied.
fn may_concern_one_write(error: &Error) -> bool {
    matches!(error, Error::NotFound(_) | Error::StaleHandle { .. } | Error::InvalidArgument(_))
}
