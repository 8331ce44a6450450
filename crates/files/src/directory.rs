//! Looks up, lists, creates, removes and renames the entries of directories.

use bytes::Bytes;
use epochstore_client::{KeyRange, ReadPosition, Versioned};
use epochstore_protocol::{CHUNK_BYTES_MAX, draw_random_bytes, draw_random_id};
use futures::future::{try_join, try_join_all};

use crate::error::{quote_name, reject_argument};
use crate::format::{
    CHANGE_AKEY, Key, MARKER_AKEYS, NAME_BYTES_MAX, NAME_LOWER_BOUND, Node, NodeKind, PRESENCE_AKEY, Record, Shard,
    Timestamp, decode_value,
};
use crate::metadata::StoredRecord;
use crate::moves::build_move_key;
use crate::transaction::Transaction;
use crate::unlinked::build_unlinked_key;
use crate::{Creator, FileError, FileSystem, ObservedNode, Result};

const CHUNK_BYTES_MIN: u64 = 4096;
/// Chunks are large so that each of many interleaving writers has a wide stripe in each. See `journal/files.md`.
const SMALL_POOL_CHUNK_BYTES: u64 = 1 << 30;
/// In a large pool a file needs many chunks to reach all servers.
const LARGE_POOL_CHUNK_BYTES: u64 = 256 << 20;
/// Up to this size, one group has at least half of the pool's servers.
const SMALL_POOL_SERVER_COUNT_MAX: usize = 36;

/// What [`FileSystem::create_entry`] creates.
#[derive(Clone, Debug)]
pub enum NewNode {
    /// An empty file.
    File {
        /// This many consecutive bytes belong to one group. The default depends on the pool's size.
        chunk_bytes: Option<u64>,
    },
    /// An empty directory.
    Directory,
    /// A symbolic link with this target.
    SymbolicLink(Bytes),
}

/// A name in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    /// Any bytes other than NUL and `/`.
    pub name: Bytes,
    /// What it names.
    pub node: Node,
}

impl FileSystem {
    /// Returns the node that has `name` in `directory`.
    pub async fn look_up_entry(&self, directory: Node, name: &[u8]) -> Result<Node> {
        let values = self.read_values(&build_lookup_keys(directory, directory.locate_name(name), name)?).await?.value;
        decode_lookup(directory, &values)?.ok_or_else(|| FileError::NotFound(quote_name(name)))
    }

    /// Like [`Self::look_up_entry`] for a name that must be a directory. It asks a random shard, because all ranks of a
    /// job resolve the same directories.
    pub(crate) async fn look_up_subdirectory(&self, directory: Node, name: &[u8]) -> Result<Node> {
        let keys = build_lookup_keys(directory, directory.get_shard(draw_random_id()?), name)?;
        let node = match decode_lookup(directory, &self.read_values(&keys).await?.value)? {
            Some(node) => node,
            None => self.look_up_entry(directory, name).await?,
        };
        match node.kind {
            NodeKind::Directory => Ok(node),
            NodeKind::File => Err(FileError::NotDirectory(quote_name(name))),
            NodeKind::SymbolicLink => Err(FileError::IsSymbolicLink(quote_name(name))),
        }
    }

    /// Lists a directory at one epoch, in ascending name order.
    pub async fn list_entries(&self, directory: Node) -> Result<Vec<DirectoryEntry>> {
        check_directory(directory)?;
        let mut restart_count = 0;
        loop {
            match self.try_list_entries(directory).await {
                Err(FileError::Store(error)) if self.get_position().allows_restart(&error, restart_count) => {
                    restart_count += 1;
                }
                result => return result,
            }
        }
    }

    async fn try_list_entries(&self, directory: Node) -> Result<Vec<DirectoryEntry>> {
        let presences = self.read_values(&directory.build_shard_keys(PRESENCE_AKEY)).await?;
        check_presence(directory, presences.value[0].is_some())?;
        let position = ReadPosition::Epoch(presences.epoch);
        let mut names = self.list_names(directory, usize::MAX, &position).await?;
        names.sort_unstable();
        names.dedup();
        let keys = Vec::from_iter(names.iter().map(|name| directory.locate_name(name).build_key(name)));
        let mut entries = Vec::with_capacity(names.len());
        for (name, stored) in names.into_iter().zip(self.tree.get_many(&keys, &position).await?.value) {
            let node = decode_value(&stored.map(|stored| stored.value).unwrap_or_default())?;
            entries.push(DirectoryEntry { name, node });
        }
        Ok(entries)
    }

    /// Returns up to `limit` names of each shard.
    async fn list_names(&self, directory: Node, limit: usize, position: &ReadPosition) -> Result<Vec<Bytes>> {
        let range = &KeyRange { prefix: Bytes::new(), after: Some(NAME_LOWER_BOUND.into()), limit };
        let list_shard = |shard: Shard| async move { self.tree.list_akeys(&shard.build_dkey(), range, position).await };
        let pages = try_join_all(directory.iter_shards().map(list_shard)).await?;
        Ok(pages.into_iter().flat_map(|page| page.keys).collect())
    }

    /// Creates a node. Of concurrent calls for one name exactly one succeeds, and the
    /// others fail with [`FileError::AlreadyExists`].
    pub async fn create_entry(
        &self,
        directory: Node,
        name: &[u8],
        new_node: NewNode,
        creator: Creator,
    ) -> Result<Node> {
        self.check_writable()?;
        let parent = self.read_record(directory).await?.value;
        Ok(self.create_node(directory, &parent, name, new_node, creator).await?.metadata.node)
    }

    /// Like [`Self::create_entry`], but returns the state that the commit has stored. It also refuses a `directory` whose
    /// ancestor has been deleted as a tree since the caller's lookup.
    pub async fn create_observed_node(
        &self,
        directory: Node,
        name: &[u8],
        new_node: NewNode,
        creator: Creator,
    ) -> Result<ObservedNode> {
        self.check_writable()?;
        let (parent, ()) = try_join(self.read_record(directory), self.check_attachment(&[directory])).await?;
        self.create_node(directory, &parent.value, name, new_node, creator).await
    }

    /// The commit has no condition on the record `parent`, which would add its group to every creation.
    async fn create_node(
        &self,
        directory: Node,
        parent: &Record,
        name: &[u8],
        new_node: NewNode,
        creator: Creator,
    ) -> Result<ObservedNode> {
        let base = creator.build_record(parent, matches!(new_node, NewNode::Directory));
        let (kind, record) = match new_node {
            NewNode::File { chunk_bytes } => {
                let chunk_bytes = self.choose_chunk_bytes(chunk_bytes)?;
                (NodeKind::File, Record { chunk_bytes, reserved_bytes: chunk_bytes, ..base })
            }
            NewNode::Directory => (NodeKind::Directory, Record { parent: Some(directory), ..base }),
            NewNode::SymbolicLink(link_target) => (NodeKind::SymbolicLink, Record { link_target, ..base }),
        };
        let node =
            Node { id: u128::from_le_bytes(draw_random_bytes()?), kind, record_shard: directory.locate_name(name) };
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            if transaction.read_entry(directory, name).await?.is_some() {
                return Err(FileError::AlreadyExists(quote_name(name)));
            }
            let timestamp = transaction.put_node(directory, name, node, &record)?;
            let epoch = transaction.commit().await?;
            let stored = StoredRecord { value: record.clone(), write_epoch: epoch, read_epoch: epoch };
            Ok(stored.describe_node(node, 0, timestamp.to_system_time(), timestamp.convert_epoch(epoch)))
        })
        .await
    }

    pub(crate) fn choose_chunk_bytes(&self, requested: Option<u64>) -> Result<u64> {
        let server_count = self.get_container().get_pool().get_session().get_placement().get_map().servers.len();
        match requested {
            None if server_count <= SMALL_POOL_SERVER_COUNT_MAX => Ok(SMALL_POOL_CHUNK_BYTES),
            None => Ok(LARGE_POOL_CHUNK_BYTES),
            Some(chunk_bytes @ CHUNK_BYTES_MIN..=CHUNK_BYTES_MAX) => Ok(chunk_bytes),
            Some(chunk_bytes) => Err(reject_argument(format!(
                "chunk_bytes={chunk_bytes} is not in the range {CHUNK_BYTES_MIN} to {CHUNK_BYTES_MAX}"
            ))),
        }
    }

    /// Removes an empty directory if `is_directory`, and otherwise a file or a symbolic link. The same commit frees a
    /// file's data, so its open handles fail with [`FileError::Removed`] from then on.
    ///
    /// A file for which `is_open` holds loses only its name, and is returned. The caller must then call
    /// [`Self::renew_unlinked`] periodically, and [`Self::destroy_unlinked`] at the last close.
    pub async fn remove_entry(
        &self,
        directory: Node,
        name: &[u8],
        is_directory: bool,
        is_open: impl Fn(Node) -> bool,
    ) -> Result<Option<Node>> {
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            let node = transaction.read_entry(directory, name).await?;
            let node = node.ok_or_else(|| FileError::NotFound(quote_name(name)))?;
            transaction.check_sticky_bit(directory, name, node).await?;
            let unlinked = transaction.unlink_node(node, name, is_directory, is_open(node)).await?;
            transaction.remove_entry(directory, name, node)?;
            transaction.commit().await.and(Ok(unlinked))
        })
        .await
    }

    /// Moves a node atomically from one (directory, name) to another. If `may_replace`, it replaces a file or an empty
    /// directory there; `is_open` and the result are those of [`Self::remove_entry`] for the replaced file.
    ///
    /// It first commits the writes that handles of this file system have queued, and fails if they do.
    pub async fn rename_entry(
        &self,
        source: (Node, &[u8]),
        target: (Node, &[u8]),
        may_replace: bool,
        is_open: impl Fn(Node) -> bool,
    ) -> Result<Option<Node>> {
        Ok(self.move_entry(source, target, may_replace, is_open).await?.1)
    }

    /// Like [`Self::rename_entry`], but first returns the node that has moved.
    pub async fn move_entry(
        &self,
        source: (Node, &[u8]),
        target: (Node, &[u8]),
        may_replace: bool,
        is_open: impl Fn(Node) -> bool,
    ) -> Result<(Node, Option<Node>)> {
        let ((source_directory, source_name), (target_directory, target_name)) = (source, target);
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            let node = transaction.read_entry(source_directory, source_name).await?;
            let node = node.ok_or_else(|| FileError::NotFound(quote_name(source_name)))?;
            transaction.check_sticky_bit(source_directory, source_name, node).await?;
            self.commit_before_rename(Some(node)).await?;
            let directories = [source_directory, target_directory];
            let check = self.check_attachment(if source_directory == target_directory { &[] } else { &directories });
            let unlinked = match try_join(transaction.read_entry(target_directory, target_name), check).await?.0 {
                Some(_) if !may_replace => return Err(FileError::AlreadyExists(quote_name(target_name))),
                Some(_) if source == target => return Ok((node, None)),
                // A concurrent call has done this rename between the two reads.
                Some(replaced) if replaced == node => return Err(FileError::NotFound(quote_name(source_name))),
                Some(replaced) => {
                    transaction.check_sticky_bit(target_directory, target_name, replaced).await?;
                    self.check_unfinished_resize(target_directory, target_name, true).await?;
                    transaction
                        .unlink_node(replaced, target_name, node.kind == NodeKind::Directory, is_open(replaced))
                        .await?
                }
                None => None,
            };
            if node.kind == NodeKind::Directory && source_directory != target_directory {
                transaction.change_parent(node, source_name, target_directory).await?;
            } else if source_directory != target_directory {
                // Otherwise a tree's deletion would destroy a file that was outside it at that time.
                transaction.require_ancestors(Some(target_directory)).await?;
            }
            if node.kind == NodeKind::Directory {
                transaction.put_value(&build_move_key(node.get_move_index()), &())?;
            }
            transaction.remove_entry(source_directory, source_name, node)?;
            transaction.put_entry(target_directory, target_name, node)?;
            // With intents on both the target and the replaced record, two renames could each hold one and block the other.
            transaction.set_coordinating_key(&target_directory.locate_name(target_name).build_key(target_name));
            transaction.commit().await.and(Ok((node, unlinked)))
        })
        .await
    }
}

impl Transaction<'_> {
    /// Stores the new `node` under `name`, whose absence the caller has required.
    pub(crate) fn put_node(&mut self, directory: Node, name: &[u8], node: Node, record: &Record) -> Result<Timestamp> {
        self.put_entry(directory, name, node)?;
        self.put_value(&node.build_record_key(), record)?;
        if node.kind == NodeKind::Directory {
            node.build_shard_keys(PRESENCE_AKEY).iter().try_for_each(|key| self.put_value(key, &()))?;
        }
        self.put_time(&node.build_time_key(), None)
    }

    /// The commit also fails if `directory` is removed first.
    async fn read_entry(&mut self, directory: Node, name: &[u8]) -> Result<Option<Node>> {
        let values = self.read_values(&build_lookup_keys(directory, directory.locate_name(name), name)?).await?;
        decode_lookup(directory, &values)
    }

    pub(crate) fn put_entry(&mut self, directory: Node, name: &[u8], node: Node) -> Result<()> {
        directory.build_entry_keys(name, node).iter().try_for_each(|key| self.put_value(key, &node))?;
        self.put_time(&directory.locate_name(name).build_key(CHANGE_AKEY), None).map(drop)
    }

    pub(crate) fn remove_entry(&mut self, directory: Node, name: &[u8], node: Node) -> Result<()> {
        self.remove_values(&directory.build_entry_keys(name, node))?;
        self.put_time(&directory.locate_name(name).build_key(CHANGE_AKEY), None).map(drop)
    }

    /// Destroys a node that loses its name. An open file is instead recorded as unlinked, and returned.
    async fn unlink_node(
        &mut self,
        node: Node,
        name: &[u8],
        is_directory_expected: bool,
        is_open: bool,
    ) -> Result<Option<Node>> {
        match (node.kind == NodeKind::Directory, is_directory_expected) {
            (true, false) => return Err(FileError::IsDirectory(quote_name(name))),
            (false, true) => return Err(FileError::NotDirectory(quote_name(name))),
            _ => {}
        }
        match node.kind {
            NodeKind::File if is_open => self.put_value(&build_unlinked_key(node), &node).and(Ok(Some(node))),
            _ => self.destroy_node(node, name).await.and(Ok(None)),
        }
    }

    /// Removes everything of a node but its name.
    pub(crate) async fn destroy_node(&mut self, node: Node, name: &[u8]) -> Result<()> {
        let record = self.read_record(node).await.map_err(convert_removal_to_conflict)?;
        match node.kind {
            NodeKind::File => self.destroy_data(node, &record)?,
            NodeKind::Directory => {
                // These are read before the listing, so an entry that the listing misses fails the commit.
                let change_keys = node.build_shard_keys(CHANGE_AKEY);
                self.read_values(&change_keys).await?;
                if !self.file_system.list_names(node, 1, &ReadPosition::Latest).await?.is_empty() {
                    return Err(FileError::NotEmpty(quote_name(name)));
                }
                self.remove_values(&change_keys)?;
                self.remove_values(&MARKER_AKEYS.map(|akey| node.build_marker_key(akey)))?;
                self.remove_values(&node.build_shard_keys(PRESENCE_AKEY))?;
            }
            NodeKind::SymbolicLink => {}
        }
        self.remove_record(node)
    }

    pub(crate) fn destroy_data(&mut self, file: Node, record: &Record) -> Result<()> {
        self.remove_values(&[file.build_append_key()])?;
        self.destroy_array(&self.file_system.attach_reserved_data(file, record, Default::default())?)
    }

    pub(crate) fn remove_record(&mut self, node: Node) -> Result<()> {
        self.remove_values(&[node.build_record_key(), node.build_time_key()])
    }

    /// The commit is conditional on the record of every old and new ancestor, so concurrent moves cannot form a cycle,
    /// and neither parent is in a detached tree.
    async fn change_parent(&mut self, directory: Node, name: &[u8], parent: Node) -> Result<()> {
        if self.require_ancestors(Some(parent)).await?.contains(&directory) {
            return Err(reject_argument(format!("directory {} cannot move into itself", quote_name(name))));
        }
        let record = self.read_record(directory).await.map_err(convert_removal_to_conflict)?;
        self.require_ancestors(record.parent).await?;
        self.put_dated_record(directory, &Record { parent: Some(parent), ..record })
    }

    /// Returns `parent` and its ancestors below the root, and makes the commit fail if one of their records changes.
    async fn require_ancestors(&mut self, parent: Option<Node>) -> Result<Vec<Node>> {
        let (mut next_ancestor, mut ancestors) = (parent, Vec::new());
        while let Some(ancestor) = next_ancestor.filter(|&ancestor| ancestor != Node::ROOT) {
            if ancestors.contains(&ancestor) {
                // The records were read at different epochs.
                return Err(report_conflict(&ancestor.describe()));
            }
            ancestors.push(ancestor);
            next_ancestor = self.read_record(ancestor).await.map_err(convert_removal_to_conflict)?.parent;
        }
        Ok(ancestors)
    }
}

/// A node that has just been found by name is missing only if that name has changed since.
pub(crate) fn convert_removal_to_conflict(error: FileError) -> FileError {
    match error {
        FileError::Removed(description) => report_conflict(&description),
        other => other,
    }
}

fn report_conflict(description: &str) -> FileError {
    epochstore_client::Error::ConditionFailed(format!("{description} is being changed concurrently")).into()
}

pub(crate) fn build_lookup_keys(directory: Node, shard: Shard, name: &[u8]) -> Result<[Key; 2]> {
    check_directory(directory)?;
    if name.len() > NAME_BYTES_MAX {
        return Err(FileError::NameTooLong(quote_name(name)));
    }
    if matches!(name, b"" | b"." | b"..") || name.contains(&0) || name.contains(&b'/') {
        return Err(reject_argument(format!("{} is not a valid file name", quote_name(name))));
    }
    Ok([shard.build_key(PRESENCE_AKEY), shard.build_key(name)])
}

fn decode_lookup(directory: Node, values: &[Option<Versioned<Bytes>>]) -> Result<Option<Node>> {
    check_presence(directory, values[0].is_some())?;
    Ok(values[1].as_ref().map(|stored| decode_value(&stored.value)).transpose()?)
}

pub(crate) fn check_presence(directory: Node, has_presence_key: bool) -> Result<()> {
    if has_presence_key || directory == Node::ROOT { Ok(()) } else { Err(FileError::Removed(directory.describe())) }
}

fn check_directory(node: Node) -> Result<()> {
    if node.kind == NodeKind::Directory { Ok(()) } else { Err(FileError::NotDirectory(node.describe())) }
}
