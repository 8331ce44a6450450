//! Keeps Zarr's local store from growing an array that may have elements outside its shape.
//!
//! The Zarr store of a URL clears such elements before any growth. Other stores would show them, so the array's
//! document changes only through [`FileSystem::replace_items`] meanwhile, and a copy of its directory fails.
//! See `journal/bugs/zarr/zarr-local-growth.md`.

use crate::error::{quote_name, reject_argument};
use crate::format::MARKER_AKEYS;
use crate::{FileSystem, Node, Result};

/// The file that exists in such an array's directory. It has a size, because `tar` opens no empty file,
/// and no leading dot, which `cp -r DIRECTORY/*` would skip.
pub(crate) const RESIZE_FLAG_NAME: &[u8] = b"unfinished-zarr-resize";
const SHAPE_MARKER_AKEY: &[u8] = MARKER_AKEYS[1];
pub(crate) const ARRAY_DOCUMENT_NAMES: [&[u8]; 2] = [b"zarr.json", b".zarray"];
pub(crate) const REMEDY: &str = "its Zarr array has an unfinished append or resize, whose values a growth would show; \
    wait for it, or open the array at its epochstore:// URL and call array.resize(array.shape)";

/// Returns whether [`FileSystem::check_unfinished_resize`] can refuse a write of `name`.
pub(crate) fn is_guarded_name(name: &[u8]) -> bool {
    name == RESIZE_FLAG_NAME || ARRAY_DOCUMENT_NAMES.contains(&name)
}

impl FileSystem {
    /// Fails if the existing file `name` must not be read or, for `is_write`, must not be changed.
    pub async fn check_unfinished_resize(&self, directory: Node, name: &[u8], is_write: bool) -> Result<()> {
        if name == RESIZE_FLAG_NAME {
            return Err(reject_argument(format!("{} cannot be opened or copied: {REMEDY}", quote_name(name))));
        }
        if !is_write || !ARRAY_DOCUMENT_NAMES.contains(&name) {
            return Ok(());
        }
        if self.find_unfinished_resizes(&[directory]).await?.contains(&true) {
            return Err(reject_argument(format!("{} cannot be changed: {REMEDY}", quote_name(name))));
        }
        Ok(())
    }

    /// Returns whether each of `directories` is an array with an unfinished append or resize.
    pub(crate) async fn find_unfinished_resizes(&self, directories: &[Node]) -> Result<Vec<bool>> {
        // A copy within the container has only the flag, and releases up to 0.5.0 stored only the marker.
        let keys = Vec::from_iter(directories.iter().flat_map(|directory| {
            let flag_key = directory.locate_name(RESIZE_FLAG_NAME).build_key(RESIZE_FLAG_NAME);
            [flag_key, directory.build_marker_key(SHAPE_MARKER_AKEY)]
        }));
        let values = self.read_values(&keys).await?.value;
        Ok(values.chunks(2).map(|pair| pair.iter().any(Option::is_some)).collect())
    }
}
