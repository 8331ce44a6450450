//! Shares a job's [`Lifecycle`] between its tasks, and lets them wait for a state.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Lifecycle;
use crate::names::AttemptId;

#[derive(Default)]
pub(crate) struct SharedLifecycle {
    state: Mutex<Lifecycle>,
    on_change: Notify,
}

/// Ends a beginning or a commit when it is dropped, so that a cancelled one blocks no other call.
pub(crate) struct LifecycleGuard {
    lifecycle: Arc<SharedLifecycle>,
    /// `None` for a beginning.
    committing_attempt: Option<AttemptId>,
}

impl SharedLifecycle {
    pub(crate) fn read_state<T>(&self, query: impl FnOnce(&Lifecycle) -> T) -> T {
        query(&self.state.lock())
    }

    pub(crate) fn update_state<T>(&self, transition: impl FnOnce(&mut Lifecycle) -> T) -> T {
        let result = transition(&mut self.state.lock());
        self.on_change.notify_waiters();
        result
    }

    /// Calls `condition` after each change until it returns true. A transition that it makes wakes no other task.
    pub(crate) async fn wait_until(&self, mut condition: impl FnMut(&mut Lifecycle) -> bool) {
        loop {
            let change = self.on_change.notified();
            if condition(&mut self.state.lock()) {
                return;
            }
            change.await;
        }
    }

    /// Waits for the end of the commits that have started before the call.
    pub(crate) async fn wait_for_commits(&self) {
        let commit_count = self.read_state(|state| state.commit_count);
        self.wait_until(|state| !state.has_running_commit(commit_count)).await;
    }

    pub(crate) async fn start_beginning(self: &Arc<Self>) -> LifecycleGuard {
        self.wait_until(Lifecycle::try_start_beginning).await;
        LifecycleGuard { lifecycle: self.clone(), committing_attempt: None }
    }

    pub(crate) fn start_commit(self: &Arc<Self>, attempt: AttemptId) -> LifecycleGuard {
        self.update_state(|state| state.record_commit_start(attempt));
        LifecycleGuard { lifecycle: self.clone(), committing_attempt: Some(attempt) }
    }
}

impl Drop for LifecycleGuard {
    fn drop(&mut self) {
        self.lifecycle.update_state(|state| match self.committing_attempt {
            Some(attempt) => state.record_end(attempt),
            None => state.record_beginning_end(),
        });
    }
}
