//! Turns the totals of a link or a device into recent rates and latencies.

use std::collections::VecDeque;
use std::time::Duration;

use epochstore_protocol::{DeviceCounters, TransferCounters};
use serde::{Deserialize, Serialize};

use super::quartiles::compute_quartiles;

/// A rate covers at least this long, and at least one completed transfer if the history has one.
pub(super) const RATE_WINDOW: Duration = Duration::from_millis(300);
const HISTORY_DURATION: Duration = Duration::from_secs(5);
/// A resource with a backlog for this fraction of the window is saturated, so its rate is its capacity.
const SATURATION_FRACTION: f64 = 0.85;
/// A rate that exceeds the measured capacity by this factor refutes it.
const CAPACITY_TOLERANCE: f64 = 1.25;
const PEAK_LIFETIME: Duration = Duration::from_secs(2);
const LATENCY_LIFETIME: Duration = Duration::from_secs(3);

/// The bytes per second of one direction of a link or a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rate {
    pub current: u64,
    /// The rate at the last saturation, or the highest rate since.
    pub capacity: u64,
    /// Whether `capacity` is from a saturation. Otherwise it is a lower bound.
    pub is_measured: bool,
    pub is_saturated: bool,
}

#[derive(Default)]
pub(super) struct RateHistory {
    samples: VecDeque<(Duration, TransferCounters)>,
    /// The nonzero values of `rate.current` within `PEAK_LIFETIME`.
    recent_rates: VecDeque<(Duration, u64)>,
    pub rate: Rate,
}

impl RateHistory {
    pub fn add_sample(&mut self, now: Duration, counters: TransferCounters) {
        self.update_rate(now, counters);
        while self.recent_rates.pop_front_if(|(time, _)| *time + PEAK_LIFETIME < now).is_some() {}
        self.recent_rates.extend((self.rate.current > 0).then_some((now, self.rate.current)));
    }

    /// The capacity is at least the upper quartile of the recent rates, because retransmission timeouts, late clients
    /// and stalls of a file system lower a healthy resource's rate for up to a second.
    pub fn compute_rate(&self) -> Rate {
        let rates = self.recent_rates.iter().map(|(_, rate)| *rate);
        Rate {
            capacity: compute_quartiles(rates, 1).map_or(0, |[.., upper]| upper).max(self.rate.capacity),
            ..self.rate
        }
    }

    fn update_rate(&mut self, now: Duration, counters: TransferCounters) {
        while self.samples.pop_front_if(|(time, _)| *time + HISTORY_DURATION < now).is_some() {}
        self.samples.push_back((now, counters));
        let mut earlier = self.samples.iter().rev().filter(|(time, _)| *time + RATE_WINDOW <= now);
        let Some(&(start_time, start)) = earlier.clone().next() else { return };
        let sum_backlog = |counters: TransferCounters| counters.backlog_duration + counters.pending_duration;
        let backlog = sum_backlog(counters).saturating_sub(sum_backlog(start));
        if backlog < (now - start_time).mul_f64(SATURATION_FRACTION) {
            let current = compute_rate(counters.byte_count - start.byte_count, now - start_time);
            let is_measured = self.rate.is_measured && current as f64 <= self.rate.capacity as f64 * CAPACITY_TOLERANCE;
            let capacity = if is_measured { self.rate.capacity } else { self.rate.capacity.max(current) };
            self.rate = Rate { current, capacity, is_measured, is_saturated: false };
            return;
        }
        let start =
            earlier.find(|(_, sample)| sample.byte_count < counters.byte_count).map_or(start, |sample| sample.1);
        let byte_count = counters.byte_count - start.byte_count;
        let duration = counters.backlog_duration.saturating_sub(start.backlog_duration);
        // The transfers in progress count as if they ended now, which can only overstate the rate.
        let mut current = compute_rate(byte_count + counters.pending_bytes, duration + counters.pending_duration);
        if duration > counters.pending_duration {
            current = current.min(compute_rate(byte_count, duration));
        }
        self.rate = Rate { current, capacity: current, is_measured: true, is_saturated: true };
    }
}

/// Returns bytes per second.
pub fn compute_rate(byte_count: u64, duration: Duration) -> u64 {
    (byte_count as f64 / duration.as_secs_f64()) as u64
}

/// One direction of a link.
#[derive(Default)]
pub(super) struct LinkHistory {
    pub transfers: RateHistory,
    /// The bytes of probing loads, which the link's counters omit.
    pub probing_bytes: u64,
    /// The time and `probing_bytes` of each recent sample.
    recent_samples: VecDeque<(Duration, u64)>,
}

impl LinkHistory {
    pub fn add_sample(&mut self, now: Duration, mut counters: TransferCounters) {
        counters.byte_count += self.probing_bytes;
        self.transfers.add_sample(now, counters);
        while self.recent_samples.pop_front_if(|(time, ..)| *time + PEAK_LIFETIME < now).is_some() {}
        self.recent_samples.push_back((now, self.probing_bytes));
    }

    /// Returns whether the current rate covers a whole window of a probing load.
    pub fn has_probing_load(&self) -> bool {
        let Some(&(now, total_bytes)) = self.recent_samples.back() else { return false };
        let find_bytes = |age| self.recent_samples.iter().rfind(|(time, ..)| *time + age <= now).map(|sample| sample.1);
        let [start_bytes, middle_bytes] = [RATE_WINDOW, RATE_WINDOW / 2].map(find_bytes);
        start_bytes.is_some() && start_bytes < middle_bytes && middle_bytes < Some(total_bytes)
    }
}

/// The means of a device's latest commits.
#[derive(Clone, Copy)]
pub(super) struct CommitSample {
    time: Duration,
    pub microseconds: u64,
    pub byte_count: u64,
}

#[derive(Default)]
pub(super) struct DeviceHistory {
    pub writes: RateHistory,
    pub reads: RateHistory,
    pub commit: Option<CommitSample>,
    /// Count of the samples in which a transfer had completed.
    pub progress_count: u64,
    counters: DeviceCounters,
}

impl DeviceHistory {
    pub fn add_sample(&mut self, now: Duration, counters: DeviceCounters) {
        self.writes.add_sample(now, counters.writes);
        self.reads.add_sample(now, counters.reads);
        let previous = std::mem::replace(&mut self.counters, counters);
        let commit_count = counters.commit_count - previous.commit_count;
        self.progress_count += u64::from(commit_count > 0 || counters.reads.byte_count > previous.reads.byte_count);
        self.commit.take_if(|commit| commit.time + LATENCY_LIFETIME < now);
        if let Some(byte_count) = (counters.writes.byte_count - previous.writes.byte_count).checked_div(commit_count) {
            let microseconds = (counters.commit_duration - previous.commit_duration).as_micros() as u64 / commit_count;
            self.commit = Some(CommitSample { time: now, microseconds, byte_count });
        }
    }
}
