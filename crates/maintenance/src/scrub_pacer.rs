//! Spreads the reads of a background scrub over its interval.
//!
//! A pass aims to end after half the interval. It uses the rest to stand still during checkpoints and other heavy load.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::throttle::Throttle;

/// The cost of a device operation, which is added to the bytes of each item.
const ITEM_COST_BYTES: u64 = 4 << 10;
/// The lowest rate, so that a nearly empty server finishes early.
const BYTES_PER_SECOND_MIN: f64 = (64 << 10) as f64;
/// The fraction of the interval that a pass takes without heavy load.
const PASS_FRACTION: f64 = 0.5;
/// The fraction of the interval by which heavy load can delay it.
const LAG_FRACTION_MAX: f64 = 0.4;
/// Items that are due within this time start at once, so that the timer's resolution does not limit the rate.
const SLEEP_MIN: Duration = Duration::from_millis(20);
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often the rate follows the amount of data, which can multiply during a pass.
const RATE_UPDATE_INTERVAL: Duration = Duration::from_secs(10);

/// The data of one pass.
#[derive(Default)]
pub(crate) struct ScrubSize {
    pub item_count: u64,
    pub byte_count: u64,
}

struct Schedule {
    next_item_time: Instant,
    bytes_per_second: f64,
    next_update_time: Instant,
}

/// The byte budget of one device's fragments, or of the stripes that a server leads.
pub(crate) struct ScrubPacer<'a> {
    throttle: &'a Throttle,
    interval: Duration,
    get_size: Box<dyn Fn() -> ScrubSize + Send + Sync + 'a>,
    schedule: Mutex<Schedule>,
}

impl<'a> ScrubPacer<'a> {
    pub fn new(
        throttle: &'a Throttle,
        interval: Duration,
        get_size: impl Fn() -> ScrubSize + Send + Sync + 'a,
    ) -> Self {
        let now = Instant::now();
        let schedule = Schedule { next_item_time: now, bytes_per_second: BYTES_PER_SECOND_MIN, next_update_time: now };
        Self { throttle, interval, get_size: Box::new(get_size), schedule: Mutex::new(schedule) }
    }

    /// Returns when the next item may be read.
    pub async fn wait_for_budget(&self) {
        let due_time = self.schedule.lock().next_item_time;
        if due_time > Instant::now() + SLEEP_MIN {
            sleep_until(due_time).await;
        }
        let deadline = due_time + self.interval.mul_f64(LAG_FRACTION_MAX);
        while self.throttle.is_client_load_heavy() && Instant::now() < deadline {
            sleep(LOAD_POLL_INTERVAL).await;
        }
    }

    pub fn record_item(&self, byte_count: u64) {
        let (mut schedule, now) = (self.schedule.lock(), Instant::now());
        if schedule.next_update_time <= now {
            let size = (self.get_size)();
            let cost_bytes = (size.byte_count + size.item_count * ITEM_COST_BYTES) as f64;
            let pass_seconds = self.interval.as_secs_f64() * PASS_FRACTION;
            schedule.bytes_per_second = (cost_bytes / pass_seconds).max(BYTES_PER_SECOND_MIN);
            schedule.next_update_time = now + RATE_UPDATE_INTERVAL;
        }
        let duration = Duration::from_secs_f64((byte_count + ITEM_COST_BYTES) as f64 / schedule.bytes_per_second);
        schedule.next_item_time += duration;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{StreamExt, stream};

    use super::*;
    use crate::throttle::WorkClass;

    #[tokio::test(start_paused = true)]
    async fn a_pass_ends_within_its_interval_under_any_load_and_avoids_checkpoints() {
        // These are 2,000 fragments per second, as on a device of 22 TB that is scrubbed daily.
        const ITEM_COUNT: u64 = 100_000;
        const ITEM_BYTES: u64 = 256 << 10;
        const INTERVAL: Duration = Duration::from_secs(100);
        // Small requests never stop. The load is heavy for `heavy_seconds` of every 20 s.
        for (heavy_seconds, expected_seconds, loaded_count_max) in [(0, 50, 0), (5, 50, 100), (20, 90, ITEM_COUNT)] {
            let (throttle, start_time, loaded_count) = (Throttle::new(1), Instant::now(), Cell::new(0));
            let get_size = || ScrubSize { item_count: ITEM_COUNT, byte_count: ITEM_COUNT * ITEM_BYTES };
            let pacer = ScrubPacer::new(&throttle, INTERVAL, get_size);
            let is_heavy = || start_time.elapsed().as_secs() % 20 < heavy_seconds;
            let run_clients = async {
                loop {
                    throttle.record_client_request(if is_heavy() { 1 << 30 } else { 1 });
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let run_pass = stream::iter(0..ITEM_COUNT).for_each_concurrent(16, async |_| {
                pacer.wait_for_budget().await;
                let _permit = throttle.admit_work(WorkClass::Scrub, 2 * ITEM_BYTES as usize).await;
                loaded_count.update(|count| count + u64::from(is_heavy()));
                sleep(Duration::from_millis(1)).await;
                pacer.record_item(ITEM_BYTES);
            });
            tokio::select! {
                biased;
                () = run_clients => {}
                () = run_pass => {}
            }
            assert_eq!(start_time.elapsed().as_secs_f64().round(), f64::from(expected_seconds), "{heavy_seconds}");
            assert!(loaded_count.get() <= loaded_count_max, "heavy_seconds={heavy_seconds} {loaded_count:?}");
        }
    }
}
