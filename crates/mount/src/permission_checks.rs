//! Answers the `getattr` with which the kernel checks a file's permissions between its lookup or creation and its open.
//!
//! The kernel repeats a call once after `ESTALE`. If this request failed because another host has removed the file, a
//! creation would be applied twice, and an open would use up its repetition.

use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, FileAttr};

use crate::inode::Inode;
use crate::interrupts::run_query;
use crate::state::MountState;

/// The request in which a thread has found a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FileOrigin {
    /// The thread's next `getattr` may belong to a later call.
    Lookup,
    /// The thread's next `getattr` always belongs to the same call.
    Creation,
}

impl MountState {
    pub(crate) async fn read_file_attributes(&self, context: &RequestContext, inode: &Inode) -> Result<FileAttr> {
        let origin = inode.pending_checks.lock().remove(&context.pid());
        let get_last_attributes = || inode.attributes.lock().map(|(_, attributes)| attributes);
        // An interruption must not fail a creation that has taken effect.
        if let Some(attributes) = get_last_attributes().filter(|_| origin == Some(FileOrigin::Creation)) {
            return Ok(attributes);
        }
        match run_query(context, self.read_attributes(inode)).await {
            Err(errno) if errno == Errno::ESTALE && origin.is_some() => get_last_attributes().ok_or(errno),
            result => result,
        }
    }
}
