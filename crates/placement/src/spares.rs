//! The first spares of each group, chosen by load. See `journal/balanced-spares.md`.
//!
//! They do not depend on the servers' states, so a further failure or a return changes no other replacement.

use epochstore_protocol::ServerId;
use smallvec::SmallVec;

use crate::domains::FaultDomains;
use crate::initial::Ring;

/// A fault domain whose failure the pool tolerates has at most this many members in a group.
const SPARE_COUNT_MAX: usize = epochstore_protocol::PARITY_COUNT_MIN;

pub(crate) type SpareList = SmallVec<[ServerId; SPARE_COUNT_MAX]>;

/// Gives each group of `rows` the servers that are a spare of the fewest groups, among the candidates on `ring` whose
/// fault domain has fewer than `domain_member_count_max` members.
pub(crate) fn choose_first_spares(
    ring: &Ring,
    domains: &FaultDomains,
    mut rows: Vec<Vec<ServerId>>,
    domain_member_count_max: usize,
    is_candidate: impl Fn(ServerId) -> bool,
) -> Vec<SpareList> {
    let (group_count, server_count) = (rows.len(), domains.get_server_count());
    let mut spares = vec![SpareList::new(); group_count];
    let (mut loads, mut total_load) = (vec![0; server_count], 0);
    let get_domain_index = |server: ServerId| domains.get_domain(server).0 as usize;
    let mut candidate_domains =
        Vec::from_iter(ring.iter_spares(0).filter(|&it| is_candidate(it)).map(get_domain_index));
    let candidate_count = candidate_domains.len();
    candidate_domains.sort_unstable();
    candidate_domains.dedup();
    let domain_count = candidate_domains.len();
    // Every process computes this for each degraded map, so a full fault domain is rejected in constant time.
    let mut member_counts = vec![0_u8; server_count];
    for group in (0..SPARE_COUNT_MAX).flat_map(|_| 0..group_count) {
        let (row, mut best) = (&mut rows[group], None::<(usize, ServerId)>);
        if row.len() >= domain_count * domain_member_count_max {
            continue;
        }
        member_counts.fill(0);
        row.iter().for_each(|&member| member_counts[get_domain_index(member)] += 1);
        for server in ring.iter_spares(group).filter(|&server| is_candidate(server)) {
            let load = loads[server.0 as usize];
            if best.is_none_or(|(best_load, _)| load < best_load)
                && usize::from(member_counts[get_domain_index(server)]) < domain_member_count_max
                && !row.contains(&server)
            {
                best = Some((load, server));
                if load <= total_load / candidate_count {
                    break;
                }
            }
        }
        if let Some((_, server)) = best {
            row.push(server);
            spares[group].push(server);
            loads[server.0 as usize] += 1;
            total_load += 1;
        }
    }
    spares
}
