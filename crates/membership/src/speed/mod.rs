//! Finds out whether a server, or one of its devices, is far slower than its peers. See `journal/slow-members.md`.

mod comparator;
mod congestion;
mod policy;
mod probe_batches;
mod quartiles;
mod rates;
mod recovery;
mod states;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_protocol::{DeviceCounters, ServerId, SlowCause, SlowEvidence, TransferCounters};

pub use self::comparator::Summary;
use self::comparator::{DELAY_SAMPLE_COUNT, PeerComparator};
pub use self::policy::{PolicyContext, SlowMark, SpeedPolicy};
pub use self::rates::compute_rate;
use self::recovery::FailureHistory;
pub use self::recovery::{FIRST_DELAY_MIN, is_recovered};
pub use self::states::choose_next_state;

/// The intervals between samples on a loaded server, and on one with a suspicion. Each varies by a third.
pub const SAMPLE_INTERVALS: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(80)];
/// For how long a server keeps probing after its last load.
const ACTIVITY_DURATION: Duration = Duration::from_secs(2);
/// Bounds the traffic that suspicions cause.
const LINK_TEST_INTERVAL: Duration = Duration::from_millis(1200);

/// The totals of a server's link and devices.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ServerCounters {
    /// The payloads that it has received.
    pub received: TransferCounters,
    /// The payloads that it has sent.
    pub sent: TransferCounters,
    /// Its active devices.
    pub devices: Vec<DeviceCounters>,
    /// Equal for servers that share the file system of their first device.
    pub file_system: u64,
}

/// The measurements of one server, and the evidence that they have given.
#[derive(Default)]
pub struct SpeedState {
    comparator: PeerComparator,
    /// By the index of the device, or `None` for the link and the processor.
    evidence: BTreeMap<Option<usize>, SlowEvidence>,
    failures: FailureHistory,
    counters: ServerCounters,
    sample_time: Duration,
    activity_deadline: Duration,
    /// The last sample in which the pool was busy.
    busy_time: Option<Duration>,
    /// Until then, the server probes as if it suspected packet loss.
    loss_test_deadline: Duration,
    /// The earliest time at which a suspicion starts another probing load.
    link_test_time: Duration,
}

/// How many peers get a batch of how many probes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ProbePlan {
    /// The count of peers.
    pub peer_count: usize,
    /// The count of probes for each.
    pub batch_length: u8,
}

impl ProbePlan {
    /// No probes.
    pub const IDLE: Self = Self { peer_count: 0, batch_length: 0 };
    const LOADED: Self = Self { peer_count: 1, batch_length: 4 };
    const SUSPICION: Self = Self { peer_count: 3, batch_length: 3 };
    const LOSS_TEST: Self = Self { peer_count: 8, batch_length: 6 };

    /// Returns whether the probes test a suspicion.
    pub fn has_suspicion(self) -> bool {
        self.peer_count > Self::LOADED.peer_count
    }
}

impl SpeedState {
    /// Returns the probes to send, and the new evidence.
    pub fn add_sample(
        &mut self,
        now: Duration,
        counters: ServerCounters,
        timer_delay: Option<Duration>,
    ) -> (ProbePlan, Vec<(Option<usize>, SlowEvidence)>) {
        assert!(now >= self.sample_time, "now={now:?} precedes sample_time={:?}", self.sample_time);
        self.comparator.add_sample(now, &counters, timer_delay);
        if counters != self.counters {
            (self.counters, self.activity_deadline) = (counters, now + ACTIVITY_DURATION);
        }
        let mut findings = self.comparator.find_evidence(now, now - self.sample_time);
        if self.is_pool_busy() {
            self.busy_time = Some(now);
        }
        findings.retain(|&(device_index, evidence)| {
            !self.evidence.contains_key(&device_index) && self.evidence.insert(device_index, evidence).is_none()
        });
        let is_loss_suspected =
            self.comparator.batches.has_partial_batch(std::mem::replace(&mut self.sample_time, now))
                || self.comparator.iter_suspected_causes().any(|cause| cause == SlowCause::PacketLoss);
        let is_test_useful = !self.evidence.contains_key(&None) && !self.comparator.congestion.is_congested();
        let plan = if now < self.loss_test_deadline || is_loss_suspected && is_test_useful {
            ProbePlan::LOSS_TEST
        } else if now >= self.activity_deadline {
            ProbePlan::IDLE
        } else if self.comparator.iter_suspected_causes().next().is_some() || self.comparator.find_low_rate().is_some()
        {
            ProbePlan::SUSPICION
        } else {
            ProbePlan::LOADED
        };
        (plan, findings)
    }

    /// Returns the direction in which a probing load should test a suspicion now.
    pub fn begin_link_test(&mut self, now: Duration) -> Option<SlowCause> {
        let cause = self
            .comparator
            .find_low_rate()
            .filter(|cause| matches!(cause, SlowCause::ReceiveRate | SlowCause::SendRate));
        let is_due = now >= self.link_test_time && !self.evidence.contains_key(&None);
        cause
            .filter(|&cause| is_due && self.comparator.is_link_test_allowed(cause))
            .inspect(|_| self.link_test_time = now + LINK_TEST_INTERVAL)
    }

    /// Slow devices make their server slow only if they are the majority.
    pub fn get_server_evidence(&self) -> Option<SlowEvidence> {
        let (device_index, evidence) = self.evidence.first_key_value()?;
        (device_index.is_none() || 2 * self.evidence.len() > self.counters.devices.len()).then_some(*evidence)
    }

    /// Returns why the device of `device_index`, or with `None` the link or the processor, is slow.
    pub fn get_evidence(&self, device_index: Option<usize>) -> Option<SlowEvidence> {
        self.evidence.get(&device_index).copied()
    }

    /// Makes an idle server probe its peers for a while.
    pub fn extend_activity(&mut self, now: Duration) {
        self.activity_deadline = now + ACTIVITY_DURATION;
    }

    /// Notes new evidence. Returns the delay before the first test of a recovery.
    pub fn record_failure(&mut self, now: Duration) -> Duration {
        self.failures.record_failure(now)
    }

    /// Withdraws the evidence of `device_index`.
    pub fn record_recovery(&mut self, now: Duration, device_index: Option<usize>) {
        assert!(self.evidence.remove(&device_index).is_some(), "device_index={device_index:?} has no evidence");
        self.failures.record_recovery(now);
    }

    /// Returns the id of a new batch of `length` probes for `peer`.
    pub fn begin_batch(&mut self, now: Duration, peer: ServerId, length: u8) -> u64 {
        self.comparator.batches.begin_batch(now, peer, length)
    }

    /// `hold_duration` is the time for which the probe and its answer waited for threads.
    pub fn record_answer(
        &mut self,
        now: Duration,
        batch_id: u64,
        index: u8,
        hold_duration: Duration,
        summary: Summary,
    ) {
        if let Some(peer) = self.comparator.batches.record_answer(now, batch_id, index, hold_duration) {
            self.comparator.record_summary(now, peer, summary);
        }
    }

    /// Returns the contents of an answer to a probe.
    pub fn get_summary(&self) -> Summary {
        self.comparator.summary
    }

    /// Raises the rate of probes. Returns the time after which [`Self::measure_probes`] has a result.
    pub fn begin_loss_test(&mut self, now: Duration) -> Duration {
        let duration = SAMPLE_INTERVALS[0] * DELAY_SAMPLE_COUNT as u32;
        self.loss_test_deadline = now + duration + SAMPLE_INTERVALS[0];
        duration
    }

    /// Returns the current packet loss or response delay.
    pub fn measure_probes(&self, now: Duration, cause: SlowCause) -> Option<SlowEvidence> {
        self.comparator.measure_probes(now, cause)
    }

    /// Returns the total of the probing loads that this server has received, or sent.
    pub fn get_probing_bytes(&mut self, is_received: bool) -> &mut u64 {
        self.comparator.get_probing_bytes(is_received)
    }

    /// Returns whether the peers have recently differed so much that comparisons are unreliable.
    pub fn is_pool_congested(&self) -> bool {
        self.comparator.congestion.is_congested()
    }

    /// Returns the time since the pool was last busy.
    pub fn get_idle_duration(&self, now: Duration) -> Duration {
        self.busy_time.map_or(Duration::MAX, |time| now.saturating_sub(time))
    }

    /// Returns whether a change of speed would now interrupt a job.
    pub fn is_pool_busy(&self) -> bool {
        self.comparator.is_pool_busy()
    }
}
