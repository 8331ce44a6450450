//! Lets small writes that are queued for the same groups share stripes and a commit.
//!
//! The first write opens a *pack*, which later writes join until it reaches the head of the write queue. A stripe costs
//! up to 18 messages however small it is, so a session has only a few small packs in flight, and the others grow
//! meanwhile. No write waits for a pack to fill, and a session with few writes delays none. A pack runs as its own task,
//! because any of its writers may be dropped. `journal/deep-packing.md` has the measurements.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_protocol::{ContainerId, Epoch, Error, GroupId, Redundancy, Result, Threshold, define_threshold};
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::WriteOperation;
use super::commit::CommitBatch;
use super::plan::ExtentTotals;
use crate::Session;
use crate::budget::QueueHead;

/// Bounds the size of a pack's commit, and the work to repeat if the commit is refused.
const PACK_EXTENT_COUNT_MAX: Threshold<usize> = define_threshold!(1024, 2..=8);
/// A write with more extents is *fragmented*: it is paced, and not packed.
pub(super) const WRITE_EXTENT_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=8);
/// A box at a corner of three-dimensional chunks has this many groups.
const PACK_GROUP_COUNT_MAX: usize = 8;
/// A pack of this size has fragments of 64 KiB, whose bytes cost more than their messages. It needs no slot.
const LARGE_PACK_BYTES: Threshold<usize> = define_threshold!(1 << 20, 64..=2048);
/// A session has one slot for a small pack per this many servers, and at least [`SLOT_COUNT_MIN`].
const SERVERS_PER_SLOT: usize = 4;
const SLOT_COUNT_MIN: usize = 24;
/// No pack holds a slot, or waits for one, for longer. So an unavailable group delays the others by at most this.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);

/// Writes can share a commit if they agree in these.
#[derive(Clone, PartialEq, Eq, Hash)]
struct PackKey {
    container: ContainerId,
    groups: SmallVec<[GroupId; PACK_GROUP_COUNT_MAX]>,
    redundancy: Redundancy,
    fence_token: Option<u64>,
    is_idempotent: bool,
}

type ResultSender = oneshot::Sender<Result<Epoch>>;

#[derive(Default)]
struct Pack {
    writes: Mutex<Vec<(Vec<WriteOperation>, ResultSender)>>,
    /// Notified when the pack is large, or when a write did not fit.
    filled: Notify,
}

struct OpenPack {
    pack: Arc<Pack>,
    byte_count: usize,
    extent_count: usize,
}

/// The state that a session's writes of small extents share.
#[derive(Default)]
pub(crate) struct OpenPacks {
    /// The latest pack of each key, for as long as it is queued.
    packs: Mutex<HashMap<PackKey, OpenPack>>,
    slots: OnceLock<Semaphore>,
    /// Held by the fragmented write in flight. It has the time at which the next one may start.
    pub(super) fragmented_queue: tokio::sync::Mutex<Option<Instant>>,
    /// When a leader last refused an inline stripe.
    pub(super) inline_refusal_time: Mutex<Option<Instant>>,
}

impl Session {
    /// Returns `None` unless the batch's only write is small, has only extents, and has them in few groups.
    pub(super) fn measure_packable(&self, batch: &CommitBatch) -> Option<ExtentTotals> {
        batch.measure_extents(&self.get_placement(), |totals| {
            totals.groups.len() <= PACK_GROUP_COUNT_MAX
                && !WRITE_EXTENT_COUNT_MAX.is_exceeded_by(totals.extent_count)
                && self.is_within_pack_limits(totals.byte_count, totals.extent_count)
        })
    }

    fn is_within_pack_limits(&self, byte_count: usize, extent_count: usize) -> bool {
        byte_count <= self.shared.options.pack_bytes_max as usize && !PACK_EXTENT_COUNT_MAX.is_exceeded_by(extent_count)
    }

    /// Adds the batch's only write to an open pack or to a new one, and waits for its result.
    pub(super) async fn write_packed(&self, totals: ExtentTotals, batch: CommitBatch) -> Result<Epoch> {
        let (sender, receiver) = oneshot::channel();
        self.join_pack(totals, batch, sender);
        receiver.await.unwrap_or_else(|_| Err(Error::OutcomeUnknown("the runtime shut down during the write".into())))
    }

    fn join_pack(&self, totals: ExtentTotals, mut batch: CommitBatch, sender: ResultSender) {
        let ExtentTotals { groups, byte_count, extent_count } = totals;
        let CommitBatch { container, redundancy, fence_token, is_idempotent, .. } = batch;
        let key = PackKey { container, groups, redundancy, fence_token, is_idempotent };
        let write = (batch.writes.remove(0), sender);
        let mut packs = self.shared.open_packs.packs.lock();
        if let Some(open) = packs.get(&key)
            && !self.is_within_pack_limits(open.byte_count + byte_count, open.extent_count + extent_count)
        {
            open.pack.filled.notify_one();
            packs.remove(&key);
        }
        let open = packs.entry(key).or_insert_with_key(|key| {
            let pack = Arc::<Pack>::default();
            // The task takes the writes only after it has locked `packs`, so it finds the first one.
            self.shared.runtime.spawn(self.clone().run_pack(key.clone(), pack.clone(), batch));
            OpenPack { pack, byte_count: 0, extent_count: 0 }
        });
        open.pack.writes.lock().push(write);
        open.byte_count += byte_count;
        open.extent_count += extent_count;
        if LARGE_PACK_BYTES.is_reached_by(open.byte_count) {
            open.pack.filled.notify_one();
        }
    }

    /// `batch` has no writes yet.
    async fn run_pack(self, key: PackKey, pack: Arc<Pack>, batch: CommitBatch) {
        let _activity = self.begin_activity();
        let slot = self.wait_for_slot(&pack).await;
        let mut commit = std::pin::pin!(self.commit_pack(key, pack, batch));
        if timeout(SLOT_TIMEOUT, &mut commit).await.is_err() {
            drop(slot);
            commit.await;
        }
    }

    async fn wait_for_slot(&self, pack: &Pack) -> Option<SemaphorePermit<'_>> {
        let slots = self.shared.open_packs.slots.get_or_init(|| {
            Semaphore::new(SLOT_COUNT_MIN.max(self.get_placement().get_map().servers.len() / SERVERS_PER_SLOT))
        });
        tokio::select! {
            biased;
            () = pack.filled.notified() => None,
            slot = slots.acquire() => slot.ok(),
            () = sleep(SLOT_TIMEOUT) => None,
        }
    }

    async fn commit_pack(&self, key: PackKey, pack: Arc<Pack>, mut batch: CommitBatch) {
        let queue_head = QueueHead::wait_in_queue(self, &self.shared.budgets.write_queue).await;
        {
            let mut packs = self.shared.open_packs.packs.lock();
            if packs.get(&key).is_some_and(|open| Arc::ptr_eq(&open.pack, &pack)) {
                packs.remove(&key);
            }
        }
        let mut senders: Vec<ResultSender>;
        (batch.writes, senders) = pack.writes.lock().drain(..).filter(|(_, sender)| !sender.is_closed()).unzip();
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
                    |(operations, sender)| self.commit_alone(CommitBatch { writes: vec![operations], ..batch }, sender);
                join_all(writes.map(commit_alone)).await;
            }
            Err(error) => senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone())))),
        }
    }

    async fn commit_alone(&self, batch: CommitBatch, mut sender: ResultSender) {
        if let Some(result) = self.commit_unless_dropped(&batch, None, std::slice::from_mut(&mut sender)).await {
            let _ = sender.send(result);
        }
    }

    /// Returns `None` as soon as every writer has been dropped.
    async fn commit_unless_dropped(
        &self,
        batch: &CommitBatch,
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
            result = self.commit_batch(batch, queue_head, None, None) => Some(result),
        }
    }
}

/// Returns whether a pack's other writes might succeed alone. After these errors the pack was not applied.
fn may_concern_one_write(error: &Error) -> bool {
    matches!(error, Error::NotFound(_) | Error::StaleHandle { .. } | Error::InvalidArgument(_))
}
