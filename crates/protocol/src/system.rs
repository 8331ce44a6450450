//! The operating system's clock and random source. Deterministic state machines take both as parameters instead.

use std::time::{Duration, SystemTime};

use crate::{Error, Result};

/// Returns the time since 1970, or zero if the clock is set to an earlier time.
pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns bytes from the operating system. A generator in user space would repeat its parent's output after a `fork`.
pub fn draw_random_bytes<const LENGTH: usize>() -> Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).map_err(|error| Error::Io(format!("cannot draw random bytes: {error}")))?;
    Ok(bytes)
}

/// Returns a 64-bit id or token from [`draw_random_bytes`].
pub fn draw_random_id() -> Result<u64> {
    draw_random_bytes().map(u64::from_le_bytes)
}
