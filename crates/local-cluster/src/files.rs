//! The files at the top of a cluster's directory.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::Path;

use epochstore_protocol::{Error, Result, Role, describe_io_error, draw_random_id};
use epochstore_transport::{Credential, PoolFile, write_private_file};
use serde::{Deserialize, Serialize};

/// The pool file with the administrator credential.
pub const POOL_FILE_NAME: &str = "pool.toml";
/// The pool file with the server credential.
pub const SERVER_KEY_FILE_NAME: &str = "server-key.toml";
pub(crate) const MANIFEST_FILE_NAME: &str = "cluster.toml";

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    /// By server index.
    pub(crate) ports: Vec<u16>,
    /// The pool map lists this many of the servers. Zero means that the pool is not formatted.
    pub(crate) listed_server_count: usize,
    pub(crate) target_count: usize,
    pub(crate) capacity_bytes: Option<u64>,
    pub(crate) group_count: Option<u16>,
}

impl Manifest {
    pub(crate) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let text = std::fs::read_to_string(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NotFound(format!("local cluster in {}", directory.display())),
            _ => describe_io_error("read", &path, error),
        })?;
        toml::from_str(&text).map_err(|error| Error::InvalidArgument(format!("{}: {error}", path.display())))
    }

    pub(crate) fn save(&self, directory: &Path) -> Result<()> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let text = toml::to_string(self).map_err(|error| Error::InvalidArgument(format!("{self:?}: {error}")))?;
        write_private_file(&path, text.as_bytes()).map_err(|error| describe_io_error("write", &path, error))
    }
}

/// Generates the keys of a new pool whose seeds are `addresses`, and writes [`SERVER_KEY_FILE_NAME`] and
/// [`POOL_FILE_NAME`]. Existing keys are never replaced.
pub fn write_key_files(directory: &Path, addresses: Vec<String>) -> Result<()> {
    let paths = [SERVER_KEY_FILE_NAME, POOL_FILE_NAME].map(|name| directory.join(name));
    if let Some(path) = paths.iter().find(|path| path.exists()) {
        return Err(Error::AlreadyExists(format!(
            "{} holds another pool's key; choose a new directory",
            path.display()
        )));
    }
    let root = Credential::generate_pool();
    let administrator = root.derive(Role::Administrator, None)?;
    for (path, credential) in paths.iter().zip([root, administrator]) {
        PoolFile { servers: addresses.clone(), credential }.save(path)?;
    }
    Ok(())
}

/// Adds `addresses` to the pool file at `path`, so that it outlasts its first servers. The file keeps its owner and mode.
pub fn add_seed_addresses(path: &Path, addresses: impl IntoIterator<Item = String>) -> Result<()> {
    let convert_error = |error| describe_io_error("update", path, error);
    let (target, metadata) = (path.canonicalize().map_err(convert_error)?, path.metadata().map_err(convert_error)?);
    let mut pool_file = PoolFile::load(&target)?;
    pool_file.add_servers(addresses);
    let temporary_path = target.with_extension(format!("{:016x}", draw_random_id()?));
    pool_file.save(&temporary_path)?;
    chown(&temporary_path, Some(metadata.uid()), Some(metadata.gid()))
        .and_then(|()| std::fs::set_permissions(&temporary_path, metadata.permissions()))
        .and_then(|()| std::fs::rename(&temporary_path, &target))
        .inspect_err(|_| _ = std::fs::remove_file(&temporary_path))
        .map_err(convert_error)
}

/// Creates `path` and its missing parents with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(|error| describe_io_error("create", path, error))
}

/// Serializes the processes that create or start a cluster, until the result is dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.map_err(|error| describe_io_error("lock", directory, error))
}
