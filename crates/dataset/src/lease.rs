//! The expiring snapshot that keeps a checkpoint readable while a reader has it open.

use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, Result, Snapshot};
use epochstore_protocol::LeaseKey;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// A reader that dies delays retention by at most this long.
const LEASE_LIFETIME: Duration = Duration::from_secs(600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

/// Renews its snapshot in the background, and deletes it when it is released or dropped.
pub(crate) struct Lease(Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>);

impl Lease {
    pub(crate) async fn acquire(container: &Container, source: &Snapshot, key: LeaseKey) -> Result<Self> {
        match container.hold_lease(key, source.epoch, LEASE_LIFETIME).await {
            // A full catalog must not stop a restart. Each renewal tries again. If retention deletes the checkpoint
            // before one succeeds, reads fail with `EpochReclaimed`.
            Err(error @ Error::NoSpace(_)) => tracing::warn!(%error, "reading a checkpoint without a lease"),
            result => drop(result?),
        }
        let (stop, stopped) = oneshot::channel();
        Ok(Self(Mutex::new(Some((
            stop,
            container.get_pool().get_session().get_runtime().spawn(maintain_snapshot(
                container.clone(),
                key,
                source.epoch,
                stopped,
            )),
        )))))
    }

    /// Returns once the snapshot is deleted, or left to expire.
    pub(crate) async fn release(&self) {
        let Some((stop, task)) = self.0.lock().take() else { return };
        drop(stop);
        // The task fails only if the runtime is shutting down.
        let _ = task.await;
    }
}

async fn maintain_snapshot(container: Container, key: LeaseKey, epoch: Epoch, mut stopped: oneshot::Receiver<()>) {
    while tokio::time::timeout(RENEWAL_INTERVAL, &mut stopped).await.is_err() {
        // This also creates the lease again after the process was suspended for longer than the lifetime.
        if let Err(error) = container.hold_lease(key, epoch, LEASE_LIFETIME).await {
            tracing::warn!(snapshot = key.format_name(), %error, "cannot renew a reader's snapshot");
        }
    }
    // If this fails, the snapshot expires.
    let _ = container.release_lease(key).await;
}
