//! Deletes the second copies that a device's return leaves, after its fragments were rebuilt on the server's other devices.
//!
//! The index names only the server, so both copies are referenced and no sweep deletes either.

use std::convert::Infallible;

use epochstore_protocol::{CopyId, Generation, StripeScope};
use epochstore_storage::{Priority, Target};
use epochstore_stripe::verify_fragment;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;

use super::Devices;
use super::inventory_reports::count_changes;

const CONCURRENT_COPY_COUNT_MAX: usize = 16;

impl Devices {
    /// Makes a pass after the start, and whenever a device is verified or its fragments have disappeared or reappeared.
    pub(crate) async fn delete_duplicates(&self) -> Infallible {
        let mut conditions = self.selector.watch_conditions();
        let iter_verified = || self.active.iter().map(|device| &device.target).filter(|target| !target.is_read_only());
        loop {
            let targets = Vec::from_iter(iter_verified());
            let change_count = count_changes(&conditions.borrow());
            for (index, target) in targets.iter().enumerate().skip(1) {
                for scope in target.list_scopes() {
                    let check_copy = async |copy: CopyId| {
                        tokio::task::consume_budget().await;
                        if let Some(other) =
                            targets[..index].iter().find(|other| other.contains_fragment(scope, copy.fragment))
                        {
                            merge_copies([target, other], scope, copy).await;
                        }
                    };
                    let copies = stream::iter(target.iter_copies(scope, Generation(0)));
                    copies.for_each_concurrent(CONCURRENT_COPY_COUNT_MAX, check_copy).await;
                }
            }
            _ = conditions
                .wait_for(|conditions| {
                    count_changes(conditions) != change_count || iter_verified().count() != targets.len()
                })
                .await;
        }
    }
}

/// Keeps the fragment only on the emptier of `targets`, under the higher generation. Returns `None` if it deletes nothing.
async fn merge_copies(mut targets: [&Target; 2], scope: StripeScope, CopyId { fragment, .. }: CopyId) -> Option<()> {
    targets.sort_by_cached_key(|target| target.get_status().available_bytes);
    let [fuller, emptier] = targets;
    let (deleted, kept) = (fuller.find_copy(scope, fragment)?, emptier.find_copy(scope, fragment)?);
    // The newer copy may be the repair of the older one.
    let is_newer_kept = kept.generation >= deleted.generation;
    let newer = Some(if is_newer_kept { emptier } else { fuller })
        .filter(|newer| newer.contains_intact_fragment(scope, fragment))?;
    let bytes = newer.read_fragment(scope, fragment, &[]).await.ok()?;
    verify_fragment(fragment, &bytes).ok()?;
    if !is_newer_kept {
        let (sender, receiver) = oneshot::channel();
        emptier.store_fragment(scope, deleted, &bytes, Priority::Client, move |result| _ = sender.send(result)).await;
        receiver.await.ok()?.ok()?;
    }
    emptier.is_open().then(|| fuller.delete_copies(scope, &[deleted]))
}
