//! Caches the attributes of directories. Every path needs them, and a complete read asks each of a directory's shards.
//!
//! This mount's own change of a name is visible at once, but outdates only that name's shard.

use std::time::{Duration, Instant};

use epochstore_files::{Node, NodeKind, ObservedNode, SHARD_COUNT};
use fuser::asynchronous::Result;
use fuser::{FileAttr, INodeNo};

use crate::inode::Inode;
use crate::state::{MountState, report_error};

/// Another host's change can be missed for this long.
pub(crate) const DIRECTORY_ATTRIBUTE_LIFETIME: Duration = Duration::from_secs(1);

/// The count of this mount's changes, by shard.
type ChangeCounts = [u32; SHARD_COUNT as usize];

#[derive(Default)]
pub(crate) struct DirectoryCache {
    change_counts: ChangeCounts,
    entry: Option<CacheEntry>,
}

#[derive(Clone)]
struct CacheEntry {
    observed: ObservedNode,
    /// When the last read of any shard began, and the counts at that time.
    read_time: Instant,
    change_counts: ChangeCounts,
    /// When the last read of all shards began.
    complete_read_time: Instant,
}

impl DirectoryCache {
    fn get_valid_entry(&self) -> Option<&CacheEntry> {
        self.entry.as_ref().filter(|entry| entry.complete_read_time.elapsed() < DIRECTORY_ATTRIBUTE_LIFETIME)
    }
}

impl MountState {
    /// Follows a commit that may have changed `name` in `directory`.
    pub(crate) fn record_name_change(&self, directory: Node, name: &[u8]) {
        if let Ok(inode) = self.get_inode(INodeNo(directory.get_inode_number())) {
            let count = &mut inode.directory_cache.lock().change_counts[Node::get_shard_index(name)];
            *count = count.wrapping_add(1);
        }
    }

    /// Returns the attributes for a reply. Only those of a directory can be from an earlier read.
    pub(crate) async fn get_cached_attributes(&self, inode: &Inode) -> Result<FileAttr> {
        let observed = {
            let cache = inode.directory_cache.lock();
            let entry = cache.get_valid_entry().filter(|entry| entry.change_counts == cache.change_counts);
            entry.map(|entry| entry.observed.clone())
        };
        match observed {
            Some(observed) => Ok(self.record_observation(inode, observed)),
            None => self.read_attributes(inode).await,
        }
    }

    /// Reads the directory's record, and the shards whose cached times are outdated.
    pub(crate) async fn observe_directory(&self, inode: &Inode) -> Result<ObservedNode> {
        debug_assert_eq!(inode.node.get_kind(), NodeKind::Directory);
        let (read_time, change_counts, previous) = {
            let cache = inode.directory_cache.lock();
            (Instant::now(), cache.change_counts, cache.get_valid_entry().cloned())
        };
        let result = match &previous {
            Some(previous) => {
                let is_changed = |index: usize| change_counts[index] != previous.change_counts[index];
                self.file_system.refresh_directory(&previous.observed, is_changed).await
            }
            None => self.file_system.observe_node(inode.node).await,
        };
        let observed = result.map_err(report_error)?;
        let complete_read_time = previous.map_or(read_time, |previous| previous.complete_read_time);
        let mut cache = inode.directory_cache.lock();
        // Of two concurrent reads, the earlier may end last.
        if cache.entry.as_ref().is_none_or(|other| other.read_time <= read_time) {
            cache.entry = Some(CacheEntry { observed: observed.clone(), read_time, change_counts, complete_read_time });
        }
        Ok(observed)
    }
}
