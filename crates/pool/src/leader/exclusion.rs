//! Decides which reported servers are marked `Down`, and when they are readmitted.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{Result, ServerId, ServerInstance, ServerState};
use tokio::time::{Instant, sleep};

use super::Leader;
use crate::MembershipChange;
use crate::detector::{
    FailureKind, Report, confirm_failure, examine_link, is_answering_pings, is_dropping_large_packets,
    is_reachable_through, is_serving_requests,
};
use crate::node::{Node, run_with_timeout};

/// A report that has waited for longer is no evidence, and for this long after a refutation its repetitions are ignored.
const REPORT_LIFETIME: Duration = Duration::from_millis(700);
/// Upper bound of the concurrent confirmations of each failure kind. Further reports are dropped, and come again. `Silent` has
/// no bound, because a whole fault domain can be silent, and each of its confirmations takes seconds.
const CONFIRMATION_COUNT_MAX: usize = 16;
/// How long a report of a broken link is remembered.
const LINK_LIFETIME: Duration = Duration::from_secs(15);
/// One end of a single broken link is excluded if the link is reported again after this long.
const LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay before a readmission doubles with each exclusion, from the minimum to the maximum.
const READMISSION_DELAY_MIN: Duration = Duration::from_millis(500);
const READMISSION_DELAY_MAX: Duration = Duration::from_secs(64);
/// Each period of this length in which a server stays in the pool halves its readmission delay.
const STABLE_PERIOD: Duration = Duration::from_secs(15);
/// Upper bound of the peers that must reach a server before it is readmitted.
const WITNESS_COUNT_MAX: usize = 4;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

struct Exclusion {
    instance: ServerInstance,
    readmission_delay: Duration,
    /// The earliest time of the readmission, and after it the actual time.
    readmission_time: Instant,
    /// The servers that could not reach it.
    witnesses: Vec<ServerInstance>,
}

#[derive(Default)]
pub(super) struct SuspectTable {
    /// The reports that are being confirmed. An entry is live while its task holds the `Arc`.
    confirmations: HashMap<(ServerInstance, FailureKind), Weak<()>>,
    /// The time of the first report, by the link's ends in ascending order.
    broken_links: BTreeMap<[ServerInstance; 2], Instant>,
    /// The last automatic exclusion of each server.
    exclusions: HashMap<ServerId, Exclusion>,
    warning_time: Option<Instant>,
}

impl SuspectTable {
    fn begin_confirmation(&mut self, suspect: ServerInstance, failure_kind: FailureKind) -> Option<Arc<()>> {
        self.confirmations.retain(|_, task| task.strong_count() > 0);
        let running_count = self.confirmations.keys().filter(|(_, kind)| *kind == failure_kind).count();
        let is_admitted = (failure_kind == FailureKind::Silent || running_count < CONFIRMATION_COUNT_MAX)
            && !self.confirmations.contains_key(&(suspect, failure_kind));
        let guard = is_admitted.then(Arc::<()>::default)?;
        self.confirmations.insert((suspect, failure_kind), Arc::downgrade(&guard));
        Some(guard)
    }

    fn list_link_peers(&self, instance: ServerInstance) -> BTreeSet<ServerInstance> {
        let links = self.broken_links.keys().filter(|ends| ends.contains(&instance));
        links.flatten().copied().filter(|&end| end != instance).collect()
    }

    /// Returns the end to exclude, if any. Both ends report each other, so the one with more broken links is at fault.
    fn record_broken_link(
        &mut self,
        now: Instant,
        reporter: ServerInstance,
        suspect: ServerInstance,
    ) -> Option<ServerInstance> {
        self.broken_links.retain(|_, time| now.duration_since(*time) < LINK_LIFETIME);
        let first_time = *self.broken_links.entry([reporter.min(suspect), reporter.max(suspect)]).or_insert(now);
        let (link_count, end) = [reporter, suspect]
            .map(|end| (self.list_link_peers(end).len(), end))
            .into_iter()
            .max_by_key(|(count, _)| *count)?;
        (link_count > 1 || now.duration_since(first_time) >= LINK_TIMEOUT).then_some(end)
    }

    /// Returns the end to exclude for a link that was reported at `report_time` and is confirmed as broken. The reports of
    /// both ends are confirmed concurrently, and only the first may exclude one.
    fn choose_link_end(
        &mut self,
        now: Instant,
        report_time: Instant,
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
    fn record_exclusion(&mut self, now: Instant, instance: ServerInstance) {
        let previous = self.exclusions.get(&instance.server).filter(|exclusion| exclusion.instance == instance);
        if previous.is_some_and(|previous| now < previous.readmission_time) {
            return;
        }
        let readmission_delay = previous.map_or(Duration::ZERO, |previous| {
            let stable_periods = now.duration_since(previous.readmission_time).div_duration_f64(STABLE_PERIOD);
            previous.readmission_delay.mul_f64(2.0 * 0.5_f64.powf(stable_periods.floor()))
        });
        let readmission_delay = readmission_delay.clamp(READMISSION_DELAY_MIN, READMISSION_DELAY_MAX);
        let witnesses = self.list_link_peers(instance).into_iter().take(WITNESS_COUNT_MAX).collect();
        self.broken_links.retain(|ends, _| !ends.contains(&instance));
        let exclusion = Exclusion { instance, readmission_delay, readmission_time: now + readmission_delay, witnesses };
        self.exclusions.insert(instance.server, exclusion);
    }

    /// Returns the servers that must reach `instance` first, or `None` while its delay lasts.
    fn get_witnesses(&self, now: Instant, instance: ServerInstance) -> Option<Vec<ServerInstance>> {
        match self.exclusions.get(&instance.server).filter(|exclusion| exclusion.instance == instance) {
            Some(exclusion) => (now >= exclusion.readmission_time).then(|| exclusion.witnesses.clone()),
            None => Some(Vec::new()),
        }
    }

    fn record_readmission(&mut self, now: Instant, instance: ServerInstance) {
        if let Some(exclusion) = self.exclusions.get_mut(&instance.server) {
            exclusion.readmission_time = now;
        }
    }
}

impl Leader {
    /// Confirms `report` in the background, and marks the failed server `Down`.
    pub(crate) fn handle_report(self: Arc<Self>, node: &Arc<Node>, report: Report) {
        let Report { reporter, suspect, failure_kind, .. } = report;
        if [reporter, suspect].iter().any(|&instance| node.view.get_reachable_address(instance).is_none()) {
            return;
        }
        let Some(confirmation) = self.suspects.lock().begin_confirmation(suspect, failure_kind) else { return };
        let node = node.clone();
        tokio::spawn(async move {
            let _confirmation = confirmation;
            let failed = self.find_failed_server(&node, report).await;
            let Some(failed) = failed.filter(|&failed| node.view.get_reachable_address(failed).is_some()) else {
                return sleep(REPORT_LIFETIME).await;
            };
            tracing::warn!(server = %failed.server, reporter = %reporter.server, ?failure_kind, "marking a server down");
            self.suspects.lock().record_exclusion(Instant::now(), failed);
            if let Err(error) = self.change_membership(MembershipChange::MarkDown(failed)).await {
                tracing::warn!(server = %failed.server, %error, "cannot mark a server down");
            }
        });
    }

    /// Returns the server that this leader's own tests find at fault, if any.
    async fn find_failed_server(&self, node: &Arc<Node>, report: Report) -> Option<ServerInstance> {
        let (Report { reporter, suspect, failure_kind, .. }, arrival_time) = (report, Instant::now());
        // Also keeps a deposed leader, which may be the isolated one, from leaving exclusions in its log.
        run_with_timeout(LEADER_TIMEOUT, self.confirm_leadership()).await.ok()?;
        let address = node.view.get_reachable_address(suspect)?;
        let reporter_address = node.view.get_reachable_address(reporter)?;
        if !self.is_exclusion_allowed(suspect.server) {
            return None;
        }
        let choose_end = |default_end| {
            self.suspects.lock().choose_link_end(Instant::now(), arrival_time, [reporter, suspect], default_end)
        };
        match failure_kind {
            FailureKind::Crashed | FailureKind::Silent => {
                let unresponsive_time = if arrival_time.elapsed() < REPORT_LIFETIME {
                    report.get_unresponsive_time()
                } else {
                    Duration::ZERO
                };
                confirm_failure(node, suspect, &address, unresponsive_time).await.then_some(suspect)
            }
            // The reporter's test was on new connections, so a success elsewhere means a broken link.
            FailureKind::NotServing if is_serving_all_sizes(node, suspect.server, &address).await => {
                (reporter != suspect).then(|| choose_end(None))?
            }
            FailureKind::Unreachable => {
                let weaker_index = examine_link(node, [&reporter_address, &address]).await?;
                choose_end(Some([reporter, suspect][weaker_index]))
            }
            FailureKind::NotServing | FailureKind::DiskHung => Some(suspect),
        }
    }

    fn is_exclusion_allowed(&self, server: ServerId) -> bool {
        let is_allowed = self.machine.read_state(|state| state.can_mark_down(server));
        let warning_time = &mut self.suspects.lock().warning_time;
        if !is_allowed && warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *warning_time = Some(Instant::now());
            tracing::warn!("automatic exclusion is paused, because too many servers are down");
        }
        is_allowed
    }

    pub(super) async fn readmit_server(&self, node: &Arc<Node>, instance: ServerInstance) -> Result<()> {
        let map = self.get_map()?;
        let entry = map.get_server(instance.server).filter(|entry| entry.state == ServerState::Down);
        let witnesses = self.suspects.lock().get_witnesses(Instant::now(), instance);
        let Some((entry, witnesses)) = entry.zip(witnesses) else { return Ok(()) };
        for witness in witnesses.into_iter().filter_map(|witness| node.view.get_reachable_address(witness)) {
            if !is_reachable_through(node, &witness, &entry.address).await {
                return Ok(());
            }
        }
        if !is_answering_pings(node, &entry.address).await
            || !is_serving_all_sizes(node, instance.server, &entry.address).await
        {
            return Ok(());
        }
        tracing::info!(server = %instance.server, "readmitting a server");
        self.suspects.lock().record_readmission(Instant::now(), instance);
        self.change_membership(MembershipChange::Readmit(instance)).await
    }
}

async fn is_serving_all_sizes(node: &Node, server: ServerId, address: &str) -> bool {
    is_serving_requests(node, address).await && !is_dropping_large_packets(node, server, address).await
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
            let (mut table, now) = (SuspectTable::default(), Instant::now());
            let results = links.map(|(reporter, suspect)| table.record_broken_link(now, reporter, suspect));
            assert_eq!(results, [None, Some(isolated)]);
            table.record_exclusion(now, isolated);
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
        let (mut table, now) = (SuspectTable::default(), Instant::now());
        let [first, second] = [0, 1].map(make_instance);
        assert_eq!(table.record_broken_link(now, first, second), None);
        assert_eq!(table.record_broken_link(now, second, first), None);
        assert_eq!(table.record_broken_link(now + LINK_LIFETIME, first, second), None);
        assert_eq!(table.record_broken_link(now + LINK_LIFETIME + LINK_TIMEOUT, first, second), Some(second));
    }

    #[test]
    fn concurrent_reports_of_one_link_exclude_only_one_end() {
        let (mut table, report_time) = (SuspectTable::default(), Instant::now());
        let ([first, second], now) = ([0, 1].map(make_instance), report_time + LINK_TIMEOUT);
        assert_eq!(table.choose_link_end(now, report_time, [first, second], Some(second)), Some(second));
        table.record_exclusion(now, second);
        assert_eq!(table.choose_link_end(now, report_time, [second, first], Some(first)), None);
        let later = now + READMISSION_DELAY_MIN;
        table.record_readmission(later, second);
        assert_eq!(table.choose_link_end(later, later, [second, first], Some(first)), Some(first));
    }

    #[test]
    fn readmission_delay_doubles_with_flapping_and_decays() {
        let (mut table, mut now, instance) = (SuspectTable::default(), Instant::now(), make_instance(0));
        for (stable_period_count, expected_factor) in [(0, 1), (0, 2), (0, 4), (0, 8), (2, 4), (100, 1)] {
            now += STABLE_PERIOD * stable_period_count;
            table.record_exclusion(now, instance);
            now += READMISSION_DELAY_MIN * expected_factor;
            assert_eq!(table.get_witnesses(now - Duration::from_millis(1), instance), None);
            assert_eq!(table.get_witnesses(now, instance), Some(vec![]));
            table.record_readmission(now, instance);
        }
    }
}
