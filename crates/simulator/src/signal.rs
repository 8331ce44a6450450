//! A wake-up for one waiting task.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// A notification that arrives while the task works ends its next wait at once.
#[derive(Default)]
pub(crate) struct Signal {
    is_set: Cell<bool>,
    waker: Cell<Option<Waker>>,
}

impl Signal {
    pub fn notify_task(&self) {
        self.is_set.set(true);
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    pub async fn wait_for_notification(&self) {
        poll_fn(|context| {
            self.waker.set(Some(context.waker().clone()));
            if self.is_set.take() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}
