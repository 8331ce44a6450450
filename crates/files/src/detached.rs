//! Deletes a directory tree of any size in one commit, and frees it afterwards.
//!
//! That commit moves the directory's entry to [`DETACHED`], which no path reaches. Any number of processes may free such
//! a tree. Each of their commits requires the entries that lead from there to its directory, so it cannot affect a
//! directory to which a rollback has given a path again. The tree's top has no record, so no node can enter it, and no directory leave it.

use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Epoch, KeyRange, Versioned};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::error::reject_argument;
use crate::format::{CHANGE_AKEY, Key, MARKER_AKEYS, PRESENCE_AKEY, decode_value};
use crate::metadata::decode_record;
use crate::paths::split_path;
use crate::transaction::Transaction;
use crate::{DirectoryEntry, FileError, FileSystem, Node, NodeKind, Result};

/// A directory without a name or a record, which uses only shard 0. An akey is a node id and a [`format_path_prefix`].
const DETACHED: Node = Node { id: 3, ..Node::ROOT };
/// With this bound, the servers count an entry of [`DETACHED`] as a small value.
const PATH_PREFIX_BYTES_MAX: usize = 128;
/// The root directory has no entry to move, so all its entries must fit one commit.
const ROOT_ENTRY_COUNT_MAX: usize = 4096;
const COMMIT_FILE_COUNT_MAX: usize = 256;
/// Destroying this many files, or one directory, makes the commit that detaches a tree a bulk removal.
const BULK_REMOVAL_FILE_COUNT: usize = 32;
const REQUEST_CONCURRENCY_MAX: usize = 16;
/// Upper bound of the listings of a directory in which another process still creates entries.
const LISTING_COUNT_MAX: usize = 8;

/// The entry of a directory in its parent.
#[derive(Clone)]
struct Link {
    keys: Vec<Key>,
    directory: Node,
}

impl Link {
    fn new(parent: Node, entry: &DirectoryEntry) -> Self {
        Self { keys: parent.build_entry_keys(&entry.name, entry.node), directory: entry.node }
    }
}

struct Listing {
    directory: Node,
    /// The versions of the change keys before the listing. Adding an entry changes one.
    change_epochs: Vec<Option<Epoch>>,
    subdirectories: Vec<DirectoryEntry>,
    files: Vec<DirectoryEntry>,
}

impl FileSystem {
    /// Frees the trees that were deleted at least `age_min` ago, and those that were at, above or below `path`.
    pub async fn free_detached_trees(&self, path: Option<&[u8]>, age_min: Duration) -> Result<()> {
        if !self.is_writable() {
            return Ok(());
        }
        let (shard, session) = (DETACHED.get_shard(0), self.get_container().get_pool().get_session());
        let akeys = self.list_detached_akeys().await?;
        if akeys.is_empty() {
            return Ok(());
        }
        session.refresh_stale_clock().await?;
        let expiry_time = session.get_clock().to_unix_time().saturating_sub(age_min);
        let prefix = path.map(format_path_prefix);
        let keys = Vec::from_iter(akeys.iter().map(|akey| shard.build_key(akey)));
        for (key, stored) in keys.iter().zip(self.read_values(&keys).await?.value) {
            let other = key.1.get(size_of::<u128>()..).unwrap_or_default();
            let is_related =
                prefix.as_ref().is_some_and(|prefix| prefix.starts_with(other) || other.starts_with(prefix));
            if let Some(stored) = stored.filter(|stored| is_related || stored.epoch.to_unix_time() <= expiry_time) {
                let link = Link { keys: vec![key.clone()], directory: decode_value(&stored.value)? };
                match self.free_directory(vec![link], &Semaphore::new(REQUEST_CONCURRENCY_MAX)).await {
                    // Calls that began before the deletion still add entries. The tree remains for a later call.
                    Err(FileError::NotEmpty(_)) => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Fails with [`FileError::Removed`] if one of `directories` is in a detached tree. Without such trees it costs one request.
    pub(crate) async fn check_attachment(&self, directories: &[Node]) -> Result<()> {
        if directories.iter().all(|&directory| directory == Node::ROOT) {
            return Ok(());
        }
        let akeys = self.list_detached_akeys().await?;
        for &directory in directories.iter().filter(|_| !akeys.is_empty()) {
            let (mut next_ancestor, mut visited) = (Some(directory), vec![Node::ROOT]);
            while let Some(ancestor) = next_ancestor.filter(|ancestor| !visited.contains(ancestor)) {
                if akeys.iter().any(|akey| akey.starts_with(&ancestor.id.to_le_bytes())) {
                    return Err(FileError::Removed(directory.describe()));
                }
                visited.push(ancestor);
                next_ancestor = match self.read_record(ancestor).await {
                    // The removal is concurrent with this call, or the caller's commit detects it.
                    Err(FileError::Removed(_)) => None,
                    result => result?.value.parent,
                };
            }
        }
        Ok(())
    }

    async fn list_detached_akeys(&self) -> Result<Vec<Bytes>> {
        let (dkey, range) = (DETACHED.get_shard(0).build_dkey(), KeyRange { limit: usize::MAX, ..KeyRange::default() });
        Ok(self.tree.list_akeys(&dkey, &range, &self.get_position()).await?.keys)
    }

    /// Destroys the directory at the end of `links` and its descendants, for as long as all `links` exist.
    fn free_directory<'a>(&'a self, links: Vec<Link>, permits: &'a Semaphore) -> BoxFuture<'a, Result<()>> {
        async move {
            let directory = links[links.len() - 1].directory;
            for _ in 0..LISTING_COUNT_MAX {
                let permit = permits.acquire().await;
                let listing = match self.read_listing(directory).await {
                    Err(FileError::Removed(_)) => return Ok(()),
                    result => result?,
                };
                drop(permit);
                let mut steps = Vec::new();
                let mut batches = listing.files.chunks(COMMIT_FILE_COUNT_MAX);
                let last_batch = batches.next_back().unwrap_or_default();
                for files in batches {
                    steps.push(self.free_files(&links, files, None, permits).map(|result| result.map(drop)).boxed());
                }
                for entry in &listing.subdirectories {
                    steps.push(self.free_directory([&links[..], &[Link::new(directory, entry)]].concat(), permits));
                }
                stream::iter(steps).buffer_unordered(REQUEST_CONCURRENCY_MAX).boxed().try_collect::<()>().await?;
                if self.free_files(&links, last_batch, Some(&listing), permits).await? {
                    return Ok(());
                }
            }
            Err(FileError::NotEmpty(directory.describe()))
        }
        .boxed()
    }

    /// Destroys `files` of the directory at the end of `links`. With `final_listing`, whose other entries must be gone,
    /// it also destroys the directory, or returns `false` if that listing is outdated.
    async fn free_files(
        &self,
        links: &[Link],
        files: &[DirectoryEntry],
        final_listing: Option<&Listing>,
        permits: &Semaphore,
    ) -> Result<bool> {
        let (link, _permit) = (&links[links.len() - 1], permits.acquire().await);
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            if !transaction.require_links(links).await? {
                return Ok(true);
            }
            if let Some(listing) = final_listing {
                if self.read_change_epochs(link.directory).await? != listing.change_epochs {
                    return Ok(false);
                }
                transaction.destroy_listed_directory(listing)?;
                transaction.remove_values(&link.keys)?;
            }
            transaction.destroy_files(link.directory, files).await?;
            transaction.commit().await.and(Ok(true))
        })
        .await
    }

    async fn read_listing(&self, directory: Node) -> Result<Listing> {
        let change_epochs = self.read_change_epochs(directory).await?;
        let entries = self.list_entries(directory).await?;
        let (subdirectories, files) = entries.into_iter().partition(|entry| entry.node.kind == NodeKind::Directory);
        Ok(Listing { directory, change_epochs, subdirectories, files })
    }

    async fn read_change_epochs(&self, directory: Node) -> Result<Vec<Option<Epoch>>> {
        let values = self.read_values(&directory.build_shard_keys(CHANGE_AKEY)).await?.value;
        Ok(values.into_iter().map(|stored| stored.map(|stored| stored.epoch)).collect())
    }
}

impl Transaction<'_> {
    /// Records `directory`, whose entry at `path` the caller removes, for [`FileSystem::free_detached_trees`].
    ///
    /// With `is_pool_full`, it also destroys enough of the tree that the servers admit the commit.
    pub(crate) async fn detach_tree(&mut self, directory: Node, path: &[u8], is_pool_full: bool) -> Result<()> {
        if is_pool_full && self.destroy_first_leaf(directory).await? {
            return Ok(());
        }
        self.remove_record(directory)?;
        let akey = [&directory.id.to_le_bytes()[..], &format_path_prefix(path)].concat();
        self.put_value(&DETACHED.get_shard(0).build_key(&akey), &directory)
    }

    /// Removes all entries and markers of the root directory.
    pub(crate) async fn clear_root(&mut self, is_pool_full: bool) -> Result<()> {
        let listing = self.file_system.read_listing(Node::ROOT).await?;
        let entry_count = listing.files.len() + listing.subdirectories.len();
        if entry_count > ROOT_ENTRY_COUNT_MAX {
            return Err(reject_argument(format!(
                "the root directory has entry_count={entry_count}, and one commit deletes at most \
                 {ROOT_ENTRY_COUNT_MAX} there; remove them as files, and keep the store in a subdirectory"
            )));
        }
        self.require_listing(&listing)?;
        self.destroy_files(Node::ROOT, &listing.files).await?;
        for (index, entry) in listing.subdirectories.iter().enumerate() {
            self.remove_values(&Link::new(Node::ROOT, entry).keys)?;
            // Two leaves make the commit a bulk removal, also if they are empty.
            self.detach_tree(entry.node, &entry.name, is_pool_full && index < 2).await?;
        }
        self.remove_values(&MARKER_AKEYS.map(|akey| Node::ROOT.build_marker_key(akey)))?;
        if let Some(entry) = listing.files.first().or(listing.subdirectories.first()) {
            self.put_time(&Node::ROOT.locate_name(&entry.name).build_key(CHANGE_AKEY), None)?;
        }
        Ok(())
    }

    /// Destroys one directory without subdirectories, or some of its files. Returns whether that was all of `top`.
    async fn destroy_first_leaf(&mut self, top: Node) -> Result<bool> {
        let (mut listing, mut entry_keys) = (self.file_system.read_listing(top).await?, Vec::new());
        while let Some(entry) = listing.subdirectories.first() {
            self.require_listing(&listing)?;
            entry_keys = Link::new(listing.directory, entry).keys;
            listing = self.file_system.read_listing(entry.node).await?;
        }
        let file_count = listing.files.len().min(BULK_REMOVAL_FILE_COUNT);
        self.destroy_files(listing.directory, &listing.files[..file_count]).await?;
        if file_count < listing.files.len() {
            return Ok(false);
        }
        self.destroy_listed_directory(&listing)?;
        self.remove_values(&entry_keys)?;
        Ok(listing.directory == top)
    }

    /// Returns whether all `links` exist, and makes the commit fail if one changes.
    async fn require_links(&mut self, links: &[Link]) -> Result<bool> {
        let values = self.read_values(&Vec::from_iter(links.iter().map(|link| link.keys[0].clone()))).await?;
        let nodes: Vec<_> = values.iter().map(decode_entry).collect::<Result<_>>()?;
        Ok(nodes.into_iter().eq(links.iter().map(|link| Some(link.directory))))
    }

    fn require_listing(&mut self, listing: &Listing) -> Result<()> {
        let keys = listing.directory.build_shard_keys(CHANGE_AKEY);
        keys.iter().zip(&listing.change_epochs).try_for_each(|(key, &epoch)| self.require_value(key, epoch))
    }

    /// Destroys those of `files` that still have their names. It puts no value, so a full pool admits it.
    async fn destroy_files(&mut self, directory: Node, files: &[DirectoryEntry]) -> Result<()> {
        let mut keys = Vec::new();
        for DirectoryEntry { name, node } in files {
            keys.extend([directory.locate_name(name).build_key(name), node.build_record_key()]);
        }
        let values = self.read_values(&keys).await?;
        for ((file, keys), values) in files.iter().zip(keys.chunks(2)).zip(values.chunks(2)) {
            if decode_entry(&values[0])? == Some(file.node) {
                if file.node.kind == NodeKind::File {
                    self.destroy_data(file.node, &decode_record(file.node, values[1].as_ref())?)?;
                }
                self.remove_record(file.node)?;
                self.remove_values(&keys[..1])?;
            }
        }
        Ok(())
    }

    /// Removes everything of a directory but its name. The entries of `listing` must be gone after the commit.
    fn destroy_listed_directory(&mut self, listing: &Listing) -> Result<()> {
        let directory = listing.directory;
        self.require_listing(listing)?;
        self.remove_values(&[CHANGE_AKEY, PRESENCE_AKEY].map(|akey| directory.build_shard_keys(akey)).concat())?;
        self.remove_values(&MARKER_AKEYS.map(|akey| directory.build_marker_key(akey)))?;
        self.remove_record(directory)
    }
}

fn decode_entry(stored: &Option<Versioned<Bytes>>) -> Result<Option<Node>> {
    Ok(stored.as_ref().map(|stored| decode_value(&stored.value)).transpose()?)
}

/// Returns the start of the normalized `path`, with a slash after each name.
fn format_path_prefix(path: &[u8]) -> Vec<u8> {
    split_path(path).into_iter().flat_map(|name| name.iter().chain(b"/")).copied().take(PATH_PREFIX_BYTES_MAX).collect()
}
