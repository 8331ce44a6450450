//! Checks that fragments leave substitutes when a regular member can take back its share.
//!
//! Writers and repairs may put fragments on substitutes at any time, so the check changes the slots of an idle pool.

use epochstore_placement::Placement;
use epochstore_pool::MembershipChange;
use epochstore_protocol::{GroupId, PoolRequest, ServerId, ServerState};
use futures::executor::LocalPool;

use super::audit::{list_stripes_on_substitutes, verify_convergence};
use super::world::World;
use super::{CONVERGENCE_TIMEOUT, table};

/// How many changes of the table follow a weight.
const TABLE_STEP_COUNT: usize = 3;

/// Returns whether a regular member of `group` is slow.
pub(super) fn has_slow_member(placement: &Placement, group: GroupId) -> bool {
    placement.get_layout(group).get_regular_members().iter().any(|&member| placement.get_map().is_slow(member))
}

/// Takes an idle pool through a reintegration of all avoided servers, an outage with a return, and a change of a weight.
pub(super) fn verify_vacating(world: &World, executor: &mut LocalPool) -> Result<(), String> {
    let (placement, groups) = (world.read_cluster().placement.clone(), world.read_cluster().list_groups());
    let Some(&group) = groups.iter().find(|&&group| !placement.get_layout(group).get_substitutes().is_empty()) else {
        return Ok(());
    };
    let draw_member = || {
        let placement = world.read_cluster().placement.clone();
        world.draw_item(placement.get_layout(group).get_regular_members()).expect("a served group has members")
    };
    if world.parameters.has_table_changes && has_slow_member(&placement, group) {
        verify_weight(world, executor, placement.get_layout(group).get_leader().expect("the group is served"))?;
    }
    verify_change(world, executor, "table: substitute vacated after a recovery", || recover_slow_servers(world))?;
    verify_change(world, executor, "table: substitute vacated after a reintegration", || {
        reintegrate_recovered_servers(world)
    })?;
    let member = draw_member();
    verify_change(world, executor, "table: substitute vacated after an outage", || {
        world.get_cluster().mark_down(&[member])
    })?;
    verify_change(world, executor, "table: substitute vacated after a return", || {
        world.get_cluster().readmit_server(member)
    })?;
    if world.parameters.has_table_changes {
        verify_weight(world, executor, draw_member())?;
    }
    Ok(())
}

fn verify_weight(world: &World, executor: &mut LocalPool, server: ServerId) -> Result<(), String> {
    table::create_table(world);
    let request = PoolRequest::SetWeight(vec![server], "0.01".parse().expect("the weight is valid"));
    world.get_cluster().call_pool(&request).expect("the server exists");
    (0..TABLE_STEP_COUNT).try_for_each(|_| {
        verify_change(world, executor, "table: substitute vacated after a weight", || table::advance_table(world))
    })
}

/// Runs `change`, after which no fragment may stay on the substitutes of the groups with a reassigned slot, if a regular
/// member could take it. Counts `event` if one has to move.
fn verify_change(
    world: &World,
    executor: &mut LocalPool,
    event: &'static str,
    change: impl FnOnce(),
) -> Result<(), String> {
    let before = world.read_cluster().placement.clone();
    change();
    let (after, mut groups) = (world.read_cluster().placement.clone(), world.read_cluster().list_groups());
    groups.retain(|&group| has_reassigned_slot(&before, &after, group));
    if groups.iter().any(|&group| !list_stripes_on_substitutes(world, group).is_empty()) {
        world.count_event(event);
    }
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    verify_convergence(world)?;
    for group in groups {
        let Some(stripe) = list_stripes_on_substitutes(world, group).pop() else { continue };
        // A known issue: a new leader vacates nothing while it or a member is avoided.
        let leader = after.get_layout(group).get_leader();
        let is_new_leader = leader != before.get_layout(group).get_leader();
        if is_new_leader && has_slow_member(&after, group) {
            world.count_event("table: substitute not vacated beside a slow member");
        } else if !is_new_leader || !leader.is_some_and(|leader| get_state(&after, leader).has_substitutes()) {
            return Err(format!("{stripe:?} stays on a substitute of group {group}, although event={event:?} was due"));
        }
    }
    Ok(())
}

/// It does not call the leader's own predicate, whose mistakes it has to detect.
fn has_reassigned_slot(before: &Placement, after: &Placement, group: GroupId) -> bool {
    let layout = after.get_layout(group);
    before.get_layout(group).get_regular_members().iter().any(|&member| {
        let states = (get_state(before, member), get_state(after, member));
        layout.get_substitutes().contains(&member) || states == (ServerState::Recovered, ServerState::Up)
    })
}

fn get_state(placement: &Placement, server: ServerId) -> ServerState {
    placement.get_map().servers[server.0 as usize].state
}

fn recover_slow_servers(world: &World) {
    let map = world.read_cluster().placement.get_map().clone();
    let instances = list_servers(world, ServerState::is_slow).into_iter().filter_map(|server| map.get_instance(server));
    let changes =
        Vec::from_iter(instances.map(|instance| MembershipChange::SetSpeed(instance, ServerState::Recovered)));
    world.get_cluster().update_pool(|pool, _| pool.change_membership(&changes));
}

fn reintegrate_recovered_servers(world: &World) {
    let servers = list_servers(world, |state| state == ServerState::Recovered);
    if !servers.is_empty() {
        world.get_cluster().call_pool(&PoolRequest::Reintegrate(servers)).expect("the servers exist");
    }
}

fn list_servers(world: &World, is_listed: impl Fn(ServerState) -> bool) -> Vec<ServerId> {
    let placement = world.read_cluster().placement.clone();
    placement.get_map().iter_servers().filter(|(_, entry)| is_listed(entry.state)).map(|(server, _)| server).collect()
}
