//! Whether a target is in service. `access` changes it.

use std::sync::atomic::{AtomicU8, Ordering};

use tokio::sync::Notify;

/// Which calls a target serves. Deletions and replica writes are accepted in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// All.
    Open,
    /// Stores and reads fail with `Unavailable`, also those in progress. The fragments are still listed.
    /// [`Target::set_readable`](crate::Target::set_readable) admits reads again.
    Suspended,
    /// Like `Suspended`, but the target also appears to have no fragments.
    Detached,
}

#[derive(Default)]
pub struct AccessState {
    pub access: AtomicU8,
    /// Wakes the stores that wait for staging space.
    pub suspension: Notify,
}

impl AccessState {
    pub fn is_open(&self) -> bool {
        self.access.load(Ordering::Acquire) == Access::Open as u8
    }
}
