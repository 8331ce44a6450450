//! Decides which devices a process uses, and prepares them.
//!
//! The protocol trusts no restarted server to have anything, so a process that starts without a device needs no further
//! message: the pool rebuilds exactly what it lacks. When a device fails later (`monitor`), its index replicas and the
//! pool service's files are written to another from memory, and its fragments are reported (`inventory_reports`).

mod condition;
mod drain;
mod duplicates;
mod inventory_reports;
mod monitor;
mod ownership;
mod pool_directory;
mod recovery;
mod replicas;
mod salvage;
mod selection;
mod shortage;
mod stored_indexes;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use epochstore_pool::PoolNodeOptions;
use epochstore_protocol::{DeviceState, DeviceStatus, Error, RecoveredReplica, Result, SlowEvidence, StorageStatus};
use epochstore_storage::{Target, TargetOptions};
use epochstore_transport::PoolFile;
use parking_lot::Mutex;

use self::condition::DeviceHealth;
pub(crate) use self::drain::Drain;
pub(crate) use self::inventory_reports::InventoryReporter;
pub(crate) use self::ownership::{Ownership, find_common_lineage};
pub(crate) use self::replicas::{ReplicaMoves, ReplicaStore, locate_host};
pub(crate) use self::salvage::Salvage;
pub(crate) use self::selection::TargetSelector;
use crate::config::{POOL_DIRECTORY_NAME, ServerConfig};

/// An open data directory.
#[derive(Clone)]
pub(crate) struct Device {
    pub(crate) directory: PathBuf,
    pub(crate) target: Target,
}

impl Device {
    pub(crate) fn get_pool_directory(&self) -> PathBuf {
        self.directory.join(POOL_DIRECTORY_NAME)
    }

    pub(crate) fn get_status(&self, state: DeviceState) -> DeviceStatus {
        DeviceStatus { directory: self.directory.display().to_string(), state, storage: self.target.get_status() }
    }

    /// Attributes `error` to this device, unless it is a refusal of the configuration.
    fn attribute_error(&self, error: Error) -> Failure {
        Failure { directory: (!is_refusal(&error)).then(|| self.directory.clone()), error }
    }
}

/// The reason why a start fails or a server ends.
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
#[derive(Clone)]
pub(crate) struct Devices {
    /// They host the groups and take new fragments. There is at least one.
    pub(crate) active: Vec<Device>,
    /// They only serve reads.
    pub(crate) draining: Vec<Device>,
    /// They had failed by the start, and are neither read nor written.
    pub(crate) failed: Vec<DeviceStatus>,
    pub(crate) selector: Arc<TargetSelector>,
    /// Set while the devices that have not failed lack the space for the server's share.
    pub(crate) space_shortage: Arc<Mutex<Option<SlowEvidence>>>,
    /// Whether repairs may use the space that remains on a nearly full server.
    may_repairs_fill: Arc<AtomicBool>,
}

/// The result of [`Devices::open`].
pub(crate) struct RecoveredDevices {
    pub(crate) devices: Devices,
    /// The replicas of the groups that each active device hosts.
    pub(crate) replicas: Vec<Vec<RecoveredReplica>>,
    /// They must wait for [`Ownership::confirm_owner`], and precede any other write of a replica.
    pub(crate) replica_moves: ReplicaMoves,
    /// The index of the active device with the pool service's files.
    pub(crate) pool_device_index: usize,
    pub(crate) ownership: Ownership,
}

impl Devices {
    /// Recovers all directories but those in `failed`, in parallel. It then moves the pool service's files to the
    /// device that uses them from now on.
    pub(crate) fn open(
        config: &ServerConfig,
        key: &PoolFile,
        failed: &[DeviceStatus],
        is_conversion_allowed: bool,
        create_node_options: impl Fn(&Device) -> PoolNodeOptions,
    ) -> Result<RecoveredDevices, Failure> {
        let is_usable = |directory: &&PathBuf| !contains_directory(failed, directory);
        let create_options = |directory: &PathBuf| TargetOptions {
            directory: directory.clone(),
            pool: key.credential.claims.pool,
            server_address: Some(config.get_advertised_address()),
            capacity_bytes: config.capacity,
            is_conversion_allowed,
        };
        let options = config.iter_directories().filter(is_usable).map(create_options).collect();
        let (mut active, mut draining, mut replicas) = (Vec::new(), Vec::new(), Vec::new());
        let results = recovery::open_targets(options);
        let (mut failed, mut first_error) = (failed.to_vec(), None);
        for (directory, result) in results {
            match result {
                Ok((target, recovered)) => {
                    let list = if config.directories.contains(&directory) { &mut active } else { &mut draining };
                    list.push(Device { directory, target });
                    replicas.push(recovered);
                }
                Err(error) if is_refusal(&error) || matches!(error, Error::VersionMismatch(_)) => {
                    return Err(error.into());
                }
                Err(error) => {
                    failed.push(log_failure(&directory, &error));
                    first_error.get_or_insert(error);
                }
            }
        }
        if active.is_empty() {
            return Err(first_error.unwrap_or_else(|| Error::Io("all data directories have failed".to_owned())).into());
        }
        let devices = Self {
            selector: Arc::new(TargetSelector::new(&active, &draining)),
            active,
            draining,
            failed,
            space_shortage: Arc::default(),
            may_repairs_fill: Arc::default(),
        };
        let ownership = Ownership::verify_devices(&devices, &replicas, config, key, &create_node_options)?;
        let pool_device_index = pool_directory::select_device(&devices, create_node_options)?;
        let (replicas, replica_moves) = replicas::distribute_replicas(&devices, replicas);
        Ok(RecoveredDevices { devices, replicas, replica_moves, pool_device_index, ownership })
    }

    /// Returns the active devices, and then the draining ones.
    fn iter_open(&self) -> impl Iterator<Item = &Device> {
        self.active.iter().chain(&self.draining)
    }

    pub(crate) fn list_active_targets(&self) -> Vec<Target> {
        self.active.iter().map(|device| device.target.clone()).collect()
    }
}

/// Returns whether `error` says that a directory is in use, foreign or of a later format. The operator must correct that.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::InvalidArgument(_))
}

pub(crate) fn contains_directory(statuses: &[DeviceStatus], directory: &Path) -> bool {
    statuses.iter().any(|status| status.directory == directory.to_string_lossy())
}

/// Returns the status of the failed device.
pub(crate) fn log_failure(directory: &Path, error: &Error) -> DeviceStatus {
    tracing::error!(directory = %directory.display(), %error, "a device has failed");
    let state = DeviceState::Failed { cause: error.to_string() };
    DeviceStatus { directory: directory.to_string_lossy().into_owned(), state, storage: StorageStatus::default() }
}
