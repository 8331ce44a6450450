//! Looks up names. The kernel decides a rename or a removal from separate lookups, between which another host can move a
//! node, so each thread's last lookup of a directory is kept.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochstore_files::{Node, NodeKind};
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileAttr, INodeNo};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::caller::{is_path_open_call, is_rename_call};
use crate::inode::Inode;
use crate::own_lookups::is_own_thread;
use crate::permission_checks::FileOrigin;
use crate::state::{InodeReference, MountState, report_error};

/// Upper bound of the times that a call follows a name which other hosts keep replacing.
pub(crate) const LOOKUP_ATTEMPT_COUNT_MAX: usize = 32;
/// Bounds the memory for threads that have exited.
const HISTORY_LIFETIME: Duration = Duration::from_secs(3600);

/// By thread id.
#[derive(Default)]
pub(crate) struct LookupHistory {
    last_lookups: Mutex<HashMap<u32, Lookup>>,
    stale_opens: Mutex<HashMap<u32, StaleOpen>>,
    /// Each running lookup has a receiver.
    running_lookups: Mutex<watch::Sender<()>>,
}

/// An open that has returned `ESTALE`, and whose repetition has not followed.
struct StaleOpen {
    time: Instant,
    /// The lookups that have failed since.
    failed_lookup_count: usize,
}

/// Why an open needs a repetition.
#[derive(Clone, Copy)]
pub(crate) enum RetryCause {
    /// A change through this mount. A failed lookup ends the repetition.
    LocalChange,
    /// The kernel still caches the name, so the first failed lookup only revalidates it, and the next may find a new file.
    RemoteRemoval,
    /// Failed lookups precede every creation.
    RemoteCreation,
}

struct Lookup {
    time: Instant,
    parent: Node,
    name: OsString,
    inode: Arc<Inode>,
    /// The last directory whose move was applied between two lookups of this thread.
    moved_directory: Option<Node>,
}

impl LookupHistory {
    /// Returns whether `ESTALE` may make the kernel repeat this thread's open. It does so only once.
    pub(crate) fn request_open_retry(&self, thread_id: u32, cause: RetryCause) -> bool {
        let failed_lookup_count_max = match cause {
            RetryCause::LocalChange => 0,
            RetryCause::RemoteRemoval => 1,
            RetryCause::RemoteCreation => usize::MAX,
        };
        let mut stale_opens = self.stale_opens.lock();
        let is_repetition =
            stale_opens.remove(&thread_id).is_some_and(|open| open.failed_lookup_count <= failed_lookup_count_max);
        if !is_repetition {
            stale_opens.insert(thread_id, StaleOpen { time: Instant::now(), failed_lookup_count: 0 });
        }
        !is_repetition
    }

    /// Returns whether this thread's lookups belong to the repetition of an open, and so not to a rename.
    fn is_repeating_open(&self, thread_id: u32) -> bool {
        thread_id != 0 && self.stale_opens.lock().get(&thread_id).is_some_and(|open| open.failed_lookup_count == 0)
    }

    pub(crate) async fn wait_for_running_lookups(&self) {
        let lookups = std::mem::take(&mut *self.running_lookups.lock());
        lookups.closed().await;
    }

    fn record_failed_lookup(&self, thread_id: u32) {
        self.stale_opens.lock().entry(thread_id).and_modify(|open| open.failed_lookup_count += 1);
    }

    pub(crate) fn finish_open(&self, context: &RequestContext) {
        self.stale_opens.lock().remove(&context.pid());
    }

    /// Returns the node that the kernel takes a removal or a replacement of `name` to destroy.
    pub(crate) fn take_target(&self, context: &RequestContext, parent: Node, name: &OsStr) -> Option<Node> {
        let lookup = self.last_lookups.lock().remove(&context.pid())?;
        (lookup.parent == parent && lookup.name == name).then_some(lookup.inode.node)
    }

    pub(crate) fn remove_expired_entries(&self) {
        self.last_lookups.lock().retain(|_, lookup| lookup.time.elapsed() < HISTORY_LIFETIME);
        self.stale_opens.lock().retain(|_, open| open.time.elapsed() < HISTORY_LIFETIME);
    }
}

impl MountState {
    pub(crate) async fn look_up_name(
        &self,
        context: &RequestContext,
        parent_id: INodeNo,
        name: &OsStr,
    ) -> Result<(FileAttr, InodeReference<'_>)> {
        let parent = self.get_node(parent_id)?;
        self.fence_failed_changes(parent).await?;
        // All threads outside this PID namespace have the id 0.
        let (history, thread_id) = (&self.lookup_history, context.pid());
        let _running_guard = history.running_lookups.lock().subscribe();
        let previous = history.last_lookups.lock().remove(&thread_id);
        let mut immovable_directory = None;
        let mut moved_directory = previous.as_ref().and_then(|lookup| lookup.moved_directory);
        // A repeated rename has found its source again, so this may be the lookup of its target.
        let follows_moved_source = previous
            .as_ref()
            .is_some_and(|lookup| Some(lookup.inode.node) == moved_directory && lookup.inode.node != parent);
        if let Some(Lookup { inode, .. }) = &previous
            && inode.location.lock().has_unconfirmed_move
            // A lookup inside the directory shows that the kernel has moved it.
            && inode.node != parent
            && !is_own_thread(thread_id)
        {
            self.confirm_found_move(inode).await;
            immovable_directory = inode.location.lock().has_unconfirmed_move.then_some(inode.node);
            moved_directory = Some(inode.node);
        }
        for _ in 0..LOOKUP_ATTEMPT_COUNT_MAX {
            let result = self.file_system.look_up_entry(parent, name.as_bytes()).await.map_err(report_error);
            let node = result.inspect_err(|_| self.lookup_history.record_failed_lookup(context.pid()))?;
            let mut reference = self.add_reference(node)?;
            let inode = reference.inode.clone();
            let is_source =
                |source: &Lookup| source.inode.node == node && source.parent == parent && source.name != name;
            let may_be_rename_target = (thread_id != 0).then(|| previous.as_ref().is_some_and(is_source));
            let is_directory = node.get_kind() == NodeKind::Directory;
            let is_moved_target = follows_moved_source
                && is_directory
                && Some(node) != moved_directory
                && inode.location.lock().may_need_move(parent)
                && is_rename_call(context).await;
            let replacement_id = {
                let (mut location, allocate_id) = (inode.location.lock(), || self.allocate_replacement_id());
                location.record_lookup(node.get_kind(), (parent_id, parent), name, may_be_rename_target, allocate_id);
                if immovable_directory == Some(node) || is_moved_target {
                    // This repetition of a rename already holds the lock that prevents the move.
                    location.replace_id(allocate_id());
                }
                location.replacement_id
            };
            if let Some(id) = replacement_id
                && (is_directory || !self.needs_permanent_id(context).await)
            {
                reference.id = id;
            }
            let attributes = match self.get_cached_attributes(&inode).await {
                Err(errno) if errno == Errno::ESTALE => continue,
                result => result?,
            };
            if is_directory {
                let lookup = Lookup { time: Instant::now(), parent, name: name.into(), inode, moved_directory };
                history.last_lookups.lock().insert(thread_id, lookup);
            } else {
                inode.pending_checks.lock().insert(thread_id, FileOrigin::Lookup);
            }
            return Ok((attributes, reference));
        }
        Err(Errno::ESTALE)
    }

    /// Returns whether the caller opens a file, and `ESTALE` cannot make it look up the name again.
    async fn needs_permanent_id(&self, context: &RequestContext) -> bool {
        self.lookup_history.is_repeating_open(context.pid())
            || (!is_own_thread(context.pid()) && is_path_open_call(context).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_lookup_ends_the_repetition_of_an_open_but_not_of_a_creation() {
        use RetryCause::{LocalChange, RemoteCreation, RemoteRemoval};
        for (cause, expected) in
            [(LocalChange, [false, true, true]), (RemoteRemoval, [false, false, true]), (RemoteCreation, [false; 3])]
        {
            let may_retry = [0, 1, 2].map(|failed_lookup_count| {
                let history = LookupHistory::default();
                assert!(history.request_open_retry(1, cause));
                (0..failed_lookup_count).for_each(|_| history.record_failed_lookup(1));
                history.request_open_retry(1, cause)
            });
            assert_eq!(may_retry, expected);
        }
    }
}
