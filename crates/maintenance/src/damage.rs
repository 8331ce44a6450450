//! What a leader knows about its holders' inventories, beyond the index.
//!
//! The index says where fragments should be. A holder can lack one only if it restarted, possibly with an old or empty
//! disk, or if its disk corrupted it. So each holder instance is compared with the index once, and afterwards only
//! reports from readers and the scrub add damage records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use epochstore_protocol::{ContainerId, Error, FragmentId, Incarnation, PoolMap, ServerId, ServerInstance, StripeId};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::context::{PAGE_STRIPE_COUNT_MAX, ScanPosition};
use crate::plan::is_reachable;

/// Upper bound of a group's unchecked reports. Further ones are dropped; the next read or scrub repeats them.
const REPORT_COUNT_MAX: usize = 1 << 18;

pub(crate) type StripeKey = (ContainerId, StripeId);
/// The holders of one stripe that have no intact copy of their fragment.
pub(crate) type DamagedHolders = SmallVec<[ServerId; 2]>;

/// Why rebuild has left work.
pub(crate) enum Obstacle {
    Failure(Error),
    /// The fragments on `server` stay there until `deadline`.
    Delay {
        server: ServerId,
        deadline: Instant,
    },
    /// Moves that only balance the pool wait for the end of the clients' load, at most until `deadline`.
    ClientLoad {
        deadline: Instant,
    },
}

#[derive(Default)]
pub(crate) struct DamageTable {
    verified: BTreeMap<ServerId, Incarnation>,
    /// How far the unfinished comparisons have got.
    scan_positions: BTreeMap<ServerId, (Incarnation, ScanPosition)>,
    /// The holders whose repeated comparison has begun and not finished.
    recompared_holders: BTreeSet<ServerId>,
    /// The holders that have lost or regained a device since their last comparison began.
    changed_holders: BTreeSet<ServerId>,
    /// At most one entry per stripe of the group. The entry of a freed stripe stays until rebuild visits it.
    damaged_holders: BTreeMap<StripeKey, DamagedHolders>,
    /// Includes every holder in `damaged_holders`.
    possibly_damaged_holders: BTreeSet<ServerId>,
    reports: BTreeSet<(ContainerId, FragmentId)>,
    /// The reports that wait for the return of an unreachable holder, with that holder.
    deferred_reports: BTreeMap<(ContainerId, FragmentId), ServerId>,
    /// How many stripes this leader has compared with a holder, repetitions included.
    pub compared_stripe_count: u64,
    /// Why the last repair of damage left work.
    pub repair_obstacle: Option<Obstacle>,
    /// Why fragments remain on former members.
    pub relocation_obstacle: Option<Obstacle>,
}

impl DamageTable {
    pub fn is_verified(&self, holder: ServerInstance) -> bool {
        self.verified.get(&holder.server) == Some(&holder.incarnation) && !self.changed_holders.contains(&holder.server)
    }

    /// Returns whether this leader knows that the unverified `server` has restarted, or lost or regained a device.
    pub fn is_outdated(&self, server: ServerId) -> bool {
        self.verified.contains_key(&server)
            || self.changed_holders.contains(&server)
            || self.recompared_holders.contains(&server)
    }

    pub fn invalidate_verification(&mut self, server: ServerId) {
        self.changed_holders.insert(server);
    }

    /// Returns where the comparison of `holder` continues. It begins again if the holder's inventory may have changed.
    pub fn resume_verification(&mut self, holder: ServerInstance) -> ScanPosition {
        match self.scan_positions.get(&holder.server) {
            Some(&(incarnation, position))
                if incarnation == holder.incarnation && !self.changed_holders.contains(&holder.server) =>
            {
                position
            }
            _ => {
                self.begin_verification(holder.server);
                ScanPosition::START
            }
        }
    }

    /// Records that `holder` has been compared with the stripes before `position`.
    pub fn advance_verification(&mut self, holder: ServerInstance, position: ScanPosition) {
        self.scan_positions.insert(holder.server, (holder.incarnation, position));
    }

    /// Forgets what was known about `server`, whose new instance may have another disk. It reports its known damage again.
    fn begin_verification(&mut self, server: ServerId) {
        let was_damaged = self.possibly_damaged_holders.remove(&server);
        if was_damaged || self.is_outdated(server) {
            self.recompared_holders.insert(server);
        }
        self.verified.remove(&server);
        self.scan_positions.remove(&server);
        self.changed_holders.remove(&server);
        self.damaged_holders.retain(|_, holders| {
            holders.retain(|holder| *holder != server);
            !holders.is_empty()
        });
    }

    pub fn finish_verification(&mut self, holder: ServerInstance) {
        self.verified.insert(holder.server, holder.incarnation);
        self.scan_positions.remove(&holder.server);
        self.recompared_holders.remove(&holder.server);
    }

    /// Records that `holder` lacks its fragment of `stripe`. Returns whether that is new.
    pub fn record_damage(&mut self, stripe: StripeKey, holder: ServerId) -> bool {
        if self.damaged_holders.is_empty() {
            self.possibly_damaged_holders.clear();
        }
        self.possibly_damaged_holders.insert(holder);
        let holders = self.damaged_holders.entry(stripe).or_default();
        let is_new = !holders.contains(&holder);
        if is_new {
            holders.push(holder);
        }
        is_new
    }

    /// Keeps only those damage records about `stripe` whose holder satisfies `is_kept`.
    pub fn retain_damaged_holders(&mut self, stripe: StripeKey, is_kept: impl Fn(ServerId) -> bool) {
        let Some(holders) = self.damaged_holders.get_mut(&stripe) else { return };
        holders.retain(|holder| is_kept(*holder));
        if holders.is_empty() {
            self.damaged_holders.remove(&stripe);
        }
    }

    pub fn get_damaged_holders(&self, stripe: StripeKey) -> DamagedHolders {
        self.damaged_holders.get(&stripe).cloned().unwrap_or_default()
    }

    /// Returns at least the holders that any damage record names, without examining the records.
    pub fn list_possibly_damaged_holders(&self) -> Vec<ServerId> {
        self.possibly_damaged_holders.iter().copied().filter(|_| !self.damaged_holders.is_empty()).collect()
    }

    /// Returns one page of the stripes with damage records, in ascending order.
    pub fn list_damaged_stripes(&self, after: Option<StripeKey>) -> Vec<(StripeKey, DamagedHolders)> {
        let entries = self.damaged_holders.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        entries.take(PAGE_STRIPE_COUNT_MAX).map(|(stripe, holders)| (*stripe, holders.clone())).collect()
    }

    pub fn insert_report(&mut self, container: ContainerId, fragment: FragmentId) {
        if self.reports.len() < REPORT_COUNT_MAX {
            self.reports.insert((container, fragment));
        }
    }

    pub fn remove_report(&mut self, container: ContainerId, fragment: FragmentId) {
        self.reports.remove(&(container, fragment));
    }

    pub fn defer_report(&mut self, container: ContainerId, fragment: FragmentId, holder: ServerId) {
        if self.deferred_reports.len() < REPORT_COUNT_MAX {
            self.deferred_reports.insert((container, fragment), holder);
        }
    }

    /// Has the deferred reports checked again.
    pub fn resume_reports(&mut self) {
        self.reports.extend(std::mem::take(&mut self.deferred_reports).into_keys());
    }

    /// Returns an upper bound of the fragments of one stripe with a report that can be checked under `map`.
    pub fn count_reported_fragments_max(&self, map: &PoolMap) -> usize {
        let due_reports = self.deferred_reports.iter().filter(|(_, holder)| is_reachable(map, **holder));
        count_stripe_reports_max(self.reports.iter()) + count_stripe_reports_max(due_reports.map(|(report, _)| report))
    }

    pub fn list_reports(&self) -> Vec<(ContainerId, FragmentId)> {
        self.reports.iter().copied().collect()
    }

    pub fn describe_obstacle(&self) -> Option<String> {
        match self.repair_obstacle.as_ref().or(self.relocation_obstacle.as_ref())? {
            Obstacle::Failure(error) => Some(format!("it failed and is being retried: {error}")),
            Obstacle::Delay { server, deadline } => {
                let seconds = deadline.checked_duration_since(Instant::now())?.as_secs_f64().ceil();
                Some(format!("server {server} has {seconds} s left to return before its data moves"))
            }
            Obstacle::ClientLoad { deadline } => {
                let seconds = deadline.checked_duration_since(Instant::now())?.as_secs_f64().ceil();
                Some(format!("the pool is busy, and moves that only balance it yield for up to {seconds} s more"))
            }
        }
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }
}

/// Returns the most of the sorted `reports` that name one stripe.
fn count_stripe_reports_max<'a>(reports: impl Iterator<Item = &'a (ContainerId, FragmentId)>) -> usize {
    let counts = reports.scan((None, 0), |(previous_stripe, count), (container, fragment)| {
        let stripe = (*container, fragment.stripe);
        *count = if previous_stripe.replace(stripe) == Some(stripe) { *count + 1 } else { 1 };
        Some(*count)
    });
    counts.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Generation, ServerState};

    use super::*;
    use crate::plan::tests::create_placement;

    #[test]
    fn a_deferred_report_is_due_once_its_holder_has_returned() {
        let fragment = FragmentId { stripe: StripeId { generation: Generation(1), client: 2, sequence: 3 }, index: 0 };
        let mut table = DamageTable::default();
        table.defer_report(ContainerId(1), fragment, ServerId(4));
        assert_eq!(
            table.count_reported_fragments_max(create_placement(5, &[(ServerId(4), ServerState::Down)]).get_map()),
            0
        );
        assert_eq!(table.count_reported_fragments_max(create_placement(5, &[]).get_map()), 1);
        table.resume_reports();
        assert_eq!(table.list_reports(), [(ContainerId(1), fragment)]);
    }

    #[test]
    fn a_holder_is_outdated_during_every_comparison_but_its_first() {
        let (mut table, server) = (DamageTable::default(), ServerId(4));
        for (incarnation, expected) in [(1, false), (2, true)] {
            let holder = ServerInstance { server, incarnation: Incarnation(incarnation) };
            for _ in 0..2 {
                assert_eq!((table.is_verified(holder), table.is_outdated(server)), (false, expected));
                table.begin_verification(server);
            }
            table.finish_verification(holder);
            assert!(table.is_verified(holder));
        }
    }

    #[test]
    fn a_comparison_resumes_unless_its_holder_has_changed() {
        let (mut table, server) = (DamageTable::default(), ServerId(4));
        let build_instance = |incarnation| ServerInstance { server, incarnation: Incarnation(incarnation) };
        let stripe = (ContainerId(1), StripeId { generation: Generation(1), client: 2, sequence: 3 });
        let position = ScanPosition { container: ContainerId(1), cursor: None };
        for (incarnation, has_lost_device, is_resumed) in [(1, false, true), (2, false, false), (1, true, false)] {
            table.advance_verification(build_instance(1), position);
            table.record_damage(stripe, server);
            if has_lost_device {
                table.invalidate_verification(server);
            }
            let expected = if is_resumed { position } else { ScanPosition::START };
            assert_eq!(table.resume_verification(build_instance(incarnation)), expected);
            assert_eq!(table.get_damaged_holders(stripe).contains(&server), is_resumed);
        }
    }

    #[test]
    fn unchecked_reports_count_per_stripe() {
        let mut table = DamageTable::default();
        for (sequence, index, expected_count) in [(1, 0, 1), (2, 1, 1), (1, 2, 2)] {
            let stripe = StripeId { generation: Generation(1), client: 2, sequence };
            table.insert_report(ContainerId(1), FragmentId { stripe, index });
            assert_eq!(table.count_reported_fragments_max(create_placement(5, &[]).get_map()), expected_count);
        }
    }
}
