//! The substitutes of a group. See `journal/standing-substitutes.md`.

use std::borrow::Cow;

use epochstore_protocol::{Generation, GroupId, MEMBER_COUNT_MAX, PARITY_COUNT_MIN, PoolMap, ServerId, StripeId};
use smallvec::SmallVec;

use crate::domain_tolerance::{has_joined, is_removed};
use crate::domains::FaultDomains;
use crate::initial::choose_coprime_step;
use crate::layout::{GroupLayout, HolderList, Substitution};

/// With fewer, the busiest substitute of a small pool gets several times its share of a slow server's fragments.
const SUBSTITUTE_COUNT_MAX: usize = MEMBER_COUNT_MAX;
/// With this many substitutes in fault domains that have room, a group needs none in the full ones.
const SUFFICIENT_SUBSTITUTE_COUNT: usize = SUBSTITUTE_COUNT_MAX / 2;
/// Bounds the cost of a layout.
const CANDIDATE_COUNT_MAX: usize = 4 * SUBSTITUTE_COUNT_MAX;

/// The servers in the order in which they become substitutes: one of each fault domain in turn.
#[derive(Debug)]
pub(crate) struct SubstituteOrder {
    /// The servers of each fault domain, from `domain_starts[i]` to `domain_starts[i + 1]`.
    servers: Vec<ServerId>,
    domain_starts: Vec<usize>,
    domain_size_max: usize,
    domain_step: usize,
}

impl SubstituteOrder {
    pub(crate) fn new(domains: &FaultDomains) -> Self {
        let mut servers = Vec::from_iter((0..domains.get_server_count() as u32).map(ServerId));
        servers.sort_by_key(|&server| domains.get_domain(server));
        let (mut domain_starts, mut domain_size_max) = (vec![0], 0);
        for domain in servers.chunk_by(|&a, &b| domains.get_domain(a) == domains.get_domain(b)) {
            domain_starts.push(domain_starts[domain_starts.len() - 1] + domain.len());
            domain_size_max = domain_size_max.max(domain.len());
        }
        let domain_step = choose_coprime_step(domain_starts.len() - 1);
        Self { servers, domain_starts, domain_size_max, domain_step }
    }

    /// Iterates over all servers. A smaller fault domain skips turns, so that its servers are not chosen more often.
    pub(crate) fn iter_servers(&self, group: GroupId) -> impl Iterator<Item = ServerId> {
        let (group, domain_count) = (usize::from(group.0), self.domain_starts.len() - 1);
        (0..self.domain_size_max).flat_map(move |round| {
            (0..domain_count).filter_map(move |step_count| {
                let domain = (group + step_count * self.domain_step) % domain_count;
                let servers = &self.servers[self.domain_starts[domain]..self.domain_starts[domain + 1]];
                servers.get((group + group / domain_count + round) % self.domain_size_max).copied()
            })
        })
    }
}

/// Chooses the substitutes of a group with the members `row` among the first of `spares`, from the fault domains that
/// have the fewest members. No failure, return or change of speed changes the result.
pub(crate) fn choose_substitutes(
    map: &PoolMap,
    domains: &FaultDomains,
    row: &[ServerId],
    spares: impl Iterator<Item = ServerId>,
) -> HolderList {
    let server_count = domains.get_server_count();
    let (mut is_listed, mut domain_counts) = (vec![false; server_count], vec![0_u8; server_count]);
    let mut list_server = |server: ServerId| {
        let count = &mut domain_counts[domains.get_domain(server).0 as usize];
        (!std::mem::replace(&mut is_listed[server.0 as usize], true)).then(|| {
            *count += 1;
            *count
        })
    };
    let limit = row.iter().filter_map(|&member| list_server(member)).max().unwrap_or(1);
    let candidates = spares.filter(|&spare| has_joined(map, spare) && !is_removed(map, spare));
    let candidates = candidates.filter_map(|spare| Some((list_server(spare)?.saturating_sub(limit), spare)));
    let mut candidates = SmallVec::<[_; CANDIDATE_COUNT_MAX]>::from_iter(candidates.take(CANDIDATE_COUNT_MAX));
    if candidates.iter().filter(|(excess, _)| *excess == 0).count() >= SUFFICIENT_SUBSTITUTE_COUNT {
        candidates.retain(|(excess, _)| *excess == 0);
    }
    candidates.sort_by_key(|(excess, _)| *excess);
    candidates.into_iter().take(SUBSTITUTE_COUNT_MAX).map(|(_, server)| server).collect()
}

/// Returns the `members` that get no fragment in place of another member, because they would soon be full.
pub(crate) fn list_light_members(members: &[ServerId], regular_members: &[ServerId], map: &PoolMap) -> Vec<ServerId> {
    let get_weight = |server| u64::from(map.get_weight(server).get_hundredths());
    let total_weight: u64 = regular_members.iter().copied().map(get_weight).sum();
    let is_light = |&member: &ServerId| 2 * get_weight(member) * (regular_members.len() as u64) < total_weight;
    members.iter().copied().filter(is_light).collect()
}

/// Appends `substitutes` to the members. Removes the members that are stopped for maintenance, whose new fragments then
/// go to the substitutes too.
pub(crate) fn add_substitutes(
    layout: &mut GroupLayout,
    map: &PoolMap,
    domains: &FaultDomains,
    mut substitutes: HolderList,
    spares: impl Iterator<Item = ServerId>,
) {
    let get_state = |server: ServerId| map.servers[server.0 as usize].state;
    let (members, is_up) = (&mut layout.members, |server: &ServerId| get_state(*server).is_up());
    substitutes.retain(|server| is_up(server) && !members.contains(server));
    let is_substituted = |member: &ServerId| !is_up(member) || get_state(*member).has_substitutes();
    let substituted_members = Vec::from_iter(members.iter().copied().filter(is_substituted));
    let has_substituted_member = !substituted_members.is_empty();
    if substitutes.is_empty() && !has_substituted_member {
        return;
    }
    let (slot_count, regular_member_count) = (members.len(), members.iter().copied().filter(is_up).count());
    let domain_holder_count_max = domains.count_in_largest_domain(members).max(1);
    // Releases up to 0.6.0 used these substitutes. They keep their fragments, but get no new ones.
    for spare in spares.filter(|&spare| map.keeps_slots(spare)) {
        if !has_substituted_member || members.len() == slot_count + SUBSTITUTE_COUNT_MAX {
            break;
        } else if !members.contains(&spare) {
            members.push(spare);
        }
    }
    let unlisted = HolderList::from_iter(substitutes.iter().copied().filter(|it| !members[slot_count..].contains(it)));
    members.extend_from_slice(&unlisted);
    members.retain(is_up);
    let light_substitutes = list_light_members(&substitutes, &members[..regular_member_count], map);
    substitutes.retain(|substitute| !light_substitutes.contains(substitute));
    layout.substitution = Some(Substitution {
        regular_member_count,
        substitutes: substitutes.to_vec(),
        avoided_members: members.iter().copied().filter(|&member| map.is_slow(member)).collect(),
        substituted_members,
        domain_holder_count_max,
        stripe_width_max: slot_count,
    });
    if !has_substituted_member {
        return;
    }
    // Every order of the candidates fills each fault domain equally far, so one stripe shows the width of all.
    let stripe = StripeId { generation: Generation(0), client: 0, sequence: 0 };
    let stripe_width_max = layout.choose_holders(stripe, slot_count).count();
    layout.substitution.iter_mut().for_each(|substitution| substitution.stripe_width_max = stripe_width_max);
    if let Cow::Owned(adapted) = layout.adapt_to_parity_count(PARITY_COUNT_MIN as u8) {
        *layout = adapted;
    }
}
