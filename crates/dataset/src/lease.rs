//! The expiring snapshot that keeps a checkpoint readable while a reader has it open.

use std::time::Duration;

use epochstore_client::{Container, Error, Result, Snapshot};
use epochstore_protocol::draw_random_id;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::names::READER_PREFIX;

/// A reader that dies delays retention by at most this long.
const LEASE_LIFETIME: Duration = Duration::from_secs(600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

/// Renews its snapshot in the background, and deletes it when it is released or dropped.
pub(crate) struct Lease(Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>);

impl Lease {
    pub(crate) async fn acquire(container: &Container, source: &Snapshot) -> Result<Self> {
        let name = format!("{READER_PREFIX}{:016x}", draw_random_id()?);
        let snapshot = container.copy_snapshot(source, &name, Some(LEASE_LIFETIME)).await?;
        let (stop, stopped) = oneshot::channel();
        Ok(Self(Mutex::new(Some((stop, tokio::spawn(maintain_snapshot(container.clone(), snapshot, stopped)))))))
    }

    /// Returns once the snapshot is deleted, or left to expire.
    pub(crate) async fn release(&self) {
        let Some((stop, task)) = self.0.lock().take() else { return };
        drop(stop);
        // The task fails only if the runtime is shutting down.
        let _ = task.await;
    }
}

async fn maintain_snapshot(container: Container, snapshot: Snapshot, mut stopped: oneshot::Receiver<()>) {
    while tokio::time::timeout(RENEWAL_INTERVAL, &mut stopped).await.is_err() {
        let result = match container.renew_snapshot(&snapshot.name, LEASE_LIFETIME).await {
            // The process was suspended for longer than the lifetime. The checkpoint may still exist.
            Err(Error::NotFound(_)) => container.copy_snapshot(&snapshot, &snapshot.name, Some(LEASE_LIFETIME)).await,
            result => result,
        };
        if let Err(error) = result {
            tracing::warn!(snapshot = snapshot.name, %error, "cannot renew a reader's snapshot");
        }
    }
    // If this fails, the snapshot expires.
    let _ = container.delete_expiring_snapshot(&snapshot.name).await;
}
