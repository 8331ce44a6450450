//! The first spares of each group, chosen by load. See `journal/balanced-spares.md`.
//!
//! They do not depend on the servers' states, so a further failure or a return changes no other replacement.

use epochstore_protocol::ServerId;
use smallvec::SmallVec;

use crate::domains::FaultDomains;
use crate::initial::Ring;

/// A fault domain whose failure the pool tolerates has at most this many members in a group.
const SPARE_COUNT_MAX: usize = epochstore_protocol::PARITY_FRAGMENT_COUNT;

pub(crate) type SpareList = SmallVec<[ServerId; SPARE_COUNT_MAX]>;

/// Gives each group the initial servers that are a spare of the fewest groups, among those whose fault domain has room.
pub(crate) fn choose_first_spares(
    ring: &Ring,
    domains: &FaultDomains,
    group_count: usize,
    server_count: usize,
) -> Vec<SpareList> {
    let (mut rows, mut spares) = (ring.compute_members(group_count), vec![SpareList::new(); group_count]);
    let (mut loads, mut total_load) = (vec![0; server_count], 0);
    let get_domain_index = |server: ServerId| domains.get_domain(server).0 as usize;
    let domain_count = (0..server_count).filter(|&index| get_domain_index(ServerId(index as u32)) == index).count();
    // Every process computes this for each degraded map, so a full fault domain is rejected in constant time.
    let mut member_counts = vec![0_u8; server_count];
    for group in (0..SPARE_COUNT_MAX).flat_map(|_| 0..group_count) {
        let (row, mut best) = (&mut rows[group], None::<(usize, ServerId)>);
        if row.len() >= domain_count * ring.get_domain_member_count_max() {
            continue;
        }
        member_counts.fill(0);
        row.iter().for_each(|&member| member_counts[get_domain_index(member)] += 1);
        for server in ring.iter_spares(group) {
            let load = loads[server.0 as usize];
            if best.is_none_or(|(best_load, _)| load < best_load)
                && usize::from(member_counts[get_domain_index(server)]) < ring.get_domain_member_count_max()
                && !row.contains(&server)
            {
                best = Some((load, server));
                if load <= total_load / server_count {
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
