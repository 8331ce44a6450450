//! The directory of an archive. It contains no paths: every name follows from an index.

use std::collections::BTreeSet;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use bytes::Bytes;
use epochstore_protocol::{Error, Result, decode, draw_random_id, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::buffers::BufferPool;
use crate::file::{
    FileReader, FileSummary, FileWriter, Record, convert_io_error, read_archive_id, reject_file, sync_ancestors,
    sync_directory, sync_file,
};
use crate::names::{HEADER_NAME, MANIFEST_NAME, format_data_name, is_final_name, list_names, parse_partial_name};
use crate::pipeline::run_blocking;
use crate::{Part, Pipeline, RecordStream};

/// The indexes in the prefixes of the files that are not data files.
const HEADER_INDEX: u32 = u32::MAX;
const MANIFEST_INDEX: u32 = u32::MAX - 1;
/// Upper bound of the data files, so that a foreign header cannot exhaust memory.
const FILE_COUNT_MAX: u32 = 1 << 23;

/// Identifies the contents of an archive, and their division among files. Every part must derive the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveId(pub [u8; 16]);

/// What the first part stores, before any data file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveHeader {
    /// The id, which every file repeats.
    pub id: ArchiveId,
    /// The count of data files.
    pub file_count: u32,
    /// Names the type of the contents.
    pub kind: String,
    /// Describes the contents in error messages.
    pub title: String,
    /// What a reader of this `kind` needs before the records.
    pub description: Bytes,
}

/// An open archive.
#[derive(Clone)]
pub struct Archive {
    directory: Arc<Path>,
    header: Arc<ArchiveHeader>,
    instance_id: u64,
    /// The summary of each data file, if the archive was opened for reading.
    manifest: Option<Arc<[FileSummary]>>,
}

impl fmt::Display for ArchiveId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// Removes what killed writers have left of the files that satisfy `is_selected`. Another process may do the same.
fn remove_partial_files(directory: &Path, names: &BTreeSet<String>, is_selected: impl Fn(&str) -> bool) {
    for name in names.iter().filter(|name| parse_partial_name(name).is_some_and(&is_selected)) {
        let _ = fs::remove_file(directory.join(name));
    }
}

/// Returns whether `directory` was empty.
fn remove_empty_directory(directory: &Path) -> Result<bool> {
    match fs::remove_dir(directory) {
        Err(error) if error.kind() == std::io::ErrorKind::DirectoryNotEmpty => Ok(false),
        result => result.map(|()| true).map_err(|error| convert_io_error("remove", directory, error)),
    }
}

/// Reads a file whose only record has no key.
fn read_value<T: DeserializeOwned>(path: PathBuf, archive: Option<ArchiveId>, index: u32) -> Result<(ArchiveId, T)> {
    let mut reader = FileReader::open(path.clone(), archive, index)?;
    let buffers = BufferPool::default();
    let (Some((record, _)), None) = (reader.read_record(&buffers)?, reader.read_record(&buffers)?) else {
        return Err(reject_file(&path, "does not have exactly one record"));
    };
    let value = decode(&record.join_payload()).map_err(|error| reject_file(&path, format!("is invalid: {error}")))?;
    Ok((reader.archive, value))
}

fn write_value(mut writer: FileWriter, value: &impl Serialize) -> Result<FileWriter> {
    writer.append_record(&Record { key: Bytes::new(), payload: vec![encode(value).into()] })?;
    Ok(writer)
}

impl Archive {
    /// Opens an archive for writing. It creates the directory and the header unless they exist, and refuses the header of
    /// another archive.
    pub async fn create(directory: &Path, header: ArchiveHeader) -> Result<Self> {
        let directory = directory.to_owned();
        run_blocking(move || {
            fs::create_dir_all(&directory).map_err(|error| convert_io_error("create", &directory, error))?;
            let names = list_names(&directory)?;
            if !names.contains(HEADER_NAME) {
                for name in names.iter().filter(|name| *name != "lost+found" && parse_partial_name(name).is_none()) {
                    if !is_final_name(name) || read_archive_id(&directory.join(name))? != Some(header.id) {
                        return Err(Error::AlreadyExists(format!(
                            "{directory:?} is not an archive, and contains {name:?}; choose a new or an empty directory"
                        )));
                    }
                }
                sync_ancestors(&directory)?;
                let writer = FileWriter::create(&directory, HEADER_NAME, header.id, HEADER_INDEX)?;
                write_value(writer, &(&header, draw_random_id()?))?.finish(false)?;
            }
            let archive = Self::read_header(&directory)?;
            if archive.header.id != header.id {
                return Err(Error::AlreadyExists(format!(
                    "{directory:?} is archive {} of {}, but this process would write archive {} of {}; select the \
                     former to continue it, or choose another directory",
                    archive.header.id,
                    archive.header.title.escape_debug(),
                    header.id,
                    header.title.escape_debug()
                )));
            }
            Ok(archive)
        })
        .await
    }

    /// Stores the header of an archive that has lost it, or whose header is damaged.
    pub async fn replace_header(directory: &Path, header: ArchiveHeader, instance_id: u64) -> Result<Self> {
        let directory = directory.to_owned();
        run_blocking(move || {
            let writer = FileWriter::create(&directory, HEADER_NAME, header.id, HEADER_INDEX)?;
            write_value(writer, &(&header, instance_id))?.finish(true)?;
            Self::read_header(&directory)
        })
        .await
    }

    /// Opens a complete archive of `kind` for reading. It opens no data file.
    pub async fn open(directory: &Path, kind: &str) -> Result<Self> {
        let (archive, directory) = (Self::open_header(directory, kind).await?, directory.to_owned());
        run_blocking(move || {
            let path = directory.join(MANIFEST_NAME);
            let ArchiveHeader { id, file_count, .. } = *archive.header;
            let manifest: Vec<FileSummary> = match read_value(path.clone(), Some(id), MANIFEST_INDEX) {
                Err(Error::NotFound(_)) => {
                    let missing_count = archive.find_missing_files(&list_names(&directory)?).count();
                    return Err(Error::NotFound(format!(
                        "archive {directory:?} is incomplete: it lacks the file {MANIFEST_NAME:?} and {missing_count} \
                         of {file_count} data files; repeat the command that wrote it"
                    )));
                }
                result => result?.1,
            };
            if manifest.len() != file_count as usize {
                return Err(reject_file(&path, format!("lists {} of {file_count} data files", manifest.len())));
            }
            Ok(Self { manifest: Some(manifest.into()), ..archive })
        })
        .await
    }

    /// Opens an existing archive of `kind` for writing. It need not be complete.
    pub async fn open_header(directory: &Path, kind: &str) -> Result<Self> {
        let owned_directory = directory.to_owned();
        let archive = run_blocking(move || Self::read_header(&owned_directory)).await?;
        match &archive.header.kind {
            actual_kind if actual_kind == kind => Ok(archive),
            actual_kind => Err(Error::InvalidArgument(format!(
                "{directory:?} is an archive of kind {actual_kind:?}, not {kind:?}"
            ))),
        }
    }

    /// Returns whether `directory` has a manifest, without reading it.
    pub fn has_manifest(directory: &Path) -> Result<bool> {
        Ok(list_names(directory)?.contains(MANIFEST_NAME))
    }

    /// Returns whether `path` is a file, or a directory with files of which none has a name that an archive uses.
    pub fn is_foreign(path: &Path) -> Result<bool> {
        let is_own = |name: &String| is_final_name(name) || parse_partial_name(name).is_some();
        Ok(!path.is_dir() || list_names(path).map(|names| !names.is_empty() && !names.iter().any(is_own))?)
    }

    /// Removes a directory that has nothing but the partial header of a killed writer, and returns whether it has.
    pub fn remove_unstarted(directory: &Path) -> Result<bool> {
        let names = list_names(directory)?;
        if !names.iter().all(|name| parse_partial_name(name) == Some(HEADER_NAME)) {
            return Ok(false);
        }
        remove_partial_files(directory, &names, |_| true);
        remove_empty_directory(directory)
    }

    /// Removes the files that the header names, and the directory unless it has others. After a failure, what remains is an
    /// incomplete archive. The call blocks.
    pub fn remove(&self) -> Result<()> {
        let (directory, names) = (&self.directory, list_names(&self.directory)?);
        let data_names = Vec::from_iter((0..self.header.file_count).map(format_data_name));
        remove_partial_files(directory, &names, |_| true);
        // The header is the proof of ownership that a repetition needs.
        for step in [vec![MANIFEST_NAME.to_owned()], data_names, vec![HEADER_NAME.to_owned()]] {
            for path in step.iter().filter(|name| names.contains(*name)).map(|name| directory.join(name)) {
                fs::remove_file(&path).map_err(|error| convert_io_error("remove", &path, error))?;
            }
            sync_directory(directory)?;
        }
        remove_empty_directory(directory).map(drop)
    }

    /// Makes the files in `directory` and their names durable. A killed writer or a copy leaves them in the page cache.
    pub async fn sync_files(directory: &Path) -> Result<()> {
        let directory = directory.to_owned();
        run_blocking(move || {
            for name in list_names(&directory)?.iter().filter(|name| is_final_name(name)) {
                sync_file(&directory.join(name))?;
            }
            sync_directory(&directory)
        })
        .await
    }

    /// Returns the directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Excludes other callers until the result is dropped or this process ends, if the file system has locks.
    pub fn lock_header(&self) -> Result<fs::File> {
        let path = self.directory.join(HEADER_NAME);
        // NFS grants an exclusive lock only to a writer.
        let file = fs::OpenOptions::new().read(true).write(true).custom_flags(libc::O_NOFOLLOW).open(&path);
        let file = file.map_err(|error| convert_io_error("lock", &path, error))?;
        match file.try_lock() {
            Err(fs::TryLockError::WouldBlock) => {
                Err(Error::ConditionFailed(format!("another process is changing {:?}", self.directory)))
            }
            Err(fs::TryLockError::Error(error))
                if !matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EOPNOTSUPP | libc::ENOLCK)) =>
            {
                Err(convert_io_error("lock", &path, error))
            }
            Ok(()) | Err(fs::TryLockError::Error(_)) => Ok(file),
        }
    }

    fn read_header(directory: &Path) -> Result<Self> {
        let path = directory.join(HEADER_NAME);
        let (id, (header, instance_id)) = read_value::<(ArchiveHeader, u64)>(path.clone(), None, HEADER_INDEX)?;
        if header.id != id || header.file_count > FILE_COUNT_MAX {
            return Err(reject_file(&path, format!("states id={} and file_count={}", header.id, header.file_count)));
        }
        Ok(Self { directory: directory.into(), header: header.into(), instance_id, manifest: None })
    }

    /// Returns the stored header, which may be that of another part.
    pub fn get_header(&self) -> &ArchiveHeader {
        &self.header
    }

    /// Returns a random number that tells this archive from others with the same id. Its copies share it.
    pub fn get_instance_id(&self) -> u64 {
        self.instance_id
    }

    /// Returns the path of a data file.
    pub fn get_file_path(&self, index: u32) -> PathBuf {
        self.directory.join(format_data_name(index))
    }

    /// Returns the length of a data file of an archive that is open for reading.
    pub fn get_file_bytes(&self, index: u32) -> u64 {
        self.manifest.as_ref().expect("the archive is open for reading")[index as usize].length
    }

    /// Returns the data files that `part` has yet to write, and removes what a killed writer has left of them.
    pub async fn prepare_part(&self, part: Part) -> Result<Vec<u32>> {
        let archive = self.clone();
        run_blocking(move || {
            let (names, files) = (list_names(&archive.directory)?, part.select_files(archive.header.file_count));
            let own_names = BTreeSet::from_iter(files.clone().map(format_data_name));
            remove_partial_files(&archive.directory, &names, |name| own_names.contains(name));
            Ok(archive.find_missing_files(&names).filter(|index| files.contains(index)).collect())
        })
        .await
    }

    fn find_missing_files(&self, names: &BTreeSet<String>) -> impl Iterator<Item = u32> {
        (0..self.header.file_count).filter(|&index| !names.contains(&format_data_name(index)))
    }

    /// Stores `records` as a data file, entirely or not at all.
    pub async fn write_file(&self, index: u32, mut records: RecordStream) -> Result<()> {
        let (directory, id) = (self.directory.clone(), self.header.id);
        let mut writer =
            run_blocking(move || FileWriter::create(&directory, &format_data_name(index), id, index)).await?;
        while let Some(batch) = records.receive_batch().await? {
            writer = run_blocking(move || {
                for (record, receipt) in batch {
                    writer.append_record(&record)?;
                    receipt.record_completion();
                }
                Ok(writer)
            })
            .await?;
        }
        run_blocking(move || writer.finish(false)).await
    }

    /// Writes the manifest if all data files exist, and returns the count of those that do not.
    pub async fn complete(&self) -> Result<u32> {
        let archive = self.clone();
        run_blocking(move || {
            let Self { directory, header, .. } = &archive;
            let names = list_names(directory)?;
            let missing_count = archive.find_missing_files(&names).count();
            if missing_count > 0 {
                return Ok(missing_count as u32);
            }
            let summaries = (0..header.file_count).map(|index| Ok(archive.open_file(index)?.summary));
            let summaries = summaries.collect::<Result<Vec<_>>>()?;
            // Another writer may have been killed between its rename and its sync.
            sync_directory(directory)?;
            let is_stored = || {
                let stored =
                    read_value::<Vec<FileSummary>>(directory.join(MANIFEST_NAME), Some(header.id), MANIFEST_INDEX);
                stored.is_ok_and(|(_, stored)| stored == summaries)
            };
            // A manifest differs if it is damaged, or if a data file has been deleted and written again.
            if !is_stored() {
                let writer = FileWriter::create(directory, MANIFEST_NAME, header.id, MANIFEST_INDEX)?;
                // Another part may have completed the archive, and removed this partial file.
                let result = write_value(writer, &summaries).and_then(|writer| writer.rename(true));
                result.or_else(|error| if is_stored() { Ok(()) } else { Err(error) })?;
            }
            // Whoever has renamed the manifest, this process reports the archive as complete.
            sync_directory(directory)?;
            remove_partial_files(directory, &names, |_| true);
            Ok(0)
        })
        .await
    }

    /// Checks the prefix, the trailer and the length of each of `files`, without reading their records.
    pub async fn check_files(&self, files: Vec<u32>) -> Result<()> {
        let archive = self.clone();
        run_blocking(move || files.into_iter().try_for_each(|index| archive.open_file(index).map(drop))).await
    }

    /// Like [`Self::check_files`] for all files of an archive that is open for reading. Returns their total length.
    pub async fn check_all_files(&self) -> Result<u64> {
        self.check_files((0..self.header.file_count).collect()).await?;
        Ok(self.count_data_bytes())
    }

    /// Returns the total length of the data files of an archive that is open for reading.
    pub fn count_data_bytes(&self) -> u64 {
        (0..self.header.file_count).map(|index| self.get_file_bytes(index)).fold(0, u64::saturating_add)
    }

    /// Returns the records of a data file. Each is verified before it is delivered, and the file before their end.
    pub fn read_file(&self, index: u32, pipeline: &Pipeline) -> RecordStream {
        let archive = self.clone();
        pipeline.read_records(move || archive.open_file(index))
    }

    fn open_file(&self, index: u32) -> Result<FileReader> {
        let reader = FileReader::open(self.get_file_path(index), Some(self.header.id), index)?;
        match &self.manifest {
            Some(manifest) if manifest[index as usize] != reader.summary => {
                Err(reject_file(&self.get_file_path(index), "does not have the manifest's length and checksum"))
            }
            _ => Ok(reader),
        }
    }
}
