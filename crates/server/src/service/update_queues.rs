//! Bounds the snapshot updates that one container has in the pool service's log, so that its bursts delay no other.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::{Arc, Weak};

use epochstore_protocol::{ContainerId, Error, PoolRequest, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Upper bound of the running updates of one queue.
const RUNNING_UPDATE_COUNT_MAX: usize = 8;

/// Each kind of request has its own queue, so a burst of new snapshots delays no renewal of a lease.
type QueueKey = (ContainerId, Discriminant<PoolRequest>);

/// The queues that have a running update.
#[derive(Default)]
pub(super) struct UpdateQueues(Mutex<HashMap<QueueKey, Weak<UpdateQueue>>>);

pub(super) struct UpdateQueue(Semaphore);

impl UpdateQueues {
    /// Returns `None` unless `request` changes the snapshots of a container.
    pub(super) fn select_queue(&self, request: &PoolRequest) -> Option<Arc<UpdateQueue>> {
        let (PoolRequest::BeginSnapshot { container, .. }
        | PoolRequest::RecordSnapshot { container, .. }
        | PoolRequest::RenewSnapshot { container, .. }
        | PoolRequest::DeleteSnapshot { container, .. }
        | PoolRequest::RecordRunMarker { container, .. }
        | PoolRequest::HoldLease { container, .. }
        | PoolRequest::ReleaseLease { container, .. }
        | PoolRequest::CreateCandidate { container, .. }
        | PoolRequest::RecordCandidate { container, .. }
        | PoolRequest::PromoteCandidate { container, .. }
        | PoolRequest::PromotePinnedCandidate { container, .. }
        | PoolRequest::HoldCheckpointLease { container, .. }
        | PoolRequest::RaiseRetentionFence(container, _)
        | PoolRequest::ChangeCheckpoint { container, .. }) = *request
        else {
            return None;
        };
        let (key, mut queues) = ((container, discriminant(request)), self.0.lock());
        queues.get(&key).and_then(Weak::upgrade).filter(|queue| !queue.0.is_closed()).or_else(|| {
            let queue = Arc::new(UpdateQueue(Semaphore::new(RUNNING_UPDATE_COUNT_MAX)));
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            Some(queue)
        })
    }
}

impl UpdateQueue {
    /// Runs `update` in arrival order. A timeout fails all waiting updates, so none starts long after its client's timeout.
    pub(super) async fn run_update<T>(&self, update: impl Future<Output = Result<T>>) -> Result<T> {
        let _permit = self.0.acquire().await.map_err(|_| {
            Error::Unavailable("an earlier snapshot update of the container has timed out on this server".into())
        })?;
        let result = update.await;
        if matches!(result, Err(Error::Unavailable(_) | Error::OutcomeUnknown(_))) {
            self.0.close();
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_full_queue_delays_only_its_container_and_fails_with_a_timeout() {
        let queues = UpdateQueues::default();
        let select_queue =
            |id| queues.select_queue(&PoolRequest::BeginSnapshot { token: 0, container: ContainerId(id) }).unwrap();
        let queue = select_queue(1);
        let (sender, receiver) = futures::channel::oneshot::channel::<Result<()>>();
        let mut updates = vec![queue.run_update(receiver.map(Result::unwrap)).boxed()];
        updates.extend((1..RUNNING_UPDATE_COUNT_MAX).map(|_| queue.run_update(pending()).boxed()));
        updates.push(queue.run_update(ready(Ok(()))).boxed());
        assert!(updates.iter_mut().all(|update| update.now_or_never().is_none()));
        assert_eq!(select_queue(2).run_update(ready(Ok(()))).now_or_never(), Some(Ok(())));

        sender.send(Err(Error::Unavailable("timeout".into()))).unwrap();
        for index in [0, RUNNING_UPDATE_COUNT_MAX] {
            assert!(matches!((&mut updates[index]).now_or_never(), Some(Err(Error::Unavailable(_)))));
        }
        assert_eq!(select_queue(1).run_update(ready(Ok(()))).now_or_never(), Some(Ok(())));
    }
}
