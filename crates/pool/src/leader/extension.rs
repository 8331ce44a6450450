//! Refuses an extension after which the pool would no longer survive the loss of a fault domain, and the reintegration
//! of a server whose absence an extension has relied on.

use epochstore_placement::{Placement, compute_final_map, create_first_table};
use epochstore_protocol::{
    DownCounts, Error, FailureUnit, GroupId, Incarnation, NewServer, PARITY_COUNT_MIN, PoolMap, Result,
    SERVER_COUNT_MAX, SERVER_COUNT_MIN, ServerEntry, ServerId, ServerState,
};

use super::Leader;
use super::table::run_computation;
use crate::state::ServerChange;

impl Leader {
    /// Returns the change to commit instead of the request, if the servers replace others.
    pub(super) async fn check_extension(
        &self,
        additions: Vec<NewServer>,
        reintegrated: Vec<ServerId>,
    ) -> Result<Option<ServerChange>> {
        let (map, assigned_map) = (self.get_map()?, self.build_assigned_map()?);
        let verdict = run_computation(move || {
            let replaced = check_domain_tolerance(&map, &assigned_map, &additions, &reintegrated)?;
            Ok((!replaced.is_empty()).then_some(ServerChange::Replace { additions, reintegrated, replaced }))
        });
        verdict.await?
    }
}

/// Returns the `Down` servers that must be drained for the pool to keep its tolerance.
fn check_domain_tolerance(
    map: &PoolMap,
    assigned_map: &PoolMap,
    additions: &[NewServer],
    reintegrated: &[ServerId],
) -> Result<Vec<ServerId>> {
    let (mut extended_map, mut joined_domains) = (assigned_map.clone(), Vec::new());
    if map.table.is_none() {
        extended_map.change_table(&create_first_table(map))?;
    }
    let mut earlier_count = map.parameters.initial_server_count as usize;
    for index in reintegrated.iter().map(|server| server.0 as usize) {
        if let Some(entry) = extended_map.servers.get_mut(index).filter(|entry| entry.state != ServerState::Up) {
            entry.state = ServerState::Up;
            joined_domains.push(entry.fault_domain.clone());
            earlier_count = earlier_count.max(index + 1);
        }
    }
    for NewServer { address, fault_domain } in
        additions.iter().filter(|server| map.find_server(&server.address).is_none()).cloned()
    {
        joined_domains.push(fault_domain.clone());
        let (state, incarnation, changed_version) = (ServerState::Up, Incarnation::default(), map.version);
        extended_map.servers.push(ServerEntry { address, fault_domain, state, incarnation, changed_version });
    }
    // The state machine refuses too many servers.
    if extended_map.servers.len() > SERVER_COUNT_MAX
        || joined_domains.is_empty()
        || !tolerates_domain_failure(assigned_map.clone())
        || tolerates_domain_failure(extended_map.clone())
    {
        return Ok(Vec::new());
    }
    // A removal can always be undone if the pool lacked the tolerance before it, without the servers that came later.
    let earlier_servers = extended_map.servers.iter().take(earlier_count).cloned().collect();
    if !reintegrated.is_empty() && !tolerates_domain_failure(PoolMap { servers: earlier_servers, table: None, ..*map })
    {
        return Ok(Vec::new());
    }

    // A dead server of the smallest pool can be removed only together with the addition of its replacement.
    let mut replaced = Vec::new();
    for ((server, entry), extended_entry) in map.iter_servers().zip(&mut extended_map.servers) {
        if (entry.state, extended_entry.state) == (ServerState::Down, ServerState::Up)
            && !reintegrated.contains(&server)
            && let Some(index) =
                joined_domains.iter().position(|domain| !domain.is_empty() && *domain == entry.fault_domain)
        {
            joined_domains.swap_remove(index);
            extended_entry.state = ServerState::Draining;
            replaced.push(server);
        }
    }
    let assigned_count = assigned_map.servers.iter().filter(|entry| entry.state.is_up()).count();
    if assigned_count < SERVER_COUNT_MIN + replaced.len() && tolerates_domain_failure(extended_map) {
        return Ok(replaced);
    }
    Err(Error::InvalidArgument(format!(
        "the pool survives the loss of a fault domain, but with these servers a group would have more than \
         {PARITY_COUNT_MIN} members in one, or one would be about half of the pool; add servers to other or new fault \
         domains, or first drain or exclude the servers that these replace (in a pool of {SERVER_COUNT_MIN}, stop them)"
    )))
}

/// Judges the layouts that the assigned states in `map` give once all servers have started.
fn tolerates_domain_failure(mut map: PoolMap) -> bool {
    for entry in map.servers.iter_mut().filter(|entry| entry.state.is_up()) {
        entry.incarnation = Incarnation(1);
    }
    // Drained servers are about to leave.
    for entry in map.servers.iter_mut().filter(|entry| entry.state == ServerState::Draining) {
        entry.state = ServerState::Excluded;
    }
    if DownCounts::new(&map, &[]).count_allowed_failures(FailureUnit::Domain, 1) == 0 {
        return false;
    }
    let is_assigned = Vec::from_iter(map.servers.iter().map(|entry| entry.state.is_up()));
    let placement = Placement::new(compute_final_map(map, PARITY_COUNT_MIN, |server| is_assigned[server.0 as usize]));
    (0..placement.get_map().parameters.group_count).all(|group| {
        let members = placement.get_layout(GroupId(group)).get_regular_members().iter().copied();
        placement.count_tolerated_domain_failures(members, PARITY_COUNT_MIN) > 0
    })
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{MapVersion, PoolId, PoolParameters};

    use super::*;

    fn make_servers(domains: &str, prefix: &str) -> Vec<NewServer> {
        let make_server = |(index, domain): (usize, char)| NewServer {
            address: format!("{prefix}:{index}"),
            fault_domain: domain.into(),
        };
        domains.char_indices().map(make_server).collect()
    }

    fn build_map(domains: &str) -> PoolMap {
        let servers = make_servers(domains, "old").into_iter().map(|NewServer { address, fault_domain }| ServerEntry {
            address,
            fault_domain,
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        });
        let parameters =
            PoolParameters { pool: PoolId(1), group_count: 18, initial_server_count: domains.len() as u32 };
        PoolMap { servers: servers.collect(), ..PoolMap::new(parameters) }
    }

    #[test]
    fn only_an_extension_that_ends_the_tolerance_is_refused() {
        for (domains, added_domains, is_allowed) in [
            ("abcdefghi", "aa", false),
            ("abcdefghi", "ab", true),
            ("abcdefghi", "jjj", false),
            ("abcdefghiabcdefghi", "aaa", true),
            ("abcdefghiabcdefghi", "aaaaaaaaaa", true),
            ("abcdefghiabcdefghi", "aaaaaaaaaaa", false),
            ("aaabbb", "aa", true),
        ] {
            let map = build_map(domains);
            let verdict = check_domain_tolerance(&map, &map, &make_servers(added_domains, "new"), &[]);
            assert_eq!(verdict.ok(), is_allowed.then(Vec::new), "{domains} {added_domains}");
        }
    }

    #[test]
    fn extension_of_the_smallest_pool_drains_the_down_server_that_it_replaces() {
        let assigned_map = build_map("aabbc");
        let mut map = assigned_map.clone();
        map.servers[1].state = ServerState::Down;
        for (added_domains, expected) in [("a", Some(vec![ServerId(1)])), ("c", Some(vec![])), ("b", None)] {
            let verdict = check_domain_tolerance(&map, &assigned_map, &make_servers(added_domains, "new"), &[]);
            assert_eq!(verdict.ok(), expected, "{added_domains}");
        }
    }

    #[test]
    fn reintegration_is_refused_only_after_a_replacement() {
        for (initial_server_count, is_allowed) in [(6, false), (7, true)] {
            let mut map = build_map("aabbcca");
            map.parameters.initial_server_count = initial_server_count;
            map.servers[0].state = ServerState::Excluded;
            assert_eq!(check_domain_tolerance(&map, &map, &[], &[ServerId(0)]).is_ok(), is_allowed);
        }
    }
}
