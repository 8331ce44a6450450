//! Finds files by the objects that hold their bytes.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_client::{ObjectId, OwnedArray};

use crate::{DirectoryEntry, FileError, FileSystem, Node, NodeKind, Result};

impl FileSystem {
    /// Returns the path of each file whose bytes are in one of `objects`. It lists directories until it has found all.
    pub async fn find_paths_of_objects(&self, objects: &BTreeSet<ObjectId>) -> Result<BTreeMap<ObjectId, Vec<u8>>> {
        let (mut paths, mut directories) = (BTreeMap::new(), vec![(Node::ROOT, Vec::new())]);
        while paths.len() < objects.len()
            && let Some((directory, directory_path)) = directories.pop()
        {
            let entries = match self.list_entries(directory).await {
                // It was removed after the listing of its parent.
                Err(FileError::NotFound(_)) => continue,
                result => result?,
            };
            for DirectoryEntry { name, node } in entries {
                let (path, object) = ([&directory_path[..], b"/", &name].concat(), OwnedArray::derive_object(node.id));
                match node.kind {
                    NodeKind::Directory => directories.push((node, path)),
                    _ if objects.contains(&object) => _ = paths.insert(object, path),
                    _ => {}
                }
            }
        }
        Ok(paths)
    }
}
