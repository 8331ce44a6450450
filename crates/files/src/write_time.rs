//! Advances a file's modification time before its writes commit, so that no failure leaves new contents with the old time.
//! See `journal/file-write-times.md`.

use std::time::Duration;

use epochstore_client::{Error, Predecessor};
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::Instant;

use crate::{File, FileError};

/// One stored time covers the writes that begin within this interval, and before the next sync.
const TIME_UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// A handle's latest update of the modification time.
pub(crate) struct TimeUpdate {
    start_time: Instant,
    /// `None` if the time was part of another commit.
    commit: Option<Predecessor>,
}

impl TimeUpdate {
    fn is_valid(&self) -> bool {
        self.start_time.elapsed() < TIME_UPDATE_INTERVAL
            && !matches!(self.commit.as_ref().and_then(Predecessor::peek), Some(Err(_)))
    }
}

impl File {
    /// Records that a call which began at `start_time` has created or emptied this file. Its modification time also
    /// covers the first writes, because they change the size.
    pub fn record_empty_state(&self, start_time: Instant) {
        *self.0.time_update.lock() = Some(TimeUpdate { start_time, commit: None });
    }

    /// Stores the modification time that the commit of this handle's queued writes would. A failure is left to that commit.
    pub async fn store_write_time(&self) {
        OptionFuture::from(self.start_time_update()).await;
    }

    /// Returns the update of the modification time for which a write's commit must wait, unless that has succeeded.
    pub(crate) fn start_time_update(&self) -> Option<Predecessor> {
        if self.0.is_attached {
            return None;
        }
        let mut update = self.0.time_update.lock();
        if let Some(update) = update.as_ref().filter(|update| update.is_valid()) {
            return update.commit.clone().filter(|commit| commit.peek() != Some(&Ok(())));
        }
        let (file_system, node) = (self.0.file_system.clone(), self.get_node());
        // The task runs during the transfer of the write's fragments.
        let task = tokio::spawn(async move { file_system.update_record(node, Some(None), |_| {}).await });
        let commit = task.map(|result| match result {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(FileError::Store(error))) => Err(error.into()),
            Ok(Err(removal)) => Err(Error::NotFound(removal.to_string()).into()),
            Err(error) => Err(Error::Unavailable(format!("the modification time was not stored: {error}")).into()),
        });
        update.insert(TimeUpdate { start_time: Instant::now(), commit: Some(commit.boxed().shared()) }).commit.clone()
    }
}
