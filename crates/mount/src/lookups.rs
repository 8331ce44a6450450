//! Looks up names. The kernel decides a rename or a removal from separate lookups, between which another host can move a
//! node, so each thread's last lookup is kept.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, Instant};

use epochstore_files::{Node, NodeKind};
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileAttr, INodeNo};
use parking_lot::Mutex;

use crate::caller::{RenameCall, find_rename_call};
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
}

/// An open that has returned `ESTALE`, and whose repetition has not followed.
struct StaleOpen {
    time: Instant,
    /// Whether a lookup has failed since. That ends the repetition, unless it goes on to create the file.
    has_failed_lookup: bool,
}

struct Lookup {
    time: Instant,
    parent: Node,
    name: OsString,
    node: Node,
    rename_call: Option<RenameCall>,
    /// Whether a lookup of the rename's target has failed on account of this one.
    has_refused_target: bool,
}

impl LookupHistory {
    /// Returns whether `ESTALE` may make the kernel repeat this thread's open. It does so only once.
    pub(crate) fn request_open_retry(&self, thread_id: u32, is_creation: bool) -> bool {
        let mut stale_opens = self.stale_opens.lock();
        let is_repetition = stale_opens.remove(&thread_id).is_some_and(|open| is_creation || !open.has_failed_lookup);
        if !is_repetition {
            stale_opens.insert(thread_id, StaleOpen { time: Instant::now(), has_failed_lookup: false });
        }
        !is_repetition
    }

    fn record_failed_lookup(&self, thread_id: u32) {
        self.stale_opens.lock().entry(thread_id).and_modify(|open| open.has_failed_lookup = true);
    }

    pub(crate) fn finish_open(&self, context: &RequestContext) {
        self.stale_opens.lock().remove(&context.pid());
    }

    /// Returns the node that the kernel takes a removal or a replacement of `name` to destroy.
    pub(crate) fn take_target(&self, context: &RequestContext, parent: Node, name: &OsStr) -> Option<Node> {
        let lookup = self.last_lookups.lock().remove(&context.pid())?;
        (lookup.parent == parent && lookup.name == name).then_some(lookup.node)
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
        let last_lookups = &self.lookup_history.last_lookups;
        let mut previous = last_lookups.lock().remove(&context.pid());
        let rename_call = if self.is_snapshot() { None } else { find_rename_call(context, &self.blocking_calls).await };
        for _ in 0..LOOKUP_ATTEMPT_COUNT_MAX {
            let result = self.file_system.look_up_entry(parent, name.as_bytes()).await.map_err(report_error);
            let node = result.inspect_err(|_| self.lookup_history.record_failed_lookup(context.pid()))?;
            let final_names = rename_call.as_ref().and_then(RenameCall::get_final_names);
            let is_moved_source = |source: &mut Lookup| {
                source.node == node
                    && (source.parent != parent || source.name != name)
                    && rename_call.is_some()
                    && source.rename_call == rename_call
                    && final_names.is_none_or(|names| names == [&source.name, name])
            };
            if let Some(source) = previous.take_if(is_moved_source) {
                // For a target that equals the source, the kernel would return success without a request. `ESTALE` makes it
                // repeat the call, or for a cached name first this lookup. Another call may fail only once.
                if rename_call != Some(RenameCall::Possible) && !source.has_refused_target {
                    last_lookups.lock().insert(context.pid(), Lookup { has_refused_target: true, ..source });
                }
                return Err(Errno::ESTALE);
            }
            let reference = self.add_reference(node)?;
            let inode = &reference.inode;
            let has_new_parent = inode.record_location(parent_id, parent, name);
            if has_new_parent && final_names.is_some_and(|names| names.contains(&name)) {
                // During a rename's final lookups the kernel cannot move its cached name of a directory, and would fail.
                self.replace_directory_id(node);
            }
            let attributes = match self.get_cached_attributes(inode).await {
                Err(errno) if errno == Errno::ESTALE => continue,
                result => result?,
            };
            // All threads outside this PID namespace have the id 0.
            if context.pid() != 0 && (rename_call.is_some() || node.get_kind() == NodeKind::Directory) {
                let lookup = Lookup {
                    time: Instant::now(),
                    parent,
                    name: name.into(),
                    node,
                    rename_call,
                    has_refused_target: false,
                };
                last_lookups.lock().insert(context.pid(), lookup);
            }
            return Ok((attributes, reference));
        }
        Err(Errno::ESTALE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_lookup_ends_the_repetition_of_an_open_but_not_of_a_creation() {
        let history = LookupHistory::default();
        assert!(history.request_open_retry(1, false));
        history.record_failed_lookup(1);
        assert!(history.request_open_retry(1, false));
        assert!(!history.request_open_retry(1, false));
        assert!(history.request_open_retry(1, true));
        history.record_failed_lookup(1);
        assert!(!history.request_open_retry(1, true));
    }
}
