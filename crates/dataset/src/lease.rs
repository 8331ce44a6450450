//! The expiring snapshot that keeps a checkpoint readable while a reader has it open.

use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, Result};
use epochstore_protocol::{CheckpointId, LeaseKey, LeasePurpose};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// A reader that dies delays retention by at most this long.
const LEASE_LIFETIME: Duration = Duration::from_secs(600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

/// Renews its snapshots in the background, and deletes them when it is released or dropped.
pub(crate) struct Lease {
    renewal: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
    /// Why the pool service refused the first request. Only the lease of an open can have one.
    pub(crate) refusal: Option<Error>,
}

impl Lease {
    /// Holds each epoch of `snapshots` under its key, in order, or fails and holds none.
    pub(crate) async fn acquire(container: &Container, snapshots: Vec<(LeaseKey, Epoch)>) -> Result<Self> {
        for (index, &(key, epoch)) in snapshots.iter().enumerate() {
            if let Err(error) = container.hold_lease(key, epoch, LEASE_LIFETIME).await {
                release_snapshots(container, &snapshots[..index]).await;
                return Err(error);
            }
        }
        Ok(Self::start_renewal(container, snapshots, None))
    }

    /// Fails with [`Error::NotFound`] if checkpoint `id` has been deleted. A full catalog must not stop a restart, so
    /// that is only recorded as the `refusal`, and each renewal tries again.
    pub(crate) async fn acquire_for_open(container: &Container, id: CheckpointId, epoch: Epoch) -> Result<Self> {
        let key = LeaseKey::draw_key()?;
        let refusal = match container.hold_checkpoint_lease(key, epoch, LEASE_LIFETIME, LeasePurpose::Open(id)).await {
            Ok(_) => None,
            Err(error @ Error::NoSpace(_)) => Some(error),
            Err(error) => return Err(error),
        };
        Ok(Self::start_renewal(container, vec![(key, epoch)], refusal))
    }

    fn start_renewal(container: &Container, snapshots: Vec<(LeaseKey, Epoch)>, refusal: Option<Error>) -> Self {
        let (stop, stopped) = oneshot::channel();
        let runtime = container.get_pool().get_session().get_runtime();
        let task = runtime.spawn(maintain_snapshots(container.clone(), snapshots, stopped));
        Self { renewal: Mutex::new(Some((stop, task))), refusal }
    }

    /// Returns once the snapshots are deleted, or left to expire.
    pub(crate) async fn release(&self) {
        let Some((stop, task)) = self.renewal.lock().take() else { return };
        drop(stop);
        // The task fails only if the runtime is shutting down.
        let _ = task.await;
    }
}

async fn maintain_snapshots(
    container: Container,
    snapshots: Vec<(LeaseKey, Epoch)>,
    mut stopped: oneshot::Receiver<()>,
) {
    while tokio::time::timeout(RENEWAL_INTERVAL, &mut stopped).await.is_err() {
        for &(key, epoch) in &snapshots {
            // This also creates the lease again after the process was suspended for longer than the lifetime.
            if let Err(error) = container.hold_lease(key, epoch, LEASE_LIFETIME).await {
                tracing::warn!(snapshot = key.format_name(), %error, "cannot renew a reader's snapshot");
            }
        }
    }
    release_snapshots(&container, &snapshots).await;
}

async fn release_snapshots(container: &Container, snapshots: &[(LeaseKey, Epoch)]) {
    for &(key, _) in snapshots.iter().rev() {
        // The remaining snapshots expire.
        if container.release_lease(key).await.is_err() {
            break;
        }
    }
}
