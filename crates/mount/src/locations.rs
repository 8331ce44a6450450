//! Tracks the name under which the kernel caches a node, and chooses the node id that a lookup reports.
//!
//! If a rename's two lookups give one id, the kernel returns success without a request. That must not happen because
//! another host has made the same rename between them, so a node that is found under a new name gets another id.
//! See `journal/mount-node-ids.md`.

use std::ffi::{OsStr, OsString};

use epochstore_files::{Node, NodeKind};
use fuser::INodeNo;

/// Where a node was last found.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Location {
    pub(crate) parent: Node,
    /// The kernel's id of `parent`. With replacement ids, one directory has several.
    parent_id: INodeNo,
    /// Empty before the first lookup.
    pub(crate) name: OsString,
    /// The id that lookups report, if that is not the inode number. A file is never opened under it, because a second
    /// inode would have its own locks, pages and size.
    pub(crate) replacement_id: Option<INodeNo>,
    /// Whether the kernel may still have this directory at a former location.
    pub(crate) has_unconfirmed_move: bool,
    /// An id that the kernel has only ever had at this location.
    unmoved_id: Option<INodeNo>,
    /// Whether this mount has removed the node here.
    pub(crate) is_removed: bool,
}

impl Default for Location {
    fn default() -> Self {
        let (parent, parent_id) = (Node::ROOT, INodeNo::ROOT);
        Self {
            parent,
            parent_id,
            name: OsString::new(),
            replacement_id: None,
            has_unconfirmed_move: false,
            unmoved_id: None,
            is_removed: false,
        }
    }
}

impl Location {
    /// Records a creation or a rename by this mount, which the kernel applies to its cache.
    pub(crate) fn set_name(&mut self, (parent_id, parent): (INodeNo, Node), name: &OsStr) {
        (self.parent_id, self.parent, self.name, self.is_removed) = (parent_id, parent, name.into(), false);
    }

    /// Records the stored parent of a directory, and returns whether the kernel may have `id` at a former location.
    pub(crate) fn record_parent(&mut self, parent: Option<Node>, id: INodeNo) -> bool {
        if parent != Some(self.parent) {
            (self.has_unconfirmed_move, self.unmoved_id) = (true, None);
        }
        self.has_unconfirmed_move && self.unmoved_id != Some(id)
    }

    /// Records the result of a lookup. `may_be_rename_target` is whether the caller's previous lookup has found the same
    /// directory under another name of `parent`, or `None` for an unknown caller.
    pub(crate) fn record_lookup(
        &mut self,
        kind: NodeKind,
        (parent_id, parent): (INodeNo, Node),
        name: &OsStr,
        may_be_rename_target: Option<bool>,
        allocate_id: impl FnOnce() -> INodeNo,
    ) {
        let has_moved = !self.name.is_empty() && (self.parent_id != parent_id || self.name != name);
        let needs_new_id = if kind == NodeKind::Directory {
            self.has_unconfirmed_move |= has_moved;
            // A working directory keeps its path only under its id. In a rename between two parents, the kernel itself
            // refuses to move a directory, and repeats the call.
            self.has_unconfirmed_move && may_be_rename_target.unwrap_or(has_moved && self.parent_id == parent_id)
        } else {
            has_moved
        };
        if needs_new_id {
            self.replace_id(allocate_id());
        } else if has_moved {
            self.unmoved_id = None;
        }
        self.set_name((parent_id, parent), name);
    }

    /// Returns whether the kernel may have this directory under its current id outside `parent`.
    pub(crate) fn may_need_move(&self, parent: Node) -> bool {
        !self.name.is_empty() && (self.parent != parent || (self.has_unconfirmed_move && self.unmoved_id.is_none()))
    }

    /// Makes the current lookup and later ones report `id`.
    pub(crate) fn replace_id(&mut self, id: INodeNo) {
        (self.replacement_id, self.unmoved_id) = (Some(id), Some(id));
    }

    /// Makes lookups report a file's inode number again, after a request for `id`. The kernel can only have cached that
    /// id while no rename held the lock of its directory, so no rename is between its two lookups.
    pub(crate) fn retire_id(&mut self, id: INodeNo) {
        self.replacement_id.take_if(|current| *current == id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn look_up_name(
        location: &mut Location,
        kind: NodeKind,
        name: &str,
        is_target: Option<bool>,
        id: u64,
    ) -> Option<u64> {
        location.record_lookup(kind, (INodeNo::ROOT, Node::ROOT), name.as_ref(), is_target, || INodeNo(id));
        location.replacement_id.map(|id| id.0)
    }

    #[test]
    fn file_has_one_id_per_name_until_that_id_is_used() {
        let location = &mut Location::default();
        assert_eq!(look_up_name(location, NodeKind::File, "a", None, 10), None);
        assert_eq!(look_up_name(location, NodeKind::File, "b", None, 11), Some(11));
        assert_eq!(look_up_name(location, NodeKind::File, "c", None, 12), Some(12));
        location.retire_id(INodeNo(11));
        assert_eq!(look_up_name(location, NodeKind::File, "c", None, 13), Some(12));
        location.retire_id(INodeNo(12));
        assert_eq!(look_up_name(location, NodeKind::File, "c", None, 14), None);
    }

    #[test]
    fn directory_keeps_its_id_unless_it_may_be_a_rename_target() {
        for (is_target, expected) in [(Some(false), None), (Some(true), Some(11)), (None, Some(11))] {
            let location = &mut Location::default();
            assert_eq!(look_up_name(location, NodeKind::Directory, "a", is_target, 10), None);
            assert_eq!(look_up_name(location, NodeKind::Directory, "b", is_target, 11), expected);
        }
    }
}
