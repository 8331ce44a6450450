//! The timer of the probes, whose wakeups are most of an idle server's CPU time.

use std::os::fd::OwnedFd;
use std::time::Duration;

use epochstore_protocol::{Error, Result};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Wakes the thread once per sleep. Tokio's timer wheel wakes it twice for a sleep above 64 ms.
pub(super) struct KernelTimer(AsyncFd<OwnedFd>);

impl KernelTimer {
    pub fn new() -> Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC);
        // SAFETY: an `OwnedFd` keeps one open descriptor for as long as it lives.
        let timer = unsafe { AsyncFd::register_with_interest(timer.map_err(convert_error)?, Interest::READABLE) };
        timer.map(Self).map_err(convert_error)
    }

    /// `duration` must not be zero. Arming the timer resets its expiration count, so the count is never read.
    pub async fn sleep(&self, duration: Duration) -> Result<()> {
        let it_value = duration.try_into().map_err(convert_error)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).map_err(convert_error)?;
        self.0.readable().await.map_err(convert_error)?.clear_ready();
        Ok(())
    }
}

fn convert_error(error: impl std::fmt::Display) -> Error {
    Error::Io(format!("probe timer: {error}"))
}
