//! The counters of a server's background work, and the state of the groups that it leads.
//!
//! A group's status is computed from its index, the pool map and the damage records, never from the progress of a task. It is
//! therefore never clean while work remains, however late the tasks are.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_group::LeaderView;
use epochstore_index::HolderList;
use epochstore_placement::Placement;
use epochstore_protocol::{ContainerId, GroupId, GroupStatus, MaintenanceStatus, ServerId, StripeTolerance};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::context::Context;
use crate::led_group::{GroupServers, LedGroup};
use crate::plan::{
    count_unreadable_fragments, has_failed_holder, is_concentrated, is_misplaced, is_reachable, is_readable,
};

/// The time over which the rebuild rate is averaged.
const RATE_WINDOW: Duration = Duration::from_secs(1);

struct CounterState {
    /// The end of the last complete scrub, or the start of the process.
    scrub_time: Instant,
    status: MaintenanceStatus,
    /// The start of the current rate window, and `rebuilt_stripe_count` at that time.
    window: Option<(Instant, u64)>,
}

pub(crate) struct Counters(Mutex<CounterState>);

impl Default for Counters {
    fn default() -> Self {
        Self(Mutex::new(CounterState {
            scrub_time: Instant::now(),
            status: MaintenanceStatus::default(),
            window: None,
        }))
    }
}

impl Counters {
    pub fn add_rebuilt_stripes(&self, stripe_count: u64) {
        let CounterState { status, window, .. } = &mut *self.0.lock();
        let (start, start_count) = *window.get_or_insert((Instant::now(), status.rebuilt_stripe_count));
        status.rebuilt_stripe_count += stripe_count;
        if start.elapsed() >= RATE_WINDOW {
            let rate = (status.rebuilt_stripe_count - start_count) as f64 / start.elapsed().as_secs_f64();
            status.rebuilt_stripes_per_second = rate.round() as u64;
            *window = Some((Instant::now(), status.rebuilt_stripe_count));
        }
    }

    pub fn add_rewritten_bytes(&self, byte_count: u64) {
        self.0.lock().status.rewritten_bytes += byte_count;
    }

    pub fn add_scrubbed_bytes(&self, byte_count: u64) {
        self.0.lock().status.scrubbed_bytes += byte_count;
    }

    pub fn record_complete_scrub(&self) {
        let mut state = self.0.lock();
        state.scrub_time = Instant::now();
        state.status.complete_scrub_count += 1;
    }

    pub fn add_corrupt_fragment(&self) {
        self.0.lock().status.corrupt_fragment_count += 1;
    }

    pub fn get_status(&self) -> MaintenanceStatus {
        let state = self.0.lock();
        let is_rate_current = state.window.is_some_and(|(start, _)| start.elapsed() < RATE_WINDOW * 3);
        let rebuilt_stripes_per_second = if is_rate_current { state.status.rebuilt_stripes_per_second } else { 0 };
        let scrub_age_seconds = state.scrub_time.elapsed().as_secs();
        MaintenanceStatus { rebuilt_stripes_per_second, scrub_age_seconds, ..state.status }
    }
}

/// Returns `None` unless this server leads and serves `group`.
///
/// Work moves from reports and unverified holders to damage records, from damage records to the index, and from the index to the
/// delete queue. They are read in that order, so work that moves meanwhile is still counted.
pub(crate) fn compute_group_status(context: &Context, group: GroupId) -> Option<GroupStatus> {
    let (placement, catalog) = (context.get_placement(), context.get_catalog());
    let (map, layout) = (placement.get_map(), placement.get_layout(group));
    let led_group = context.get_group(group).filter(|_| layout.get_leader() == Some(context.instance.server))?;
    let mut status = GroupStatus { group, ..GroupStatus::default() };

    let servers = context.read_group(group, |view| GroupServers::new(placement.clone(), group, view)).ok()?;
    let damage = led_group.damage.lock();
    let unverified = servers.map(|servers| servers.list_unverified(&damage));
    let unverified_count = if unverified.is_none() { layout.get_regular_members().len() } else { 0 };
    status.unverified_holder_count = (unverified_count + damage.count_reported_fragments_max(map)) as u32;
    status.rebuild_obstacle = damage.describe_obstacle();
    drop(damage);

    let domain_member_count = placement.count_members_per_domain(group);
    let damaged_deferred_count = count_damaged_stripes(context, &led_group, &placement, &mut status)?;
    context
        .read_group(group, |view| {
            (status.last_epoch, status.has_witness) = (view.last_epoch, view.has_witness);
            status.unverified_holder_count += view.witness_count;
            status.last_lost_container = view.last_lost_container;
            let policy = led_group.update_policy(&placement, view);
            for (container, list @ &HolderList { ref holders, parity_count, stripe_count }) in
                view.index.iter_holder_lists()
            {
                status.holders.extend(holders.iter());
                if layout.members.len() <= parity_count.into() {
                    status.rebuild_obstacle = Some(format!("{parity_count} parities need more servers than are up"));
                }
                record_redundancy(&mut status, &placement, (container, holders, parity_count), &[], stripe_count);
                if count_unreadable_fragments(map, holders, &[]) > 0 && !has_failed_holder(map, holders, &[]) {
                    status.deferred_stripe_count += stripe_count;
                }
                if is_misplaced(&placement, group, policy, holders) {
                    status.misplaced_stripe_count += stripe_count;
                    if is_concentrated(&placement, domain_member_count, list) {
                        status.concentrated_stripe_count += stripe_count;
                    }
                }
            }
            for container in view.index.list_containers() {
                let retention = catalog.containers.get(&container).map(|record| &record.retention);
                let usage = view.index.get_usage(container, retention);
                if catalog.is_deleted(container) {
                    status.pending_delete_count += usage.stripe_count.max(1);
                } else {
                    status.containers.push(usage);
                }
            }
        })
        .ok()?;
    status.deferred_stripe_count = status.deferred_stripe_count.saturating_sub(damaged_deferred_count);
    // A member on which the index names no fragment can lack none.
    status.unverified_holder_count +=
        unverified.iter().flatten().filter(|holder| status.holders.contains(&holder.server)).count() as u32;
    status.holders.extend(&layout.replicas);
    status.pending_delete_count += context.deletes.get_pending_count(group);
    if status.has_unreadable_stripes {
        let absent: Vec<_> =
            status.holders.iter().filter(|&&holder| !is_reachable(map, holder)).map(|holder| holder.0).collect();
        status.rebuild_obstacle = Some(format!(
            "stripes lack more fragments than they have parities; their absent holders are servers {absent:?}"
        ));
    }
    Some(status)
}

/// Counts the stripes that are degraded only by damage records. The holder lists account for the others.
/// Returns the count of the damaged stripes that those lists show as deferred.
fn count_damaged_stripes(
    context: &Context,
    group: &LedGroup,
    placement: &Placement,
    status: &mut GroupStatus,
) -> Option<u64> {
    let (mut after, mut all_damaged_holders, mut damaged_deferred_count) = (None, BTreeSet::new(), 0);
    loop {
        let page = group.damage.lock().list_damaged_stripes(after);
        let Some((last_key, _)) = page.last() else { return Some(damaged_deferred_count) };
        after = Some(*last_key);
        let count_page = |view: LeaderView<'_>| {
            for ((container, stripe), damaged_holders) in &page {
                let Some(stripe) = view.index.get_stripe(*container, *stripe) else { continue };
                let is_uncounted = count_unreadable_fragments(placement.get_map(), &stripe.holders, &[]) == 0;
                let stripes = (*container, &stripe.holders[..], stripe.shape.parity_count);
                record_redundancy(status, placement, stripes, damaged_holders, u64::from(is_uncounted));
                if !is_uncounted && !has_failed_holder(placement.get_map(), &stripe.holders, &[]) {
                    damaged_deferred_count += 1;
                }
                all_damaged_holders.extend(
                    damaged_holders.iter().copied().filter(|&holder| is_reachable(placement.get_map(), holder)),
                );
            }
            status.damaged_holder_count = all_damaged_holders.len() as u32;
        };
        context.read_group(group.id, count_page).ok()?;
    }
}

fn record_redundancy(
    status: &mut GroupStatus,
    placement: &Placement,
    (container, holders, parity_count): (ContainerId, &[ServerId], u8),
    damaged_holders: &[ServerId],
    stripe_count: u64,
) {
    let map = placement.get_map();
    let unreadable_count = count_unreadable_fragments(map, holders, damaged_holders);
    let is_reliable = |&holder: &ServerId| is_readable(map, holder, damaged_holders) && !map.may_stop(holder);
    let reliable_holders = holders.iter().copied().filter(is_reliable);
    let server_count = parity_count.saturating_sub((holders.len() - reliable_holders.clone().count()) as u8);
    let domain_count = placement.count_tolerated_domain_failures(reliable_holders, server_count.into()) as u8;
    let tolerance = status.tolerances.entry(container).or_insert(StripeTolerance { server_count, domain_count });
    tolerance.server_count = tolerance.server_count.min(server_count);
    tolerance.domain_count = tolerance.domain_count.min(domain_count);
    status.has_unreadable_stripes |= unreadable_count > parity_count.into();
    if unreadable_count > 0 {
        status.degraded_stripe_count += stripe_count;
        status.missing_fragment_count_max = status.missing_fragment_count_max.max(unreadable_count as u8);
    }
}
