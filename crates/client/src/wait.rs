//! Waits for a pool to serve, or to finish its background work.

use std::time::Duration;

use epochstore_protocol::{Epoch, Error, Request, Result, VOTER_COUNT};
use tokio::time::{Instant, sleep};

use crate::support::RetryTimer;
use crate::{ContainerSpace, Pool, PoolStatus};

/// A history window up to this long is waited out. Versions that a longer one keeps count as processed.
const AWAITED_HISTORY_WINDOW_SECONDS_MAX: f64 = 60.0;
/// Servers are swept if they store more than the stripes' size plus this fraction of it. Checksums take about 1/1000.
const GARBAGE_DIVISOR: u64 = 100;
/// A pool counts as idle if no write commits for this long.
const IDLE_DURATION: Duration = Duration::from_millis(300);

impl Pool {
    /// Returns once at least `server_count_min` servers are `Up`, all `Up` servers answer under the latest map, and
    /// every group is served.
    pub async fn wait_until_serving(&self, server_count_min: usize, timeout: Duration) -> Result<PoolStatus> {
        self.poll_status(timeout, |status| {
            if status.servers_up < server_count_min {
                return Some(format!("{} of {server_count_min} servers are up", status.servers_up));
            }
            find_serving_obstacle(status)
        })
        .await
    }

    /// Returns once the pool serves, no server is `Down`, and the pool service has all its voters.
    pub async fn wait_until_all_up(&self, timeout: Duration) -> Result<PoolStatus> {
        self.poll_status(timeout, |status| {
            find_serving_obstacle(status).or_else(|| {
                describe_first_count([
                    (status.servers_down as u64, "servers are down"),
                    (VOTER_COUNT.saturating_sub(status.service_voters.len()) as u64, "voters are missing"),
                ])
            })
        })
        .await
    }

    /// Returns once the pool serves, every stripe has full redundancy on its computed members, and aggregation has
    /// processed everything written before the call. Until then, `report_progress` gets each status with a description
    /// of what is outstanding. On an idle pool, the fragments that failures left behind are deleted too.
    pub async fn wait_until_settled(
        &self,
        timeout: Duration,
        mut report_progress: impl FnMut(&PoolStatus, &str),
    ) -> Result<PoolStatus> {
        let (start_time, mut last_awaited_epoch) = (Instant::now(), None);
        let get_remaining_time = || timeout.saturating_sub(start_time.elapsed());
        let mut find_obstacle = |status: &PoolStatus| {
            let obstacle = find_serving_obstacle(status).or_else(|| {
                // Only a status that covers every group bounds the epochs of all earlier writes.
                let last_awaited_epoch = *last_awaited_epoch.get_or_insert(status.last_epoch);
                find_background_work(status, last_awaited_epoch, self.get_session().get_clock())
            });
            obstacle.inspect(|obstacle| report_progress(status, obstacle))
        };
        let status = self.poll_status(timeout, &mut find_obstacle).await?;
        let referenced_bytes: u64 = status.containers.iter().map(|space| space.stored_bytes).sum();
        if status.stored_bytes <= referenced_bytes + referenced_bytes / GARBAGE_DIVISOR {
            return Ok(status);
        }
        // While clients write, the surplus is their uncommitted stripes, which a sweep would make them store again.
        sleep(IDLE_DURATION).await;
        if self.get_status().await.is_ok_and(|later| later.last_epoch == status.last_epoch) {
            // A server that fails or is slow sweeps by itself later, and the next status shows a failure.
            let _ = tokio::time::timeout(get_remaining_time(), self.call_all_servers(&Request::Sweep, "sweep")).await;
        }
        self.poll_status(get_remaining_time(), find_obstacle).await
    }

    async fn poll_status(
        &self,
        timeout: Duration,
        mut find_obstacle: impl FnMut(&PoolStatus) -> Option<String>,
    ) -> Result<PoolStatus> {
        let mut timer = RetryTimer::new(timeout);
        loop {
            let obstacle = match self.get_status().await {
                Ok(status) => match find_obstacle(&status) {
                    None => return Ok(status),
                    Some(obstacle) => obstacle,
                },
                Err(Error::Unavailable(reason)) => reason,
                Err(error) => return Err(error),
            };
            if !timer.wait_for_retry().await {
                return Err(Error::Unavailable(format!("timeout={timeout:?} expired while {obstacle}")));
            }
        }
    }
}

fn find_serving_obstacle(status: &PoolStatus) -> Option<String> {
    if let Some(server) = status.unresponsive_servers.first() {
        return Some(format!("{} servers do not answer, first server {server}", status.unresponsive_servers.len()));
    }
    if status.service_leader.is_none() {
        return Some("the pool service has no leader".into());
    }
    describe_first_count([
        (status.stale_server_count as u64, "servers lack the latest pool map"),
        (status.unserved_group_count as u64, "groups are not served"),
    ])
}

fn find_background_work(status: &PoolStatus, last_awaited_epoch: Epoch, clock: Epoch) -> Option<String> {
    let aggregating = status.containers.iter().filter(|space| is_aggregating(space, last_awaited_epoch, clock));
    describe_first_count([
        (status.degraded_stripe_count, "stripes are degraded"),
        (status.misplaced_stripe_count, "stripes are misplaced"),
        (status.unverified_holder_count, "fragment inventories are unverified"),
        (aggregating.count() as u64, "containers await aggregation"),
        (status.pending_delete_count, "fragments await deletion"),
    ])
}

fn describe_first_count<const LENGTH: usize>(counts: [(u64, &str); LENGTH]) -> Option<String> {
    counts.into_iter().find(|(count, _)| *count > 0).map(|(count, description)| format!("{count} {description}"))
}

fn is_aggregating(space: &ContainerSpace, last_awaited_epoch: Epoch, clock: Epoch) -> bool {
    if space.name.is_none() {
        return space.index_entry_count + space.stripe_count > 0;
    }
    space.pending_aggregation_epoch.is_some_and(|epoch| {
        let age_seconds = clock.to_unix_time().saturating_sub(epoch.to_unix_time()).as_secs_f64();
        let window_seconds = space.history_window_seconds;
        epoch <= last_awaited_epoch
            && (window_seconds <= AWAITED_HISTORY_WINDOW_SECONDS_MAX || age_seconds > window_seconds)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aggregation_is_awaited_only_for_earlier_writes_outside_a_long_history_window() {
        let at_second = |seconds| Epoch::from_unix_time(Duration::from_secs(seconds));
        let is_awaited = |history_window_seconds, pending_second| {
            let space = ContainerSpace {
                name: Some("storm".into()),
                history_window_seconds,
                pending_aggregation_epoch: Some(at_second(pending_second)),
                ..ContainerSpace::default()
            };
            is_aggregating(&space, at_second(5000), at_second(5002))
        };
        assert!(is_awaited(10.0, 4999));
        assert!(!is_awaited(10.0, 5001));
        assert!(!is_awaited(3600.0, 4999));
        assert!(is_awaited(3600.0, 1000));
    }
}
