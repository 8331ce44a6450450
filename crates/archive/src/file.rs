//! One file of an archive: a prefix, records and a trailer. All calls block.

use std::fs::{File, OpenOptions, Permissions};
use std::io::{self, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use epochstore_protocol::{Error, Result};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::ArchiveId;
use crate::buffers::BufferPool;
use crate::names::{PARTIAL_INFIX, PARTIAL_SUFFIX_LENGTH};

const MAGIC: [u8; 8] = *b"EPOCHARC";
const FORMAT_VERSION: u32 = 1;
/// The magic, the format version, the file's index and the archive's id.
const PREFIX_BYTES: usize = 32;
/// The lengths of the key and of the payload, and the checksum.
const RECORD_HEADER_BYTES: usize = 16;
/// A [`FileSummary`].
const TRAILER_BYTES: usize = 16;
/// Upper bound of a record's key and payload together, and so of what a damaged length makes a reader allocate.
pub const RECORD_BYTES_MAX: usize = 256 << 20;
/// A writer starts the device's writes after this many bytes, so that its final `fsync` has little left to do.
const WRITEBACK_BYTES: u64 = 4 << 20;

/// The unit of an archive's contents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    /// States what the payload is.
    pub key: Bytes,
    /// Its concatenation is stored.
    pub payload: Vec<Bytes>,
}

/// Identifies the contents of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSummary {
    pub(crate) length: u64,
    /// That of the last record, which depends on all earlier bytes.
    checksum: u64,
}

/// Dropping it before [`Self::finish`] removes the file.
pub(crate) struct FileWriter {
    file: NamedTempFile,
    path: PathBuf,
    written: FileSummary,
    writeback_offset: u64,
}

pub(crate) struct FileReader {
    file: File,
    path: PathBuf,
    pub(crate) archive: ArchiveId,
    /// What the trailer states. Only a read of all records verifies its checksum.
    pub(crate) summary: FileSummary,
    verified: FileSummary,
}

impl Record {
    /// Returns the length of the payload.
    pub fn count_payload_bytes(&self) -> usize {
        self.payload.iter().map(Bytes::len).sum()
    }

    /// Returns the payload in one buffer. It copies only a payload of several parts.
    pub fn join_payload(&self) -> Bytes {
        if let [part] = &self.payload[..] { part.clone() } else { self.payload.concat().into() }
    }
}

fn encode_prefix(archive: ArchiveId, index: u32) -> Vec<u8> {
    [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &index.to_le_bytes(), &archive.0].concat()
}

/// Each checksum covers the previous one, so that no record can be removed, moved or taken from another file.
fn compute_checksum<'a>(previous_checksum: u64, parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&previous_checksum.to_le_bytes());
    parts.into_iter().for_each(|part| digest.update(part));
    digest.finalize()
}

/// Returns the error of an `action` on `path`.
pub fn convert_io_error(action: &str, path: &Path, error: io::Error) -> Error {
    let message = format!("cannot {action} {path:?}: {error}");
    match error.kind() {
        io::ErrorKind::NotFound => Error::NotFound(message),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::NoSpace(message),
        _ => Error::Io(message),
    }
}

pub(crate) fn reject_file(path: &Path, defect: impl std::fmt::Display) -> Error {
    Error::Corrupt(format!("archive file {path:?} {defect}; restore it, or delete it and write the archive again"))
}

/// Makes the names in a directory durable.
pub fn sync_directory(path: &Path) -> Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).map_err(|error| convert_io_error("sync", path, error))
}

/// Makes the path of a directory durable. Any process, also a killed one, may have created its ancestors.
pub(crate) fn sync_ancestors(directory: &Path) -> Result<()> {
    let path = directory.canonicalize().map_err(|error| convert_io_error("resolve", directory, error))?;
    let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    // A mount point, and an ancestor that this user may not read, existed before.
    for ancestor in path.ancestors().skip(1).take_while(|ancestor| get_device(ancestor) == get_device(&path)) {
        match File::open(ancestor).and_then(|ancestor| ancestor.sync_all()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            result => result.map_err(|error| convert_io_error("sync", ancestor, error))?,
        }
    }
    Ok(())
}

pub(crate) fn sync_file(path: &Path) -> Result<()> {
    open_without_following(path).and_then(|file| file.sync_all()).map_err(|error| convert_io_error("sync", path, error))
}

/// Returns the archive that the prefix of a file names, or `None` if it is not an archive's file.
pub(crate) fn read_archive_id(path: &Path) -> Result<Option<ArchiveId>> {
    let (mut prefix, convert_error) = ([0; PREFIX_BYTES], |error| convert_io_error("read", path, error));
    let metadata = path.symlink_metadata().map_err(convert_error)?;
    if !metadata.is_file() || metadata.len() < PREFIX_BYTES as u64 {
        return Ok(None);
    }
    open_without_following(path).and_then(|mut file| file.read_exact(&mut prefix)).map_err(convert_error)?;
    Ok(prefix.starts_with(&MAGIC).then(|| ArchiveId(*prefix.last_chunk().expect("the id ends it"))))
}

fn open_without_following(path: &Path) -> io::Result<File> {
    let open = |flags| OpenOptions::new().read(true).custom_flags(libc::O_NOFOLLOW | flags).open(path);
    // Without `O_NONBLOCK`, the open of a FIFO would wait for a writer.
    match open(libc::O_NONBLOCK) {
        // A file server has a lease on this regular file.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => open(0),
        result => result,
    }
}

impl FileWriter {
    pub(crate) fn create(directory: &Path, name: &str, archive: ArchiveId, index: u32) -> Result<Self> {
        let (path, prefix) = (directory.join(name), encode_prefix(archive, index));
        let mut file = tempfile::Builder::new()
            .prefix(&format!("{name}{PARTIAL_INFIX}"))
            .rand_bytes(PARTIAL_SUFFIX_LENGTH)
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(directory)
            .map_err(|error| convert_io_error("create", &path, error))?;
        file.as_file_mut().write_all(&prefix).map_err(|error| convert_io_error("write", &path, error))?;
        let written = FileSummary { length: PREFIX_BYTES as u64, checksum: compute_checksum(0, [&prefix[..]]) };
        Ok(Self { file, path, written, writeback_offset: 0 })
    }

    pub(crate) fn append_record(&mut self, record: &Record) -> Result<()> {
        let (key_bytes, payload_bytes) = (record.key.len(), record.count_payload_bytes());
        if key_bytes + payload_bytes > RECORD_BYTES_MAX {
            return Err(Error::InvalidArgument(format!(
                "a record of {:?} has {} bytes; the limit is {RECORD_BYTES_MAX}",
                self.path,
                key_bytes + payload_bytes
            )));
        }
        let lengths = [key_bytes as u32, payload_bytes as u32].map(u32::to_le_bytes);
        let contents = || [&record.key].into_iter().chain(&record.payload).map(|part| &part[..]);
        let checksum = compute_checksum(self.written.checksum, [lengths.as_flattened()].into_iter().chain(contents()));
        let header = [lengths.as_flattened(), &checksum.to_le_bytes()].concat();
        let mut slices = Vec::from_iter([&header[..]].into_iter().chain(contents()).map(IoSlice::new));
        write_slices(self.file.as_file(), &mut slices).map_err(|error| convert_io_error("write", &self.path, error))?;
        let length = self.written.length + (RECORD_HEADER_BYTES + key_bytes + payload_bytes) as u64;
        self.written = FileSummary { length, checksum };
        self.start_writeback();
        Ok(())
    }

    /// Makes the file durable under its name. If `may_replace` is false, a file that already has the name stays.
    pub(crate) fn finish(self, may_replace: bool) -> Result<()> {
        let directory = self.path.parent().expect("the path is a name in a directory").to_owned();
        self.rename(may_replace)?;
        sync_directory(&directory)
    }

    /// Like [`Self::finish`], but the name is not yet durable.
    pub(crate) fn rename(self, may_replace: bool) -> Result<()> {
        let Self { mut file, path, written, .. } = self;
        let trailer = [written.length + TRAILER_BYTES as u64, written.checksum].map(u64::to_le_bytes);
        let result = file.as_file_mut().write_all(trailer.as_flattened()).and_then(|()| file.as_file().sync_all());
        result.map_err(|error| convert_io_error("write", &path, error))?;
        advise_kernel(file.as_file(), libc::POSIX_FADV_DONTNEED);
        match if may_replace { file.persist(&path) } else { file.persist_noclobber(&path) } {
            // Another process has written the same file.
            Err(_) if !may_replace && path.symlink_metadata().is_ok() => {}
            Err(failure) if !may_replace && failure.error.raw_os_error() == Some(libc::EPERM) => {
                let message = format!("cannot rename a file to {path:?}: {}", failure.error);
                return Err(Error::Io(format!(
                    "{message}; the file system must support RENAME_NOREPLACE or hard links"
                )));
            }
            result => drop(result.map_err(|failure| convert_io_error("rename a file to", &path, failure.error))?),
        }
        Ok(())
    }

    /// The range has whole pages, so that none is written twice. `finish` reports a failure.
    fn start_writeback(&mut self) {
        let (start, end) = (self.writeback_offset, self.written.length / WRITEBACK_BYTES * WRITEBACK_BYTES);
        if end > start {
            let (descriptor, length) = (self.file.as_raw_fd(), (end - start) as i64);
            // SAFETY: the descriptor is open, and the call takes no pointer.
            unsafe { libc::sync_file_range(descriptor, start as i64, length, libc::SYNC_FILE_RANGE_WRITE) };
            self.writeback_offset = end;
        }
    }
}

/// The advice concerns the whole file, and only its speed.
fn advise_kernel(file: &File, advice: libc::c_int) {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, advice) };
}

fn write_slices(mut file: &File, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !slices.is_empty() {
        match file.write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(byte_count) => IoSlice::advance_slices(&mut slices, byte_count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

impl FileReader {
    /// Checks the prefix and the trailer. It follows no symbolic link, so that nothing outside the archive is read.
    pub(crate) fn open(path: PathBuf, expected_archive: Option<ArchiveId>, index: u32) -> Result<Self> {
        let mut file = match open_without_following(&path) {
            Err(error) if error.raw_os_error() == Some(libc::ELOOP) => {
                return Err(reject_file(&path, "is a symbolic link"));
            }
            result => result.map_err(|error| convert_io_error("open archive file", &path, error))?,
        };
        let convert_error = |error| convert_io_error("read", &path, error);
        let metadata = file.metadata().map_err(convert_error)?;
        let (length, mut prefix, mut trailer) = (metadata.len(), [0; PREFIX_BYTES], [[0; 8]; 2]);
        if !metadata.is_file() {
            return Err(reject_file(&path, "is not a regular file"));
        } else if length < (PREFIX_BYTES + TRAILER_BYTES) as u64 {
            return Err(reject_file(&path, format!("is truncated to {length} bytes")));
        }
        // SAFETY: the descriptor is open, and the call takes no pointer. It clears `O_NONBLOCK`, with which a
        // hierarchical file system may refuse to wait for its tape.
        unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFL, 0) };
        file.read_exact(&mut prefix).map_err(convert_error)?;
        file.read_exact_at(trailer.as_flattened_mut(), length - TRAILER_BYTES as u64).map_err(convert_error)?;
        let (archive, words) = (ArchiveId(*prefix.last_chunk().expect("the id ends it")), prefix.as_chunks().0);
        let [version, stored_index] = [words[2], words[3]].map(u32::from_le_bytes);
        let [stored_length, checksum] = trailer.map(u64::from_le_bytes);
        let defect = if prefix[..MAGIC.len()] != MAGIC {
            "is damaged, or does not belong to an archive".to_owned()
        } else if version != FORMAT_VERSION {
            format!("has format version {version}, but this release reads version {FORMAT_VERSION}")
        } else if let Some(expected) = expected_archive.filter(|expected| *expected != archive) {
            format!("belongs to archive {archive}, but the header is that of archive {expected}")
        } else if stored_index != index {
            format!("has the index {stored_index} of another file")
        } else if stored_length != length {
            format!("is truncated or damaged: its trailer does not state its length of {length} bytes")
        } else {
            advise_kernel(&file, libc::POSIX_FADV_SEQUENTIAL);
            let verified = FileSummary { length: PREFIX_BYTES as u64, checksum: compute_checksum(0, [&prefix[..]]) };
            return Ok(Self { file, path, archive, summary: FileSummary { length, checksum }, verified });
        };
        Err(reject_file(&path, defect))
    }

    /// Returns the next verified record with its length in the file, or `None` if all have been verified.
    pub(crate) fn read_record(&mut self, buffers: &BufferPool) -> Result<Option<(Record, u64)>> {
        let offset = self.verified.length;
        let reject = |path: &Path| reject_file(path, format!("is damaged in the record at offset {offset}"));
        let remaining_bytes = self.summary.length - TRAILER_BYTES as u64 - offset;
        if remaining_bytes == 0 && self.verified.checksum == self.summary.checksum {
            return Ok(None);
        } else if remaining_bytes < RECORD_HEADER_BYTES as u64 {
            return Err(reject(&self.path));
        }
        let header = self.read_bytes(RECORD_HEADER_BYTES, buffers)?;
        let (lengths, checksum) = header.split_at(8);
        let [key_bytes, payload_bytes] = [0, 1].map(|index| u32::from_le_bytes(lengths.as_chunks().0[index]) as usize);
        let record_bytes = (RECORD_HEADER_BYTES + key_bytes + payload_bytes) as u64;
        if key_bytes + payload_bytes > RECORD_BYTES_MAX || record_bytes > remaining_bytes {
            return Err(reject(&self.path));
        }
        let mut key = self.read_bytes(key_bytes + payload_bytes, buffers)?;
        let actual_checksum = compute_checksum(self.verified.checksum, [lengths, &key]);
        if checksum != actual_checksum.to_le_bytes() {
            return Err(reject(&self.path));
        }
        self.verified = FileSummary { length: offset + record_bytes, checksum: actual_checksum };
        let payload = vec![key.split_off(key_bytes)];
        Ok(Some((Record { key, payload }, record_bytes)))
    }

    fn read_bytes(&mut self, byte_count: usize, buffers: &BufferPool) -> Result<Bytes> {
        let mut buffer = buffers.take_buffer(byte_count);
        while buffer.len() < byte_count {
            let (address, length) = (buffer.spare_capacity_mut().as_mut_ptr(), byte_count - buffer.len());
            // SAFETY: the spare capacity has at least `length` bytes. `Read` would need them initialized.
            match unsafe { libc::read(self.file.as_raw_fd(), address.cast(), length) } {
                0 => return Err(reject_file(&self.path, "was truncated during its read")),
                // SAFETY: the read has initialized this many further bytes.
                read_bytes @ 1.. => unsafe { buffer.set_len(buffer.len() + read_bytes as usize) },
                _ => match io::Error::last_os_error() {
                    error if error.kind() == io::ErrorKind::Interrupted => {}
                    error => return Err(convert_io_error("read", &self.path, error)),
                },
            }
        }
        Ok(buffers.share_buffer(buffer))
    }
}
