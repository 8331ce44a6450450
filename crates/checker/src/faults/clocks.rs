//! Steps the wall clocks of single server processes with a preloaded library. The server has no code for it, and the
//! host's clock stays as it is.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochstore_client::Pool;
use epochstore_local_cluster::LocalCluster;
use epochstore_protocol::{GroupId, GroupRequest, get_unix_time};
use futures::future::try_join_all;
use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/wall_clock.so"));
const LIBRARY_NAME: &str = "wall_clock.so";
/// How far the pool time and the epochs may be from this host's clock.
const TIME_ERROR_MAX: Duration = Duration::from_secs(60);

/// Makes the wall clocks of a cluster's servers adjustable. It must outlive every start of a server.
pub struct ClockLibrary {
    /// In memory, because a temporary directory may forbid executable files.
    _file: File,
}

impl ClockLibrary {
    /// Preloads the library into each server that `cluster` starts from now on.
    pub fn install(cluster: &LocalCluster) -> Result<Self> {
        let descriptor = memfd_create(LIBRARY_NAME, MemfdFlags::CLOEXEC);
        let mut file = File::from(descriptor.context("cannot create the file of the clock library")?);
        file.write_all(LIBRARY)?;
        let mut libraries = std::env::var_os("LD_PRELOAD").unwrap_or_default();
        libraries.push(format!(" /proc/{}/fd/{}", std::process::id(), file.as_raw_fd()));
        for server in 0..cluster.get_server_count() {
            let offset_path = get_offset_path(cluster, server).into();
            let variables = vec![("LD_PRELOAD", libraries.clone()), ("EPOCHSTORE_CLOCK_OFFSET_FILE", offset_path)];
            cluster.set_server_environment(server, variables);
        }
        Ok(Self { _file: file })
    }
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

/// Fails if the running `server` has not loaded the library, so that an offset would have no effect.
pub(super) fn verify_library_loaded(cluster: &LocalCluster, server: usize) -> Result<()> {
    let pid = cluster.find_pid(server)?.with_context(|| format!("server {server} is not running"))?;
    let mappings = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
    ensure!(mappings.contains(LIBRARY_NAME), "cannot step the clock of server {server}: it ignored LD_PRELOAD");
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
