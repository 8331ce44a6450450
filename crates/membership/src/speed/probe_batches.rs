//! Measures packet loss and queueing with *batches*: several probes that go to one peer back to back.
//!
//! Only a batch with an answer counts, so a dead, paused or late peer causes no loss. A full queue tends to drop a whole
//! batch too, whereas a faulty link drops single packets.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochstore_protocol::ServerId;

use super::quartiles::compute_quartiles;

/// A loss is that of the latest batches.
const LOSS_BATCH_COUNT: usize = 32;
const ROUND_TRIP_COUNT: usize = 7;
/// Only this bounds the table. A bound on the count would discard the answers of a late server, which then probes most often.
const BATCH_LIFETIME: Duration = Duration::from_secs(2);
/// A batch is complete this long after its last answer.
const SETTLE_DELAY: Duration = Duration::from_millis(30);
/// A round trip shows a queue if it exceeds twice the shortest one by this much.
const QUEUE_DELAY_MIN: Duration = Duration::from_micros(500);

struct ProbeBatch {
    id: u64,
    peer: ServerId,
    send_time: Duration,
    length: u8,
    /// One bit per probe.
    answers: u8,
    last_answer_time: Duration,
    round_trip: Option<Duration>,
}

/// The loss towards all peers but the worst ones, which may be lossy themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Loss {
    pub percentage: u64,
    pub probe_count: u64,
    pub peer_count: usize,
}

#[derive(Default)]
pub(super) struct ProbeBatchTable {
    batches: VecDeque<ProbeBatch>,
    next_id: u64,
    round_trip_min: Option<Duration>,
}

impl ProbeBatchTable {
    /// Returns the id of a new batch of up to 8 probes.
    pub fn begin_batch(&mut self, now: Duration, peer: ServerId, length: u8) -> u64 {
        assert!(u32::from(length) <= u8::BITS, "length={length} exceeds the answer mask");
        self.next_id += 1;
        let id = self.next_id;
        self.batches.push_back(ProbeBatch {
            id,
            peer,
            send_time: now,
            length,
            answers: 0,
            last_answer_time: now,
            round_trip: None,
        });
        id
    }

    /// `hold_duration` is the time for which the probe and its answer waited for threads. Returns the batch's peer.
    pub fn record_answer(&mut self, now: Duration, id: u64, index: u8, hold_duration: Duration) -> Option<ServerId> {
        let batch = self.batches.iter_mut().find(|batch| batch.id == id && index < batch.length)?;
        let round_trip = now.saturating_sub(batch.send_time).saturating_sub(hold_duration);
        (batch.answers, batch.last_answer_time) = (batch.answers | 1 << index, now);
        for minimum in [&mut batch.round_trip, &mut self.round_trip_min] {
            *minimum = Some(minimum.map_or(round_trip, |minimum| minimum.min(round_trip)));
        }
        Some(batch.peer)
    }

    pub fn expire_batches(&mut self, now: Duration) {
        self.batches.retain(|batch| batch.send_time + BATCH_LIFETIME > now);
    }

    /// Returns whether a batch that was sent at or after `start_time` lacks some of its answers.
    pub fn has_partial_batch(&self, start_time: Duration) -> bool {
        let is_partial = |batch: &ProbeBatch| (1..batch.length.into()).contains(&batch.answers.count_ones());
        self.batches.iter().any(|batch| batch.send_time >= start_time && is_partial(batch))
    }

    /// Omits the worst quarter of the peers, so that the result is a loss of this server's own link.
    pub fn compute_own_loss(&self, now: Duration) -> Loss {
        self.compute_loss(now, LOSS_BATCH_COUNT, |peer_count| peer_count * 3 / 4)
    }

    /// Is more recent and omits less, so that a congestion of all links shows here before it does in the own loss.
    pub fn compute_reference_loss(&self, now: Duration) -> Loss {
        // Among five or six peers, a second lossy one would raise the result so much that neither gets evidence.
        let count_retained_peers = |count: usize| count.saturating_sub(if matches!(count, 5 | 6) { 2 } else { 1 });
        self.compute_loss(now, LOSS_BATCH_COUNT / 3, count_retained_peers)
    }

    fn compute_loss(&self, now: Duration, batch_count: usize, count_retained_peers: fn(usize) -> usize) -> Loss {
        let mut counts_by_peer = BTreeMap::<_, (u64, u64)>::new();
        for batch in self
            .batches
            .iter()
            .rev()
            .take(batch_count)
            .filter(|batch| batch.answers != 0 && batch.last_answer_time + SETTLE_DELAY <= now)
        {
            let (lost_count, probe_count) = counts_by_peer.entry(batch.peer).or_default();
            *lost_count += u64::from(batch.length) - u64::from(batch.answers.count_ones());
            *probe_count += u64::from(batch.length);
        }
        let mut counts = Vec::from_iter(counts_by_peer.into_values());
        counts.sort_by_key(|(lost_count, probe_count)| 1000 * lost_count / probe_count);
        counts.truncate(count_retained_peers(counts.len()));
        let (lost_count, probe_count) = counts.iter().fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1));
        Loss { percentage: 100 * lost_count / probe_count.max(1), probe_count, peer_count: counts.len() }
    }

    /// Returns the quartiles of the last round trips, without the time in which threads did not run.
    pub fn compute_round_trips(&self) -> [Duration; 3] {
        compute_quartiles(self.batches.iter().rev().filter_map(|batch| batch.round_trip).take(ROUND_TRIP_COUNT), 1)
            .unwrap_or_default()
    }

    /// Returns whether packets queue in the network. Otherwise a backlog is caused by the peers, or by processors.
    pub fn has_queue(&self) -> bool {
        self.round_trip_min.is_some_and(|minimum| self.compute_round_trips()[2] >= 2 * minimum + QUEUE_DELAY_MIN)
    }
}
