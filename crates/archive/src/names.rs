//! The names of an archive's files. A name that only resembles one of them belongs to a user.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use epochstore_protocol::Result;

use crate::file::convert_io_error;

pub(crate) const HEADER_NAME: &str = "header";
pub(crate) const MANIFEST_NAME: &str = "manifest";
const DATA_PREFIX: &str = "data-";
/// Separates a file's name from the random suffix that it has until it is durable.
pub(crate) const PARTIAL_INFIX: &str = ".partial-";
/// The count of letters and digits in that suffix.
pub(crate) const PARTIAL_SUFFIX_LENGTH: usize = 6;

pub(crate) fn format_data_name(index: u32) -> String {
    format!("{DATA_PREFIX}{index:06}")
}

/// Returns whether `name` is that of a header, a manifest or a data file.
pub(crate) fn is_final_name(name: &str) -> bool {
    let index = name.strip_prefix(DATA_PREFIX).and_then(|digits| digits.parse().ok());
    [HEADER_NAME, MANIFEST_NAME].contains(&name) || index.is_some_and(|index| format_data_name(index) == name)
}

/// Returns the final name of a partial file.
pub(crate) fn parse_partial_name(name: &str) -> Option<&str> {
    let (final_name, suffix) = name.split_once(PARTIAL_INFIX)?;
    let is_suffix = suffix.len() == PARTIAL_SUFFIX_LENGTH && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric());
    (is_suffix && is_final_name(final_name)).then_some(final_name)
}

pub(crate) fn list_names(directory: &Path) -> Result<BTreeSet<String>> {
    let convert_entry = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let names = fs::read_dir(directory).and_then(|entries| entries.map(|entry| entry.map(convert_entry)).collect());
    names.map_err(|error| convert_io_error("list", directory, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_exact_names_belong_to_an_archive() {
        for name in ["header", "manifest", "data-000000", "data-1234567"] {
            assert!(is_final_name(name), "{name}");
            assert_eq!(parse_partial_name(&format!("{name}.partial-aB3xY9")), Some(name));
        }
        for name in ["header.txt", "manifests", "data-2026", "data-+00001", "data-000001.nc", "data-0000001"] {
            assert!(!is_final_name(name), "{name}");
            assert_eq!(parse_partial_name(&format!("{name}.partial-aB3xY9")), None);
        }
        assert_eq!(parse_partial_name("manifest.partial-download"), None);
    }
}
