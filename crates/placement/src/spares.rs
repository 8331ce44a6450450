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
    for group in (0..SPARE_COUNT_MAX).flat_map(|_| 0..group_count) {
        let (row, mut best) = (&mut rows[group], None::<(usize, ServerId)>);
        for server in ring.iter_spares(group) {
            let load = loads[server.0 as usize];
            if best.is_none_or(|(best_load, _)| load < best_load)
                && !row.contains(&server)
                && domains.count_in_domain(row, server) < ring.get_domain_member_count_max()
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
