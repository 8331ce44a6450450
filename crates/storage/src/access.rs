//! Takes a target out of service while its device hangs or fails, without any help from the threads that wait for it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_protocol::{Error, Result, SlowCause};

use crate::Target;
use crate::access_state::Access;
use crate::shared::Shared;
use crate::superblock::read_superblock;

impl Shared {
    /// Fails unless the access is [`Access::Open`].
    pub fn check_access(&self) -> Result<()> {
        if self.access.is_open() {
            return Ok(());
        }
        Err(Error::Unavailable(format!("the device of {} has failed or hangs", self.disk.path.display())))
    }
}

impl Target {
    /// Changes the access, and completes the stores and reads in progress unless it is `Open`. It never waits for the
    /// device. A store that fails this way may still become durable.
    pub fn set_access(&self, access: Access) {
        let shared = &self.shared;
        shared.access.access.store(access as u8, Ordering::Release);
        let refusal = shared.check_access().err();
        shared.reader.set_refusal(refusal.clone());
        let Some(error) = refusal else { return };
        // A store checks the access under this lock before it adds its callback.
        let callbacks = shared.queues.lock().store_callbacks.take_all();
        callbacks.for_each(|on_durable| on_durable(Err(error.clone())));
        shared.access.suspension.notify_waiters();
        shared.space_changed.notify_waiters();
    }

    /// Serves or refuses reads while the access is not `Open`, until that is set again.
    pub fn set_readable(&self, is_readable: bool) {
        self.shared.reader.set_refusal(self.shared.check_access().err().filter(|_| !is_readable));
    }

    /// Returns whether reads are served.
    pub fn is_readable(&self) -> bool {
        self.shared.reader.check_refusal().is_ok()
    }

    /// Returns how long the current reads have made no progress.
    pub fn get_read_stall(&self) -> Duration {
        self.shared.reader.get_stall_duration()
    }

    /// Returns whether the access is [`Access::Open`].
    pub fn is_open(&self) -> bool {
        self.shared.access.is_open()
    }

    /// Returns a handle for which [`Access::Detached`] acts like [`Access::Suspended`].
    pub fn include_detached_fragments(mut self) -> Self {
        self.includes_detached_fragments = true;
        self
    }

    pub(crate) fn are_fragments_hidden(&self) -> bool {
        !self.includes_detached_fragments && self.shared.access.access.load(Ordering::Acquire) == Access::Detached as u8
    }

    /// Returns the longest time for which a write, a read or a probing load has made no progress.
    pub fn get_longest_stall(&self) -> Duration {
        let probing_stall = self.shared.disk.speed.get_probing_stall();
        self.get_stall_duration().max(self.get_read_stall()).max(probing_stall)
    }

    /// Returns the last error once the reads of many different blocks have failed in a row, since the access was set.
    pub fn get_read_failure(&self) -> Option<Error> {
        self.shared.reader.get_failure()
    }

    /// Tests the device with a durable write and [`Self::probe_reads`]. It blocks.
    pub fn probe_device(&self) -> Result<()> {
        self.run_probing_load(SlowCause::CommitLatency, &mut |_| false)?;
        self.probe_reads()
    }

    /// Clears the read failure if a sample of all blocks in use is readable. It blocks.
    pub fn recheck_read_failure(&self) -> Result<()> {
        if self.shared.is_sample_readable() {
            self.shared.reader.clear_failure();
        }
        self.get_read_failure().map_or(Ok(()), Err)
    }

    /// Reads the superblock, and either the blocks that made the device count as unreadable or a sample. It blocks.
    pub fn probe_reads(&self) -> Result<()> {
        if let Err(error) = self.shared.reader.repeat_failed_reads()
            && !self.shared.is_sample_readable()
        {
            return Err(error);
        }
        read_superblock(&self.shared.disk, true).map(drop)
    }
}
