//! Refuses to read a Zarr chunk that an unfinished resize has left wholly outside its array's shape.
//!
//! No reader of the current shape opens such a file, and a copy that excludes the flag would show it after a growth.
//! See `journal/bugs/zarr/zarr-local-growth.md`.

use serde::Deserialize;

use crate::directory::convert_removal_to_conflict;
use crate::error::{quote_name, reject_argument};
use crate::unfinished_resize::{ARRAY_DOCUMENT_NAMES, REMEDY};
use crate::{FileSystem, Node, NodeKind, Result};

/// NumPy's 64 dimensions, and the prefix `c`.
const KEY_NAME_COUNT_MAX: usize = 65;
const DOCUMENT_BYTES_MAX: usize = 64 << 20;

/// The fields of `zarr.json` or `.zarray` that locate a chunk.
#[derive(Deserialize)]
#[serde(untagged)]
enum ArrayDocument {
    Format3 { shape: Vec<u64>, chunk_grid: ChunkGrid, chunk_key_encoding: KeyEncoding },
    Format2 { shape: Vec<u64>, chunks: Vec<u64>, dimension_separator: Option<char> },
}

#[derive(Deserialize)]
#[serde(tag = "name", content = "configuration", rename_all = "lowercase")]
enum ChunkGrid {
    Regular { chunk_shape: Vec<u64> },
}

#[derive(Deserialize)]
#[serde(tag = "name", content = "configuration", rename_all = "lowercase")]
enum KeyEncoding {
    Default(Option<KeyConfiguration>),
    V2(Option<KeyConfiguration>),
}

#[derive(Deserialize)]
struct KeyConfiguration {
    separator: Option<char>,
}

/// Returns whether the chunk `key` has no element in the shape, or `None` if `document` defines no such chunk.
fn is_outer_chunk(document: &[u8], key: &[u8]) -> Option<bool> {
    let (shape, chunk_shape, encoding) = match serde_json::from_slice(document).ok()? {
        ArrayDocument::Format3 { shape, chunk_grid: ChunkGrid::Regular { chunk_shape }, chunk_key_encoding } => {
            (shape, chunk_shape, chunk_key_encoding)
        }
        ArrayDocument::Format2 { shape, chunks, dimension_separator: separator } => {
            (shape, chunks, KeyEncoding::V2(Some(KeyConfiguration { separator })))
        }
    };
    let (has_prefix, default_separator, configuration) = match encoding {
        KeyEncoding::Default(configuration) => (true, '/', configuration),
        KeyEncoding::V2(configuration) => (false, '.', configuration),
    };
    let separator = configuration.and_then(|configuration| configuration.separator).unwrap_or(default_separator);
    let mut fields = str::from_utf8(key).ok()?.split(separator);
    if has_prefix && fields.next() != Some("c") {
        return None;
    }
    let indices: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let mut offsets = indices.iter().zip(chunk_shape).map(|(index, length)| index.saturating_mul(length)).zip(&shape);
    (indices.len() == shape.len()).then(|| offsets.any(|(offset, &length)| offset >= length))
}

fn is_index(name: &[u8]) -> bool {
    !name.is_empty() && name.iter().all(u8::is_ascii_digit)
}

/// Returns each directory that can be the array of a file, with the file's key in it.
fn find_array_candidates(entries: impl Iterator<Item = (Node, impl AsRef<[u8]>)>) -> Vec<(Node, Vec<u8>)> {
    let mut candidates: Vec<(Node, Vec<u8>)> = Vec::new();
    for (directory, name) in entries.take(KEY_NAME_COUNT_MAX) {
        let name = name.as_ref();
        match candidates.last() {
            None if name.strip_prefix(b"c.").unwrap_or(name).split(|&byte| byte == b'.').all(is_index) => {
                candidates.push((directory, name.into()));
            }
            Some((_, key)) if is_index(name) || name == b"c" => {
                candidates.push((directory, [name, b"/", key].concat()));
            }
            _ => {}
        }
        if !is_index(name) {
            break;
        }
    }
    candidates
}

impl FileSystem {
    /// Fails for a chunk outside the shape of an unfinished resize. `entries` yields the (directory, name) of the file and
    /// then of its ancestors. A name that can be a chunk key costs one request, and any other name none.
    pub async fn check_outer_chunk(&self, entries: impl Iterator<Item = (Node, impl AsRef<[u8]>)>) -> Result<()> {
        let candidates = find_array_candidates(entries);
        if candidates.is_empty() {
            return Ok(());
        }
        let directories = Vec::from_iter(candidates.iter().map(|(directory, _)| *directory));
        let unfinished_resizes = self.find_unfinished_resizes(&directories).await?;
        for ((directory, key), is_unfinished) in candidates.iter().zip(unfinished_resizes) {
            if is_unfinished && self.retry_conflicts(|| self.is_outside_stored_shape(*directory, key)).await? {
                return Err(reject_argument(format!("chunk {} cannot be opened or copied: {REMEDY}", quote_name(key))));
            }
        }
        Ok(())
    }

    async fn is_outside_stored_shape(&self, directory: Node, key: &[u8]) -> Result<bool> {
        let nodes = self.look_up_entries(&ARRAY_DOCUMENT_NAMES.map(|name| (directory, name))).await?;
        let Some(node) = nodes.into_iter().flatten().find(|node| node.kind == NodeKind::File) else { return Ok(false) };
        let result = self.read_slice(node, None, |length| 0..length.min(DOCUMENT_BYTES_MAX)).await;
        Ok(is_outer_chunk(&result.map_err(convert_removal_to_conflict)?.1, key) == Some(true))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_of_chunk_keys_have_candidates() {
        for (path, expected_count) in
            [("1/c/2/3", 3), ("a/2/3", 2), ("1/c.2.3", 1), ("c/2.3", 1), ("1/c", 0), ("1/rank.3", 0), ("1/3.", 0)]
        {
            let candidates = find_array_candidates(path.rsplit('/').map(|name| (Node::ROOT, name)));
            assert_eq!(candidates.len(), expected_count, "{path}");
        }
    }

    #[test]
    fn chunk_is_outer_only_if_it_starts_beyond_the_shape() {
        let format_2 = br#"{"shape": [5, 4], "chunks": [2, 2]}"#.as_slice();
        let format_3 = br#"{"shape": [5], "chunk_key_encoding": {"name": "default"},
            "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [2]}}}"#;
        for (document, key, expected) in [
            (format_2, "2.1", Some(false)),
            (format_2, "3.0", Some(true)),
            (format_2, "0.2", Some(true)),
            (format_2, "18446744073709551615.0", Some(true)),
            (format_2, "3/0", None),
            (format_2, "3", None),
            (format_3, "c/2", Some(false)),
            (format_3, "c/3", Some(true)),
            (format_3, "3", None),
            (b"{", "3.0", None),
        ] {
            assert_eq!(is_outer_chunk(document, key.as_bytes()), expected, "{key}");
        }
    }
}
