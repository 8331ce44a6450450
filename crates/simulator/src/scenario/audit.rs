//! Checks of the stored state, which no client could make: they see every index and every disk at once.

use std::time::Duration;

use epochstore_group::LeaderView;
use epochstore_index::StripeCursor;
use epochstore_maintenance::{RepairPlan, plan_repair};
use epochstore_placement::SubstitutePolicy;
use epochstore_protocol::{
    ContainerId, CopyId, FragmentId, GroupId, Query, QueryResult, ServerId, StripeLocation, StripeScope,
};

use super::data::get_marker_key;
use super::world::World;
use crate::{CONTAINER, Cluster};

/// How far epochs and expiry fences may be ahead of the true time, if no fault skews the pool time itself.
const TIME_LEAD_MAX: Duration = Duration::from_secs(5);

/// Returns all stripes of a group with their containers, those of intents included.
fn list_stripes(view: LeaderView<'_>) -> Vec<(ContainerId, StripeLocation)> {
    let mut stripes = Vec::new();
    for container in view.index.list_containers() {
        let mut cursor = Some(StripeCursor::default());
        while let Some(start) = cursor {
            let page = view.index.list_stripes(container, start, 1024, |_| true);
            stripes.extend(page.stripes.into_iter().map(|stripe| (container, stripe)));
            cursor = page.cursor;
        }
    }
    stripes
}

/// Returns the count of the group's stripes whose repair under the newest map satisfies `is_counted`.
pub(super) fn count_repairs(world: &World, group: GroupId, is_counted: impl Fn(&RepairPlan) -> bool) -> usize {
    let cluster = world.read_cluster();
    let stripes = cluster.get_recorded_view(group).map(list_stripes).unwrap_or_default();
    stripes
        .iter()
        .map(|(_, stripe)| plan_repair(&cluster.placement, group, SubstitutePolicy::Keep, stripe, &[]))
        .filter(is_counted)
        .count()
}

/// Returns the group's stripes that have a fragment on a substitute which a regular member could take.
pub(super) fn list_stripes_on_substitutes(world: &World, group: GroupId) -> Vec<StripeLocation> {
    let cluster = world.read_cluster();
    let stripes = cluster.get_recorded_view(group).map(list_stripes).unwrap_or_default();
    let plan_under = |policy, stripe: &_| plan_repair(&cluster.placement, group, policy, stripe, &[]);
    let is_listed =
        |stripe: &_| plan_under(SubstitutePolicy::Vacate, stripe) != plan_under(SubstitutePolicy::Keep, stripe);
    stripes.into_iter().map(|(_, stripe)| stripe).filter(is_listed).collect()
}

/// Checks that no group stores data of the container `name`.
pub(super) fn verify_empty(world: &World, name: &str) -> Result<(), String> {
    let cluster = world.read_cluster();
    let is_named = |container| cluster.get_pool().get_catalog().containers[&container].name == name;
    let mut stripes =
        cluster.list_groups().into_iter().filter_map(|group| cluster.get_view(group)).flat_map(list_stripes);
    match stripes.find(|(container, _)| is_named(*container)) {
        Some((_, stripe)) => Err(format!("container {name:?} keeps {stripe:?} after the deletion of all its data")),
        None => Ok(()),
    }
}

/// Checks that every referenced copy is on its holder's disk, unless `may_be_lost` and a disk fault has removed it.
fn verify_copies(world: &World, group: GroupId, view: LeaderView<'_>, may_be_lost: bool) -> Result<(), String> {
    for (container, stripe) in list_stripes(view) {
        let scope = StripeScope { container, group };
        for (index, &holder) in (0..).zip(&stripe.holders) {
            let (store, fragment) = (world.get_store(holder), FragmentId { stripe: stripe.id, index });
            if store.get_bytes(scope, fragment).is_none() && !(may_be_lost && store.is_lost(scope, fragment)) {
                return Err(format!("I2, I8: server {holder} lacks {fragment:?}, which group {group} references"));
            }
        }
    }
    Ok(())
}

/// Checks what must hold at any time.
pub(super) fn verify_durability(world: &World) -> Result<(), String> {
    let cluster = world.get_cluster();
    cluster.list_groups().into_iter().try_for_each(|group| {
        cluster.get_recorded_view(group).map_or(Ok(()), |view| verify_copies(world, group, view, true))
    })
}

fn get_served_view(cluster: &Cluster, group: GroupId) -> Result<LeaderView<'_>, String> {
    cluster
        .get_view(group)
        .filter(|view| view.are_members_current && !view.has_witness)
        .ok_or(format!("group {group} is not served"))
}

/// Checks an idle pool without faults: every group serves, with full redundancy on its members and no pending work.
pub(super) fn verify_convergence(world: &World) -> Result<(), String> {
    let cluster = world.get_cluster();
    for group in cluster.list_groups() {
        let view = get_served_view(&cluster, group)?;
        verify_copies(world, group, view, false).map_err(|message| format!("after rebuild: {message}"))?;
        let highest_time = view.last_epoch.to_unix_time().max(view.expiry_fence.to_unix_time());
        if !world.parameters.has_clock_skew && highest_time > cluster.get_unix_time() + TIME_LEAD_MAX {
            return Err(format!("a wrong wall clock has moved group {group} to time {highest_time:?}"));
        }
        let is_misplaced = |(_, stripe): &(_, _)| {
            plan_repair(&cluster.placement, group, SubstitutePolicy::Keep, stripe, &[]) != RepairPlan::Healthy
        };
        if let Some(stripe) = list_stripes(view).into_iter().find(is_misplaced) {
            return Err(format!("{stripe:?} is not on the members of group {group}"));
        }
        for container in view.index.list_containers() {
            let record = cluster.get_pool().get_catalog().containers.get(&container);
            let retention = &record.ok_or(format!("group {group} keeps the deleted container {container}"))?.retention;
            let usage = view.index.get_usage(container, Some(retention));
            if view.index.has_rewrite_work(container) {
                return Err(format!("group {group} is idle with stripes to rewrite: {usage:?}"));
            }
            if usage.pending_aggregation_epoch.is_some() {
                return Err(format!("group {group} is idle with aggregation work: {usage:?}, {retention:?}"));
            }
        }
        let history = world.history.borrow();
        let mut ids = history.iter_writes().flat_map(|(_, record)| &record.commit_ids);
        if let Some(id) = ids.find(|id| view.index.get_intent(**id).is_some()) {
            return Err(format!("group {group} is idle with intent {id}"));
        }
    }
    cluster.assert_no_obsolete_replicas();
    Ok(())
}

/// Returns an unreferenced copy on a running server, if there is one.
pub(super) fn find_garbage(world: &World) -> Option<(ServerId, CopyId)> {
    let cluster = world.get_cluster();
    let mut holders = cluster.servers.iter().filter_map(|server| Some(server.instance?.server));
    holders.find_map(|holder| {
        let store = world.get_store(holder);
        store.list_scopes().into_iter().find_map(|scope| {
            let index = cluster.get_view(scope.group)?.index;
            let mut copies = store.list_copies(scope).into_iter();
            copies
                .find(|copy| !index.is_copy_referenced(scope.container, copy.fragment, holder))
                .map(|copy| (holder, copy))
        })
    })
}

/// Explains why a pool does not become idle.
pub(super) fn describe_pending_work(world: &World) -> String {
    let (convergence, garbage) = (verify_convergence(world), find_garbage(world));
    let cluster = world.get_cluster();
    let servers =
        cluster.servers.iter().filter_map(|server| Some((server.instance?, server.host.as_ref()?.get_deadline()?)));
    format!("convergence={convergence:?}, garbage={garbage:?}, deadlines={:?}", servers.collect::<Vec<_>>())
}

/// Checks the clients' history, with the epochs that the markers of the writes have in the converged indexes.
pub(super) fn verify_history(world: &World) -> Result<(), String> {
    let cluster = world.get_cluster();
    world.history.borrow().verify_operations(|group, write, id| {
        let view = cluster.get_view(group).expect("a converged group is served");
        let query = Query::Values(vec![get_marker_key(write, id.sequence)]);
        match view.index.run_query(CONTAINER, &query, view.last_epoch) {
            Ok(QueryResult::Values { values, .. }) => values[0].as_ref().map(|marker| marker.epoch),
            result => panic!("the marker of write {write} in group {group} read as {result:?}"),
        }
    })
}
