//! Replaces and removes whole files in one commit, on the condition that other files are unchanged.
//!
//! The version of a file is the higher epoch of its entry and of its time key, so it changes with a replacement, a rename
//! and a write in place. While a writer may change the file without storing a time, no condition on it holds.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use epochstore_client::{Epoch, Error, Versioned};
use epochstore_protocol::draw_random_bytes;
use futures::{StreamExt, stream};

use crate::directory::{build_lookup_keys, check_presence, convert_removal_to_conflict};
use crate::error::{quote_name, reject_argument};
use crate::format::{Key, MARKER_AKEYS, PRESENCE_AKEY, Record, decode_value};
use crate::metadata::{StoredRecord, decode_record};
use crate::paths::{DIRECTORY_MODE, split_path};
use crate::times::WriteInterval;
use crate::transaction::Transaction;
use crate::unfinished_resize::RESIZE_FLAG_NAME;
use crate::{Creator, FileError, FileSystem, Node, NodeKind, OpenOptions, Result};

const LOOKUP_CONCURRENCY_MAX: usize = 64;
/// Each new directory is 34 values of a commit.
const CREATED_DIRECTORY_COUNT_MAX: usize = 256;
const PERMISSION_BITS: u16 = 0o777;

/// Names a value that [`FileSystem::replace_items`] sets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TreeItem {
    /// The contents of the file at this path.
    File(Vec<u8>),
    /// One of three small values of the directory at this path. Listings omit it, and it ends with the directory.
    Marker(Vec<u8>, usize),
    /// The directory at this path with all its descendants. It can only be removed, after which
    /// [`FileSystem::free_detached_trees`] frees its space. The root directory is emptied instead.
    Tree(Vec<u8>),
}

impl TreeItem {
    fn is_root_tree(&self) -> bool {
        matches!(self, Self::Tree(path) if split_path(path).is_empty())
    }

    /// Returns the names of the directory's path, and the item's akey.
    fn split_names(&self) -> Result<(Vec<&[u8]>, &[u8])> {
        let (Self::File(path) | Self::Marker(path, _) | Self::Tree(path)) = self;
        let mut names = split_path(path);
        let akey = match self {
            Self::File(_) | Self::Tree(_) => names.pop(),
            Self::Marker(_, index) => MARKER_AKEYS.get(*index).copied(),
        };
        Ok((names, akey.ok_or_else(|| reject_argument(format!("{} names no file or marker", quote_name(path))))?))
    }
}

/// The stored state of an item or, if its directory does not exist, of the first missing name of its path.
struct Lookup<'a> {
    directory: Node,
    has_directory: bool,
    name: &'a [u8],
    /// The presence key and the key of `name`.
    keys: [Key; 2],
    values: [Option<Versioned<Bytes>>; 2],
    /// `None` unless the item is a file that still existed after the read of `values`.
    file: Option<FileState>,
}

struct FileState {
    record: StoredRecord,
    time_key: Key,
    time_epoch: Option<Epoch>,
    is_being_written: bool,
}

impl Lookup<'_> {
    fn get_node(&self) -> Result<Option<Node>> {
        let entry = self.values[1].as_ref().filter(|_| !MARKER_AKEYS.contains(&self.name));
        Ok(entry.map(|stored| decode_value(&stored.value)).transpose()?)
    }

    fn get_version(&self) -> Result<Option<Epoch>> {
        let is_item = self.has_directory && self.get_node()?.is_none_or(|node| node.kind != NodeKind::Directory);
        let Some(stored) = self.values[1].as_ref().filter(|_| is_item) else { return Ok(None) };
        let epoch = stored.epoch.max(self.file.as_ref().and_then(|file| file.time_epoch).unwrap_or_default());
        // This differs from the file's version after the writer's interval.
        Ok(Some(Epoch(epoch.0.saturating_sub(self.is_being_written().into()))))
    }

    fn is_being_written(&self) -> bool {
        self.file.as_ref().is_some_and(|file| file.is_being_written)
    }
}

/// The result of [`FileSystem::read_item`].
pub struct ItemSlice {
    /// The item's version.
    pub epoch: Epoch,
    /// The length of the whole item.
    pub length: usize,
    /// The selected bytes.
    pub bytes: Bytes,
    /// The version of each probed item when the item had `epoch`.
    pub probed_versions: Vec<Option<Epoch>>,
}

impl FileSystem {
    /// Returns the read-only tree at `epoch`.
    pub fn with_epoch(&self, epoch: Epoch) -> Self {
        Self::new(self.get_container(), Some(epoch), Default::default())
    }

    /// Returns the version of each item that exists.
    pub async fn read_versions(&self, items: &[TreeItem]) -> Result<Vec<Option<Epoch>>> {
        let items = Vec::from_iter(items);
        let mut lookups = self.retry_conflicts(|| self.look_up_items(&items)).await?;
        self.read_file_states(&mut lookups).await?;
        lookups.iter().map(Lookup::get_version).collect()
    }

    /// Reads the bytes of one version of an item that `select_range` selects for its length. The same lookup finds the
    /// versions of `probed_items`.
    pub async fn read_item(
        &self,
        item: &TreeItem,
        probed_items: &[TreeItem],
        select_range: impl Fn(usize) -> Range<usize>,
    ) -> Result<Option<ItemSlice>> {
        let items = Vec::from_iter([item].into_iter().chain(probed_items));
        self.retry_conflicts(|| async {
            let mut lookups = self.look_up_items(&items).await?;
            self.read_file_states(&mut lookups).await?;
            let lookup = &lookups[0];
            let (Some(epoch), Some(stored)) = (lookup.get_version()?, &lookup.values[1]) else { return Ok(None) };
            let (length, bytes) = match lookup.get_node()? {
                Some(node) => {
                    let record = lookup.file.as_ref().map(|file| file.record.clone());
                    self.read_slice(node, record, &select_range).await.map_err(convert_removal_to_conflict)?
                }
                None => {
                    let marker: Bytes = decode_value(&stored.value)?;
                    (marker.len(), marker.slice(select_range(marker.len())))
                }
            };
            let probed_versions = lookups[1..].iter().map(Lookup::get_version).collect::<Result<_>>()?;
            Ok(Some(ItemSlice { epoch, length, bytes, probed_versions }))
        })
        .await
    }

    pub(crate) async fn read_slice(
        &self,
        node: Node,
        record: Option<StoredRecord>,
        select_range: impl Fn(usize) -> Range<usize>,
    ) -> Result<(usize, Bytes)> {
        self.check_open(node, &node.describe(), false)?;
        if let Some((length, bytes)) = self.read_short_slice(node, node.describe(), record, &select_range).await? {
            return Ok((length, bytes.into()));
        }
        let file = self.open_node(node, false).await?;
        let length = file.get_size().await? as usize;
        let (range, mut buffer) = (select_range(length), Vec::new());
        buffer.try_reserve_exact(range.len()).map_err(|error| reject_argument(format!("range={range:?}: {error}")))?;
        buffer.resize(range.len(), 0);
        let byte_count = file.read_at(range.start as u64, &mut buffer).await?;
        buffer.truncate(byte_count);
        Ok((length, buffer.into()))
    }

    /// Sets distinct items, or removes them for `None`, in one commit, and returns its epoch. It first creates their
    /// directories. It fails with [`Error::ConditionFailed`] unless each item of `conditions` has that version.
    pub async fn replace_items(
        &self,
        conditions: &[(TreeItem, Option<Epoch>)],
        updates: &[(TreeItem, Option<Bytes>)],
    ) -> Result<Epoch> {
        let attempt = |is_pool_full| async move {
            self.try_replace(conditions, updates, is_pool_full).await.map_err(convert_removal_to_conflict)
        };
        let removes_tree = updates.iter().any(|(item, _)| matches!(item, TreeItem::Tree(_)));
        match self.retry_conflicts(|| attempt(false)).await {
            Err(FileError::Store(Error::NoSpace(_))) if removes_tree => {
                Ok(self.retry_conflicts(|| attempt(true)).await??)
            }
            result => Ok(result??),
        }
    }

    /// Like [`Self::replace_items`], but a conflict also fails with [`Error::ConditionFailed`]. A commit of many files
    /// would otherwise repeat for as long as another writer replaces one of them.
    pub async fn replace_items_once(
        &self,
        conditions: &[(TreeItem, Option<Epoch>)],
        updates: &[(TreeItem, Option<Bytes>)],
    ) -> Result<Epoch> {
        let attempt = || async { Ok(self.try_replace(conditions, updates, false).await) };
        Ok(self.retry_conflicts(attempt).await?.map_err(convert_removal_to_conflict)??)
    }

    /// The inner error is a failed condition of the caller, which no further attempt can satisfy.
    async fn try_replace(
        &self,
        conditions: &[(TreeItem, Option<Epoch>)],
        updates: &[(TreeItem, Option<Bytes>)],
        is_pool_full: bool,
    ) -> Result<Result<Epoch, Error>> {
        let mut transaction = self.begin_transaction()?;
        let (root_removals, updates): &(Vec<_>, Vec<_>) =
            &updates.iter().cloned().partition(|(item, value)| item.is_root_tree() && value.is_none());
        if !root_removals.is_empty() {
            transaction.clear_root(is_pool_full).await?;
        }
        let items = Vec::from_iter(updates.iter().map(|(item, _)| item).chain(conditions.iter().map(|(item, _)| item)));
        let lookups = loop {
            let mut lookups = self.look_up_items(&items).await?;
            self.read_file_states(&mut lookups[updates.len()..]).await?;
            for (lookup, (_, expected_epoch)) in lookups[updates.len()..].iter().zip(conditions) {
                if lookup.get_version()? != *expected_epoch || lookup.is_being_written() {
                    return Ok(Err(Error::ConditionFailed(format!("{} has changed", quote_name(lookup.name)))));
                }
            }
            if !self.create_missing_directories(updates, &lookups).await? {
                break lookups;
            }
        };
        let states = BTreeMap::from_iter(lookups.iter().flat_map(|lookup| lookup.keys.iter().zip(&lookup.values)));
        for (key, stored) in states {
            transaction.require_value(key, stored.as_ref().map(|stored| stored.epoch))?;
        }
        for file in lookups[updates.len()..].iter().filter_map(|lookup| lookup.file.as_ref()) {
            transaction.require_value(&file.time_key, file.time_epoch)?;
        }
        let records = self.read_inherited_records(&lookups[..updates.len()]).await?;
        let creator = Creator::from_process(OpenOptions::CREATE.mode);
        for (((item, value), lookup), record) in updates.iter().zip(&lookups).zip(records) {
            match (item, value) {
                (TreeItem::Tree(path), None) => {
                    if let Some(node) = lookup.get_node()?.filter(|node| node.kind == NodeKind::Directory) {
                        transaction.remove_entry(lookup.directory, lookup.name, node)?;
                        transaction.detach_tree(node, path, is_pool_full).await?;
                    }
                }
                (TreeItem::Tree(path), Some(_)) => {
                    return Err(reject_argument(format!("the tree {} can only be removed", quote_name(path))));
                }
                (_, None) if lookup.get_version()?.is_none() => {}
                (TreeItem::Marker(..), None) => transaction.remove_values(&lookup.keys[1..])?,
                (TreeItem::Marker(..), Some(value)) => transaction.put_value(&lookup.keys[1], value)?,
                (TreeItem::File(_), _) => transaction.replace_file(lookup, record, creator, value.clone())?,
            }
        }
        // As in a rename, no intent may guard the key for which two commits compete.
        lookups.first().inspect(|lookup| transaction.set_coordinating_key(&lookup.keys[1]));
        transaction.commit().await.map(Ok)
    }

    /// Returns whether a directory was missing.
    async fn create_missing_directories(
        &self,
        updates: &[(TreeItem, Option<Bytes>)],
        lookups: &[Lookup<'_>],
    ) -> Result<bool> {
        let (mut paths, mut absent_entries) = (Vec::new(), BTreeMap::new());
        for ((item, value), lookup) in updates.iter().zip(lookups) {
            if value.is_some() && !lookup.has_directory {
                paths.push(item.split_names()?.0.join(&b'/'));
                absent_entries.extend(lookup.values[1].is_none().then_some((&lookup.keys[1], lookup)));
            }
        }
        if !absent_entries.is_empty() {
            let absent_entries = Vec::from_iter(absent_entries.into_values().take(CREATED_DIRECTORY_COUNT_MAX));
            match self.create_directories_together(&absent_entries).await {
                // One at a time, competing writers all make progress.
                Err(FileError::Store(Error::ConditionFailed(_))) => {}
                result => return result.and(Ok(true)),
            }
        }
        paths.sort_unstable();
        paths.dedup();
        for path in &paths {
            match self.create_directories(path).await {
                // An empty ancestor has been removed meanwhile.
                Err(FileError::NotFound(description)) => return Err(FileError::Removed(description)),
                result => result?,
            };
        }
        Ok(!paths.is_empty())
    }

    /// Creates a directory for each of the distinct, absent entries of `lookups`, in one commit.
    async fn create_directories_together(&self, lookups: &[&Lookup<'_>]) -> Result<()> {
        let (mut transaction, creator) = (self.begin_transaction()?, Creator::from_process(DIRECTORY_MODE));
        let states = BTreeMap::from_iter(lookups.iter().flat_map(|lookup| lookup.keys.iter().zip(&lookup.values)));
        for (key, stored) in states {
            transaction.require_value(key, stored.as_ref().map(|stored| stored.epoch))?;
        }
        let record_keys = Vec::from_iter(lookups.iter().map(|lookup| lookup.directory.build_record_key()));
        for (&&Lookup { directory, name, .. }, parent) in
            lookups.iter().zip(self.read_values(&record_keys).await?.value)
        {
            let base = creator.build_record(&decode_record(directory, parent.as_ref())?, true);
            let id = u128::from_le_bytes(draw_random_bytes()?);
            let node = Node { id, kind: NodeKind::Directory, record_shard: directory.locate_name(name) };
            transaction.put_node(directory, name, node, &Record { parent: Some(directory), ..base })?;
        }
        lookups.first().inspect(|lookup| transaction.set_coordinating_key(&lookup.keys[1]));
        transaction.commit().await.map(drop)
    }

    /// Reads the record of each existing node, and else that of its directory.
    async fn read_inherited_records(&self, lookups: &[Lookup<'_>]) -> Result<Vec<Option<Versioned<Bytes>>>> {
        let build_key = |lookup: &Lookup| Ok(lookup.get_node()?.unwrap_or(lookup.directory).build_record_key());
        let keys: Vec<_> = lookups.iter().map(build_key).collect::<Result<_>>()?;
        Ok(self.read_values(&keys).await?.value)
    }

    /// Completes the versions of `lookups`. It must precede the read of a file's bytes.
    async fn read_file_states(&self, lookups: &mut [Lookup<'_>]) -> Result<()> {
        let mut files = Vec::new();
        for lookup in lookups.iter_mut().filter(|lookup| lookup.has_directory) {
            files.extend(lookup.get_node()?.filter(|node| node.kind == NodeKind::File).map(|node| (lookup, node)));
        }
        if files.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(files.iter().flat_map(|(_, node)| [node.build_record_key(), node.build_time_key()]));
        let Versioned { epoch, value: values } = self.read_values(&keys).await?;
        for ((lookup, node), values) in
            files.into_iter().zip(values.chunks(2)).filter(|(_, values)| values[0].is_some())
        {
            lookup.file = Some(FileState {
                record: StoredRecord::decode(node, epoch, values[0].as_ref())?,
                time_key: node.build_time_key(),
                time_epoch: values[1].as_ref().map(|stored| stored.epoch),
                is_being_written: self.find_write_interval(values[1].as_ref(), epoch) == WriteInterval::Open,
            });
        }
        Ok(())
    }

    /// Fails with a conflict if one of the directories is created or removed meanwhile.
    async fn look_up_items<'a>(&self, items: &[&'a TreeItem]) -> Result<Vec<Lookup<'a>>> {
        let paths: Vec<_> = items.iter().map(|item| item.split_names()).collect::<Result<_>>()?;
        let directories =
            self.find_last_directories(&Vec::from_iter(paths.iter().map(|(names, _)| &names[..]))).await?;
        let mut lookups = Vec::new();
        for ((item, (_, name)), (directory, missing_name)) in items.iter().zip(&paths).zip(directories) {
            let name = missing_name.unwrap_or(name);
            let keys = match (item, missing_name) {
                (TreeItem::Marker(..), None) => [PRESENCE_AKEY, name].map(|akey| directory.build_marker_key(akey)),
                _ => build_lookup_keys(directory, directory.locate_name(name), name)?,
            };
            lookups.push(Lookup {
                directory,
                has_directory: missing_name.is_none(),
                name,
                keys,
                values: [None, None],
                file: None,
            });
        }
        let keys = Vec::from_iter(lookups.iter().flat_map(|lookup| lookup.keys.clone()));
        for (lookup, values) in lookups.iter_mut().zip(self.read_values(&keys).await?.value.chunks(2)) {
            lookup.values.clone_from_slice(values);
            check_presence(lookup.directory, values[0].is_some()).map_err(convert_removal_to_conflict)?;
            if !lookup.has_directory && lookup.get_node()?.is_some_and(|node| node.kind == NodeKind::Directory) {
                return Err(Error::ConditionFailed(format!("{} is being created", quote_name(lookup.name))).into());
            }
        }
        Ok(lookups)
    }

    /// Returns the last directory that exists along each of `paths`, and the next name if there is one.
    ///
    /// A common prefix is resolved once. Otherwise a condition could hold in a deleted tree, for an update of its successor.
    async fn find_last_directories<'a>(&self, paths: &[&[&'a [u8]]]) -> Result<Vec<(Node, Option<&'a [u8]>)>> {
        let mut results = vec![(Node::ROOT, None); paths.len()];
        for depth in 0..paths.iter().map(|names| names.len()).max().unwrap_or(0) {
            let mut indexes_by_prefix = BTreeMap::<_, Vec<usize>>::new();
            for (index, names) in paths.iter().enumerate() {
                if depth < names.len() && results[index].1.is_none() {
                    indexes_by_prefix.entry(&names[..=depth]).or_default().push(index);
                }
            }
            let mut searches = Vec::new();
            for (prefix, indexes) in &indexes_by_prefix {
                searches.push(self.look_up_subdirectory(results[indexes[0]].0, prefix[depth]));
            }
            let outcomes: Vec<_> = stream::iter(searches).buffered(LOOKUP_CONCURRENCY_MAX).collect().await;
            for ((prefix, indexes), outcome) in indexes_by_prefix.into_iter().zip(outcomes) {
                let result = match outcome {
                    Err(FileError::NotFound(_) | FileError::NotDirectory(_)) => {
                        (results[indexes[0]].0, Some(prefix[depth]))
                    }
                    outcome => (outcome.map_err(convert_removal_to_conflict)?, None),
                };
                indexes.into_iter().for_each(|index| results[index] = result);
            }
        }
        Ok(results)
    }
}

impl Transaction<'_> {
    /// Removes the file of `lookup`, and creates one with `contents` and the same permissions.
    fn replace_file(
        &mut self,
        lookup: &Lookup<'_>,
        inherited_record: Option<Versioned<Bytes>>,
        creator: Creator,
        contents: Option<Bytes>,
    ) -> Result<()> {
        let Lookup { directory, name, .. } = *lookup;
        let old_node = lookup.get_node()?;
        let inherited = decode_record(old_node.unwrap_or(directory), inherited_record.as_ref())?;
        let mut record = creator.build_record(&inherited, false);
        if let Some(old_node) = old_node {
            self.file_system.check_open(old_node, &quote_name(name), true)?;
            self.require_value(&old_node.build_record_key(), inherited_record.map(|stored| stored.epoch))?;
            self.destroy_data(old_node, &inherited)?;
            self.remove_record(old_node)?;
            (record.mode, record.user_id, record.group_id) =
                (inherited.mode & PERMISSION_BITS, inherited.user_id, inherited.group_id);
        }
        let Some(contents) = contents else {
            return old_node.map_or(Ok(()), |old_node| self.remove_entry(directory, name, old_node));
        };
        let (id, length) = (u128::from_le_bytes(draw_random_bytes()?), contents.len() as u64);
        let node = Node { id, kind: NodeKind::File, record_shard: directory.locate_name(name) };
        record.chunk_bytes = self.file_system.choose_chunk_bytes(None)?;
        record.reserved_bytes = record.chunk_bytes.max(length);
        record.size_min = (name == RESIZE_FLAG_NAME).into();
        self.put_entry(directory, name, node)?;
        self.require_value(&node.build_record_key(), None)?;
        self.put_value(&node.build_record_key(), &record)?;
        self.put_time(&node.build_time_key(), None)?;
        if length > 0 {
            let seen_epoch = self.file_system.get_container().get_pool().get_session().get_seen_epoch();
            let data = self.file_system.attach_reserved_data(node, &record, seen_epoch)?;
            self.write_array(&data, (0..length).into(), contents)?;
        }
        Ok(())
    }
}
