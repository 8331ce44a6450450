//! Operations by path. A path starts at the root, with or without a leading `/`, and follows no symbolic link.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, join, stream};

use crate::directory::convert_removal_to_conflict;
use crate::error::{quote_name, reject_argument};
use crate::{Creator, DirectoryEntry, File, FileError, FileSystem, Metadata, NewNode, Node, OpenOptions, Result};

pub(crate) const DIRECTORY_MODE: u16 = 0o777;
const METADATA_CONCURRENCY_MAX: usize = 64;

impl FileSystem {
    /// Returns the node at `path`.
    pub async fn resolve_path(&self, path: &[u8]) -> Result<Node> {
        if split_path(path).is_empty() {
            return Ok(Node::ROOT);
        }
        let (directory, name) = self.resolve_parent(path).await?;
        self.look_up_entry(directory, name).await.map_err(|error| self.add_path(error, path))
    }

    /// Returns the properties of the node at `path`.
    pub async fn get_path_metadata(&self, path: &[u8]) -> Result<Metadata> {
        self.retry_conflicts(|| async {
            self.get_metadata(self.resolve_path(path).await?).await.map_err(convert_removal_to_conflict)
        })
        .await
    }

    /// Lists the directory at `path` in ascending name order.
    pub async fn list_path(&self, path: &[u8]) -> Result<Vec<DirectoryEntry>> {
        let list = async { self.list_entries(self.resolve_directory(&split_path(path)).await?).await };
        list.await.map_err(|error| self.add_path(error, path))
    }

    /// Like [`Self::list_path`], with the current properties of each entry. It omits those that are removed meanwhile.
    pub async fn list_path_metadata(&self, path: &[u8]) -> Result<Vec<(Bytes, Metadata)>> {
        let read_entry = |DirectoryEntry { name, node }| async move {
            let result = match self.get_metadata(node).await {
                // Another node may have replaced it.
                Err(FileError::Removed(_)) => self.get_path_metadata(&[path, b"/", &name].concat()).await,
                result => result,
            };
            match result {
                Err(FileError::NotFound(_)) => Ok(None),
                result => result.map(|metadata| Some((name, metadata))),
            }
        };
        let reads = stream::iter(self.list_path(path).await?).map(read_entry).buffered(METADATA_CONCURRENCY_MAX);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Opens the file at `path`.
    pub async fn open_path(&self, path: &[u8], options: OpenOptions) -> Result<File> {
        let entries = self.resolve_file_entries(path).await?;
        let (directory, name) = entries[0];
        let checked_entries = if options.is_writable { Vec::new() } else { entries };
        let (result, check) =
            join!(self.open_entry(directory, name, options), self.check_outer_chunk(checked_entries.into_iter()));
        let file = result.map_err(|error| self.add_path(error, path))?;
        check.map(|()| file)
    }

    /// Creates a directory whose parent exists.
    pub async fn create_directory(&self, path: &[u8]) -> Result<Node> {
        if split_path(path).is_empty() {
            return Err(FileError::AlreadyExists(quote_name(path)));
        }
        let (directory, name) = self.resolve_parent(path).await?;
        let result =
            self.create_entry(directory, name, NewNode::Directory, Creator::from_process(DIRECTORY_MODE)).await;
        result.map_err(|error| self.add_path(error, path))
    }

    /// Creates the directories of `path` that do not exist. Any number of processes may do so at once.
    pub async fn create_directories(&self, path: &[u8]) -> Result<Node> {
        let mut directory = Node::ROOT;
        for name in split_path(path) {
            let mut result = self.look_up_subdirectory(directory, name).await;
            if let Err(FileError::NotFound(_)) = result {
                result =
                    self.create_entry(directory, name, NewNode::Directory, Creator::from_process(DIRECTORY_MODE)).await;
            }
            if let Err(FileError::AlreadyExists(_)) = result {
                result = self.look_up_subdirectory(directory, name).await;
            }
            directory = result.map_err(|error| self.add_path(error, path))?;
        }
        Ok(directory)
    }

    /// Like [`Self::remove_entry`].
    pub async fn remove_path(&self, path: &[u8], is_directory: bool) -> Result<()> {
        let (directory, name) = self.resolve_parent(path).await?;
        self.remove_entry(directory, name, is_directory, |_| false)
            .await
            .map(drop)
            .map_err(|error| self.add_path(error, path))
    }

    /// Moves a node atomically, and replaces a file or an empty directory at `target`.
    pub async fn rename_path(&self, source: &[u8], target: &[u8]) -> Result<()> {
        let result = self
            .rename_entry(self.resolve_parent(source).await?, self.resolve_parent(target).await?, true, |_| false)
            .await;
        result.map(drop).map_err(|error| match error {
            FileError::NotFound(_) => self.add_path(error, source),
            _ => self.add_path(error, target),
        })
    }

    /// Returns the (directory, name) of the file at `path`, and then those of its ancestors.
    pub(crate) async fn resolve_file_entries<'a>(&self, path: &'a [u8]) -> Result<Vec<(Node, &'a [u8])>> {
        let mut names = split_path(path);
        let file_name = names.pop().ok_or_else(|| FileError::IsDirectory(quote_name(path)))?;
        let (mut directory, mut entries) = (Node::ROOT, Vec::new());
        for name in names {
            entries.push((directory, name));
            directory = self.look_up_subdirectory(directory, name).await.map_err(|error| self.add_path(error, path))?;
        }
        entries.push((directory, file_name));
        entries.reverse();
        Ok(entries)
    }

    async fn resolve_parent<'a>(&self, path: &'a [u8]) -> Result<(Node, &'a [u8])> {
        let mut names = split_path(path);
        let name =
            names.pop().ok_or_else(|| reject_argument("the root directory cannot be removed or renamed".into()))?;
        Ok((self.resolve_directory(&names).await.map_err(|error| self.add_path(error, path))?, name))
    }

    async fn resolve_directory(&self, names: &[&[u8]]) -> Result<Node> {
        let mut directory = Node::ROOT;
        for name in names {
            directory = self.look_up_subdirectory(directory, name).await?;
        }
        Ok(directory)
    }

    /// Adds the path and the container to an error that names one component.
    pub(crate) fn add_path(&self, error: FileError, path: &[u8]) -> FileError {
        let location = format!("path {} in container {:?}", quote_name(path), self.get_container().get_name());
        match error {
            FileError::NotFound(_) | FileError::Removed(_) => FileError::NotFound(location),
            FileError::AlreadyExists(_) => FileError::AlreadyExists(location),
            FileError::IsDirectory(_) => FileError::IsDirectory(location),
            FileError::NotEmpty(_) => FileError::NotEmpty(location),
            FileError::NotDirectory(name) => FileError::NotDirectory(format!("{name} of {location}")),
            FileError::IsSymbolicLink(name) => FileError::IsSymbolicLink(format!("{name} of {location}")),
            other => other,
        }
    }
}

/// Returns the names of a path, with `.` and `..` resolved lexically.
pub(crate) fn split_path(path: &[u8]) -> Vec<&[u8]> {
    let mut names = Vec::new();
    for name in path.split(|&byte| byte == b'/') {
        match name {
            b"" | b"." => {}
            b".." => drop(names.pop()),
            _ => names.push(name),
        }
    }
    names
}
