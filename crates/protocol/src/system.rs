//! The operating system's clocks, random source and descriptors. Deterministic state machines use none of them.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::{Error, LocalTime, PoolClock, Result};

/// Replacements for [`get_monotonic_time`] and [`draw_random_bytes`].
#[derive(Clone, Copy)]
pub struct SimulatedSystem {
    /// Returns the virtual time.
    pub get_monotonic_time: fn() -> Duration,
    /// Fills its argument from a seeded generator.
    pub fill_random_bytes: fn(&mut [u8]),
}

thread_local! {
    static SIMULATED_SYSTEM: Cell<Option<SimulatedSystem>> = const { Cell::new(None) };
}

/// Replaces the monotonic clock and the random source of this thread. Only the simulator calls it.
pub fn set_simulated_system(system: Option<SimulatedSystem>) {
    SIMULATED_SYSTEM.set(system);
}

/// Returns whether the simulator runs this thread.
pub fn is_system_simulated() -> bool {
    SIMULATED_SYSTEM.get().is_some()
}

/// Returns this host's time since 1970, or zero if it is set to an earlier time. Servers use [`SharedClock`] instead.
pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns the time since this host started. Unlike `Instant`, it includes the time for which the host was suspended.
pub fn get_monotonic_time() -> Duration {
    match SIMULATED_SYSTEM.get() {
        Some(system) => (system.get_monotonic_time)(),
        None => clock_gettime(ClockId::Boottime).try_into().unwrap_or_default(),
    }
}

/// A [`PoolClock`] on this host's clocks. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SharedClock(Arc<RwLock<PoolClock>>);

impl SharedClock {
    /// See [`PoolClock::is_started`].
    pub fn is_started(&self) -> bool {
        self.0.read().is_started()
    }

    /// See [`PoolClock::get_time`].
    pub fn get_time(&self) -> Duration {
        self.0.read().get_time(get_monotonic_time())
    }

    /// See [`PoolClock::get_wall_time`].
    pub fn get_wall_time(&self) -> Option<Duration> {
        self.0.read().get_wall_time(get_monotonic_time())
    }

    /// See [`PoolClock::estimate_wall_time`].
    pub fn estimate_wall_time(&self) -> Option<Duration> {
        self.0.read().estimate_wall_time(get_monotonic_time())
    }

    /// See [`PoolClock::get_floor`].
    pub fn get_floor(&self) -> Duration {
        self.0.read().get_floor()
    }

    /// Returns how far this host's wall clock is ahead of the servers' median, or zero before the clock has started.
    pub fn get_wall_clock_offset_seconds(&self) -> f64 {
        self.estimate_wall_time().map_or(0.0, |median| get_unix_time().as_secs_f64() - median.as_secs_f64())
    }

    /// Calls `update` with the clock and this host's time.
    pub fn update_clock<T>(&self, update: impl FnOnce(&mut PoolClock, LocalTime) -> T) -> T {
        update(&mut self.0.write(), LocalTime { monotonic: get_monotonic_time(), wall: get_unix_time() })
    }
}

/// Returns bytes from the operating system. A generator in user space would repeat its parent's output after a `fork`.
pub fn draw_random_bytes<const LENGTH: usize>() -> Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    match SIMULATED_SYSTEM.get() {
        Some(system) => (system.fill_random_bytes)(&mut bytes),
        None => getrandom::fill(&mut bytes).map_err(|error| Error::Io(format!("cannot draw random bytes: {error}")))?,
    }
    Ok(bytes)
}

/// Returns a 64-bit id or token from [`draw_random_bytes`].
pub fn draw_random_id() -> Result<u64> {
    draw_random_bytes().map(u64::from_le_bytes)
}

/// Repeats `open`, blocking, while the process or the host lacks descriptors or memory. Such a shortage says nothing about
/// the device, and arises on many servers at once, so it must not count as a failure.
pub fn retry_on_resource_exhaustion<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    const RETRY_INTERVAL: Duration = Duration::from_millis(10);
    loop {
        match open() {
            Err(error) if is_resource_exhaustion(&error) => std::thread::sleep(RETRY_INTERVAL),
            result => return result,
        }
    }
}

/// Returns whether `error` reports a lack of descriptors or kernel memory.
pub fn is_resource_exhaustion(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS))
}
