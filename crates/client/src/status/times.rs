//! The servers' clocks, and the pool time's offset from them.

use std::time::Duration;

use epochstore_protocol::{PoolReply, PoolRequest, PoolTimes};

use crate::support::reject_reply;
use crate::{Pool, Result};

/// A pool time that differs by more from the servers' clocks is reported. It follows a step of this size within a day.
const POOL_TIME_OFFSET_SECONDS_MAX: u64 = 60;

impl Pool {
    /// Returns the time since 1970 by which credentials expire: the median of the servers' clocks.
    pub async fn fetch_wall_time(&self) -> Result<Duration> {
        Ok(self.fetch_times().await?.wall_time)
    }

    pub(super) async fn fetch_times(&self) -> Result<PoolTimes> {
        match self.get_session().call_pool(PoolRequest::GetTimes).await? {
            PoolReply::Times(times) => Ok(times),
            other => Err(reject_reply(other)),
        }
    }
}

/// Describes the offset of the pool time from the servers' clocks, if users would notice it.
pub(super) fn describe_time_offset(times: PoolTimes) -> Option<String> {
    let offset_seconds = times.pool_time.abs_diff(times.wall_time).as_secs();
    let direction = if times.pool_time > times.wall_time { "ahead of" } else { "behind" };
    (offset_seconds > POOL_TIME_OFFSET_SECONDS_MAX)
        .then(|| format!("the pool time, which dates snapshots, is {offset_seconds} s {direction} the servers' clocks"))
}
