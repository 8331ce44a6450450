//! The preloaded library that steps wall clocks and fails devices. The product has no code for either.

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochstore_local_cluster::LocalCluster;
use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/injected_faults.so"));
const LIBRARY_NAME: &str = "injected_faults.so";

/// What happens to every `fdatasync` on a device, or to its reads.
#[derive(Clone, Copy, Debug)]
pub enum DeviceFault {
    /// It returns `EIO`.
    Failed,
    /// It takes half a second.
    Slow,
    /// It blocks until the fault ends.
    Hung,
    /// Each thread that reads with `O_DIRECT` blocks after its next batch of reads, until the fault ends.
    HungReads,
}

impl DeviceFault {
    fn get_variable(self) -> &'static str {
        match self {
            Self::Failed => "EPOCHSTORE_FAILED_DEVICE_LINK",
            Self::Slow => "EPOCHSTORE_SLOW_DEVICE_LINK",
            Self::Hung => "EPOCHSTORE_HUNG_DEVICE_LINK",
            Self::HungReads => "EPOCHSTORE_HUNG_READS_LINK",
        }
    }
}

/// Lets the clocks and devices of child processes fail. It must outlive every start of one.
pub struct FaultLibrary {
    /// In memory, because a temporary directory may forbid executable files.
    file: File,
}

impl FaultLibrary {
    /// Preloads the library into each server that `cluster` starts from now on.
    pub fn install(cluster: &LocalCluster) -> Result<Self> {
        let library = Self::create()?;
        for server in 0..cluster.get_server_count() {
            let mut environment = library.build_environment(&get_offset_path(cluster, server));
            for fault in [DeviceFault::Failed, DeviceFault::Slow, DeviceFault::Hung, DeviceFault::HungReads] {
                environment.push((fault.get_variable(), get_device_link_path(cluster, server, fault).into()));
            }
            cluster.set_server_environment(server, environment);
        }
        Ok(library)
    }

    pub(crate) fn create() -> Result<Self> {
        let descriptor = memfd_create(LIBRARY_NAME, MemfdFlags::CLOEXEC);
        let mut file = File::from(descriptor.context("cannot create the file of the fault library")?);
        file.write_all(LIBRARY)?;
        Ok(Self { file })
    }

    /// Returns the environment variables of a process that reads its offset from `offset_path`.
    pub(crate) fn build_environment(&self, offset_path: &Path) -> Vec<(&'static str, OsString)> {
        let mut libraries = std::env::var_os("LD_PRELOAD").unwrap_or_default();
        libraries.push(format!(" /proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()));
        vec![("LD_PRELOAD", libraries), ("EPOCHSTORE_CLOCK_OFFSET_FILE", offset_path.into())]
    }
}

/// Fails if process `pid` has not loaded the library, so that a fault would have no effect.
pub(crate) fn verify_library_loaded(pid: u32) -> Result<()> {
    let mappings = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
    ensure!(mappings.contains(LIBRARY_NAME), "cannot inject a fault into process {pid}: it ignored LD_PRELOAD");
    Ok(())
}

pub(crate) fn get_offset_path(cluster: &LocalCluster, server: usize) -> PathBuf {
    cluster.get_directory().join(format!("clock-offset-{server}"))
}

/// Applies `fault` to the files of `server` under `directory`, until the next call. It needs a [`FaultLibrary`].
pub fn set_device_fault(
    cluster: &LocalCluster,
    server: usize,
    fault: DeviceFault,
    directory: Option<&Path>,
) -> Result<()> {
    let link_path = get_device_link_path(cluster, server, fault);
    if link_path.is_symlink() {
        std::fs::remove_file(&link_path)?;
    }
    if let Some(directory) = directory {
        // The trailing separator keeps the prefix from matching a longer name.
        std::os::unix::fs::symlink(directory.join(""), link_path)?;
    }
    Ok(())
}

fn get_device_link_path(cluster: &LocalCluster, server: usize, fault: DeviceFault) -> PathBuf {
    cluster.get_directory().join(format!("{fault:?}-device-{server}").to_lowercase())
}
