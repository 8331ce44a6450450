//! Changes a group's layout for its slow servers. See `journal/slow-members.md`.

use std::borrow::Cow;

use epochstore_protocol::{
    Generation, INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, PARITY_COUNT_MIN, PoolMap, ServerId, ServerState, StripeId,
};

use crate::domains::FaultDomains;
use crate::layout::{GroupLayout, Substitution};

/// With fewer, the busiest substitute of a small pool gets several times its share of a slow server's fragments.
const SUBSTITUTE_COUNT_MAX: usize = MEMBER_COUNT_MAX;

fn get_state(map: &PoolMap, server: ServerId) -> ServerState {
    map.servers[server.0 as usize].state
}

/// Returns the index replicas among `ranked`, the members in order of preference. A slow server is one only if the
/// group would otherwise have too few. A slow or returning server leads only if all are.
pub(crate) fn choose_replicas(map: &PoolMap, mut ranked: Vec<ServerId>) -> Vec<ServerId> {
    ranked.sort_by_key(|&server| get_state(map, server) == ServerState::Slow);
    ranked.truncate(INDEX_REPLICA_COUNT);
    ranked.sort_by_key(|&server| get_state(map, server).avoids_leadership());
    ranked
}

/// Appends the first of `spares` to the members, if the state of a regular member calls for substitutes. Removes the
/// members that are stopped for maintenance, whose new fragments then go to the substitutes too.
pub(crate) fn add_substitutes(
    layout: &mut GroupLayout,
    map: &PoolMap,
    domains: &FaultDomains,
    spares: impl Iterator<Item = ServerId>,
) {
    let (members, is_up) = (&mut layout.members, |server: &ServerId| get_state(map, *server).is_up());
    if members.iter().all(|member| is_up(member) && !get_state(map, *member).has_substitutes()) {
        return;
    }
    let (slot_count, regular_member_count) = (members.len(), members.iter().copied().filter(is_up).count());
    let domain_holder_count_max = members.iter().map(|&member| domains.count_in_domain(members, member)).max();
    // The list does not depend on which servers are slow or stopped for maintenance, so neither ends another's membership.
    for spare in spares.filter(|&spare| map.keeps_slots(spare)) {
        if members.len() == slot_count + SUBSTITUTE_COUNT_MAX {
            break;
        } else if !members.contains(&spare) {
            members.push(spare);
        }
    }
    let member_domains = members.iter().map(|&member| (member, domains.get_domain(member))).collect();
    members.retain(is_up);
    let regular_members = members[..regular_member_count].iter().copied();
    let mut substitution = Substitution {
        regular_member_count,
        avoided_members: members.iter().copied().filter(|&member| map.is_slow(member)).collect(),
        substituted_members: regular_members.filter(|&member| get_state(map, member).has_substitutes()).collect(),
        domains: member_domains,
        domain_holder_count_max: domain_holder_count_max.unwrap_or(1),
        stripe_width_max: slot_count,
    };
    layout.substitution = Some(substitution.clone());
    // Every order of the candidates fills each fault domain equally far, so one stripe shows the width of all.
    let stripe = StripeId { generation: Generation(0), client: 0, sequence: 0 };
    substitution.stripe_width_max = layout.choose_holders(stripe, slot_count).count();
    layout.substitution = Some(substitution);
    if let Cow::Owned(adapted) = layout.adapt_to_parity_count(PARITY_COUNT_MIN as u8) {
        *layout = adapted;
    }
}
