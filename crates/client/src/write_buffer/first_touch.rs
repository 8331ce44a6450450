//! Measures what the first touch of a block costs, and decides how to avoid it. `journal/write-buffer.md` has the figures.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochstore_stripe::{Buffer, PageSize};
use rustix::time::{ClockId, clock_gettime};

/// A shorter wait is below the resolution of the runtime's timers.
const WAIT_DURATION_MIN: Duration = Duration::from_millis(4);
/// A longer allocation was probably interrupted by a suspension of the process.
const WAIT_DURATION_MAX: Duration = Duration::from_secs(1);
/// Waits may lose the time of the allocations divided by this, and one wait more.
const LOSS_DIVISOR: u32 = 8;
/// Upper bound of the factor by which an allocation counts as longer on an oversubscribed host.
const CONTENTION_FACTOR_MAX: f64 = 8.0;
/// Huge pages that cost less are cheaper than small ones can be.
const CHEAP_NANOSECONDS_PER_MIB: u64 = 1_000_000;

/// Bounds the time that a caller loses by waiting for a sent block instead of touching a new one.
#[derive(Default)]
pub(super) struct WaitAccount {
    /// The elapsed time of the last allocation, which includes waiting for a processor, times the contention factor.
    allocation_duration: Duration,
    /// The elapsed time and the processor time of the recent allocations.
    recent_times: (Duration, Duration),
    /// The time of the avoided allocations, and the permitted loss.
    credit: Duration,
    total_wait: Duration,
}

impl WaitAccount {
    /// Returns how long to wait for a sent block, or `None` to allocate at once.
    pub(super) fn get_wait_limit(&self) -> Option<Duration> {
        Some(self.allocation_duration).filter(|&limit| limit >= WAIT_DURATION_MIN && self.total_wait < self.credit)
    }

    /// Where many threads wait for each processor, a first touch also delays those that send the earlier blocks. A rank
    /// that shares its core only with its own background thread has a factor of 1.
    pub(super) fn record_allocation(&mut self, duration: Duration, processor_time: Duration) {
        self.recent_times = (self.recent_times.0 / 2 + duration, self.recent_times.1 / 2 + processor_time);
        let thread_count = self.recent_times.0.div_duration_f64(self.recent_times.1.max(Duration::from_nanos(1)));
        self.allocation_duration =
            duration.mul_f64((thread_count - 1.0).clamp(1.0, CONTENTION_FACTOR_MAX)).min(WAIT_DURATION_MAX);
        self.credit += self.allocation_duration / LOSS_DIVISOR;
    }

    pub(super) fn record_wait(&mut self, duration: Duration, is_successful: bool) {
        // Old savings do not pay for later losses, which would delay other calls.
        self.credit = self.credit.min(self.total_wait + self.allocation_duration);
        self.total_wait += duration;
        if is_successful {
            self.credit += self.allocation_duration;
        }
    }
}

/// The processor time of the last allocation with each page size, in nanoseconds per MiB.
///
/// A virtual machine may return its free huge pages to its host. Touching one then costs 20 times as much as otherwise,
/// and 5 times as much as the small pages that the guest has kept.
#[derive(Default)]
pub(super) struct PageCosts {
    huge: AtomicU64,
    small: AtomicU64,
}

impl PageCosts {
    /// Returns a new buffer of at least 1 MiB, with the pages that were cheaper, and the processor time that it took.
    pub(super) fn allocate_buffer(&self, length: usize) -> (Buffer, Duration) {
        let (page_size, start_time) = (self.choose_page_size(), read_thread_time());
        let buffer = Buffer::allocate_new(length, page_size);
        let duration = read_thread_time().saturating_sub(start_time);
        self.record_cost(page_size, duration.as_nanos() as u64 / (length >> 20) as u64);
        (buffer, duration)
    }

    fn choose_page_size(&self) -> PageSize {
        let small_cost = self.small.load(Ordering::Relaxed).max(CHEAP_NANOSECONDS_PER_MIB);
        if self.huge.load(Ordering::Relaxed) <= small_cost { PageSize::Huge } else { PageSize::Small }
    }

    fn record_cost(&self, page_size: PageSize, cost: u64) {
        match page_size {
            PageSize::Huge => self.huge.store(cost, Ordering::Relaxed),
            PageSize::Small => self.small.store(cost, Ordering::Relaxed),
        }
    }
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALLOCATION_DURATION: Duration = Duration::from_millis(16);

    /// Returns the time to obtain 64 blocks and the count of the new ones, if a sent block returns after `return_delay`.
    fn obtain_blocks(account: &mut WaitAccount, return_delay: Duration) -> (Duration, u32) {
        let (mut total_duration, mut allocation_count) = (Duration::ZERO, 0);
        for _ in 0..64 {
            if let Some(limit) = account.get_wait_limit() {
                account.record_wait(return_delay.min(limit), return_delay <= limit);
                total_duration += return_delay.min(limit);
                if return_delay <= limit {
                    continue;
                }
            }
            account.record_allocation(ALLOCATION_DURATION, ALLOCATION_DURATION / 2);
            (total_duration, allocation_count) = (total_duration + ALLOCATION_DURATION, allocation_count + 1);
        }
        (total_duration, allocation_count)
    }

    #[test]
    fn blocks_are_reused_if_that_is_faster_and_a_stalled_pool_costs_a_bounded_delay() {
        let mut account = WaitAccount::default();
        assert_eq!(obtain_blocks(&mut account, ALLOCATION_DURATION / 2).1, 1);
        let (total_duration, allocation_count) = obtain_blocks(&mut account, Duration::MAX);
        assert_eq!(allocation_count, 64);
        assert!(total_duration <= ALLOCATION_DURATION * (64 + 64 / LOSS_DIVISOR + 2), "{total_duration:?}");
    }

    #[test]
    fn only_an_oversubscribed_host_waits_longer_than_an_allocation() {
        for (thread_count, expected_factor) in [(1, 1), (2, 1), (4, 3), (100, 8)] {
            let mut account = WaitAccount::default();
            account.record_allocation(ALLOCATION_DURATION, ALLOCATION_DURATION / thread_count);
            assert_eq!(account.get_wait_limit(), Some(ALLOCATION_DURATION * expected_factor));
        }
    }

    #[test]
    fn small_pages_are_used_only_while_huge_ones_cost_more() {
        let costs = PageCosts::default();
        let samples = [150_000, 3_600_000, 700_000, 4_200_000, 150_000, 150_000];
        let page_sizes = samples.map(|cost| {
            let page_size = costs.choose_page_size();
            costs.record_cost(page_size, cost);
            page_size == PageSize::Huge
        });
        assert_eq!(page_sizes, [true, true, false, false, true, true]);
    }
}
