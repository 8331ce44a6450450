//! A cluster's directory, and operations on its processes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use epochstore_protocol::{Error, GROUP_COUNT_MAX, Result, SERVER_COUNT_MAX, SERVER_COUNT_MIN, describe_io_error};
use epochstore_server::{ServerConfig, TARGET_COUNT_MAX};
use epochstore_transport::raise_open_file_limit;
use parking_lot::Mutex;
use rustix::process::Signal;

use crate::files::{
    MANIFEST_FILE_NAME, Manifest, POOL_FILE_NAME, SERVER_KEY_FILE_NAME, add_seed_addresses, create_private_directory,
    lock_directory, write_key_files,
};
use crate::ports::{PortReservation, reserve_ports};
use crate::process::{EXIT_TIMEOUT, ServerProcess, spawn_process};

/// The server count of a new cluster: a 16+2 stripe and two spares.
pub const DEFAULT_SERVER_COUNT: usize = 20;
/// A server that ignores SIGTERM for this long gets SIGKILL.
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(10);

/// The settings that are fixed when a cluster is created.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Count of server processes.
    pub server_count: usize,
    /// Server `I` listens on this port plus `I`. By default free ports are chosen.
    pub base_port: Option<u16>,
    /// Targets per server.
    pub target_count: usize,
    /// Bytes that each target may use. The default is the file system's free space.
    pub capacity_bytes: Option<u64>,
    /// Count of redundancy groups. The default follows from `server_count`.
    pub group_count: Option<u16>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            server_count: DEFAULT_SERVER_COUNT,
            base_port: None,
            target_count: 1,
            capacity_bytes: None,
            group_count: None,
        }
    }
}

/// The limits of one server. `None` selects the cluster's default.
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerLimits {
    /// Bytes that each target may use.
    pub capacity_bytes: Option<u64>,
    /// Bytes of index memory from which writes are refused.
    pub index_memory_bytes: Option<u64>,
}

/// A pool of processes on this host. Dropping the handle leaves them running.
#[derive(Debug)]
pub struct LocalCluster {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
    /// `None` means the current executable.
    binary: Option<PathBuf>,
    /// Additional environment variables, by server index.
    environments: Mutex<BTreeMap<usize, Vec<(&'static str, OsString)>>>,
    port_reservations: Vec<PortReservation>,
}

impl LocalCluster {
    /// Writes the files of a new cluster, without starting it. Fails with `Error::AlreadyExists` if there is one.
    pub fn create(directory: &Path, options: &ClusterOptions) -> Result<Self> {
        check_count("server_count", options.server_count, SERVER_COUNT_MIN, SERVER_COUNT_MAX)?;
        check_count("target_count", options.target_count, 1, TARGET_COUNT_MAX)?;
        check_count("group_count", options.group_count.map_or(1, usize::from), 1, GROUP_COUNT_MAX)?;
        raise_open_file_limit();
        let port_reservations = reserve_ports(options.server_count, options.base_port)?;
        create_private_directory(directory)?;
        let _lock = lock_directory(directory)?;
        if directory.join(MANIFEST_FILE_NAME).exists() {
            return Err(Error::AlreadyExists(format!("local cluster in {}", directory.display())));
        }
        let ports: Vec<u16> = port_reservations.iter().map(|reservation| reservation.port).collect();
        write_key_files(directory, ports.iter().map(|&port| make_address(port).to_string()).collect())?;
        let ClusterOptions { target_count, capacity_bytes, group_count, .. } = *options;
        Manifest { ports, listed_server_count: 0, target_count, capacity_bytes, group_count }.save(directory)?;
        Ok(Self { port_reservations, ..Self::open(directory)? })
    }

    /// Opens the cluster in `directory`, running or not. Fails with `Error::NotFound` if there is none.
    pub fn open(directory: &Path) -> Result<Self> {
        raise_open_file_limit();
        let manifest = Manifest::load(directory)?;
        let directory = directory.canonicalize().map_err(|error| describe_io_error("resolve", directory, error))?;
        Ok(Self { directory, manifest, binary: None, environments: Mutex::default(), port_reservations: Vec::new() })
    }

    /// Opens the cluster whose directory contains the pool file at `pool_path`.
    pub fn open_by_pool_file(pool_path: &Path) -> Result<Self> {
        let pool_path = pool_path.canonicalize().map_err(|error| describe_io_error("resolve", pool_path, error))?;
        Self::open(pool_path.parent().unwrap_or(&pool_path))
    }

    /// Starts servers from the `epochstore` executable at `binary`, instead of the current executable.
    pub fn with_binary(self, binary: &Path) -> Self {
        Self { binary: Some(binary.to_owned()), ..self }
    }

    /// Adds `variables` to the environment of server `index` whenever this handle starts it.
    pub fn set_server_environment(&self, index: usize, variables: Vec<(&'static str, OsString)>) {
        self.environments.lock().insert(index, variables);
    }

    /// Changes the limits of server `index` from its next start on. It must have been started before.
    pub fn set_server_limits(&self, index: usize, limits: ServerLimits) -> Result<()> {
        let (path, capacity) = (self.get_config_path(index), limits.capacity_bytes.or(self.manifest.capacity_bytes));
        ServerConfig { capacity, index_memory: limits.index_memory_bytes, ..ServerConfig::load(&path)? }.save(&path)
    }

    /// Changes the data directories of server `index` from its next start on. It must have been started before.
    pub fn set_server_directories(&self, index: usize, active: &[PathBuf], draining: &[PathBuf]) -> Result<()> {
        let (path, directories, draining_directories) = (self.get_config_path(index), active.into(), draining.into());
        ServerConfig { directories, draining_directories, ..ServerConfig::load(&path)? }.save(&path)
    }

    /// Returns the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of the pool file with the administrator credential.
    pub fn get_pool_path(&self) -> PathBuf {
        self.directory.join(POOL_FILE_NAME)
    }

    /// Returns the count of servers, running or not.
    pub fn get_server_count(&self) -> usize {
        self.manifest.ports.len()
    }

    /// Returns the settings. `base_port` is the port of server 0.
    pub fn get_options(&self) -> ClusterOptions {
        let Manifest { ref ports, target_count, capacity_bytes, group_count, .. } = self.manifest;
        let (server_count, base_port) = (ports.len(), ports.first().copied());
        ClusterOptions { server_count, base_port, target_count, capacity_bytes, group_count }
    }

    /// Returns the address of server `index`.
    pub fn get_address(&self, index: usize) -> Result<SocketAddr> {
        let port = self.manifest.ports.get(index).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "server index {index} is not below server_count={}",
                self.get_server_count()
            ))
        })?;
        Ok(make_address(*port))
    }

    /// Returns the directory with all stored state of server `index`.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_server_path(index, "data")
    }

    /// Returns the log file of server `index`.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_server_path(index, "log")
    }

    /// Returns the process id of server `index` if it is running or paused.
    pub fn find_pid(&self, index: usize) -> Result<Option<u32>> {
        Ok(self.find_process(index)?.map(|process| process.pid))
    }

    /// Adds `count` servers to the files. The next [`LocalCluster::start`] starts them and extends the pool.
    pub fn add_servers(&mut self, count: usize) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        self.manifest = Manifest::load(&self.directory)?;
        check_count("count", count, 1, SERVER_COUNT_MAX.saturating_sub(self.get_server_count()))?;
        // The ports of this cluster's stopped servers look free, so spare ports are reserved and those are skipped.
        let reservations = reserve_ports(count + self.get_server_count(), None)?.into_iter();
        let unused: Vec<_> = reservations.filter(|new| !self.manifest.ports.contains(&new.port)).take(count).collect();
        self.manifest.ports.extend(unused.iter().map(|reservation| reservation.port));
        self.port_reservations.extend(unused);
        self.manifest.save(&self.directory)?;
        add_seed_addresses(
            &self.get_pool_path(),
            self.manifest.ports.iter().map(|&port| make_address(port).to_string()),
        )
    }

    /// Starts server `index` unless it is running. It does not wait for the server to join the pool.
    pub fn start_server(&self, index: usize) -> Result<()> {
        match self.find_process(index)? {
            Some(_) => Ok(()),
            None => self.spawn_server(index).map(drop),
        }
    }

    /// Sends SIGKILL to server `index` if it is running, and waits until it has exited.
    pub fn kill_server(&self, index: usize) -> Result<()> {
        self.kill_servers([index])
    }

    /// Sends SIGKILL to all running servers among `indexes` at once, and waits until they have exited.
    pub fn kill_servers(&self, indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        kill_processes(&self.find_processes(indexes)?)
    }

    /// Kills server `index` and starts it again.
    pub fn restart_server(&self, index: usize) -> Result<()> {
        self.kill_server(index)?;
        self.start_server(index)
    }

    /// Sends SIGSTOP to server `index`.
    pub fn pause_server(&self, index: usize) -> Result<()> {
        self.signal_server(index, Signal::STOP)
    }

    /// Sends SIGCONT to server `index`.
    pub fn resume_server(&self, index: usize) -> Result<()> {
        self.signal_server(index, Signal::CONT)
    }

    /// Kills server `index` and empties its data directory, as if its disk had been replaced.
    pub fn wipe_server(&self, index: usize) -> Result<()> {
        self.kill_server(index)?;
        let directory = self.get_data_directory(index);
        if directory.exists() {
            std::fs::remove_dir_all(&directory).map_err(|error| describe_io_error("delete", &directory, error))?;
        }
        create_private_directory(&directory)
    }

    /// Stops all servers, paused ones too, and keeps their data. Returns how many were running.
    pub fn stop(&self) -> Result<usize> {
        let processes = self.find_processes(0..self.get_server_count())?;
        // All servers are paused first. Otherwise the last ones would see the first ones fail, and change the pool map.
        for signal in [Signal::STOP, Signal::TERM, Signal::CONT] {
            processes.iter().try_for_each(|process| process.send_signal(signal))?;
        }
        if find_survivor(&processes, TERMINATE_TIMEOUT).is_some() {
            kill_processes(&processes)?;
        }
        Ok(processes.len())
    }

    pub(crate) fn find_process(&self, index: usize) -> Result<Option<ServerProcess>> {
        self.get_address(index)?;
        ServerProcess::find_running(&self.get_server_path(index, "pid"), &self.get_config_path(index))
    }

    pub(crate) fn spawn_server(&self, index: usize) -> Result<Child> {
        let (config_path, log_path) = (self.get_config_path(index), self.get_log_path(index));
        create_private_directory(&self.get_data_directory(index))?;
        if !config_path.exists() {
            self.create_server_config(index)?.save(&config_path)?;
        }
        let log = File::options().append(true).create(true).open(&log_path);
        let log = log.map_err(|error| describe_io_error("open", &log_path, error))?;
        let binary = self.binary.clone().map_or_else(std::env::current_exe, Ok);
        let binary = binary.map_err(|error| Error::Io(format!("cannot find the current executable: {error}")))?;
        let environment = self.environments.lock().get(&index).cloned().unwrap_or_default();
        let mut child = spawn_process(&binary, &config_path, &environment, log)
            .map_err(|error| describe_io_error("run", &binary, error))?;
        let pid_path = self.get_server_path(index, "pid");
        if let Err(error) = std::fs::write(&pid_path, format!("{}\n", child.id())) {
            // Without its pid file the server could never be stopped.
            let _ = child.kill().and_then(|()| child.wait());
            return Err(describe_io_error("write", &pid_path, error));
        }
        Ok(child)
    }

    /// Paths are relative, so that a stopped cluster can be moved or copied.
    fn create_server_config(&self, index: usize) -> Result<ServerConfig> {
        let directories = match self.manifest.target_count {
            1 => vec!["data".into()],
            count => (0..count).map(|target_index| format!("data/target-{target_index}").into()).collect(),
        };
        let defaults = ServerConfig::new(Path::new("..").join(SERVER_KEY_FILE_NAME), directories);
        Ok(ServerConfig { listen: self.get_address(index)?, capacity: self.manifest.capacity_bytes, ..defaults })
    }

    fn find_processes(&self, indexes: impl IntoIterator<Item = usize>) -> Result<Vec<ServerProcess>> {
        indexes.into_iter().filter_map(|index| self.find_process(index).transpose()).collect()
    }

    fn signal_server(&self, index: usize, signal: Signal) -> Result<()> {
        let process = self.find_process(index)?;
        process.ok_or_else(|| Error::NotFound(format!("a running process of server {index}")))?.send_signal(signal)
    }

    fn get_config_path(&self, index: usize) -> PathBuf {
        self.get_server_path(index, "server.toml")
    }

    fn get_server_path(&self, index: usize, name: &str) -> PathBuf {
        self.directory.join(format!("server-{index}")).join(name)
    }
}

fn make_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn check_count(name: &str, count: usize, minimum: usize, maximum: usize) -> Result<()> {
    if (minimum..=maximum).contains(&count) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("{name} must be from {minimum} to {maximum}, got {count}")))
}

fn kill_processes(processes: &[ServerProcess]) -> Result<()> {
    processes.iter().try_for_each(|process| process.send_signal(Signal::KILL))?;
    match find_survivor(processes, EXIT_TIMEOUT) {
        Some(pid) => Err(Error::Unavailable(format!("process {pid} still exists {EXIT_TIMEOUT:?} after SIGKILL"))),
        None => Ok(()),
    }
}

/// Waits for all `processes` to exit, and returns the pid of one that has not after `timeout`.
fn find_survivor(processes: &[ServerProcess], timeout: Duration) -> Option<u32> {
    let deadline = Instant::now() + timeout;
    let is_alive =
        |process: &&ServerProcess| !process.wait_for_exit(deadline.saturating_duration_since(Instant::now()));
    processes.iter().find(is_alive).map(|process| process.pid)
}
