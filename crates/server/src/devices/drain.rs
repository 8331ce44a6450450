//! Copies the fragments of a draining device to the server's active devices.
//!
//! The holder stays the same, so no group logs anything. The source keeps its copies, so no read misses a fragment in
//! transit, and a drain that a restart interrupts continues with the fragments that the active devices lack.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochstore_maintenance::Maintenance;
use epochstore_protocol::{CopyId, DeviceState, DeviceStatus, Error, StripeScope};
use epochstore_storage::{Priority, Target};
use epochstore_stripe::verify_fragment;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;

use super::{Device, TargetSelector};

/// Upper bound of the fragments in transit.
const CONCURRENT_COPY_COUNT_MAX: usize = 16;
/// The delay before a fragment that found no space is stored again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Drain {
    source: Device,
    destinations: Vec<Target>,
    selector: Arc<TargetSelector>,
    maintenance: Maintenance,
    /// One more than the fragments that remain, so that it is zero only when the drain has ended.
    pending_count: AtomicU64,
    unreadable_count: AtomicU64,
}

impl Drain {
    /// Spawns the work on the current runtime.
    pub(crate) fn start(
        source: Device,
        destinations: Vec<Target>,
        selector: Arc<TargetSelector>,
        maintenance: Maintenance,
    ) -> Arc<Self> {
        // The drain then waits while the device is detached.
        let source = Device { target: source.target.include_detached_fragments(), ..source };
        let pending_count = (source.target.get_status().fragment_count + 1).into();
        let drain =
            Arc::new(Self { source, destinations, selector, maintenance, pending_count, unreadable_count: 0.into() });
        tokio::spawn(drain.clone().copy_fragments());
        drain
    }

    pub(crate) fn get_status(&self) -> DeviceStatus {
        self.source.get_status(match self.pending_count.load(Ordering::Acquire).checked_sub(1) {
            Some(remaining_fragment_count) => DeviceState::Draining { remaining_fragment_count },
            None => DeviceState::Drained { unreadable_fragment_count: self.unreadable_count.load(Ordering::Relaxed) },
        })
    }

    async fn copy_fragments(self: Arc<Self>) {
        for scope in self.source.target.list_scopes() {
            let stored = self.destinations.iter().flat_map(|target| target.list_copies(scope));
            let generations: BTreeMap<_, _> = stored.map(|copy| (copy.fragment, copy.generation)).collect();
            let drain_copy = |copy: CopyId| {
                // A copy under a lower generation could be the subject of a delayed deletion.
                let is_stored = generations.get(&copy.fragment).is_some_and(|&stored| stored >= copy.generation);
                let drain = &*self;
                async move {
                    if !is_stored {
                        drain.copy_fragment(scope, copy).await;
                    }
                    drain.pending_count.fetch_sub(1, Ordering::Relaxed);
                }
            };
            let copies = stream::iter(self.source.target.list_copies(scope));
            copies.for_each_concurrent(CONCURRENT_COPY_COUNT_MAX, drain_copy).await;
            tokio::task::yield_now().await;
        }
        self.pending_count.store(0, Ordering::Release);
        tracing::info!(directory = %self.source.directory.display(), "the device is drained");
    }

    async fn copy_fragment(&self, scope: StripeScope, copy: CopyId) {
        loop {
            let result = self.source.target.read_fragment(scope, copy.fragment, &[]).await;
            let bytes = match result.and_then(|bytes| verify_fragment(copy.fragment, &bytes).map(|_| bytes)) {
                Ok(bytes) => bytes,
                Err(Error::FragmentNotFound) => return,
                Err(Error::Unavailable(_)) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
                Err(error) => {
                    tracing::warn!(?copy, %error, "cannot drain a fragment; it is rebuilt once the device is removed");
                    self.unreadable_count.fetch_add(1, Ordering::Relaxed);
                    return;
                }
            };
            let (sender, receiver) = oneshot::channel();
            let target = self.selector.choose_repair_target(scope, copy.fragment);
            // The reserve stays free for rebuild and aggregation.
            target.store_fragment(scope, copy, &bytes, Priority::Client, move |result| _ = sender.send(result)).await;
            if let Ok(Ok(())) = receiver.await {
                // The sweep finds a copy whose deletion arrived while it was in transit.
                return self.maintenance.handle_store(scope, copy);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
