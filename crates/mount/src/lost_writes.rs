//! The record of the files that have lost queued writes, which decides every sync, rename and the exit status.
//!
//! The task of a failed commit calls [`MountState::record_lost_write`] before any caller can see the failure. So a call
//! that has waited for the queued writes finds each of their losses here.

use std::collections::HashMap;
use std::io;

use epochstore_files::{FileError, Node};
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, INodeNo};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::caller::has_open_file;
use crate::inode::Inode;
use crate::state::{MountState, print_error, report_error};

/// Many programs ignore the result of `close`, and then rename such a file over their last good one.
#[derive(Default)]
pub(crate) struct IncompleteFiles(Mutex<HashMap<Node, IncompleteFile>>);

#[derive(Clone)]
struct IncompleteFile {
    errno: Errno,
    /// The file and the directories above it.
    path_nodes: Vec<Node>,
}

impl MountState {
    pub(crate) fn record_lost_write(&self, node: Node, error: &FileError) {
        let Some(write_back) = self.write_back.as_ref().filter(|_| !matches!(error, FileError::Removed(_))) else {
            return;
        };
        write_back.suspend_queueing();
        self.record_failed_change(node);
        let inode = self.get_inode(INodeNo(node.get_inode_number()));
        let path_nodes = inode.map_or_else(|_| vec![node], |inode| self.list_path_nodes(&inode));
        self.incomplete_files.0.lock().entry(node).or_insert_with(|| {
            print_error(format_args!("inode {} has lost queued writes: {error}", node.get_inode_number()));
            IncompleteFile { errno: Errno::from_i32(error.get_errno()), path_nodes }
        });
    }

    /// Follows the emptying of a file, or its destruction.
    pub(crate) fn forget_lost_writes(&self, node: Node) {
        self.incomplete_files.0.lock().remove(&node);
    }

    /// Fails if the file has lost a queued write, whichever descriptor has queued it.
    pub(crate) fn check_lost_writes(&self, node: Node) -> Result<()> {
        self.incomplete_files.0.lock().get(&node).map_or(Ok(()), |file| Err(file.errno))
    }

    /// Commits all queued writes. Fails if `name` in `parent` is an incomplete file or a directory above one. Also fails if
    /// the caller has such a file open, and no call has returned the loss, because the new name may announce that file.
    pub(crate) async fn prepare_rename(&self, context: &RequestContext, parent: Node, name: &[u8]) -> Result<()> {
        self.file_system.wait_for_queued_writes().await;
        let files = self.incomplete_files.0.lock().clone();
        if files.is_empty() {
            return Ok(());
        }
        let source = self.file_system.look_up_entry(parent, name).await.map_err(report_error)?;
        for (node, file) in files {
            let number = INodeNo(node.get_inode_number());
            let is_unreported = self.get_inode(number).is_ok_and(|inode| inode.has_unreported_loss());
            let remedy = if file.path_nodes.contains(&source) {
                "remove that file or truncate it to 0 bytes"
            } else if is_unreported && has_open_file(context, number).await {
                "the calling process must first sync or close that file"
            } else {
                continue;
            };
            if !self.is_removed(node).await {
                let (name, number) = (name.escape_ascii(), number.0);
                print_error(format_args!(
                    "\"{name}\" is not renamed, because inode {number} has lost queued writes; {remedy}"
                ));
                return Err(file.errno);
            }
        }
        Ok(())
    }

    /// Forgets the incomplete files that any host has destroyed.
    pub(crate) async fn forget_removed_files(&self) {
        let nodes = Vec::from_iter(self.incomplete_files.0.lock().keys().copied());
        join_all(nodes.into_iter().map(|node| self.is_removed(node))).await;
    }

    /// Returns the mount's result, once all queued writes have ended.
    pub(crate) fn check_incomplete_files(&self) -> io::Result<()> {
        let numbers = Vec::from_iter(self.incomplete_files.0.lock().keys().map(|node| node.get_inode_number()));
        if numbers.is_empty() {
            return Ok(());
        }
        Err(io::Error::other(format!("the files with inode numbers {numbers:?} have lost queued writes")))
    }

    /// Returns whether the incomplete file `node` has no name, and forgets it if it is destroyed.
    async fn is_removed(&self, node: Node) -> bool {
        let is_destroyed = matches!(self.file_system.get_metadata(node).await, Err(FileError::Removed(_)));
        if is_destroyed {
            self.forget_lost_writes(node);
        }
        is_destroyed || self.unlinked_files.lock().contains(&node)
    }

    fn list_path_nodes(&self, inode: &Inode) -> Vec<Node> {
        let (mut nodes, mut parent) = (vec![inode.node], inode.location.lock().parent);
        // Outdated parents can form a cycle.
        while !nodes.contains(&parent) {
            nodes.push(parent);
            let Ok(directory) = self.get_inode(INodeNo(parent.get_inode_number())) else { break };
            parent = directory.location.lock().parent;
        }
        nodes
    }
}
