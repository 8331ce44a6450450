//! Lets a client that caches the locations of directories find those that have moved.

use bytes::Bytes;
use epochstore_client::Epoch;

use crate::format::{Key, decode_value};
use crate::{FileSystem, Node, Result};

/// After a rename, a client checks one in this many of its directories.
const MOVE_KEY_COUNT: usize = 64;

impl Node {
    /// Returns the index of this directory in [`FileSystem::read_move_versions`].
    pub fn get_move_index(self) -> usize {
        self.id as usize % MOVE_KEY_COUNT
    }
}

impl FileSystem {
    /// Returns values of which one changes with each rename of a directory. This costs one request.
    pub async fn read_move_versions(&self) -> Result<Vec<Option<Epoch>>> {
        let values = self.read_values(&Vec::from_iter((0..MOVE_KEY_COUNT).map(build_move_key))).await?.value;
        Ok(values.into_iter().map(|stored| stored.map(|stored| stored.epoch)).collect())
    }

    /// Returns the node of each (directory, name) that exists, at one epoch.
    pub async fn look_up_entries(&self, names: &[(Node, &[u8])]) -> Result<Vec<Option<Node>>> {
        let keys = Vec::from_iter(names.iter().map(|(directory, name)| directory.locate_name(name).build_key(name)));
        let values = self.read_values(&keys).await?.value;
        values.into_iter().map(|stored| Ok(stored.map(|stored| decode_value(&stored.value)).transpose()?)).collect()
    }

    /// Returns the current parent of `directory`. This costs one request.
    pub async fn read_parent(&self, directory: Node) -> Result<Option<Node>> {
        Ok(self.read_record(directory).await?.value.parent)
    }

    /// Returns the names from the root to `directory`, or `None` if it has no path or moves meanwhile. This lists each ancestor.
    pub async fn find_directory_path(&self, mut directory: Node) -> Result<Option<Vec<Bytes>>> {
        let (mut names, mut visited) = (Vec::new(), Vec::new());
        while directory != Node::ROOT {
            visited.push(directory);
            let parent = self.read_parent(directory).await?;
            let Some(parent) = parent.filter(|parent| !visited.contains(parent)) else { return Ok(None) };
            let entries = self.list_entries(parent).await?;
            let Some(entry) = entries.into_iter().find(|entry| entry.node == directory) else { return Ok(None) };
            names.insert(0, entry.name);
            directory = parent;
        }
        Ok(Some(names))
    }
}

pub(crate) fn build_move_key(move_index: usize) -> Key {
    Node::ROOT.get_shard(0).build_key(&[0, b'd', move_index as u8])
}
