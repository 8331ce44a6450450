//! Waits for a pool to serve, or to finish its background work.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_protocol::{Epoch, GroupId, Request, ServerId, ServerState, VOTER_COUNT};
use tokio::time::{Instant, sleep};

use crate::maintenance_window::describe_ending_window;
use crate::support::RetryTimer;
use crate::{ContainerSpace, Error, Pool, PoolStatus, Result};

/// A history window up to this long is waited out. Versions that a longer one keeps count as processed.
const AWAITED_HISTORY_WINDOW_SECONDS_MAX: f64 = 60.0;
/// Servers are swept if they store more than the stripes' size plus this fraction of it. Checksums take about 1/1000.
const GARBAGE_DIVISOR: u64 = 100;
/// A pool counts as idle if no write commits for this long.
const IDLE_DURATION: Duration = Duration::from_millis(300);
/// Groups have learned of a snapshot's deletion or of a new map, and report the resulting work, after this long.
const PROPAGATION_DURATION: Duration = Duration::from_secs(3);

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

    /// Returns once the pool serves, no server is `Down`, and the pool service has all its voters on servers that are up.
    pub async fn wait_until_all_up(&self, timeout: Duration) -> Result<PoolStatus> {
        self.poll_status(timeout, |status| {
            find_serving_obstacle(status).or_else(|| {
                let up_servers = status.servers.iter().filter(|server| server.state.is_up());
                let voter_count = up_servers.filter(|server| status.service_voters.contains(&server.id)).count();
                describe_first_count([
                    (status.servers_down as u64, "servers are down"),
                    (VOTER_COUNT.saturating_sub(voter_count) as u64, "voters are missing"),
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
        let (start_time, mut work) = (Instant::now(), None);
        let get_remaining_time = || timeout.saturating_sub(start_time.elapsed());
        let mut find_obstacle = |status: &PoolStatus| {
            // A draining server that is still needed shows as misplaced stripes. Too many to be marked down may be silent.
            let is_draining =
                |id| status.servers.iter().any(|server| server.id == id && server.state == ServerState::Draining);
            let silent_servers =
                Vec::from_iter(status.unresponsive_servers.iter().copied().filter(|&id| !is_draining(id)));
            let obstacle = find_obstacle_with_silent_servers(status, &silent_servers).or_else(|| {
                let (clock, now) = (self.get_session().get_clock(), Instant::now());
                work.get_or_insert_with(|| AwaitedWork::new(status, now)).find_obstacle(status, clock, now)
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

    pub(crate) async fn poll_status(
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
                return Err(Error::Unavailable(format!("timeout={timeout:.1?} expired while {obstacle}")));
            }
        }
    }
}

pub(crate) fn find_serving_obstacle(status: &PoolStatus) -> Option<String> {
    find_obstacle_with_silent_servers(status, &status.unresponsive_servers)
}

fn find_obstacle_with_silent_servers(status: &PoolStatus, silent_servers: &[ServerId]) -> Option<String> {
    if let Some(server) = silent_servers.first() {
        return Some(format!("{} servers do not answer, first server {server}", silent_servers.len()));
    }
    if status.service_leader.is_none() {
        return Some("the pool service has no leader".into());
    }
    describe_first_count([
        (status.stale_server_count as u64, "servers lack the latest pool map"),
        (status.unserved_group_count as u64, "groups are not served"),
    ])
}

pub(crate) fn describe_first_count<const LENGTH: usize>(counts: [(u64, &str); LENGTH]) -> Option<String> {
    counts.into_iter().find(|(count, _)| *count > 0).map(|(count, description)| format!("{count} {description}"))
}

/// The background work that one call of [`Pool::wait_until_settled`] waits for.
///
/// Later overwrites and snapshot deletions keep giving groups new work on old epochs, so under load there may be no
/// instant at which all groups have none. A group therefore counts as finished once it has been seen without any.
struct AwaitedWork {
    last_epoch: Epoch,
    map_version: u64,
    /// The time of the call, or the last time at which a map change or rebuild was seen.
    stable_start_time: Instant,
    unfinished_groups: BTreeSet<GroupId>,
}

impl AwaitedWork {
    /// `status` must cover every group, so that it bounds the epochs of all earlier writes.
    fn new(status: &PoolStatus, now: Instant) -> Self {
        let (last_epoch, map_version) = (status.last_epoch, status.map_version);
        Self { last_epoch, map_version, stable_start_time: now, unfinished_groups: BTreeSet::new() }
    }

    /// Records `status`, and describes what is still awaited.
    fn find_obstacle(&mut self, status: &PoolStatus, clock: Epoch, now: Instant) -> Option<String> {
        let rebuild_obstacle = describe_first_count([
            (status.count_failure_degraded_stripes(), "stripes are degraded"),
            (status.misplaced_stripe_count, "stripes are misplaced"),
            (status.unverified_holder_count, "fragment inventories are unverified"),
        ]);
        let rebuild_obstacle = rebuild_obstacle.map(|work| match &status.rebuild_obstacle {
            Some(reason) => format!("{work} (rebuild waits because {reason})"),
            None => work,
        });
        let rebuild_obstacle =
            rebuild_obstacle.or_else(|| status.is_rebalancing.then(|| "the placement table is being balanced".into()));
        let deferred_count =
            (status.deferred_stripe_count, "stripes lack fragments of servers that are stopped for maintenance");
        let rebuild_obstacle = rebuild_obstacle
            .or_else(|| describe_first_count([deferred_count]))
            .or_else(|| describe_ending_window(status));
        if self.map_version != status.map_version || rebuild_obstacle.is_some() {
            (self.map_version, self.stable_start_time) = (status.map_version, now);
        }
        let mut pending_groups: BTreeSet<_> = status.deleting_groups.iter().copied().collect();
        for space in &status.containers {
            let awaited = space.pending_group_epochs.iter().filter(|(_, epoch)| self.is_awaited(space, *epoch, clock));
            pending_groups.extend(awaited.map(|(group, _)| group));
        }
        if now - self.stable_start_time > PROPAGATION_DURATION {
            pending_groups.retain(|group| self.unfinished_groups.contains(group));
        }
        self.unfinished_groups = pending_groups;
        let is_being_deleted =
            |space: &&ContainerSpace| space.name.is_none() && space.index_entry_count + space.stripe_count > 0;
        rebuild_obstacle.or_else(|| {
            describe_first_count([
                (self.unfinished_groups.len() as u64, "groups await aggregation or the deletion of fragments"),
                (status.containers.iter().filter(is_being_deleted).count() as u64, "containers await deletion"),
            ])
        })
    }

    fn is_awaited(&self, space: &ContainerSpace, epoch: Epoch, clock: Epoch) -> bool {
        let age_seconds = clock.to_unix_time().saturating_sub(epoch.to_unix_time()).as_secs_f64();
        let window_seconds = space.history_window_seconds;
        epoch <= self.last_epoch
            && (window_seconds <= AWAITED_HISTORY_WINDOW_SECONDS_MAX || age_seconds > window_seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_epoch(seconds: u64) -> Epoch {
        Epoch::from_unix_time(Duration::from_secs(seconds))
    }

    /// Returns a status at second 5000 with one container, in which `group` has work from `pending_second` on.
    fn make_status(history_window_seconds: f64, group: u16, pending_second: u64) -> PoolStatus {
        let space = ContainerSpace {
            name: Some("storm".into()),
            history_window_seconds,
            pending_group_epochs: vec![(GroupId(group), make_epoch(pending_second))],
            ..ContainerSpace::default()
        };
        PoolStatus { last_epoch: make_epoch(5000), containers: vec![space], ..PoolStatus::default() }
    }

    #[test]
    fn aggregation_is_awaited_only_for_earlier_writes_outside_a_long_history_window() {
        let is_awaited = |history_window_seconds, pending_second| {
            let (status, now) = (make_status(history_window_seconds, 0, pending_second), Instant::now());
            AwaitedWork::new(&status, now).find_obstacle(&status, make_epoch(5002), now).is_some()
        };
        assert!(is_awaited(10.0, 4999));
        assert!(!is_awaited(10.0, 5001));
        assert!(!is_awaited(3600.0, 4999));
        assert!(is_awaited(3600.0, 1000));
    }

    #[test]
    fn new_work_of_a_finished_group_is_awaited_only_shortly_after_the_call_or_a_map_change() {
        let start_time = Instant::now();
        let mut work = AwaitedWork::new(&make_status(10.0, 0, 4000), start_time);
        for (second, map_version, group, is_awaited) in
            [(0, 0, 0, true), (1, 0, 1, true), (60, 0, 1, true), (61, 0, 0, false), (62, 0, 1, false), (63, 1, 0, true)]
        {
            let status = PoolStatus { map_version, ..make_status(10.0, group, 4000) };
            let now = start_time + Duration::from_secs(second);
            assert_eq!(work.find_obstacle(&status, make_epoch(5002), now).is_some(), is_awaited);
        }
    }
}
