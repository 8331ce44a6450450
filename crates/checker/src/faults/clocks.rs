//! Steps the wall clocks of single processes with a preloaded library. The product has no code for it, and the
//! host's clock stays as it is.

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochstore_client::Pool;
use epochstore_local_cluster::LocalCluster;
use epochstore_protocol::{GroupId, GroupRequest, get_unix_time};
use futures::future::try_join_all;
use rand::Rng;
use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/wall_clock.so"));
const LIBRARY_NAME: &str = "wall_clock.so";
/// How far the pool time and the epochs may be from this host's clock.
const TIME_ERROR_MAX: Duration = Duration::from_secs(60);
const YEAR_SECONDS: i64 = 365 * 24 * 3600;
/// The larger steps reach 1970, or pass the end of the range of epochs.
const CLOCK_STEP_YEARS: std::ops::Range<i64> = 10..100;

/// Makes the wall clocks of child processes adjustable. It must outlive every start of one.
pub struct ClockLibrary {
    /// In memory, because a temporary directory may forbid executable files.
    file: File,
}

impl ClockLibrary {
    /// Preloads the library into each server that `cluster` starts from now on.
    pub fn install(cluster: &LocalCluster) -> Result<Self> {
        let library = Self::create()?;
        for server in 0..cluster.get_server_count() {
            cluster.set_server_environment(server, library.build_environment(&get_offset_path(cluster, server)));
        }
        Ok(library)
    }

    pub(crate) fn create() -> Result<Self> {
        let descriptor = memfd_create(LIBRARY_NAME, MemfdFlags::CLOEXEC);
        let mut file = File::from(descriptor.context("cannot create the file of the clock library")?);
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

/// Returns an offset of decades in either direction, in seconds.
pub(super) fn draw_clock_offset(rng: &mut impl Rng) -> i64 {
    let sign = if rng.random() { 1 } else { -1 };
    sign * rng.random_range(CLOCK_STEP_YEARS) * YEAR_SECONDS
}

/// Sets the wall clocks of `servers` ahead of the host's, or behind it down to 1970. It needs a [`ClockLibrary`].
pub fn set_clock_offsets(cluster: &LocalCluster, servers: &[usize], offset_seconds: i64) -> Result<()> {
    for &server in servers {
        let mut file = tempfile::NamedTempFile::new_in(cluster.get_directory())?;
        file.write_all(&offset_seconds.to_ne_bytes())?;
        file.persist(get_offset_path(cluster, server))?;
    }
    Ok(())
}

/// Fails if process `pid` has not loaded the library, so that an offset would have no effect.
pub(crate) fn verify_library_loaded(pid: u32) -> Result<()> {
    let mappings = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
    ensure!(mappings.contains(LIBRARY_NAME), "cannot step the clock of process {pid}: it ignored LD_PRELOAD");
    Ok(())
}

fn get_offset_path(cluster: &LocalCluster, server: usize) -> PathBuf {
    cluster.get_directory().join(format!("clock-offset-{server}"))
}

/// Fails if the pool time is far from this host's clock, or the last epoch of any group is far ahead of it.
pub async fn verify_pool_time(pool: &Pool) -> Result<()> {
    let session = pool.get_session();
    let groups = (0..session.get_placement().get_map().parameters.group_count).map(GroupId);
    try_join_all(groups.map(|group| session.call_group(group, GroupRequest::GetLastEpoch))).await?;
    session.refresh_map().await?;
    let [pool_time, epoch_time] = [session.get_clock(), session.get_seen_epoch()].map(|epoch| epoch.to_unix_time());
    let host_time = get_unix_time();
    ensure!(
        pool_time.abs_diff(host_time) <= TIME_ERROR_MAX && epoch_time <= host_time + TIME_ERROR_MAX,
        "a wrong clock has moved the pool: pool_time={pool_time:?} epoch_time={epoch_time:?} host_time={host_time:?}"
    );
    Ok(())
}
