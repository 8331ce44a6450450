//! A cluster for one test or demonstration.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};

use epochstore_protocol::{Result, describe_io_error};
use tempfile::TempDir;

use crate::{ClusterOptions, LocalCluster};

/// A cluster in a temporary directory. Dropping it kills the servers and deletes the directory.
#[derive(Debug)]
pub struct TemporaryCluster {
    cluster: LocalCluster,
    directory: TempDir,
}

impl TemporaryCluster {
    /// Creates a cluster in a new directory under `parent_directory`, without starting it.
    pub fn create_in(parent_directory: &Path, binary: &Path, options: &ClusterOptions) -> Result<Self> {
        let directory = TempDir::with_prefix_in("epochstore-", parent_directory);
        let directory =
            directory.map_err(|error| describe_io_error("create a directory in", parent_directory, error))?;
        Ok(Self { cluster: LocalCluster::create(directory.path(), options)?.with_binary(binary), directory })
    }

    /// Kills the servers, but keeps their directory and returns it.
    pub fn keep_directory(mut self) -> PathBuf {
        self.directory.disable_cleanup(true);
        self.get_directory().to_owned()
    }
}

impl Deref for TemporaryCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TemporaryCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        // Opened again, because another process may have added servers.
        let cluster = LocalCluster::open(self.get_directory());
        let cluster = cluster.as_ref().unwrap_or(&self.cluster);
        if let Err(error) = cluster.kill_servers(0..cluster.get_server_count()) {
            eprintln!("cannot stop the cluster in {}: {error}", cluster.get_directory().display());
        }
    }
}
