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
/// The interval between probing loads doubles from the minimum to the maximum while they yield no evidence.
const LINK_TEST_INTERVAL_MIN: Duration = Duration::from_millis(1200);
const LINK_TEST_INTERVAL_MAX: Duration = Duration::from_secs(10);
/// Suspicions get the full rate of probes for this long, and then for one in `SUSPICION_RECOVERY_FACTOR` parts of the time.
const SUSPICION_DURATION_MAX: Duration = Duration::from_millis(1500);
const SUSPICION_RECOVERY_FACTOR: u32 = 10;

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
    /// The interval that precedes `link_test_time`.
    link_test_interval: Duration,
    /// The recent time with the full rate of probes for a suspicion.
    suspicion_duration: Duration,
    /// Whether the map has this server as slow, so that evidence would change nothing.
    pub is_marked_slow: bool,
}

/// How many peers get a batch of how many probes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ProbePlan {
    /// The count of peers.
    pub peer_count: usize,
    /// The count of probes for each.
    pub batch_length: u8,
    /// Whether the peers measure themselves too, even without load.
    pub has_suspicion: bool,
}

impl ProbePlan {
    /// No probes.
    pub const IDLE: Self = Self { peer_count: 0, batch_length: 0, has_suspicion: false };
    const LOADED: Self = Self { peer_count: 1, batch_length: 3, has_suspicion: false };
    /// Keeps just enough summaries current for a comparison.
    const LASTING_SUSPICION: Self = Self { peer_count: 2, batch_length: 3, has_suspicion: true };
    const SUSPICION: Self = Self { peer_count: 3, batch_length: 3, has_suspicion: true };
    const LOSS_TEST: Self = Self { peer_count: 8, batch_length: 6, has_suspicion: true };

    /// Returns the mean time until the next sample.
    pub fn get_interval(self) -> Duration {
        SAMPLE_INTERVALS[usize::from(self.peer_count >= Self::SUSPICION.peer_count)]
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
        let previous_time = std::mem::replace(&mut self.sample_time, now);
        (self.choose_plan(now, previous_time), findings)
    }

    fn choose_plan(&mut self, now: Duration, previous_time: Duration) -> ProbePlan {
        let comparator = &self.comparator;
        let (has_verdict, is_congested) = (self.has_verdict(), comparator.congestion.is_congested());
        self.suspicion_duration =
            self.suspicion_duration.saturating_sub((now - previous_time) / SUSPICION_RECOVERY_FACTOR);
        let has_full_rate = !is_congested && self.suspicion_duration < SUSPICION_DURATION_MAX;
        let has_loss = comparator.iter_suspected_causes().any(|cause| cause == SlowCause::PacketLoss);
        let is_loss_suspected =
            has_loss && !is_congested || has_full_rate && comparator.batches.has_partial_batch(previous_time);
        let has_suspicion = comparator.iter_suspected_causes().next().is_some();
        let plan = if now < self.loss_test_deadline || is_loss_suspected && !has_verdict {
            ProbePlan::LOSS_TEST
        } else if now >= self.activity_deadline {
            ProbePlan::IDLE
        } else if has_verdict || !has_suspicion && comparator.find_low_rate().is_none() {
            ProbePlan::LOADED
        } else if has_full_rate || comparator.has_few_summaries() {
            ProbePlan::SUSPICION
        } else {
            ProbePlan::LASTING_SUSPICION
        };
        if has_full_rate && [ProbePlan::SUSPICION, ProbePlan::LOSS_TEST].contains(&plan) {
            self.suspicion_duration += plan.get_interval();
        }
        plan
    }

    fn has_verdict(&self) -> bool {
        self.is_marked_slow || self.evidence.contains_key(&None)
    }

    /// Returns the direction in which a probing load should test a suspicion now.
    pub fn begin_link_test(&mut self, now: Duration) -> Option<SlowCause> {
        let cause = self.comparator.find_low_rate().filter(|_| !self.has_verdict());
        let cause = cause.filter(|cause| matches!(cause, SlowCause::ReceiveRate | SlowCause::SendRate))?;
        // In a congested pool, the load is worth its traffic only if it is all that the evidence lacks.
        let is_due = match self.comparator.has_lasted(cause) {
            true => {
                now + self.link_test_interval
                    >= self.link_test_time + LINK_TEST_INTERVAL_MIN.min(self.link_test_interval)
            }
            false => now >= self.link_test_time && !self.comparator.congestion.is_congested(),
        };
        if !is_due {
            return None;
        }
        let is_repetition = now < self.link_test_time + LINK_TEST_INTERVAL_MAX;
        let interval = if is_repetition { 2 * self.link_test_interval } else { Duration::ZERO };
        self.link_test_interval = interval.clamp(LINK_TEST_INTERVAL_MIN, LINK_TEST_INTERVAL_MAX);
        self.link_test_time = now + self.link_test_interval;
        Some(cause)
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
