//! The handles of one attempt that together are one writer, as those of a Python process are.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use epochstore_client::{Error, Result, Stream, WriteLog};
use parking_lot::Mutex;

use super::Output;

/// What the handles of one writer share, for a binding. Each other handle has a group of its own.
#[doc(hidden)]
#[derive(Default)]
pub struct HandleGroup {
    outputs: Mutex<Vec<Weak<Output>>>,
    failure: OnceLock<Error>,
    /// Whether a write after a close that has counted the writer fails a commit with a writer count.
    is_close_final: bool,
    /// Whether any handle has closed with the writer's id.
    has_writer_id: AtomicBool,
    /// Whether a close outside all blocks has counted the writer as finished.
    pub(super) has_counted_close: AtomicBool,
    /// Whether the pool has the writer's [`WriterState::Reopened`](crate::format::WriterState::Reopened).
    pub(super) has_reopened: AtomicBool,
    /// The count of the handles that have closed the others for a shared commit.
    pub(super) closing_handle_count: AtomicUsize,
    pub(super) write_log: Arc<WriteLog>,
    /// The stream whose flush record any handle has stored last.
    pub(super) last_flushed_stream: Mutex<Option<Stream>>,
}

impl HandleGroup {
    /// Returns the group of a process whose closes are implicit, so that its program cannot mark the last one as permanent.
    pub fn with_final_close() -> Self {
        Self { is_close_final: true, ..Self::default() }
    }

    /// Makes every later flush of these handles fail with `error`. A fence refuses each of them by itself.
    pub fn record_failure(&self, error: &Error) {
        if !matches!(error, Error::Fenced { .. }) {
            self.failure.get_or_init(|| error.clone());
        }
    }

    pub(super) fn get_failure(&self) -> Option<&Error> {
        self.failure.get()
    }

    pub(super) fn add_output(&self, output: &Arc<Output>) {
        let mut outputs = self.outputs.lock();
        outputs.retain(|output| output.strong_count() > 0);
        outputs.push(Arc::downgrade(output));
    }

    /// Records a handle's close. One with the writer's id counts the writer once the last block of any handle has closed.
    pub(super) fn record_close(&self, has_writer_id: bool) {
        if self.is_close_final
            && (self.has_writer_id.fetch_or(has_writer_id, Ordering::SeqCst) || has_writer_id)
            && !self.list_outputs().iter().any(|output| output.has_open_block())
        {
            self.has_counted_close.store(true, Ordering::SeqCst);
        }
    }

    fn list_outputs(&self) -> Vec<Arc<Output>> {
        self.outputs.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

impl Output {
    /// Closes the streams of the group's other attached handles, because a shared commit counts the writer only once.
    pub(crate) async fn close_other_handles(self: &Arc<Self>) -> Result<()> {
        self.group.closing_handle_count.fetch_add(1, Ordering::SeqCst);
        for other in self.group.list_outputs() {
            if !(Arc::ptr_eq(self, &other) || other.is_owner) && (other.has_open_block() || !other.are_streams_closed())
            {
                other.wait_for_blocks().await?;
                other.flush_and_close(None).await?;
            }
        }
        Ok(())
    }
}
