//! Decides what one stripe needs. Failure, return, drain, extension and damage all take this path.

use epochstore_index::HolderList;
use epochstore_placement::{FragmentState, Placement, SubstitutePolicy};
use epochstore_protocol::{
    DATA_FRAGMENT_COUNT_MAX, FragmentMove, GroupId, PoolMap, Redundancy, ServerEntry, ServerId, StripeLocation,
};

/// The work that gives a stripe full redundancy on the group's members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepairPlan {
    /// Every fragment is intact and well placed, or on a server that is stopped for maintenance.
    Healthy,
    /// Store these fragments, then log the relocations.
    Move(Vec<FragmentMove>),
    /// The stripe is wider than the group. Rewrite its live bytes into narrower stripes.
    /// The members allow this redundancy, which has the stripe's parity count.
    Rewrite(Redundancy),
    /// Too few fragments are readable, or too few members are up. Nothing can be done until servers return.
    Blocked,
}

pub(crate) fn is_reachable(map: &PoolMap, server: ServerId) -> bool {
    map.get_server(server).is_some_and(ServerEntry::is_reachable)
}

/// Returns whether `holder` is expected to supply its fragment.
pub(crate) fn is_readable(map: &PoolMap, holder: ServerId, damaged_holders: &[ServerId]) -> bool {
    is_reachable(map, holder) && !damaged_holders.contains(&holder)
}

/// Returns how many of a stripe's `holders` are unreachable or among `damaged_holders`.
pub fn count_unreadable_fragments(map: &PoolMap, holders: &[ServerId], damaged_holders: &[ServerId]) -> usize {
    holders.iter().filter(|&&holder| !is_readable(map, holder, damaged_holders)).count()
}

/// Returns whether the fragment of `holder` stays there although it is unreadable, until its maintenance window ends.
pub(crate) fn is_deferred(map: &PoolMap, holder: ServerId, damaged_holders: &[ServerId]) -> bool {
    map.is_stopped_for_maintenance(holder) && !damaged_holders.contains(&holder)
}

/// Returns whether a stripe lacks a fragment for another cause than a maintenance window.
pub(crate) fn has_failed_holder(map: &PoolMap, holders: &[ServerId], damaged_holders: &[ServerId]) -> bool {
    holders
        .iter()
        .any(|&holder| !is_readable(map, holder, damaged_holders) && !is_deferred(map, holder, damaged_holders))
}

fn get_fragment_state(map: &PoolMap, holder: ServerId, damaged_holders: &[ServerId]) -> FragmentState {
    if is_readable(map, holder, damaged_holders) {
        FragmentState::Stored
    } else if is_deferred(map, holder, damaged_holders) {
        FragmentState::Deferred
    } else {
        FragmentState::Missing
    }
}

/// Returns whether [`plan_repair`] moves a readable fragment of the stripes of `group` that have these `holders`.
pub(crate) fn is_misplaced(
    placement: &Placement,
    group: GroupId,
    policy: SubstitutePolicy,
    holders: &[ServerId],
) -> bool {
    let get_state = |index: usize| get_fragment_state(placement.get_map(), holders[index], &[]);
    placement.get_layout(group).has_misplaced_fragment(policy, holders, get_state)
}

/// Returns whether the stripes of `list` have more holders in one fault domain than the `domain_member_count` of their
/// group, whose loss they could otherwise survive.
pub(crate) fn is_concentrated(placement: &Placement, domain_member_count: usize, list: &HolderList) -> bool {
    domain_member_count <= usize::from(list.parity_count)
        && placement.count_tolerated_domain_failures(list.holders.iter().copied(), domain_member_count.max(1)) == 0
}

/// Plans the repair of a stripe of `group`. `damaged_holders` are known to have no intact copy of their fragment.
pub fn plan_repair(
    placement: &Placement,
    group: GroupId,
    policy: SubstitutePolicy,
    stripe: &StripeLocation,
    damaged_holders: &[ServerId],
) -> RepairPlan {
    let (map, parity_count) = (placement.get_map(), stripe.shape.parity_count);
    let layout = placement.get_layout(group).adapt_to_parity_count(parity_count);
    let unreadable_count = count_unreadable_fragments(map, &stripe.holders, damaged_holders);
    if unreadable_count > parity_count.into() || layout.get_stripe_width_max() <= parity_count.into() {
        return RepairPlan::Blocked;
    }
    let get_state = |index: usize| get_fragment_state(map, stripe.holders[index], damaged_holders);
    let mut moves = Vec::new();
    for (index, destination) in
        layout.plan_holders_under(policy, stripe.id, &stripe.holders, get_state).into_iter().enumerate()
    {
        let Some(destination) = destination else {
            return RepairPlan::Rewrite(
                layout.limit_redundancy(Redundancy::new(DATA_FRAGMENT_COUNT_MAX as u8, parity_count)),
            );
        };
        if destination != stripe.holders[index] || get_state(index) == FragmentState::Missing {
            moves.push(FragmentMove { index: index as u8, destination });
        }
    }
    if moves.is_empty() { RepairPlan::Healthy } else { RepairPlan::Move(moves) }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use epochstore_protocol::{
        Generation, Incarnation, MapVersion, PoolId, PoolParameters, ServerState, StripeId, StripeShape,
    };

    use super::SubstitutePolicy::Vacate;
    use super::*;

    const GROUP: GroupId = GroupId(0);

    pub(crate) fn create_placement(server_count: u32, states: &[(ServerId, ServerState)]) -> Placement {
        let create_entry = |server| ServerEntry {
            address: String::new(),
            fault_domain: String::new(),
            state: states.iter().find(|(other, _)| other.0 == server).map_or(ServerState::Up, |(_, state)| *state),
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        };
        let parameters = PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: server_count };
        let servers = (0..server_count).map(create_entry).collect();
        Placement::new(Arc::new(PoolMap { parameters, version: MapVersion(1), servers, table: None }))
    }

    pub(crate) fn create_stripe(server_count: u32, data_count: u8) -> StripeLocation {
        let id = StripeId { generation: Generation(1), client: 2, sequence: 3 };
        let shape = StripeShape { payload_bytes: 100_000, data_count, parity_count: 2 };
        let placement = create_placement(server_count, &[]);
        StripeLocation {
            id,
            shape,
            holders: placement.get_layout(GROUP).choose_holders(id, shape.get_width()).collect(),
        }
    }

    #[test]
    fn a_damaged_member_is_repaired_in_place() {
        let (placement, stripe) = (create_placement(18, &[]), create_stripe(18, 16));
        assert_eq!(plan_repair(&placement, GROUP, Vacate, &stripe, &[]), RepairPlan::Healthy);
        let expected = FragmentMove { index: 4, destination: stripe.holders[4] };
        assert_eq!(
            plan_repair(&placement, GROUP, Vacate, &stripe, &stripe.holders[4..5]),
            RepairPlan::Move(vec![expected])
        );
    }

    #[test]
    fn down_and_draining_holders_move_to_distinct_new_members() {
        for data_count in [1, 16] {
            let stripe = create_stripe(36, data_count);
            let states = [(stripe.holders[0], ServerState::Down), (stripe.holders[2], ServerState::Draining)];
            let placement = create_placement(36, &states);
            let RepairPlan::Move(moves) = plan_repair(&placement, GROUP, Vacate, &stripe, &[]) else {
                panic!("expected moves")
            };
            assert_eq!(moves.iter().map(|item| item.index).collect::<Vec<_>>(), [0, 2]);
            assert_ne!(moves[0].destination, moves[1].destination);
            for FragmentMove { destination, .. } in moves {
                assert!(placement.get_layout(GROUP).members.contains(&destination));
                assert!(!stripe.holders.contains(&destination));
            }
        }
    }

    #[test]
    fn fragments_stay_on_a_slow_holder_and_on_its_substitutes() {
        let old_stripe = create_stripe(36, 16);
        let create_placement = |state| create_placement(36, &[(old_stripe.holders[0], state)]);
        let holders = create_placement(ServerState::Slow).get_layout(GROUP).choose_holders(old_stripe.id, 18).collect();
        let new_stripe = StripeLocation { holders, ..old_stripe.clone() };
        assert!(!new_stripe.holders.contains(&old_stripe.holders[0]));
        for placement in [ServerState::Slow, ServerState::SlowBackup, ServerState::Recovered].map(create_placement) {
            for stripe in [&old_stripe, &new_stripe] {
                assert_eq!(plan_repair(&placement, GROUP, Vacate, stripe, &[]), RepairPlan::Healthy);
            }
        }
    }

    #[test]
    fn a_third_fragment_in_a_rack_is_concentrated_with_any_parity_count() {
        let mut map = PoolMap::clone(create_placement(36, &[]).get_map());
        (0..).zip(&mut map.servers).for_each(|(index, entry)| entry.fault_domain = format!("rack-{}", index / 4));
        let placement = Placement::new(Arc::new(map));
        for (holders, parity_count, domain_member_count, expected) in [
            ([0, 1, 4, 5], 2, 2, false),
            ([0, 1, 2, 4], 2, 2, true),
            ([0, 1, 2, 4], 3, 2, true),
            ([0, 1, 2, 4], 3, 3, false),
            ([0, 1, 2, 3], 2, 3, false),
        ] {
            let list = HolderList { holders: holders.map(ServerId).into(), parity_count, stripe_count: 1 };
            assert_eq!(is_concentrated(&placement, domain_member_count, &list), expected, "{list:?}");
        }
    }

    #[test]
    fn a_slow_server_gets_no_repaired_fragment() {
        for (data_count, is_rewritten) in [(4, false), (6, true)] {
            let stripe = create_stripe(8, data_count);
            let placement = create_placement(8, &[(stripe.holders[0], ServerState::Slow)]);
            match plan_repair(&placement, GROUP, Vacate, &stripe, &stripe.holders[..1]) {
                RepairPlan::Move(moves) => assert!(!is_rewritten && !stripe.holders.contains(&moves[0].destination)),
                plan => assert_eq!((is_rewritten, plan), (true, RepairPlan::Rewrite(Redundancy::new(5, 2)))),
            }
        }
    }

    #[test]
    fn a_stripe_without_a_spare_member_is_rewritten_narrower() {
        let placement = create_placement(18, &[(ServerId(1), ServerState::Down), (ServerId(2), ServerState::Excluded)]);
        let plan = plan_repair(&placement, GROUP, Vacate, &create_stripe(18, 16), &[]);
        assert_eq!(plan, RepairPlan::Rewrite(Redundancy::new(14, 2)));
    }

    #[test]
    fn three_parities_are_kept_and_block_only_at_four_losses() {
        let plan = |server_count: u32, states: &[ServerState]| {
            let stripe = create_stripe(server_count, server_count.min(18) as u8 - 2);
            let stripe =
                StripeLocation { shape: Redundancy::new(stripe.shape.data_count - 1, 3).create_shape(9), ..stripe };
            let states = Vec::from_iter(stripe.holders.iter().copied().zip(states.iter().copied()));
            plan_repair(&create_placement(server_count, &states), GROUP, Vacate, &stripe, &[])
        };
        assert!(matches!(plan(36, &[ServerState::Down; 3]), RepairPlan::Move(moves) if moves.len() == 3));
        assert_eq!(plan(36, &[ServerState::Down; 4]), RepairPlan::Blocked);
        assert_eq!(plan(18, &[ServerState::Down; 3]), RepairPlan::Rewrite(Redundancy::new(12, 3)));
        assert_eq!(plan(6, &[ServerState::Down; 3]), RepairPlan::Blocked);
        // The slow server is needed for the fourth copy.
        assert_eq!(plan(5, &[ServerState::Down, ServerState::Slow]), RepairPlan::Rewrite(Redundancy::new(1, 3)));
    }

    #[test]
    fn three_unreadable_fragments_block_the_repair_and_none_counts_twice() {
        let stripe = create_stripe(36, 16);
        let placement = create_placement(36, &[0, 1].map(|index| (stripe.holders[index], ServerState::Down)));
        assert!(matches!(plan_repair(&placement, GROUP, Vacate, &stripe, &stripe.holders[..2]), RepairPlan::Move(_)));
        assert_eq!(plan_repair(&placement, GROUP, Vacate, &stripe, &stripe.holders[2..3]), RepairPlan::Blocked);
    }
}
