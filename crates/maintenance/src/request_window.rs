//! Limits the total weight of outstanding requests by their latency.
//!
//! The limit grows until it saturates any hardware, but keeps the queues of slow hardware short.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) struct WindowOptions {
    /// The window grows while requests take less than this, and shrinks while they take more.
    pub target_latency: Duration,
    pub size_min: usize,
    pub size_initial: usize,
    pub size_max: usize,
}

struct WindowState {
    /// A request starts if it fits in this total weight, or is the only one.
    size: f64,
    outstanding_weight: usize,
    reset_count: u64,
}

/// A delay-based congestion window.
pub(crate) struct RequestWindow {
    options: WindowOptions,
    state: Mutex<WindowState>,
    /// A first-in, first-out queue, of which only the head waits for `slot_released`.
    queue: tokio::sync::Mutex<()>,
    slot_released: Notify,
}

/// One outstanding request, until it is dropped.
pub(crate) struct RequestSlot<'a> {
    window: &'a RequestWindow,
    weight: usize,
    start_time: Instant,
    reset_count: u64,
}

impl RequestWindow {
    pub fn new(options: WindowOptions) -> Self {
        let state =
            Mutex::new(WindowState { size: options.size_initial as f64, outstanding_weight: 0, reset_count: 0 });
        Self { options, state, queue: tokio::sync::Mutex::new(()), slot_released: Notify::new() }
    }

    pub fn get_size(&self) -> usize {
        self.state.lock().size as usize
    }

    pub async fn acquire_slot(&self, weight: usize) -> RequestSlot<'_> {
        let _queue_guard = self.queue.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.outstanding_weight + weight <= weight.max(state.size as usize) {
                    state.outstanding_weight += weight;
                    return RequestSlot {
                        window: self,
                        weight,
                        start_time: Instant::now(),
                        reset_count: state.reset_count,
                    };
                }
            }
            self.slot_released.notified().await;
        }
    }
}

impl RequestSlot<'_> {
    /// Per round trip, the window at most doubles or halves.
    pub fn record_latency(&self) {
        let mut state = self.window.state.lock();
        if state.reset_count == self.reset_count {
            let WindowOptions { target_latency, size_min, size_max, .. } = self.window.options;
            let increment = (1.0 - self.start_time.elapsed().div_duration_f64(target_latency)).max(-0.5);
            // A window that is not in use proves nothing about a larger one.
            let size_max =
                state.size.max(2.0 * state.outstanding_weight as f64).min(size_max as f64).max(size_min as f64);
            state.size = (state.size + increment * self.weight as f64).clamp(size_min as f64, size_max);
        }
    }

    /// Makes this the only slot. The requests that are outstanding no longer enlarge the window.
    pub fn reset_window(&self) {
        let mut state = self.window.state.lock();
        (state.size, state.reset_count) = (1.0, state.reset_count + 1);
    }
}

impl Drop for RequestSlot<'_> {
    fn drop(&mut self) {
        self.window.state.lock().outstanding_weight -= self.weight;
        self.window.slot_released.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const OPTIONS: WindowOptions =
        WindowOptions { target_latency: Duration::from_secs(2), size_min: 1, size_initial: 4, size_max: 1024 };

    #[tokio::test(start_paused = true)]
    async fn the_window_saturates_fast_and_slow_hardware_with_a_bounded_latency() {
        const ORDER_COUNT: u32 = 3000;
        for service_time in [1, 20, 500].map(Duration::from_millis) {
            let (window, bottleneck, start_time) =
                (RequestWindow::new(OPTIONS), tokio::sync::Mutex::new(()), Instant::now());
            let execute_order = async |_| {
                let slot = window.acquire_slot(1).await;
                sleep(Duration::from_millis(50)).await;
                let _guard = bottleneck.lock().await;
                sleep(service_time).await;
                slot.record_latency();
                slot.start_time.elapsed()
            };
            let latency_max = join_all((0..ORDER_COUNT).map(execute_order)).await.into_iter().max().unwrap();
            assert!(
                latency_max < 2 * OPTIONS.target_latency,
                "service_time={service_time:?} latency_max={latency_max:?}"
            );
            assert!(start_time.elapsed() < (service_time * ORDER_COUNT).mul_f64(1.1), "service_time={service_time:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_reset_no_request_starts_until_that_slot_is_released() {
        let window = RequestWindow::new(OPTIONS);
        let mut slots = join_all((0..4).map(|_| window.acquire_slot(1))).await;
        let deferred = slots.pop().unwrap();
        deferred.reset_window();
        slots.into_iter().for_each(|slot| slot.record_latency());
        assert!(window.acquire_slot(1).now_or_never().is_none());
        drop(deferred);
        assert!(window.acquire_slot(1).now_or_never().is_some());
    }
}
