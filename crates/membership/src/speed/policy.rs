//! When the pool service's leader marks running servers slow, and when it restores them. See `journal/few-maps.md`.
//!
//! Every map version interrupts the groups and the clients, so the verdicts of the voters on late servers and the servers'
//! own reports share one queue. A failure unit leaves and returns in one version, and returns only to an idle pool.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::{MapVersion, PoolMap, ServerId, ServerInstance, ServerState, SlowCause};

use super::states::{choose_late_states, count_avoided_units_max, is_slow_state_allowed};
use crate::FailureUnits;

/// A server or a voter repeats its request within this time, for as long as it holds.
const REQUEST_LIFETIME: Duration = Duration::from_secs(3);
/// A server's report waits this long for those of its siblings. The voters measure a unit's servers together.
const SIBLING_REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// A unit is slow as a whole if two of its servers, and one in this many, become slow within `COMMON_CAUSE_WINDOW`.
const COMMON_CAUSE_FRACTION_DIVISOR: usize = 8;
const COMMON_CAUSE_WINDOW: Duration = Duration::from_secs(30);
/// That applies only while at most one in this many servers is then slow.
const SLOW_FRACTION_DIVISOR: usize = 3;
/// The interval between versions that mark servers doubles from the minimum to the maximum. Under congestion, the servers'
/// own reports wait for the maximum: unlike a verdict on lateness, they have no prompt witnesses.
const MARK_INTERVAL_MIN: Duration = Duration::from_millis(500);
const MARK_INTERVAL_MAX: Duration = Duration::from_secs(8);
/// A late index replica delays every commit of its groups, so it waits no longer than this.
const LATE_MARK_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// Beyond the budget of late units, a server becomes slow only once its verdict has lasted this long.
const LASTING_LATENESS_MIN: Duration = Duration::from_secs(10);
/// The interval is the minimum again after this long without such a version.
const MARK_INTERVAL_LIFETIME: Duration = Duration::from_secs(30);
/// A late server may be prompt only because it has no load. It stays slow for a time that grows with each relapse.
const HOLD_DURATION_MIN: Duration = Duration::from_secs(15);
const HOLD_DURATION_MAX: Duration = Duration::from_secs(960);
const HOLD_GROWTH_FACTOR: f64 = 4.0;
/// Each period of this length without slowness halves that time.
const STABLE_PERIOD: Duration = Duration::from_secs(120);
/// A return waits until the pool has been idle for this long, which covers the commit after a checkpoint's transfer.
const IDLE_DURATION_MIN: Duration = Duration::from_secs(8);
/// In a pool that is never idle, a server returns this long after it was marked.
const BUSY_POOL_TIMEOUT: Duration = Duration::from_secs(180);
/// A return waits this long for the unit's other servers. It exceeds the interval of their probing loads.
const SIBLING_RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlowReason {
    Late,
    /// The server has measured it.
    Reported(SlowCause),
    /// Other servers of its unit have reported a cause that it probably shares.
    Sibling,
}

impl SlowReason {
    /// Returns whether a host's processors or an uplink can be the cause.
    fn can_be_common(self) -> bool {
        use SlowCause::{PacketLoss, ReceiveRate, ResponseDelay, SendRate};
        matches!(self, Self::Late | Self::Reported(ReceiveRate | SendRate | PacketLoss | ResponseDelay))
    }

    /// Returns whether a test without the clients' load shows a recovery. A starved host passes those of its link and delay.
    fn is_test_reliable(self) -> bool {
        self == Self::Reported(SlowCause::PacketLoss) || matches!(self, Self::Reported(_)) && !self.can_be_common()
    }

    /// Returns whether a server that is slow for this reason counts against a report of `cause`. Lateness has a limit of its
    /// own, and a lossy link fails calls, so it must not wait for the holds of other servers.
    fn shares_limit(self, cause: SlowCause) -> bool {
        self != Self::Late && (cause != SlowCause::PacketLoss || self == Self::Reported(cause))
    }

    /// A full member stops all writes, so it waits for nothing.
    fn is_urgent(self) -> bool {
        self == Self::Reported(SlowCause::AvailableSpace)
    }
}

#[derive(Clone, Copy)]
struct Request {
    /// `None` asks for a return.
    reason: Option<SlowReason>,
    /// That of the server's entry. A change of the entry ends the request.
    changed_version: MapVersion,
    first_time: Duration,
    last_time: Duration,
}

/// The last time that an instance was marked slow.
#[derive(Clone, Copy)]
struct SlowPeriod {
    instance: ServerInstance,
    reason: SlowReason,
    start_time: Duration,
    hold_duration: Duration,
    return_time: Option<Duration>,
}

/// What the leader knows beside the requests.
#[derive(Clone, Copy)]
pub struct PolicyContext<'a> {
    /// The current time.
    pub now: Duration,
    /// The current map.
    pub map: &'a PoolMap,
    /// The units of `map`.
    pub units: &'a FailureUnits,
    /// The servers on which no group has data.
    pub unused_servers: &'a BTreeSet<ServerId>,
    /// Whether several units answer probes very late.
    pub is_congested: bool,
    /// The time since many servers last had a backlog.
    pub idle_duration: Duration,
}

/// A server that the next map avoids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlowMark {
    /// The server.
    pub server: ServerId,
    /// `Slow`, or `Down` for a late server that would otherwise remain an index replica.
    pub state: ServerState,
    /// Whether it is late or its whole unit is slow. Its index roles then move at once, as after a failure.
    pub is_failover: bool,
}

/// The requests and the history that the leader has collected in its term.
#[derive(Default)]
pub struct SpeedPolicy {
    requests: BTreeMap<ServerId, Request>,
    periods: BTreeMap<ServerId, SlowPeriod>,
    /// The time of the last version that marked servers, and the interval after it.
    last_mark: Option<(Duration, Duration)>,
    /// The last verdict on lateness. Clients may still wait for that server while all others are idle.
    late_time: Option<Duration>,
}

impl SpeedPolicy {
    /// Notes a server's report on its entry of `changed_version`. Without a `cause`, it asks to return.
    pub fn record_report(
        &mut self,
        now: Duration,
        map: &PoolMap,
        server: ServerId,
        changed_version: MapVersion,
        cause: Option<SlowCause>,
    ) {
        let reason = cause.map(SlowReason::Reported);
        let is_overruled = !reason.is_some_and(SlowReason::is_urgent)
            && (self.requests.get(&server)).is_some_and(|request| {
                request.reason == Some(SlowReason::Late) && request.is_current(now, map, server)
            });
        if !is_overruled && map.get_server(server).is_some_and(|entry| entry.changed_version == changed_version) {
            self.record_request(now, map, server, reason);
        }
    }

    /// Notes a verdict of the leader's own measurement.
    pub fn record_late_server(&mut self, now: Duration, map: &PoolMap, server: ServerId) {
        self.record_request(now, map, server, Some(SlowReason::Late));
        self.late_time = Some(now);
        if let Some(period) = self.periods.get_mut(&server).filter(|period| period.return_time.is_none()) {
            period.reason = SlowReason::Late;
        }
    }

    /// Notes that `instance` is late while it is down, so that it is readmitted as slow.
    pub fn record_late_arrival(&mut self, now: Duration, instance: ServerInstance) {
        self.begin_period(now, instance, SlowReason::Late);
    }

    fn record_request(&mut self, now: Duration, map: &PoolMap, server: ServerId, reason: Option<SlowReason>) {
        let Some((entry, instance)) = map.get_server(server).zip(map.get_instance(server)) else { return };
        if !entry.state.is_up() || map.is_in_maintenance(server) && reason != Some(SlowReason::Late) {
            return;
        }
        let previous = self.requests.get(&server).filter(|request| request.is_current(now, map, server));
        let first_time = previous.filter(|it| it.reason.is_some() == reason.is_some()).map_or(now, |it| it.first_time);
        let changed_version = entry.changed_version;
        self.requests.insert(server, Request { reason, changed_version, first_time, last_time: now });
        // An earlier leader has marked it.
        if entry.state == ServerState::Slow && self.find_open_period(map, server).is_none() {
            self.begin_period(now, instance, reason.unwrap_or(SlowReason::Sibling));
        }
    }

    /// Drops the requests that have expired or were granted. Returns whether any remain.
    pub fn retain_current_requests(&mut self, now: Duration, map: &PoolMap) -> bool {
        self.requests.retain(|&server, request| request.is_current(now, map, server));
        !self.requests.is_empty()
    }

    /// Returns the servers to avoid in one version now, and records that the caller commits it.
    pub fn take_marks(&mut self, context: PolicyContext) -> Vec<SlowMark> {
        let PolicyContext { now, map, .. } = context;
        self.retain_current_requests(now, map);
        let is_due = |reason: SlowReason| {
            self.last_mark.is_none_or(|(time, interval)| match reason {
                SlowReason::Late => now >= time + interval.min(LATE_MARK_INTERVAL_MAX),
                _ if context.is_congested => reason.is_urgent() || now >= time + MARK_INTERVAL_MAX,
                _ => reason.is_urgent() || now >= time + interval,
            })
        };
        if !self.requests.values().filter_map(|request| request.reason).any(is_due) {
            return Vec::new();
        }
        let mut marks = self.choose_marks(context);
        let is_complete = |(mark, reason): &(SlowMark, SlowReason)| {
            let is_expired = |request: &Request| now >= request.first_time + SIBLING_REPORT_TIMEOUT;
            let is_marked = |&sibling: &ServerId| map.is_slow(sibling) || marks.iter().any(|it| it.0.server == sibling);
            !matches!(reason, SlowReason::Reported(_) if reason.can_be_common())
                || self.requests.get(&mark.server).is_some_and(is_expired)
                || context.units.list_siblings(map, mark.server).iter().all(is_marked)
        };
        if !marks.iter().any(|mark| is_due(mark.1) && is_complete(mark)) {
            marks.clear();
        }
        for &(mark, reason) in &marks {
            map.get_instance(mark.server).into_iter().for_each(|instance| self.begin_period(now, instance, reason));
        }
        if marks.iter().any(|(_, reason)| !reason.is_urgent()) {
            let previous = self.last_mark.filter(|(time, _)| now < *time + MARK_INTERVAL_LIFETIME);
            let interval = previous.map_or(MARK_INTERVAL_MIN, |(_, interval)| MARK_INTERVAL_MAX.min(2 * interval));
            self.last_mark = Some((now, interval));
        }
        marks.into_iter().map(|(mark, _)| mark).collect()
    }

    fn choose_marks(&self, context: PolicyContext) -> Vec<(SlowMark, SlowReason)> {
        let PolicyContext { now, map, units, .. } = context;
        let requests = self.requests.iter().filter_map(|(&server, request)| Some((server, request.reason?)));
        let requests = Vec::from_iter(requests);
        let late_servers = Vec::from_iter(requests.iter().filter(|it| it.1 == SlowReason::Late).map(|it| it.0));
        let (mut next_map, mut marks) = (map.clone(), BTreeMap::new());
        let is_lasting = |server| now >= self.requests[&server].first_time + LASTING_LATENESS_MIN;
        for (server, state) in choose_late_states(map, units, &late_servers, context.unused_servers, is_lasting) {
            next_map.servers[server.0 as usize].state = state;
            marks.insert(server, (SlowMark { server, state, is_failover: true }, SlowReason::Late));
        }
        for &(server, reason) in &requests {
            if let SlowReason::Reported(cause) = reason
                && !map.is_slow(server)
                && is_slow_state_allowed(&next_map, units, server, cause, |other| {
                    let period_reason = self.find_open_period(map, other).map(|period| period.reason);
                    marks
                        .get(&other)
                        .map(|(_, reason)| *reason)
                        .or(period_reason)
                        .is_none_or(|it| it.shares_limit(cause))
                })
            {
                next_map.servers[server.0 as usize].state = ServerState::Slow;
                marks.insert(server, (SlowMark { server, state: ServerState::Slow, is_failover: false }, reason));
            }
        }
        let find_common_reason = |server: &ServerId| {
            let period = self.find_open_period(map, *server).filter(|it| now < it.start_time + COMMON_CAUSE_WINDOW);
            let reason = self.requests.get(server).and_then(|request| request.reason);
            reason.or(period.map(|period| period.reason)).filter(|reason| reason.can_be_common())
        };
        let seeds = marks.values().filter(|(mark, reason)| mark.state == ServerState::Slow && reason.can_be_common());
        for unit in BTreeSet::from_iter(seeds.map(|(mark, _)| units.get_unit(mark.server))) {
            let up_servers = || next_map.iter_servers().filter(|(_, entry)| entry.state.is_up()).map(|it| it.0);
            let is_in_unit = |server: &ServerId| units.get_unit(*server) == unit;
            let servers = Vec::from_iter(up_servers().filter(is_in_unit));
            let reasons = Vec::from_iter(servers.iter().filter_map(find_common_reason));
            let slow_count = up_servers().filter(|server| is_in_unit(server) || next_map.is_slow(*server)).count();
            if reasons.len() < servers.len().div_ceil(COMMON_CAUSE_FRACTION_DIVISOR).max(2)
                || slow_count * SLOW_FRACTION_DIVISOR > up_servers().count()
            {
                continue;
            }
            let reason = if reasons.contains(&SlowReason::Late) { SlowReason::Late } else { SlowReason::Sibling };
            for server in
                servers.into_iter().filter(|&server| map.servers[server.0 as usize].state != ServerState::Slow)
            {
                next_map.servers[server.0 as usize].state = ServerState::Slow;
                let is_urgent = marks.get(&server).is_some_and(|(_, reason)| reason.is_urgent());
                if !is_urgent && !map.is_in_maintenance(server) {
                    marks.insert(server, (SlowMark { server, state: ServerState::Slow, is_failover: true }, reason));
                }
            }
        }
        marks.into_values().collect()
    }

    fn begin_period(&mut self, now: Duration, instance: ServerInstance, reason: SlowReason) {
        let previous = self.periods.get(&instance.server).filter(|period| period.instance == instance);
        let hold_duration = previous.map_or(Duration::ZERO, |previous| {
            let Some(return_time) = previous.return_time else { return previous.hold_duration };
            let stable_period_count = now.saturating_sub(return_time).div_duration_f64(STABLE_PERIOD).floor();
            previous.hold_duration.mul_f64(HOLD_GROWTH_FACTOR * 0.5_f64.powf(stable_period_count))
        });
        let hold_duration = hold_duration.clamp(HOLD_DURATION_MIN, HOLD_DURATION_MAX);
        let period = SlowPeriod { instance, reason, start_time: now, hold_duration, return_time: None };
        self.periods.insert(instance.server, period);
    }

    fn find_open_period(&self, map: &PoolMap, server: ServerId) -> Option<&SlowPeriod> {
        let period = self.periods.get(&server)?;
        (period.return_time.is_none() && map.get_instance(server) == Some(period.instance)).then_some(period)
    }

    /// Returns the servers that are `SlowBackup` and still have a cause. They become `Slow` once their groups allow it.
    pub fn list_slow_backups(&self, map: &PoolMap) -> Vec<ServerId> {
        let servers =
            self.requests.iter().filter(|(_, request)| matches!(request.reason, Some(SlowReason::Reported(_))));
        servers
            .map(|(&server, _)| server)
            .filter(|it| map.servers[it.0 as usize].state == ServerState::SlowBackup)
            .collect()
    }

    /// Returns the sets of servers that may take their next step towards `Up`. Each set is of one unit and one state.
    pub fn list_returning_units(&self, context: PolicyContext) -> Vec<Vec<ServerId>> {
        let PolicyContext { now, map, units, idle_duration, .. } = context;
        let idle_duration = self.late_time.map_or(idle_duration, |time| idle_duration.min(now.saturating_sub(time)));
        let is_urgent = |server| self.find_open_period(map, server).is_some_and(|period| period.reason.is_urgent());
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for (server, entry) in map.iter_servers() {
            if entry.state.avoids_leadership() && !map.is_in_maintenance(server) {
                let unit = if is_urgent(server) { server } else { units.get_unit(server) };
                sets.entry((is_urgent(server), entry.state as u8, unit)).or_default().push(server);
            }
        }
        let get_start_time =
            |server| self.find_open_period(map, server).filter(|_| !is_urgent(server)).map(|it| it.start_time);
        let mut sets = Vec::from_iter(sets.into_values());
        sets.sort_by_key(|servers| get_start_time(servers[0]));
        // Which units are slow changes over time, so beyond a fraction of all the oldest ones return after the least hold.
        let held_count = sets.iter().filter(|servers| get_start_time(servers[0]).is_some()).count();
        let unit_count = units.count_units(map.iter_servers().filter(|(_, entry)| entry.state.is_up()).map(|it| it.0));
        let mut excess_count =
            held_count.saturating_sub(count_avoided_units_max(map, units).max(unit_count / SLOW_FRACTION_DIVISOR));
        let find_ready_time = |server: ServerId, is_excess: bool| {
            let request = self.requests.get(&server).filter(|request| request.reason.is_none())?;
            let period = self.find_open_period(map, server).filter(|it| !it.reason.is_urgent());
            let Some(period) = period else { return Some(request.first_time) };
            if is_excess {
                return Some(request.first_time.max(period.start_time + HOLD_DURATION_MIN)).filter(|time| *time <= now);
            }
            let has_own_test = period.reason.is_test_reliable();
            let hold_end = period.start_time + if has_own_test { Duration::ZERO } else { period.hold_duration };
            let idle_time = (now + IDLE_DURATION_MIN).saturating_sub(idle_duration);
            let ready_time = request.first_time.max(hold_end).max(idle_time.min(period.start_time + BUSY_POOL_TIMEOUT));
            (ready_time <= now).then_some(ready_time)
        };
        sets.retain_mut(|servers| {
            let (server_count, is_excess) = (servers.len(), excess_count > 0 && get_start_time(servers[0]).is_some());
            let first_time = servers.iter().filter_map(|&server| find_ready_time(server, is_excess)).min();
            servers.retain(|&server| find_ready_time(server, is_excess).is_some());
            let is_ready = !context.is_congested
                && first_time
                    .is_some_and(|time| servers.len() == server_count || now >= time + SIBLING_RECOVERY_TIMEOUT);
            excess_count -= usize::from(is_ready && is_excess);
            is_ready
        });
        sets
    }

    /// Notes that `server` has taken a step towards `Up`.
    pub fn record_return(&mut self, now: Duration, server: ServerId) {
        self.periods.get_mut(&server).into_iter().for_each(|period| _ = period.return_time.get_or_insert(now));
    }

    /// Returns whether `server` was slow for lateness when it was marked down. It is then readmitted as slow.
    pub fn is_held_as_late(&self, map: &PoolMap, server: ServerId) -> bool {
        self.find_open_period(map, server).is_some_and(|period| period.reason == SlowReason::Late)
    }
}

impl Request {
    fn is_current(&self, now: Duration, map: &PoolMap, server: ServerId) -> bool {
        now < self.last_time + REQUEST_LIFETIME
            && map.get_server(server).is_some_and(|entry| entry.changed_version == self.changed_version)
    }
}

#[cfg(test)]
mod tests;
