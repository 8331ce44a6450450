//! Copies the fragments of a draining device to the server's active devices.
//!
//! The holder stays the same, so no group logs anything. The source keeps its copies, so no read misses a fragment in
//! transit, and a drain that a restart interrupts continues with the fragments that the active devices lack.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochstore_maintenance::Maintenance;
use epochstore_protocol::{CopyId, DeviceState, DeviceStatus, Error, StripeScope};
use epochstore_storage::{Access, Priority, Target};
use epochstore_stripe::verify_fragment;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::inventory_reports::count_changes;
use super::{Device, TargetSelector};

/// Upper bound of the fragments in transit.
const CONCURRENT_COPY_COUNT_MAX: usize = 16;
/// The delay before a fragment that found no space is stored again, or an unreadable one is read again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Drain {
    source: Device,
    destinations: Vec<Target>,
    selector: Arc<TargetSelector>,
    maintenance: Maintenance,
    /// Upper bound of the fragments that the current pass has left.
    remaining_count: AtomicU64,
    /// The count of the destinations' inventory changes at the start of the last complete pass.
    verified_change_count: Mutex<Option<u64>>,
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
        let remaining_count = source.target.get_status().fragment_count.into();
        let verified_change_count = Mutex::default();
        let drain =
            Arc::new(Self { source, destinations, selector, maintenance, remaining_count, verified_change_count });
        tokio::spawn(drain.clone().run_passes());
        drain
    }

    pub(crate) fn get_status(&self) -> DeviceStatus {
        let conditions = &self.selector.list_conditions()[..self.destinations.len()];
        let is_drained = *self.verified_change_count.lock() == Some(count_changes(conditions))
            && conditions.iter().all(|condition| condition.health.get_access() != Access::Suspended);
        self.source.get_status(match is_drained {
            true => DeviceState::Drained { unreadable_fragment_count: 0 },
            false => DeviceState::Draining { remaining_fragment_count: self.remaining_count.load(Ordering::Relaxed) },
        })
    }

    /// Starts over whenever a destination loses fragments. Leaders do not rebuild those, because the source still has them.
    async fn run_passes(self: Arc<Self>) {
        let (mut receiver, destination_count) = (self.selector.watch_conditions(), self.destinations.len());
        // Another server's fragments would be swept from the destinations, and the source be reported as removable.
        _ = receiver.wait_for(|_| !self.source.target.is_read_only()).await;
        loop {
            let change_count = count_changes(&receiver.borrow()[..destination_count]);
            let run_pass = async {
                self.copy_fragments().await;
                *self.verified_change_count.lock() = Some(change_count);
                tracing::info!(directory = %self.source.directory.display(), "the device is drained");
                std::future::pending().await
            };
            tokio::select! {
                () = run_pass => {}
                _ = receiver.wait_for(|conditions| count_changes(&conditions[..destination_count]) != change_count) => {}
            }
        }
    }

    /// Returns once the destinations have every fragment of the source that is not garbage.
    async fn copy_fragments(&self) {
        self.remaining_count.store(self.source.target.get_status().fragment_count, Ordering::Relaxed);
        let mut unreadable = Vec::new();
        for scope in self.source.target.list_scopes() {
            unreadable.push((scope, self.drain_copies(scope, self.source.target.list_copies(scope)).await));
            tokio::task::yield_now().await;
        }
        loop {
            unreadable.retain(|(_, copies)| !copies.is_empty());
            self.remaining_count
                .store(unreadable.iter().map(|(_, copies)| copies.len() as u64).sum(), Ordering::Relaxed);
            if unreadable.is_empty() {
                return;
            }
            tokio::time::sleep(RETRY_DELAY).await;
            for (scope, copies) in &mut unreadable {
                *copies = self.drain_copies(*scope, std::mem::take(copies)).await;
            }
        }
    }

    /// Returns those of `copies` that are unreadable and still needed.
    async fn drain_copies(&self, scope: StripeScope, copies: Vec<CopyId>) -> Vec<CopyId> {
        let drain_copy = |copy: CopyId| async move {
            if !self.has_destination_copy(scope, copy).await && !self.copy_fragment(scope, copy).await {
                return Some(copy);
            }
            _ = self.remaining_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1));
            None
        };
        let results = stream::iter(copies).map(drain_copy).buffer_unordered(CONCURRENT_COPY_COUNT_MAX);
        results.filter_map(std::future::ready).collect().await
    }

    /// Returns whether a destination can supply `copy`. An earlier copy there may be corrupt, so each is read.
    async fn has_destination_copy(&self, scope: StripeScope, CopyId { fragment, generation }: CopyId) -> bool {
        let mut has_copy = false;
        for target in &self.destinations {
            let Some(stored) = target.find_copy(scope, fragment) else { continue };
            let result = target.read_fragment(scope, fragment, &[]).await;
            if result.and_then(|bytes| verify_fragment(fragment, &bytes)).is_err() {
                return false;
            }
            // A copy under a lower generation could be the subject of a delayed deletion.
            has_copy |= stored.generation >= generation;
        }
        has_copy
    }

    /// Returns whether the source's copy is no longer needed. If it is unreadable, the leader is asked to rebuild it.
    async fn copy_fragment(&self, scope: StripeScope, copy: CopyId) -> bool {
        loop {
            let result = self.source.target.read_fragment(scope, copy.fragment, &[]).await;
            let bytes = match result.and_then(|bytes| verify_fragment(copy.fragment, &bytes).map(|_| bytes)) {
                Ok(bytes) => bytes,
                Err(Error::FragmentNotFound) => return true,
                Err(Error::Unavailable(_)) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
                Err(error) => {
                    if self.source.target.contains_intact_fragment(scope, copy.fragment) {
                        tracing::warn!(?copy, %error, "cannot drain a fragment; it will be read again or rebuilt");
                        // The next start repeats the drain, and so finds the damage again.
                        _ = self.source.target.record_damage(scope, copy.fragment).await;
                    }
                    return self.maintenance.request_repair(scope, copy).await == Ok(false);
                }
            };
            let (sender, receiver) = oneshot::channel();
            let target = self.selector.choose_repair_target(scope, copy.fragment);
            // The reserve stays free for rebuild and aggregation.
            target.store_fragment(scope, copy, &bytes, Priority::Client, move |result| _ = sender.send(result)).await;
            if let Ok(Ok(())) = receiver.await {
                // The sweep finds a copy whose deletion arrived while it was in transit.
                self.maintenance.handle_store(scope, copy);
                return true;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
