//! Gives rebuild a tenth of a server's traffic while clients wait for its link or its devices. No I/O.
//!
//! The clients' bytes earn rebuild its own, so the share is the same on any hardware. See `journal/rebuild-share.md`.

use std::time::Duration;

use epochstore_protocol::TransferCounters;

/// Rebuild earns one byte for this many of the clients.
const CLIENT_BYTES_PER_REBUILD_BYTE: u64 = 9;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// After this long without a waiting operation, the last sample is out of date and unused credit expires.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Clients wait for a resource that has a backlog for this fraction of the time, if they cause one in this many of its bytes.
const BACKLOG_FRACTION_MIN: f64 = 0.75;
const CLIENT_FRACTION_DIVISOR: u64 = 4;
/// For how long contention counts after its end. That covers a checkpoint's slower servers and its commit.
const CONTENTION_HOLD_TIME: Duration = Duration::from_millis(1500);
/// One operation starts after this long, however slowly the clients advance.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The totals of a server.
#[derive(Clone, Default)]
pub(crate) struct LoadSample {
    pub time: Duration,
    pub client_bytes: u64,
    /// One entry for each direction of the link and of each device.
    pub resources: Vec<TransferCounters>,
}

impl LoadSample {
    fn has_contention_since(&self, earlier: &Self) -> bool {
        let (interval, client_bytes) = (self.time - earlier.time, self.client_bytes - earlier.client_bytes);
        let sum_backlog = |counters: &TransferCounters| counters.backlog_duration + counters.pending_duration;
        self.resources.iter().zip(&earlier.resources).any(|(end, start)| {
            sum_backlog(end).saturating_sub(sum_backlog(start)) >= interval.mul_f64(BACKLOG_FRACTION_MIN)
                && client_bytes * CLIENT_FRACTION_DIVISOR > end.byte_count.saturating_sub(start.byte_count)
        })
    }
}

#[derive(Default)]
pub(crate) struct RebuildShare {
    sample: Option<LoadSample>,
    /// Until then, operations need credit.
    contention_end: Duration,
    /// Whether that time follows from a missing sample instead of a measurement.
    is_contention_assumed: bool,
    /// The clients' total up to which the credit is spent.
    spent_client_bytes: u64,
    /// When the last operation started, or the first one began to wait.
    progress_time: Duration,
}

impl RebuildShare {
    pub fn has_contention(&self, now: Duration) -> bool {
        now < self.contention_end
    }

    pub fn has_measured_contention(&self, now: Duration) -> bool {
        self.has_contention(now) && !self.is_contention_assumed
    }

    /// Takes a sample if one is due, which [`Self::has_contention`] then reflects.
    pub fn update_sample(
        &mut self,
        now: Duration,
        client_bytes: u64,
        list_resources: impl FnOnce() -> Vec<TransferCounters>,
    ) {
        if self.sample.as_ref().is_none_or(|sample| sample.time + SAMPLE_INTERVAL <= now) {
            let sample = LoadSample { time: now, client_bytes, resources: list_resources() };
            match self.sample.take().filter(|earlier| now < earlier.time + IDLE_TIMEOUT) {
                Some(earlier) if sample.has_contention_since(&earlier) => {
                    (self.contention_end, self.is_contention_assumed) = (now + CONTENTION_HOLD_TIME, false)
                }
                Some(_) => {}
                None if sample.resources.is_empty() => {}
                // Contention is assumed until the second sample.
                None => {
                    self.is_contention_assumed = true;
                    (self.contention_end, self.spent_client_bytes, self.progress_time) =
                        (now + SAMPLE_INTERVAL, client_bytes, now)
                }
            }
            self.sample = Some(sample);
        }
    }

    /// Returns whether an operation that transfers `byte_count` bytes may start now, and if so charges it. A waiting
    /// operation calls this repeatedly.
    pub fn try_admit(
        &mut self,
        now: Duration,
        client_bytes: u64,
        byte_count: u64,
        list_resources: impl FnOnce() -> Vec<TransferCounters>,
    ) -> bool {
        self.update_sample(now, client_bytes, list_resources);
        let required_client_bytes = self.spent_client_bytes + byte_count * CLIENT_BYTES_PER_REBUILD_BYTE;
        let is_free = !self.has_contention(now) || now >= self.progress_time + STARVATION_TIMEOUT;
        let is_admitted = is_free || client_bytes >= required_client_bytes;
        if is_admitted {
            (self.spent_client_bytes, self.progress_time) =
                (if is_free { client_bytes } else { required_client_bytes }, now);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(2);
    const DURATION_SECONDS: u32 = 120;
    const OPERATION_BYTES: f64 = 4e6;

    /// Returns rebuild's fraction of a link that serves the clients' demand and the admitted operations in equal parts.
    fn compute_rebuild_fraction(bytes_per_second: f64, demand_fraction: f64) -> f64 {
        let (mut share, mut link, step_bytes) =
            (RebuildShare::default(), TransferCounters::default(), bytes_per_second * STEP.as_secs_f64());
        let (mut client_bytes, mut rebuild_bytes, mut queued_bytes) = (0.0, 0.0, 0.0);
        for now in (0..DURATION_SECONDS * 500).map(|index| STEP * index) {
            while queued_bytes < 2.0 * step_bytes
                && share.try_admit(now, client_bytes as u64, OPERATION_BYTES as u64, || vec![link])
            {
                queued_bytes += OPERATION_BYTES;
            }
            let demand = step_bytes * demand_fraction;
            let rebuilt = queued_bytes.min(step_bytes - demand.min(step_bytes / 2.0));
            link.backlog_duration += STEP * u32::from(demand + queued_bytes > step_bytes);
            client_bytes += demand.min(step_bytes - rebuilt);
            (rebuild_bytes, queued_bytes) = (rebuild_bytes + rebuilt, queued_bytes - rebuilt);
            link.byte_count = (client_bytes + rebuild_bytes) as u64;
        }
        rebuild_bytes / bytes_per_second / f64::from(DURATION_SECONDS)
    }

    #[test]
    fn rebuild_gets_a_tenth_of_a_saturated_link_of_any_rate_and_the_rest_of_another() {
        for bytes_per_second in [6e6, 1e8, 25e9] {
            let fractions = [2.0, 0.1, 0.0].map(|demand| compute_rebuild_fraction(bytes_per_second, demand));
            let are_expected = (0.09..0.11).contains(&fractions[0]) && fractions[1] > 0.89 && fractions[2] > 0.99;
            assert!(are_expected, "bytes_per_second={bytes_per_second} fractions={fractions:?}");
        }
    }

    #[test]
    fn clients_that_hardly_advance_do_not_starve_rebuild() {
        let mut share = RebuildShare::default();
        let is_admitted = |&index: &u32| {
            let link =
                TransferCounters { byte_count: index.into(), backlog_duration: STEP * index, ..Default::default() };
            share.try_admit(STEP * index, index.into(), 1 << 20, || vec![link])
        };
        let actual = Vec::from_iter((0..12_000).filter(is_admitted).map(|index| STEP * index));
        assert_eq!(actual, [STARVATION_TIMEOUT, 2 * STARVATION_TIMEOUT]);
    }
}
