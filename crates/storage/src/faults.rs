//! Injected disk faults: skipped `fdatasync` calls and stalls, and in this crate's tests power loss and a full disk.

use std::sync::atomic::AtomicBool;

use parking_lot::{Condvar, Mutex};

/// The faults of one disk. The default has none.
#[derive(Default)]
pub struct Faults {
    pub is_sync_skipped: AtomicBool,
    is_stalled: Mutex<bool>,
    stall_ended: Condvar,
    #[cfg(test)]
    pub simulation: Mutex<crate::tests::DiskSimulation>,
}

impl Faults {
    pub fn set_stalled(&self, is_stalled: bool) {
        *self.is_stalled.lock() = is_stalled;
        self.stall_ended.notify_all();
    }

    pub fn wait_while_stalled(&self) {
        self.stall_ended.wait_while(&mut self.is_stalled.lock(), |is_stalled| *is_stalled);
    }
}
