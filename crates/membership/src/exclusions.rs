//! Which reports the pool service's leader confirms, which server it excludes, and when it readmits one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_protocol::{ServerId, ServerInstance};
use serde::{Deserialize, Serialize};

use crate::RESPONSE_TIMEOUT_MIN;

/// Upper bound of the concurrent confirmations of each failure kind. Further reports are dropped, and come again. `Silent` and
/// `Late` have no bound, because many servers can be silent, and each of its confirmations takes seconds.
const CONFIRMATION_COUNT_MAX: usize = 16;
/// How long a report of a broken link is remembered.
const LINK_LIFETIME: Duration = Duration::from_secs(15);
/// One end of a single broken link is excluded if the link is reported again after this long.
const LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay before a readmission doubles with each exclusion, from the minimum to the maximum.
const READMISSION_DELAY_MIN: Duration = Duration::from_millis(500);
const READMISSION_DELAY_MAX: Duration = Duration::from_secs(64);
/// The minimum for a late server, which may answer promptly only because it has no load while it is down.
const LATE_READMISSION_DELAY_MIN: Duration = Duration::from_secs(15);
/// Each period of this length in which a server stays in the pool halves its readmission delay.
const STABLE_PERIOD: Duration = Duration::from_secs(15);
/// Upper bound of the peers that must reach a server before it is readmitted.
const WITNESS_COUNT_MAX: usize = 4;
/// A server counts as flapping for this long after its last report, which it can send only while its link works.
const FLAPPING_REPORT_LIFETIME: Duration = Duration::from_secs(15);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Why a server should be marked `Down`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FailureKind {
    /// Its host refuses connections.
    Crashed,
    /// It answers neither direct nor indirect pings.
    Silent,
    /// It answers only indirect pings.
    Unreachable,
    /// It answers pings, but no requests or only small ones, or its process has not registered.
    NotServing,
    /// Its disk makes no progress, while those of its peers do.
    DiskHung,
    /// It has measured repeated outages of its own link.
    Flapping,
    /// It answers pings seconds later than the other servers.
    Late,
}

struct Exclusion {
    instance: ServerInstance,
    failure_kind: FailureKind,
    readmission_delay: Duration,
    /// The earliest time of the readmission, and after it the actual time.
    readmission_time: Duration,
    /// The servers that could not reach it.
    witnesses: Vec<ServerInstance>,
}

/// What the pool service's leader knows about suspects and excluded servers.
#[derive(Default)]
pub struct SuspectTable {
    /// The reports that are being confirmed. An entry is live while its task holds the `Arc`.
    confirmations: BTreeMap<(ServerInstance, FailureKind), Weak<()>>,
    /// The time of the first report, by the link's ends in ascending order.
    broken_links: BTreeMap<[ServerInstance; 2], Duration>,
    /// The last automatic exclusion of each server.
    exclusions: BTreeMap<ServerId, Exclusion>,
    /// The failure units with a running confirmation of silence.
    unit_confirmations: BTreeMap<ServerId, Weak<()>>,
    flapping_report_times: BTreeMap<ServerId, Duration>,
    warning_time: Option<Duration>,
}

impl SuspectTable {
    /// Returns a guard to hold during the confirmation, or `None` if the report is to be dropped.
    pub fn begin_confirmation(&mut self, suspect: ServerInstance, failure_kind: FailureKind) -> Option<Arc<()>> {
        self.confirmations.retain(|_, task| task.strong_count() > 0);
        let running_count = self.confirmations.keys().filter(|(_, kind)| *kind == failure_kind).count();
        let is_admitted = (matches!(failure_kind, FailureKind::Silent | FailureKind::Late)
            || running_count < CONFIRMATION_COUNT_MAX)
            && !self.confirmations.contains_key(&(suspect, failure_kind));
        let guard = is_admitted.then(Arc::<()>::default)?;
        self.confirmations.insert((suspect, failure_kind), Arc::downgrade(&guard));
        Some(guard)
    }

    /// Like [`Self::begin_confirmation`], for the silence of any server of `unit`.
    pub fn begin_unit_confirmation(&mut self, unit: ServerId) -> Option<Arc<()>> {
        self.unit_confirmations.retain(|_, task| task.strong_count() > 0);
        let guard = (!self.unit_confirmations.contains_key(&unit)).then(Arc::<()>::default)?;
        self.unit_confirmations.insert(unit, Arc::downgrade(&guard));
        Some(guard)
    }

    /// Notes a server's report of its own link. Returns whether that server was not flapping before.
    pub fn record_flapping(&mut self, now: Duration, server: ServerId) -> bool {
        self.flapping_report_times.insert(server, now).is_none_or(|time| time + FLAPPING_REPORT_LIFETIME <= now)
    }

    /// Returns the servers that have recently reported a flapping link, in ascending order.
    pub fn list_flapping_servers(&self, now: Duration) -> Vec<ServerId> {
        let recent = self.flapping_report_times.iter().filter(|(_, time)| now < **time + FLAPPING_REPORT_LIFETIME);
        recent.map(|(server, _)| *server).collect()
    }

    /// Limits the rate of the warning that exclusion is paused.
    pub fn admit_warning(&mut self, now: Duration) -> bool {
        let is_due = self.warning_time.is_none_or(|time| time + WARNING_INTERVAL <= now);
        if is_due {
            self.warning_time = Some(now);
        }
        is_due
    }

    fn list_link_peers(&self, instance: ServerInstance) -> BTreeSet<ServerInstance> {
        let links = self.broken_links.keys().filter(|ends| ends.contains(&instance));
        links.flatten().copied().filter(|&end| end != instance).collect()
    }

    /// Returns the end to exclude, if any. Both ends report each other, so the one with more broken links is at fault.
    fn record_broken_link(
        &mut self,
        now: Duration,
        reporter: ServerInstance,
        suspect: ServerInstance,
    ) -> Option<ServerInstance> {
        self.broken_links.retain(|_, time| now.saturating_sub(*time) < LINK_LIFETIME);
        let first_time = *self.broken_links.entry([reporter.min(suspect), reporter.max(suspect)]).or_insert(now);
        let (link_count, end) = [reporter, suspect]
            .map(|end| (self.list_link_peers(end).len(), end))
            .into_iter()
            .max_by_key(|(count, _)| *count)?;
        (link_count > 1 || now.saturating_sub(first_time) >= LINK_TIMEOUT).then_some(end)
    }

    /// Returns the end to exclude for a link that was reported at `report_time` and is confirmed as broken. The reports of
    /// both ends are confirmed concurrently, and only the first may exclude one.
    pub fn choose_link_end(
        &mut self,
        now: Duration,
        report_time: Duration,
        ends: [ServerInstance; 2],
        default_end: Option<ServerInstance>,
    ) -> Option<ServerInstance> {
        let mut exclusions = ends.iter().filter_map(|end| self.exclusions.get(&end.server));
        if exclusions.any(|exclusion| ends.contains(&exclusion.instance) && exclusion.readmission_time > report_time) {
            return None;
        }
        self.record_broken_link(now, ends[0], ends[1]).or(default_end)
    }

    /// A new incarnation starts with the minimum delay.
    pub fn record_exclusion(&mut self, now: Duration, instance: ServerInstance, failure_kind: FailureKind) {
        let previous = self.exclusions.get(&instance.server).filter(|exclusion| exclusion.instance == instance);
        if previous.is_some_and(|previous| now < previous.readmission_time) {
            return;
        }
        let readmission_delay = previous.map_or(Duration::ZERO, |previous| {
            let stable_periods = now.saturating_sub(previous.readmission_time).div_duration_f64(STABLE_PERIOD);
            previous.readmission_delay.mul_f64(2.0 * 0.5_f64.powf(stable_periods.floor()))
        });
        let delay_min =
            if failure_kind == FailureKind::Late { LATE_READMISSION_DELAY_MIN } else { READMISSION_DELAY_MIN };
        let readmission_delay = readmission_delay.clamp(delay_min, READMISSION_DELAY_MAX);
        let witnesses = self.list_link_peers(instance).into_iter().take(WITNESS_COUNT_MAX).collect();
        self.broken_links.retain(|ends, _| !ends.contains(&instance));
        let exclusion = Exclusion {
            instance,
            failure_kind,
            readmission_delay,
            readmission_time: now + readmission_delay,
            witnesses,
        };
        self.exclusions.insert(instance.server, exclusion);
    }

    /// Returns the servers that must reach `instance` first, or `None` while its delay lasts.
    pub fn get_witnesses(&self, now: Duration, instance: ServerInstance) -> Option<Vec<ServerInstance>> {
        match self.exclusions.get(&instance.server).filter(|exclusion| exclusion.instance == instance) {
            Some(exclusion) => (now >= exclusion.readmission_time).then(|| exclusion.witnesses.clone()),
            None => Some(Vec::new()),
        }
    }

    /// Returns whether a late answer refutes the last exclusion of `instance`, and its delay has ended.
    pub fn is_late_return_allowed(&self, now: Duration, instance: ServerInstance) -> bool {
        let exclusion = self.exclusions.get(&instance.server).filter(|exclusion| exclusion.instance == instance);
        exclusion.is_none_or(|it| it.failure_kind == FailureKind::Silent && now >= it.readmission_time)
    }

    /// Returns whether the last exclusion of `instance` was for lateness.
    fn is_excluded_as_late(&self, instance: ServerInstance) -> bool {
        let exclusion = self.exclusions.get(&instance.server);
        exclusion.is_some_and(|it| it.instance == instance && it.failure_kind == FailureKind::Late)
    }

    /// Returns how soon `instance` must answer a ping to be readmitted. Its own late answers do not extend that time.
    pub fn choose_readmission_timeout(&self, instance: ServerInstance, common_timeout: Duration) -> Duration {
        // Other late units would extend the common timeout.
        if self.is_excluded_as_late(instance) { RESPONSE_TIMEOUT_MIN } else { common_timeout }
    }

    /// Starts the period in which the readmission delay of `instance` decays.
    pub fn record_readmission(&mut self, now: Duration, instance: ServerInstance) {
        if let Some(exclusion) = self.exclusions.get_mut(&instance.server) {
            exclusion.readmission_time = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::Incarnation;

    use super::*;

    fn make_instance(server: u32) -> ServerInstance {
        ServerInstance { server: ServerId(server), incarnation: Incarnation(1) }
    }

    #[test]
    fn server_with_several_broken_links_is_excluded_whoever_reports_them() {
        let [isolated, first, second] = [0, 1, 2].map(make_instance);
        for links in [[(first, isolated), (second, isolated)], [(isolated, first), (isolated, second)]] {
            let (mut table, now) = (SuspectTable::default(), Duration::ZERO);
            let results = links.map(|(reporter, suspect)| table.record_broken_link(now, reporter, suspect));
            assert_eq!(results, [None, Some(isolated)]);
            table.record_exclusion(now, isolated, FailureKind::Unreachable);
            assert_eq!(table.get_witnesses(now + READMISSION_DELAY_MIN, isolated), Some(vec![first, second]));
        }
    }

    #[test]
    fn confirmations_are_bounded_for_each_failure_kind() {
        let mut table = SuspectTable::default();
        let suspects = (0..100).map(|index| make_instance(index / 2));
        let guards =
            Vec::from_iter(suspects.filter_map(|suspect| table.begin_confirmation(suspect, FailureKind::Unreachable)));
        assert_eq!(guards.len(), CONFIRMATION_COUNT_MAX);
        assert!(table.begin_confirmation(make_instance(0), FailureKind::Crashed).is_some());
        drop(guards);
        assert!(table.begin_confirmation(make_instance(0), FailureKind::Unreachable).is_some());
    }

    #[test]
    fn all_servers_of_a_silent_rack_are_confirmed_at_once() {
        let mut table = SuspectTable::default();
        let suspects = (0..400).map(|index| make_instance(index / 2));
        let guards =
            Vec::from_iter(suspects.filter_map(|suspect| table.begin_confirmation(suspect, FailureKind::Silent)));
        assert_eq!(guards.len(), 200);
    }

    #[test]
    fn single_broken_link_excludes_one_end_only_if_it_persists() {
        let (mut table, now) = (SuspectTable::default(), Duration::ZERO);
        let [first, second] = [0, 1].map(make_instance);
        assert_eq!(table.record_broken_link(now, first, second), None);
        assert_eq!(table.record_broken_link(now, second, first), None);
        assert_eq!(table.record_broken_link(now + LINK_LIFETIME, first, second), None);
        assert_eq!(table.record_broken_link(now + LINK_LIFETIME + LINK_TIMEOUT, first, second), Some(second));
    }

    #[test]
    fn concurrent_reports_of_one_link_exclude_only_one_end() {
        let (mut table, report_time) = (SuspectTable::default(), Duration::ZERO);
        let ([first, second], now) = ([0, 1].map(make_instance), report_time + LINK_TIMEOUT);
        assert_eq!(table.choose_link_end(now, report_time, [first, second], Some(second)), Some(second));
        table.record_exclusion(now, second, FailureKind::Unreachable);
        assert_eq!(table.choose_link_end(now, report_time, [second, first], Some(first)), None);
        let later = now + READMISSION_DELAY_MIN;
        table.record_readmission(later, second);
        assert_eq!(table.choose_link_end(later, later, [second, first], Some(first)), Some(first));
    }

    #[test]
    fn readmission_delay_doubles_with_flapping_and_decays() {
        let (mut table, mut now, instance) = (SuspectTable::default(), Duration::ZERO, make_instance(0));
        for (stable_period_count, expected_factor) in [(0, 1), (0, 2), (0, 4), (0, 8), (2, 4), (100, 1)] {
            now += STABLE_PERIOD * stable_period_count;
            table.record_exclusion(now, instance, FailureKind::Silent);
            now += READMISSION_DELAY_MIN * expected_factor;
            assert_eq!(table.get_witnesses(now - Duration::from_millis(1), instance), None);
            assert_eq!(table.get_witnesses(now, instance), Some(vec![]));
            table.record_readmission(now, instance);
        }
    }
}
