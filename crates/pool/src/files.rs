//! The format and durability rules of the pool directory's files.
//!
//! A file is a sequence of records: length (u32), CRC-32C (u32), then a postcard value. The first record holds the
//! file format version. Reading stops at the first invalid record. All functions block.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use epochstore_protocol::{Error, Result, compute_crc32c, decode, encode, retry_on_resource_exhaustion};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::directory::iter_file_paths;

/// The last disk format version that changed these files. The superblock has the version of the whole directory.
const FILE_FORMAT_VERSION: u16 = 1;
/// The version of a file that starts with a watermark, which the records of version 1 follow.
const WATERMARK_FORMAT_VERSION: u16 = 5;
pub(crate) const PROBE_FILE_NAME: &str = "failure-probe";

pub(crate) fn append_record(buffer: &mut Vec<u8>, value: &impl Serialize) {
    let bytes = encode(value);
    buffer.extend((bytes.len() as u32).to_le_bytes());
    buffer.extend(compute_crc32c(&bytes).to_le_bytes());
    buffer.extend(bytes);
}

/// Returns the contents of a file with one record.
pub(crate) fn encode_file(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_record(&mut buffer, &FILE_FORMAT_VERSION);
    append_record(&mut buffer, value);
    buffer
}

/// Returns the prefix of a file whose next `durable_bytes` are known to be durable. Its length is constant.
pub(crate) fn encode_watermark(durable_bytes: u64) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_record(&mut buffer, &WATERMARK_FORMAT_VERSION);
    append_record(&mut buffer, &durable_bytes.to_le_bytes());
    buffer
}

/// Returns a file's watermark and the bytes that follow it.
fn split_watermark(mut bytes: &[u8]) -> Option<(u64, &[u8])> {
    take_record(&mut bytes).filter(|version: &u16| *version == WATERMARK_FORMAT_VERSION)?;
    Some((take_record(&mut bytes).map_or(u64::MAX, u64::from_le_bytes), bytes))
}

fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (compute_crc32c(record) == u32::from_le_bytes(*checksum)).then(|| decode(record).ok())?.inspect(|_| *bytes = rest)
}

/// Returns the records that precede any damage, and none if the file does not exist or is damaged below its watermark.
pub(crate) fn read_records<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let contents = match retry_on_resource_exhaustion(|| fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(|error| convert_io_error(path, error))?,
    };
    let (durable_bytes, body) = split_watermark(&contents).unwrap_or((0, &contents));
    let mut bytes = body;
    let records: Vec<T> = match take_record::<u16>(&mut bytes) {
        Some(FILE_FORMAT_VERSION) => std::iter::from_fn(|| take_record(&mut bytes)).collect(),
        Some(version) => {
            return Err(Error::InvalidArgument(format!(
                "{} has file format version {version}; this release reads version {FILE_FORMAT_VERSION}",
                path.display()
            )));
        }
        None => Vec::new(),
    };
    let valid_bytes = (body.len() - bytes.len()) as u64;
    if valid_bytes < durable_bytes {
        tracing::error!(path = %path.display(), valid_bytes, "ignoring a file that has lost acknowledged records");
        return Ok(Vec::new());
    }
    if records.is_empty() || bytes.iter().any(|&byte| byte != 0) {
        tracing::warn!(path = %path.display(), valid_record_count = records.len(), "ignoring the damaged end of a file");
    }
    Ok(records)
}

/// Fails if one of a node's files in `directory` cannot be read. The directory need not exist.
pub(crate) fn check_readability(directory: &Path) -> Result<()> {
    iter_file_paths(directory).try_for_each(|path| match retry_on_resource_exhaustion(|| fs::read(&path)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(convert_io_error(&path, error)),
        _ => Ok(()),
    })
}

/// Fails if the device under a pool node's `directory` fails reads or durable writes. A full one does not. This blocks.
pub fn probe_directory(directory: &Path) -> Result<()> {
    let path = directory.join(PROBE_FILE_NAME);
    match replace_file(&path, &[0], 0) {
        Err(error) if !is_out_of_space(&error) => Err(convert_io_error(&path, error)),
        _ => check_readability(directory),
    }
}

/// Returns whether `error` is `ENOSPC` or `EDQUOT`.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Appends zeros up to `length`, as far as the file system has space. Returns the resulting length.
pub(crate) fn preallocate_file(file: &File, length: u64) -> io::Result<u64> {
    let old_length = file.metadata()?.len();
    match file.write_all_at(&vec![0; length.saturating_sub(old_length) as usize], old_length) {
        Err(error) if !is_out_of_space(&error) => Err(error),
        _ => Ok(file.metadata()?.len()),
    }
}

pub(crate) fn get_spare_path(path: &Path) -> PathBuf {
    path.with_extension("spare")
}

/// Replaces `path` atomically and durably, with `extra_bytes` of zeros at its end if they fit. Returns the open file.
///
/// The contents overwrite a spare file, which is then exchanged with the current one. A replacement therefore needs
/// no new blocks, and works on a file system that another process has filled.
pub(crate) fn replace_file(path: &Path, contents: &[u8], extra_bytes: u64) -> io::Result<File> {
    let spare_path = get_spare_path(path);
    let open_spare =
        || File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&spare_path);
    let file = retry_on_resource_exhaustion(open_spare)?;
    overwrite_file(&file, contents)?;
    let length = preallocate_file(&file, contents.len() as u64 + extra_bytes)?;
    file.sync_data()?;
    match renameat_with(CWD, &spare_path, CWD, path, RenameFlags::EXCHANGE) {
        Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS) => fs::rename(&spare_path, path)?,
        result => result?,
    }
    sync_parent(path)?;
    // Without a spare, the next replacement allocates its own.
    let _ = open_spare().and_then(|spare| preallocate_file(&spare, length));
    Ok(file)
}

/// Writes `contents` at offset 0, and zeros over the rest of `file`.
fn overwrite_file(file: &File, contents: &[u8]) -> io::Result<()> {
    let mut padded = contents.to_vec();
    padded.resize(contents.len().max(file.metadata()?.len() as usize), 0);
    file.write_all_at(&padded, 0)
}

/// Removes `path` durably, if it exists.
pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_parent(path)),
    }
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |directory| retry_on_resource_exhaustion(|| File::open(directory))?.sync_all())
}

pub(crate) fn convert_io_error(path: &Path, error: io::Error) -> Error {
    Error::Io(format!("{}: {error}", path.display()))
}

/// Calls `operation` with `path` on a temporary thread, so that a slow disk does not delay the control thread.
pub(crate) async fn run_in_background<T: Send + 'static>(
    path: &Path,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let owned_path = path.to_owned();
    let result = tokio::task::spawn_blocking(move || operation(&owned_path)).await;
    result.unwrap_or_else(|error| Err(io::Error::other(error))).map_err(|error| convert_io_error(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacements_reuse_two_files_and_leave_no_old_record() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let mut inodes = std::collections::BTreeSet::new();
        for record_count in (1..6).rev() {
            let mut contents = encode_file(&record_count);
            (1..record_count).for_each(|_| append_record(&mut contents, &record_count));
            inodes.insert(rustix::fs::fstat(replace_file(&path, &contents, 100).unwrap()).unwrap().st_ino);
            assert_eq!(read_records::<usize>(&path).unwrap(), vec![record_count; record_count]);
        }
        assert_eq!(inodes.len(), 2);
    }

    #[test]
    fn any_bit_flip_or_truncation_yields_a_prefix() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let expected = ["first", "second", "third"].map(String::from);
        let mut contents = encode_file(&expected[0]);
        expected[1..].iter().for_each(|record| append_record(&mut contents, record));
        replace_file(&path, &contents, 0).unwrap();
        assert_eq!(read_records::<String>(&path).unwrap(), expected);
        for offset in 0..contents.len() {
            let mut flipped = contents.clone();
            flipped[offset] ^= 1 << (offset % 8);
            for damaged in [&flipped[..], &contents[..offset]] {
                fs::write(&path, damaged).unwrap();
                let records = read_records::<String>(&path).unwrap();
                assert!(records.len() < expected.len() && expected.starts_with(&records), "offset={offset}");
            }
        }
    }
}
