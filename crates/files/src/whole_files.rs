//! Reads and writes short files as a whole, with fewer requests than an open handle needs.

use std::ops::Range;

use bytes::Bytes;
use epochstore_client::{Epoch, Error, ReadPosition};
use futures::{StreamExt, TryStreamExt, join, stream};

use crate::error::quote_name;
use crate::metadata::{StoredRecord, convert_data_error};
use crate::paths::split_path;
use crate::unfinished_resize::is_guarded_name;
use crate::{FILE_BYTES_MAX, FileError, FileSystem, Node, Result, TreeItem};

/// A longer file is read through a handle.
const SHORT_FILE_BYTES_MAX: usize = 4 << 20;
const READ_CONCURRENCY_MAX: usize = 32;

fn ignore_stale_read<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(FileError::Removed(_) | FileError::Store(Error::EpochReclaimed { .. })) => Ok(None),
        result => result,
    }
}

impl FileSystem {
    /// Returns the node and the contents of the file at `path` at one epoch. After `None` the caller must open it instead,
    /// because it is long, has been replaced meanwhile, or that epoch has been reclaimed.
    pub async fn read_short_file(&self, path: &[u8]) -> Result<Option<(Node, Vec<u8>)>> {
        let look_up_file = async {
            let entries = self.resolve_file_entries(path).await?;
            let (directory, name) = entries[0];
            let (result, check) =
                join!(self.look_up_entry(directory, name), self.check_outer_chunk(entries.into_iter()));
            let node = result.map_err(|error| self.add_path(error, path))?;
            let label = format!("file {}", quote_name(name));
            self.check_open(node, &label, false).map_err(|error| self.add_path(error, path))?;
            self.check_unfinished_resize(directory, name, false).await?;
            check?;
            Ok(Some((node, label)))
        };
        let Some((node, label)) = ignore_stale_read(look_up_file.await)? else { return Ok(None) };
        Ok(self.read_short_slice(node, label, None, |length| 0..length).await?.map(|(_, bytes)| (node, bytes)))
    }

    /// Returns the length of the file `node`, and the bytes that `select_range` selects for it, at one epoch. `None` is as
    /// in [`Self::read_short_file`]. `record` saves a request if it has just been read.
    pub(crate) async fn read_short_slice(
        &self,
        node: Node,
        label: String,
        record: Option<StoredRecord>,
        select_range: impl Fn(usize) -> Range<usize>,
    ) -> Result<Option<(usize, Vec<u8>)>> {
        let read = async {
            let record = match record {
                Some(record) => record,
                None => self.read_record(node).await?,
            };
            let size = self.find_size(node, record.clone(), Epoch::ZERO).await?;
            let range = select_range(size.byte_count as usize);
            if range.len() > SHORT_FILE_BYTES_MAX {
                return Ok(None);
            }
            let mut buffer = vec![0; range.len()];
            if !buffer.is_empty() {
                let data = self.attach_data(node, label, record.value.chunk_bytes, FILE_BYTES_MAX, size.epoch)?;
                let (selections, position) =
                    ([(range.start as u64..range.end as u64).into()], ReadPosition::Epoch(size.epoch));
                let result = data.read_into(&selections, &position, &mut buffer, &[0]).await;
                result.map_err(|error| convert_data_error(&data, error))?;
            }
            Ok(Some((size.byte_count as usize, buffer)))
        };
        ignore_stale_read(read.await)
    }

    /// Like [`Self::read_short_file`] for many paths at once. An error about a name also yields `None`.
    pub async fn read_short_files(&self, paths: Vec<Vec<u8>>) -> Result<Vec<Option<Vec<u8>>>> {
        let read_file = |path: Vec<u8>| async move {
            match self.read_short_file(&path).await {
                Err(error @ FileError::Store(_)) => Err(error),
                result => Ok(result.ok().flatten().map(|(_, bytes)| bytes)),
            }
        };
        stream::iter(paths).map(read_file).buffered(READ_CONCURRENCY_MAX).try_collect().await
    }

    /// Creates or replaces the files at distinct paths in one commit. Like a rename, it first commits the queued writes.
    pub async fn write_files(&self, files: Vec<(Vec<u8>, Bytes)>) -> Result<()> {
        let byte_count = files.iter().map(|(_, bytes)| bytes.len()).sum();
        self.get_container().get_pool().get_session().check_memory_for(byte_count)?;
        self.commit_before_rename(None).await?;
        for (path, _) in files.iter().filter(|(path, _)| split_path(path).pop().is_none_or(is_guarded_name)) {
            let check = async {
                let (directory, name) = self.resolve_file_entries(path).await?[0];
                self.look_up_entry(directory, name).await?;
                self.check_unfinished_resize(directory, name, true).await
            };
            match check.await {
                Err(FileError::NotFound(_) | FileError::Removed(_)) => {}
                result => result?,
            }
        }
        let updates = Vec::from_iter(files.into_iter().map(|(path, bytes)| (TreeItem::File(path), Some(bytes))));
        self.replace_items(&[], &updates).await.map(drop)
    }
}
