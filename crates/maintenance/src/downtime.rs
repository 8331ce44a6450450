//! Decides how long rebuild waits for a server that is down.
//!
//! The delay is proportional to the data that a return would save from being rebuilt. It applies only to stripes that
//! still have a parity to spare. `journal/distributed-rebuild.md` estimates its risk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{MapVersion, PoolMap, ServerId, ServerState};
use tokio::time::Instant;

use crate::context::Context;

/// Each second of delay needs this much data on the server.
const BYTES_PER_DELAY_SECOND: u64 = 16 << 20;
/// Enough for a reboot.
const DELAY_MAX: Duration = Duration::from_secs(600);
/// Uptime cancels earlier downtime at this ratio. So a server that is down for more than a fifth of the time is rebuilt,
/// however short each absence is.
const UPTIME_PER_DOWNTIME: u32 = 4;

struct Downtime {
    /// The uncancelled downtime before `change_time`.
    duration: Duration,
    change_time: Instant,
    /// Present while the server is down.
    rebuild_time: Option<Instant>,
    is_start_unknown: bool,
}

/// The servers that this process has seen down. Every server has one, so a failover does not restart a delay.
#[derive(Default)]
pub(crate) struct DowntimeTable {
    map_version: MapVersion,
    servers: BTreeMap<ServerId, Downtime>,
}

impl DowntimeTable {
    /// Returns when the rebuild of `server` is due, if it is down.
    pub fn get_rebuild_time(&self, server: ServerId) -> Option<Instant> {
        self.servers.get(&server)?.rebuild_time
    }

    /// Returns whether `server` has been down since before this process started, and so for any length of time.
    pub fn is_start_unknown(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|downtime| downtime.is_start_unknown)
    }

    fn record_map(&mut self, map: &PoolMap, stored_bytes: u64, now: Instant) {
        if map.version <= self.map_version {
            return;
        }
        let is_start_unknown = std::mem::replace(&mut self.map_version, map.version) == MapVersion::default();
        let delay = compute_rebuild_delay(stored_bytes);
        for (server, entry) in map.iter_servers() {
            // The delay of a server that is stopped for maintenance starts when its window ends.
            let is_down = entry.state == ServerState::Down && entry.has_started() && !map.is_in_maintenance(server);
            if is_down == self.get_rebuild_time(server).is_some() {
                continue;
            }
            let duration = self.servers.get(&server).map_or(Duration::ZERO, |old| match is_down {
                true => old.duration.saturating_sub((now - old.change_time) / UPTIME_PER_DOWNTIME),
                false => (old.duration + (now - old.change_time)).min(DELAY_MAX),
            });
            let rebuild_time = is_down.then(|| now + delay.saturating_sub(duration));
            self.servers.insert(server, Downtime { duration, change_time: now, rebuild_time, is_start_unknown });
        }
    }
}

pub(crate) fn compute_rebuild_delay(stored_bytes: u64) -> Duration {
    Duration::from_secs(stored_bytes / BYTES_PER_DELAY_SECOND).min(DELAY_MAX)
}

/// Brings the table of `context` up to its current map, and returns that map's version.
pub(crate) fn update_downtimes(context: &Context) -> MapVersion {
    let (placement, stored_bytes) = (context.get_placement(), context.sum_stored_bytes());
    context.downtimes.lock().record_map(placement.get_map(), stored_bytes, Instant::now());
    placement.get_map().version
}

pub(crate) async fn follow_downtimes(context: Arc<Context>) {
    loop {
        let map_version = update_downtimes(&context);
        context.wait_for_placement(|placement| placement.get_map().version != map_version).await;
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, PoolId, PoolParameters, ServerEntry};

    use super::*;

    /// Returns the seconds from the last of `changes`, given as seconds and state, to the rebuild.
    fn compute_delay_seconds(stored_bytes: u64, changes: &[(u64, ServerState)]) -> Option<u64> {
        let (mut table, origin) = (DowntimeTable::default(), Instant::now());
        let mut map = PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 1 });
        for &(seconds, state) in changes {
            map.version.0 += 1;
            let (address, fault_domain, changed_version) = (String::new(), String::new(), map.version);
            map.servers =
                vec![ServerEntry { address, fault_domain, state, incarnation: Incarnation(1), changed_version }];
            table.record_map(&map, stored_bytes, origin + Duration::from_secs(seconds));
        }
        Some((table.get_rebuild_time(ServerId(0))? - origin).as_secs() - changes.last()?.0)
    }

    #[test]
    fn the_delay_grows_with_the_data_and_shrinks_with_recent_downtime() {
        use ServerState::{Down, Draining, Excluded, Up};
        assert_eq!(compute_delay_seconds(1 << 20, &[(0, Down)]), Some(0));
        assert_eq!(compute_delay_seconds(1 << 30, &[(0, Down)]), Some(64));
        let crash_loop: Vec<_> = (0..=22).map(|index| (60 * index, [Down, Up][index as usize % 2])).collect();
        for (changes, expected) in [
            (&[(0, Down)][..], Some(600)),
            (&[(0, Down), (100, Down)], Some(500)),
            (&[(0, Down), (100, Up)], None),
            (&[(0, Down), (100, Excluded)], None),
            (&[(0, Draining)], None),
            (&[(0, Down), (300, Up), (700, Down)], Some(400)),
            (&[(0, Down), (300, Up), (1500, Down)], Some(600)),
            (&[(0, Down), (90_000, Up), (92_400, Down)], Some(600)),
            (&crash_loop, Some(600 - 11 * 45)),
        ] {
            assert_eq!(compute_delay_seconds(170 << 40, changes), expected, "{changes:?}");
        }
    }
}
