//! Decides which devices a process uses, and prepares them.
//!
//! The set is fixed for one incarnation. Receipts, sealed replicas and the leaders' comparisons of inventories all name
//! an incarnation, and the protocol trusts no restarted server to have anything. So a process that starts without a
//! device needs no further message: the pool rebuilds exactly what it lacks.

mod drain;
mod hang;
mod pool_directory;
mod replicas;
mod restart;
mod selection;

use std::path::{Path, PathBuf};

use epochstore_pool::PoolNodeOptions;
use epochstore_protocol::{DeviceState, DeviceStatus, Error, PoolId, RecoveredReplica, Result, StorageStatus};
use epochstore_storage::{Target, TargetOptions};
use futures::future::select_all;

pub(crate) use self::drain::Drain;
pub(crate) use self::restart::{
    read_failed_devices, restart_with_device, restart_without_device, restore_process_name,
};
pub(crate) use self::selection::TargetSelector;
use crate::ServerConfig;

/// An open data directory.
#[derive(Clone)]
pub(crate) struct Device {
    pub(crate) directory: PathBuf,
    pub(crate) target: Target,
}

impl Device {
    pub(crate) fn get_pool_directory(&self) -> PathBuf {
        self.directory.join("pool")
    }

    pub(crate) fn get_status(&self, state: DeviceState) -> DeviceStatus {
        DeviceStatus { directory: self.directory.display().to_string(), state, storage: self.target.get_status() }
    }

    /// Attributes `error` to this device, unless it is a refusal of the configuration.
    fn attribute_error(&self, error: Error) -> Failure {
        Failure { directory: (!is_refusal(&error)).then(|| self.directory.clone()), error }
    }
}

/// The reason why an incarnation ends.
pub(crate) struct Failure {
    pub(crate) error: Error,
    /// The data directory whose device caused it.
    pub(crate) directory: Option<PathBuf>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, directory: None }
    }
}

/// The configured devices of a server.
#[derive(Clone, Default)]
pub(crate) struct Devices {
    /// They host the groups and take new fragments. There is at least one.
    pub(crate) active: Vec<Device>,
    /// They only serve reads.
    pub(crate) draining: Vec<Device>,
    /// They are neither read nor written.
    pub(crate) failed: Vec<DeviceStatus>,
}

/// The result of [`Devices::open`].
pub(crate) struct RecoveredDevices {
    pub(crate) devices: Devices,
    /// The replicas of the groups that each active device hosts.
    pub(crate) replicas: Vec<Vec<RecoveredReplica>>,
    /// The active device with the pool service's files.
    pub(crate) pool_device: Device,
}

impl Devices {
    /// Recovers all directories but those in `failed`, in parallel. It then moves the index replicas and the pool
    /// service's files to the devices that use them from now on.
    pub(crate) fn open(
        config: &ServerConfig,
        pool: PoolId,
        failed: &[DeviceStatus],
        create_node_options: impl Fn(&Device) -> PoolNodeOptions,
    ) -> Result<RecoveredDevices, Failure> {
        let is_usable = |directory: &&PathBuf| !contains_directory(failed, directory);
        let results: Vec<_> = std::thread::scope(|scope| {
            let start_recovery = |directory: &PathBuf| {
                let options = TargetOptions { directory: directory.clone(), pool, capacity_bytes: config.capacity };
                (directory.clone(), scope.spawn(|| Target::open(options)))
            };
            let threads: Vec<_> = config.iter_directories().filter(is_usable).map(start_recovery).collect();
            threads.into_iter().map(|(path, thread)| (path, thread.join().expect("a panic aborts"))).collect()
        });
        let (mut devices, mut replicas) = (Self { failed: failed.to_vec(), ..Self::default() }, Vec::new());
        let mut first_error = None;
        for (directory, result) in results {
            match result {
                Ok((target, recovered)) => {
                    let is_active = config.directories.contains(&directory);
                    let list = if is_active { &mut devices.active } else { &mut devices.draining };
                    list.push(Device { directory, target });
                    replicas.push(recovered);
                }
                Err(error) if is_refusal(&error) => return Err(error.into()),
                Err(error) => {
                    tracing::error!(directory = %directory.display(), %error, "a device has failed");
                    devices.failed.push(describe_failure(&directory, &error));
                    first_error.get_or_insert(error);
                }
            }
        }
        if devices.active.is_empty() {
            return Err(first_error.unwrap_or_else(|| Error::Io("all data directories have failed".to_owned())).into());
        }
        // This comes first, because it refuses the directory of another server.
        let pool_device = pool_directory::select_device(&devices, create_node_options)?.clone();
        let replicas = futures::executor::block_on(replicas::distribute_replicas(&devices, replicas))?;
        Ok(RecoveredDevices { devices, replicas, pool_device })
    }

    /// Returns the active devices, and then the draining ones.
    fn iter_open(&self) -> impl Iterator<Item = &Device> {
        self.active.iter().chain(&self.draining)
    }

    pub(crate) fn list_active_targets(&self) -> Vec<Target> {
        self.active.iter().map(|device| device.target.clone()).collect()
    }

    /// Waits until a write to any open device has failed, or hangs.
    pub(crate) async fn wait_for_failure(&self) -> Failure {
        let wait = async |device: &Device| {
            device.attribute_error(tokio::select! {
                error = device.target.wait_for_failure() => error,
                error = self.wait_for_hang(device), if self.iter_open().count() > 1 => error,
            })
        };
        select_all(self.iter_open().map(|device| Box::pin(wait(device)))).await.0
    }
}

/// Returns whether `error` says that a directory is in use, foreign or of a later format. The operator must correct that.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::InvalidArgument(_))
}

fn contains_directory(statuses: &[DeviceStatus], directory: &Path) -> bool {
    statuses.iter().any(|status| status.directory == directory.to_string_lossy())
}

fn describe_failure(directory: &Path, error: &Error) -> DeviceStatus {
    let state = DeviceState::Failed { cause: error.to_string() };
    DeviceStatus { directory: directory.to_string_lossy().into_owned(), state, storage: StorageStatus::default() }
}
