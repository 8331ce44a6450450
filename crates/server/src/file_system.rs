//! Identifies the file system under a target, so that space which several targets share is counted once.

use std::fs::File;
use std::hash::BuildHasher;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use epochstore_protocol::{Result, TargetSpace, describe_io_error};
use foldhash::quality::{FixedState, RandomState};

/// Tells hosts apart. Device numbers and file system ids do not, because hosts can be clones of one image.
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

pub(crate) struct FileSystem {
    directory: File,
    pub(crate) id: u64,
}

impl FileSystem {
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let describe_error = |error| describe_io_error("inspect directory", path, error);
        let directory = File::open(path).map_err(describe_error)?;
        let device = directory.metadata().map_err(describe_error)?.dev();
        let id = match std::fs::read(BOOT_ID_PATH) {
            Ok(boot_id) => FixedState::default().hash_one((boot_id, device)),
            Err(_) => RandomState::default().hash_one(device),
        };
        Ok(Self { directory, id })
    }

    /// Describes a target on this file system that could use `available_bytes` if it were alone.
    pub(crate) fn describe_space(&self, available_bytes: u64) -> TargetSpace {
        let status = rustix::fs::fstatvfs(&self.directory);
        let file_system_free_bytes = status.map_or(0, |status| status.f_bavail.saturating_mul(status.f_frsize));
        TargetSpace { file_system: self.id, file_system_free_bytes, available_bytes }
    }
}
