//! A node as a creation or a lookup has seen it. A mount must complete such a call even if the node is removed meanwhile.

use bytes::Bytes;
use epochstore_client::Versioned;

use crate::metadata::StoredRecord;
use crate::{File, FileSystem, Metadata, Node, Result};

/// The state of a node at one epoch.
#[derive(Clone)]
pub struct ObservedNode {
    /// Its properties at that epoch.
    pub metadata: Metadata,
    pub(crate) record: StoredRecord,
    /// The value of each shard's change key, if they have been read.
    pub(crate) shard_changes: Vec<Option<Versioned<Bytes>>>,
}

impl FileSystem {
    /// Like [`Self::get_metadata`], but the result also serves [`Self::open_observed_node`].
    pub async fn observe_node(&self, node: Node) -> Result<ObservedNode> {
        Ok(self.read_metadata(node, true, |_| None).await?.0)
    }

    /// Like [`Self::observe_node`] for a directory, but takes the times of the shards for whose index `is_changed` is
    /// false from `previous`.
    pub async fn refresh_directory(
        &self,
        previous: &ObservedNode,
        is_changed: impl Fn(usize) -> bool,
    ) -> Result<ObservedNode> {
        let find_change = |index| previous.shard_changes.get(index).filter(|_| !is_changed(index)).cloned();
        Ok(self.read_metadata(previous.metadata.node, true, find_change).await?.0)
    }

    /// Like [`Self::open_node`], without any request. If the file has been removed since, its transfers fail.
    pub fn open_observed_node(&self, observed: &ObservedNode, is_writable: bool) -> Result<File> {
        let node = observed.metadata.node;
        self.check_open(node, &node.describe(), is_writable)?;
        self.open_record(node, node.describe(), is_writable, false, &observed.record)
    }
}
