//! Periodic work, and the destruction of files that were unlinked while in use.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochstore_files::Node;
use futures::future::join_all;
use tokio::time::sleep;

use crate::inode::Inode;
use crate::page_cache::EXPIRY_INTERVAL;
use crate::state::{MountState, report_error};

const UNLINKED_RENEWAL_INTERVAL: Duration = Duration::from_secs(15);
/// An unlinked file is abandoned after this much pool time without a renewal.
const UNLINKED_LIFETIME: Duration = Duration::from_secs(600);
/// How often a mount looks for the unlinked files of dead mounts.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(60);
/// How often the kernel learns the size of each open file, and its queued writes are sent.
const SIZE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// How long the exit waits for running changes. Without an outage their callers then learn the result.
const EXIT_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the exit waits for the remaining requests of committed calls. The kernel can end a call without a message.
const EXIT_REPLY_TIMEOUT: Duration = Duration::from_secs(5);

impl MountState {
    pub(crate) async fn run_maintenance(self: &Arc<Self>) -> Infallible {
        let expire_pages = |inode: Arc<Inode>| async move { inode.expire_pages().await };
        let refresh_size = |inode: Arc<Inode>| {
            let state = self.clone();
            async move {
                if let Ok(_guard) = inode.size_refresh_lock.try_lock() {
                    if let Some(writer) = inode.get_writer() {
                        writer.submit_writes().await;
                    }
                    let _ = state.refresh_size(&inode).await;
                }
            }
        };
        tokio::select! {
            never = self.repeat_for_open_files(EXPIRY_INTERVAL, expire_pages) => never,
            never = self.repeat_for_open_files(SIZE_REFRESH_INTERVAL, refresh_size), if !self.is_snapshot() => never,
            never = self.follow_directory_moves(), if !self.is_snapshot() => never,
            never = self.follow_free_space(), if self.write_back.is_some() => never,
            never = self.renew_unlinked_files() => never,
            never = self.expire_lookup_history() => never,
            never = self.collect_abandoned_files(), if self.file_system.is_writable() => never,
        }
    }

    async fn repeat_for_open_files<F: Future<Output = ()> + Send + 'static>(
        &self,
        interval: Duration,
        create_task: impl Fn(Arc<Inode>) -> F,
    ) -> Infallible {
        loop {
            sleep(interval).await;
            for inode in self.open_files.lock().values() {
                tokio::spawn(create_task(inode.clone()));
            }
        }
    }

    async fn renew_unlinked_files(&self) -> Infallible {
        loop {
            sleep(UNLINKED_RENEWAL_INTERVAL).await;
            let nodes = self.unlinked_files.lock().clone();
            let renew_file = async |node| {
                if !self.destroy_if_unused(node).await {
                    let _ = self.file_system.renew_unlinked(node).await.map_err(report_error);
                }
            };
            join_all(nodes.into_iter().map(&renew_file)).await;
        }
    }

    async fn expire_lookup_history(&self) -> Infallible {
        loop {
            sleep(COLLECTION_INTERVAL).await;
            self.lookup_history.remove_expired_entries();
        }
    }

    async fn collect_abandoned_files(&self) -> Infallible {
        loop {
            let result =
                self.file_system.destroy_abandoned_files(UNLINKED_LIFETIME, 2 * UNLINKED_RENEWAL_INTERVAL).await;
            let _ = result.map_err(report_error);
            sleep(COLLECTION_INTERVAL).await;
        }
    }

    /// Destroys `node` and returns `true` if it is unlinked and closed. After a failure it is collected as abandoned.
    pub(crate) async fn destroy_if_unused(&self, node: Node) -> bool {
        let guards = if self.unlinked_files.lock().contains(&node) { self.exclude_opens(node) } else { None };
        let is_unused = guards.is_some() && self.unlinked_files.lock().remove(&node);
        if is_unused {
            self.forget_lost_writes(node);
            let _ = self.file_system.destroy_unlinked(node).await.map_err(report_error);
        }
        is_unused
    }

    /// Refuses new changes, and lets running ones finish. A write whose commit exceeds `EXIT_COMMIT_TIMEOUT` fails.
    pub(crate) async fn stop_changes(&self) {
        self.change_lock.stop_operations(EXIT_COMMIT_TIMEOUT).await;
        let timeout = if self.is_disconnected() { Duration::ZERO } else { EXIT_REPLY_TIMEOUT };
        self.write_reply_lock.stop_operations(timeout).await;
    }

    /// Does what closing every descriptor would. Their own closes fail with `ENOTCONN`, so the exit status reports a loss.
    pub(crate) async fn close_files(&self) {
        let open_files = std::mem::take(&mut *self.open_files.lock());
        let syncs = join_all(open_files.values().map(|inode| inode.store_modification_time()));
        tokio::join!(syncs, self.forget_removed_files());
        let nodes = self.unlinked_files.lock().clone();
        join_all(nodes.into_iter().map(|node| self.destroy_if_unused(node))).await;
    }
}
