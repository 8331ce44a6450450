//! The settings of one server process.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use encoding_rs_io::DecodeReaderBytes;
use epochstore_maintenance::DEFAULT_SCRUB_INTERVAL;
use epochstore_pool::PoolNodeOptions;
use epochstore_protocol::{Error, Result, describe_io_error};
use epochstore_transport::PoolFile;
use serde::{Deserialize, Deserializer, Serialize};

/// The port of a server whose configuration names none.
pub const DEFAULT_PORT: u16 = 7400;
/// Upper bound of a server's target count.
pub const TARGET_COUNT_MAX: usize = 256;
/// The subdirectory of a data directory that can hold the pool service's files.
pub(crate) const POOL_DIRECTORY_NAME: &str = "pool";
/// Lower bound of `index_memory`.
const INDEX_MEMORY_BYTES_MIN: u64 = 1 << 20;

/// The settings of one server process, from a TOML file or from flags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// A pool file with the server credential and the seed addresses.
    pub key_file: PathBuf,
    /// One directory per target. Their count and order may change between starts.
    pub directories: Vec<PathBuf>,
    /// Directories whose contents the server copies to `directories`, so that their devices can be removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub draining_directories: Vec<PathBuf>,
    /// Directories that the operator declares to be this server's. A file cannot set it, because it would apply to later disks.
    #[serde(skip)]
    pub adopted_directories: Vec<PathBuf>,
    /// The TCP and UDP address to bind.
    #[serde(default = "get_default_listen_address")]
    pub listen: SocketAddr,
    /// `host:port` under which the pool map lists this server. The default is `listen`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertise: Option<String>,
    /// Seed addresses besides those in `key_file`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<String>,
    /// Bytes that each target may use. The default is the file system's free space.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_size")]
    pub capacity: Option<u64>,
    /// Bytes of index memory from which writes are refused. The default is a sixth of the server's memory.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_size")]
    pub index_memory: Option<u64>,
    /// The address of the Prometheus endpoint. The default is a free loopback port, which `status` shows.
    #[serde(default = "get_default_metrics_address")]
    pub metrics_listen: SocketAddr,
    /// The time between the starts of two background scrubs. The default is one day.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_interval_seconds: Option<NonZeroU32>,
}

fn get_default_listen_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()
}

fn get_default_metrics_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 0).into()
}

fn is_same_directory(left: &Path, right: &Path) -> bool {
    left.canonicalize().is_ok_and(|left| right.canonicalize().is_ok_and(|right| left == right))
}

/// Refuses shell or list syntax in the part of a data directory's `path` that a server would create.
pub fn check_directory_syntax(path: &Path) -> Result<()> {
    let new_ancestors = path.ancestors().take_while(|ancestor| !ancestor.exists());
    for (index, name) in new_ancestors.filter_map(Path::file_name).map(|name| name.to_string_lossy()).enumerate() {
        let is_list = index > 0 && name.ends_with([':', ' ']);
        if is_list || name.starts_with('~') || name.contains(['$', '`', '*', '?', '{', '}', '[', ']', ',', ';']) {
            return Err(Error::InvalidArgument(format!(
                "data directory {path:?} has shell or list syntax in {name:?}, which is not expanded; \
                 give each directory's literal path separately, or create it first if this is its name"
            )));
        }
    }
    Ok(())
}

/// Parses a byte count such as `4096`, `64k` or `8GiB`. Every unit is a power of 1024.
pub fn parse_size(text: &str) -> Result<u64> {
    parse_size::Config::new().with_binary().parse_size(text).map_err(|error| {
        Error::InvalidArgument(format!("expected a size such as 4096, 64KiB or 8GiB, got {text:?}: {error}"))
    })
}

fn deserialize_size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a byte count or a size such as \"8GiB\"")]
    enum Size {
        Bytes(u64),
        Text(String),
    }
    match Size::deserialize(deserializer)? {
        Size::Bytes(byte_count) => Ok(Some(byte_count)),
        Size::Text(text) => parse_size(&text).map(Some).map_err(serde::de::Error::custom),
    }
}

impl ServerConfig {
    /// Returns the default settings for these files.
    pub fn new(key_file: PathBuf, directories: Vec<PathBuf>) -> Self {
        Self {
            key_file,
            directories,
            draining_directories: Vec::new(),
            adopted_directories: Vec::new(),
            listen: get_default_listen_address(),
            advertise: None,
            seeds: Vec::new(),
            capacity: None,
            index_memory: None,
            metrics_listen: get_default_metrics_address(),
            scrub_interval_seconds: None,
        }
    }

    /// Reads a TOML file. Relative paths in it start at the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::File::open(path)
            .and_then(|file| std::io::read_to_string(DecodeReaderBytes::new(file)))
            .map_err(|error| describe_io_error("read server configuration", path, error))?;
        let mut config: Self = toml::from_str(&text)
            .map_err(|error| Error::InvalidArgument(format!("server configuration {}: {error}", path.display())))?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        let directories = config.directories.iter_mut().chain(&mut config.draining_directories);
        for relative_path in directories.chain([&mut config.key_file]) {
            *relative_path = base_directory.join(&*relative_path);
        }
        Ok(config)
    }

    /// Writes a TOML file.
    pub fn save(&self, path: &Path) -> Result<()> {
        let text = toml::to_string(self)
            .map_err(|error| Error::InvalidArgument(format!("server configuration {}: {error}", path.display())))?;
        std::fs::write(path, text).map_err(|error| describe_io_error("write server configuration", path, error))
    }

    /// Returns the address under which the pool map lists this server.
    pub fn get_advertised_address(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| self.listen.to_string())
    }

    /// Returns the options of a pool node that has its files in `data_directory`, and monitors no disk.
    pub(crate) fn create_node_options(
        &self,
        key: &PoolFile,
        data_directory: &Path,
        directory_id: u64,
    ) -> PoolNodeOptions {
        PoolNodeOptions {
            directory: data_directory.join(POOL_DIRECTORY_NAME),
            directory_id,
            is_directory_consistent: true,
            stored_data: Default::default(),
            credential: key.credential.clone(),
            bind_address: self.listen,
            advertised_address: self.get_advertised_address(),
            seeds: self.seeds.iter().chain(&key.servers).cloned().collect(),
            get_disk_stall: Box::new(Duration::default),
        }
    }

    /// Returns the time between the starts of two background scrubs.
    pub fn get_scrub_interval(&self) -> Duration {
        self.scrub_interval_seconds.map_or(DEFAULT_SCRUB_INTERVAL, |seconds| Duration::from_secs(seconds.get().into()))
    }

    /// Returns `directories`, and then `draining_directories`.
    pub(crate) fn iter_directories(&self) -> impl Iterator<Item = &PathBuf> {
        self.directories.iter().chain(&self.draining_directories)
    }

    /// Returns whether `adopted_directories` lists `directory`, under any path.
    pub(crate) fn is_adopted(&self, directory: &Path) -> bool {
        self.adopted_directories.iter().any(|adopted| is_same_directory(adopted, directory))
    }

    /// Returns `key` with this server's seeds, for a client that runs before the registration.
    pub(crate) fn add_seeds(&self, key: &PoolFile) -> PoolFile {
        let mut key = key.clone();
        key.servers.extend(self.seeds.iter().cloned());
        key
    }

    /// Checks the relations between the settings.
    pub fn validate(&self) -> Result<()> {
        if !(1..=TARGET_COUNT_MAX).contains(&self.directories.len()) {
            return Err(Error::InvalidArgument(format!(
                "directories must list 1 to {TARGET_COUNT_MAX} paths, got {}",
                self.directories.len()
            )));
        }
        let mut distinct_paths = std::collections::BTreeSet::new();
        if let Some(path) = self.iter_directories().find(|path| !distinct_paths.insert(*path)) {
            return Err(Error::InvalidArgument(format!(
                "{} is listed more than once in directories and draining_directories",
                path.display()
            )));
        }
        let is_listed = |path: &Path| self.iter_directories().any(|directory| is_same_directory(directory, path));
        if let Some(path) = self.adopted_directories.iter().find(|path| !is_listed(path)) {
            return Err(Error::InvalidArgument(format!(
                "--adopt {} must name an existing one of directories and draining_directories",
                path.display()
            )));
        }
        if let Some(byte_count) = self.index_memory.filter(|byte_count| *byte_count < INDEX_MEMORY_BYTES_MIN) {
            return Err(Error::InvalidArgument(format!(
                "index_memory={byte_count}; the minimum is {INDEX_MEMORY_BYTES_MIN} bytes"
            )));
        }
        if self.listen.port() == 0 {
            return Err(Error::InvalidArgument(format!("listen={} needs a fixed port", self.listen)));
        }
        if self.listen.ip().is_unspecified() && self.advertise.is_none() {
            return Err(Error::InvalidArgument(format!(
                "listen={} is a wildcard address, so advertise must give the host:port that peers use",
                self.listen
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shell_syntax_is_refused_unless_the_directory_exists() {
        let base = tempfile::tempdir().unwrap();
        for name in ["~/a", "$HOME/a", "disk{0..3}", "disk*", "disk[0-3]/a", "a,b", "a:/b", "a /b"] {
            let path = base.path().join(name);
            assert!(check_directory_syntax(&path).is_err(), "{name}");
            std::fs::create_dir_all(&path).unwrap();
            check_directory_syntax(&path.join("pci-0:1 new~")).unwrap();
        }
    }

    fn load_text(text: &str) -> (tempfile::TempDir, Result<ServerConfig>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("server.toml");
        std::fs::write(&path, text).unwrap();
        (directory, ServerConfig::load(&path))
    }

    #[test]
    fn defaults_are_loopback_and_paths_start_at_the_file() {
        let (directory, config) = load_text("key_file = 'key.toml'\r\ndirectories = ['data']\r\ncapacity = '64k'\r\n");
        let config = config.unwrap();
        assert!(config.listen.ip().is_loopback() && config.metrics_listen.ip().is_loopback());
        assert_eq!(config.directories, [directory.path().join("data")]);
        assert_eq!(config.capacity, Some(65_536));
    }

    #[test]
    fn mistyped_key_is_named() {
        let (_directory, config) = load_text("key_file = 'key.toml'\ndirectories = ['data']\nlisen = '127.0.0.1:1'\n");
        assert!(config.unwrap_err().to_string().contains("unknown field `lisen`"));
    }
}
