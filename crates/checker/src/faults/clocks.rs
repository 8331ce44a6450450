//! Steps the wall clocks of single processes with a preloaded library. The product has no code for it, and the
//! host's clock stays as it is.

use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use epochstore_client::Pool;
use epochstore_local_cluster::LocalCluster;
use epochstore_protocol::{GroupId, GroupRequest, get_unix_time};
use futures::future::try_join_all;
use rand::Rng;

use crate::fault_library::get_offset_path;

/// How far the pool time and the epochs may be from this host's clock.
const TIME_ERROR_MAX: Duration = Duration::from_secs(60);
const YEAR_SECONDS: i64 = 365 * 24 * 3600;
/// The larger steps reach 1970, or pass the end of the range of epochs.
const CLOCK_STEP_YEARS: std::ops::Range<i64> = 10..100;

/// Returns an offset of decades in either direction, in seconds.
pub(super) fn draw_clock_offset(rng: &mut impl Rng) -> i64 {
    let sign = if rng.random() { 1 } else { -1 };
    sign * rng.random_range(CLOCK_STEP_YEARS) * YEAR_SECONDS
}

/// Sets the wall clocks of `servers` ahead of the host's, or behind it down to 1970.
/// It needs a [`FaultLibrary`](super::FaultLibrary).
pub fn set_clock_offsets(cluster: &LocalCluster, servers: &[usize], offset_seconds: i64) -> Result<()> {
    for &server in servers {
        let mut file = tempfile::NamedTempFile::new_in(cluster.get_directory())?;
        file.write_all(&offset_seconds.to_ne_bytes())?;
        file.persist(get_offset_path(cluster, server))?;
    }
    Ok(())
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
