//! The format and durability rules of the pool directory's files.
//!
//! A file is a sequence of records: length (u32), CRC-32C (u32), then a postcard value. The first record holds the
//! disk format version. Reading stops at the first invalid record. All functions block.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use epochstore_protocol::{DISK_FORMAT_VERSION, Error, Result, compute_crc32c, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn append_record(buffer: &mut Vec<u8>, value: &impl Serialize) {
    let bytes = encode(value);
    buffer.extend((bytes.len() as u32).to_le_bytes());
    buffer.extend(compute_crc32c(&bytes).to_le_bytes());
    buffer.extend(bytes);
}

/// Returns the contents of a file with one record.
pub(crate) fn encode_file(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_record(&mut buffer, &DISK_FORMAT_VERSION);
    append_record(&mut buffer, value);
    buffer
}

fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *bytes = rest;
    (compute_crc32c(record) == u32::from_le_bytes(*checksum)).then(|| decode(record).ok())?
}

/// Returns the records that precede any damage, and none if the file does not exist.
pub(crate) fn read_records<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(|error| convert_io_error(path, error))?,
    };
    let mut bytes = contents.as_slice();
    let records: Vec<T> = match take_record::<u16>(&mut bytes) {
        Some(DISK_FORMAT_VERSION) => std::iter::from_fn(|| take_record(&mut bytes)).collect(),
        Some(version) => {
            return Err(Error::InvalidArgument(format!(
                "{} has disk format version {version}; this release reads version {DISK_FORMAT_VERSION}",
                path.display()
            )));
        }
        None => Vec::new(),
    };
    if records.is_empty() || bytes.iter().any(|&byte| byte != 0) {
        tracing::warn!(path = %path.display(), valid_record_count = records.len(), "ignoring the damaged end of a file");
    }
    Ok(records)
}

/// Replaces `path` atomically and durably, and returns the open file.
pub(crate) fn replace_file(path: &Path, contents: &[u8]) -> io::Result<File> {
    let temporary_path = path.with_extension("new");
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&temporary_path)?;
    file.write_all(contents)?;
    file.sync_data()?;
    fs::rename(&temporary_path, path)?;
    sync_parent(path)?;
    Ok(file)
}

/// Removes `path` durably, if it exists.
pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_parent(path)),
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

pub(crate) fn convert_io_error(path: &Path, error: io::Error) -> Error {
    Error::Io(format!("{}: {error}", path.display()))
}

/// Replaces `path` on a temporary thread, so that a slow disk does not delay the control thread.
pub(crate) async fn replace_file_in_background(path: &Path, contents: Vec<u8>) -> Result<()> {
    let owned_path = path.to_owned();
    let result = tokio::task::spawn_blocking(move || replace_file(&owned_path, &contents).map(drop)).await;
    result.unwrap_or_else(|error| Err(io::Error::other(error))).map_err(|error| convert_io_error(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bit_flip_or_truncation_yields_a_prefix() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let expected = ["first", "second", "third"].map(String::from);
        let mut contents = encode_file(&expected[0]);
        expected[1..].iter().for_each(|record| append_record(&mut contents, record));
        replace_file(&path, &contents).unwrap();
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
