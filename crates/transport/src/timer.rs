//! A timer for periodic work whose wakeups are most of a waiting process's CPU time.

use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep_until};

use crate::connector::is_network_simulated;

/// Wakes the thread once per sleep. Tokio's timer wheel wakes it two or three times for a sleep above 64 ms.
pub struct KernelTimer(Option<AsyncFd<OwnedFd>>);

impl KernelTimer {
    /// Falls back to Tokio's timer in the simulator, and at the limit of open files. Call it inside a tokio runtime.
    pub fn create_timer() -> Self {
        let create_descriptor = || {
            let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC);
            // SAFETY: an `OwnedFd` keeps one open descriptor for as long as it lives.
            unsafe { AsyncFd::register_with_interest(timer.ok()?, Interest::READABLE) }.ok()
        };
        Self((!is_network_simulated()).then(create_descriptor).flatten())
    }

    /// Returns at `deadline`. It is cancel safe.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        // A cancelled sleep can leave the descriptor readable.
        while let Some(duration) = deadline.checked_duration_since(Instant::now()).filter(|time| !time.is_zero()) {
            if self.wait_for_expiration(duration).await.is_none() {
                return sleep_until(deadline).await;
            }
        }
    }

    /// Arming the timer resets its expiration count, so the count is never read.
    async fn wait_for_expiration(&self, duration: Duration) -> Option<()> {
        let timer = self.0.as_ref()?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value: duration.try_into().ok()? };
        timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting).ok()?;
        timer.readable().await.ok().map(|mut readiness| readiness.clear_ready())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_expiration_of_a_cancelled_sleep_does_not_end_the_next_one() {
        let mut timer = KernelTimer::create_timer();
        timer.sleep_until(Instant::now() + Duration::from_millis(1)).now_or_never();
        tokio::time::sleep(Duration::from_millis(10)).await;
        let deadline = Instant::now() + Duration::from_millis(50);
        timer.sleep_until(deadline).await;
        assert!(timer.0.is_some() && Instant::now() >= deadline);
    }
}
