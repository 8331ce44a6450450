//! Advances a file's modification time before its writes commit, so that no failure leaves new contents with the old time.
//! See `journal/file-write-times.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_client::{Error, Predecessor};
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::Instant;

use crate::times::NewTime;
use crate::{File, FileError};

/// One stored time covers the writes that end within this interval, and before the next sync. Without such a sync or a later
/// time, the file's time becomes the end of the interval.
pub(crate) const TIME_UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// A handle's latest update of the modification time.
pub(crate) struct TimeUpdate {
    start_time: Instant,
    source: TimeSource,
}

enum TimeSource {
    Commit(Predecessor),
    /// The commit that has created or emptied the file. It covers writes beyond `written_end`, which change the size.
    EmptyState {
        written_end: u64,
    },
}

impl TimeUpdate {
    fn is_valid(&self) -> bool {
        self.start_time.elapsed() < TIME_UPDATE_INTERVAL
            && !matches!(&self.source, TimeSource::Commit(commit) if matches!(commit.peek(), Some(Err(_))))
    }
}

impl File {
    /// Records that a call which began at `start_time` has created or emptied this file. Its modification time also
    /// covers the first writes, because they change the size.
    pub fn record_empty_state(&self, start_time: Instant) {
        *self.0.time_update.lock() = Some(TimeUpdate { start_time, source: TimeSource::EmptyState { written_end: 0 } });
    }

    /// Stores the modification time that the commit of this handle's queued writes would. A failure is left to that commit.
    pub async fn store_queued_time(&self) {
        let queue = self.0.queue.lock().await;
        let has_writes = queue.has_block() || self.0.writes.count_pending_writes() > 0;
        let update = has_writes.then(|| self.start_time_update(None)).flatten();
        drop(queue);
        OptionFuture::from(update).await;
    }

    /// Makes the next write store a time. It waits for an update in flight, which would replace the caller's.
    /// Returns the id in the marks of the earlier writes.
    pub(crate) async fn end_time_update(&self) -> u64 {
        let (update, writer_id) = {
            let _queue = self.0.queue.lock().await;
            let mut update = self.0.time_update.lock();
            (update.take(), self.0.writer_id.fetch_add(1, Ordering::SeqCst))
        };
        if let Some(TimeUpdate { source: TimeSource::Commit(commit), .. }) = update {
            let _ = commit.await;
        }
        writer_id
    }

    /// Returns the update of the modification time for which a commit that ends at `write_end` must wait, unless that has succeeded.
    pub(crate) fn start_time_update(&self, write_end: Option<u64>) -> Option<Predecessor> {
        if self.0.is_attached {
            return None;
        }
        let mut update = self.0.time_update.lock();
        match update.as_mut().filter(|update| update.is_valid()).map(|update| &mut update.source) {
            Some(TimeSource::Commit(commit)) => return (commit.peek() != Some(&Ok(()))).then(|| commit.clone()),
            Some(TimeSource::EmptyState { written_end }) if write_end.is_none_or(|end| end > *written_end) => {
                *written_end = write_end.unwrap_or(*written_end);
                return None;
            }
            _ => {}
        }
        let (file_system, node) = (self.0.file_system.clone(), self.get_node());
        let time = NewTime::Unsynced(Some(self.0.writer_id.load(Ordering::SeqCst)));
        // The task runs during the transfer of the write's fragments.
        let task = tokio::spawn(async move { file_system.update_record(node, Some(time), |_| {}).await });
        let commit = task.map(|result| match result {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(FileError::Store(error))) => Err(error.into()),
            Ok(Err(removal)) => Err(Error::NotFound(removal.to_string()).into()),
            Err(error) => Err(Error::Unavailable(format!("the modification time was not stored: {error}")).into()),
        });
        let commit = commit.boxed().shared();
        *update = Some(TimeUpdate { start_time: Instant::now(), source: TimeSource::Commit(commit.clone()) });
        Some(commit)
    }
}
