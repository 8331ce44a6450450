//! Refuses an extension after which the pool would no longer survive the loss of a fault domain.
//!
//! The leader decides before the log, because the logs of earlier releases may contain such extensions.

use std::sync::Arc;

use epochstore_placement::Placement;
use epochstore_protocol::{
    Error, GroupId, Incarnation, NewServer, PARITY_FRAGMENT_COUNT, PoolMap, Result, SERVER_COUNT_MAX, SERVER_COUNT_MIN,
    ServerEntry, ServerState,
};

use super::Leader;

impl Leader {
    pub(super) async fn check_extension(&self, servers: Vec<NewServer>) -> Result<()> {
        let map = self.read_latest_map().await?;
        // The layouts of a large extension take longer to compute than this thread may leave probes unanswered.
        let verdict = tokio::task::spawn_blocking(move || check_domain_tolerance(&map, servers)).await;
        verdict.map_err(|error| Error::Unavailable(format!("the extension was not checked: {error}")))?
    }
}

fn check_domain_tolerance(map: &PoolMap, servers: Vec<NewServer>) -> Result<()> {
    let additions = servers.into_iter().filter(|server| map.find_server(&server.address).is_none());
    let mut extended_map = map.clone();
    // A dead server of the smallest pool can be excluded only after its replacement has been added.
    if map.servers.iter().filter(|entry| entry.state.is_up()).count() < SERVER_COUNT_MIN {
        let dead_servers =
            extended_map.servers.iter_mut().filter(|entry| entry.state == ServerState::Down && entry.has_started());
        dead_servers.for_each(|entry| entry.state = ServerState::Excluded);
    }
    extended_map.servers.extend(additions.map(|NewServer { address, fault_domain }| ServerEntry {
        address,
        fault_domain,
        state: ServerState::Down,
        incarnation: Incarnation::default(),
        changed_version: map.version,
    }));
    // The state machine refuses too many servers.
    if extended_map.servers.len() > SERVER_COUNT_MAX
        || !tolerates_domain_failure(map.clone())
        || tolerates_domain_failure(extended_map)
    {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "the pool survives the loss of a fault domain, but after this extension a group would have more than \
         {PARITY_FRAGMENT_COUNT} members in one; add the servers to other or new fault domains, or first drain or exclude the \
         servers that they replace (in a pool of {SERVER_COUNT_MIN}, stop them)"
    )))
}

/// Judges the layouts that `map` has once all its `Down` servers run.
fn tolerates_domain_failure(mut map: PoolMap) -> bool {
    for entry in map.servers.iter_mut().filter(|entry| entry.state == ServerState::Down || entry.state.is_up()) {
        (entry.state, entry.incarnation) = (ServerState::Up, Incarnation(1));
    }
    let placement = Placement::new(Arc::new(map));
    (0..placement.get_map().parameters.group_count).all(|group| {
        let members = placement.get_layout(GroupId(group)).members.iter().copied();
        placement.count_tolerated_domain_failures(members, PARITY_FRAGMENT_COUNT) > 0
    })
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{MapVersion, PoolId, PoolParameters};

    use super::*;

    #[test]
    fn only_an_extension_that_ends_the_tolerance_is_refused() {
        for (domains, added_domains, is_allowed) in [
            ("abcdefghi", "aa", false),
            ("abcdefghi", "ab", true),
            ("abcdefghi", "jjj", false),
            ("abcdefghiabcdefghi", "aaa", true),
            ("aaabbb", "aa", true),
        ] {
            let servers = domains.char_indices().map(|(index, domain)| ServerEntry {
                address: format!("old:{index}"),
                fault_domain: domain.into(),
                state: ServerState::Up,
                incarnation: Incarnation(1),
                changed_version: MapVersion(1),
            });
            let parameters =
                PoolParameters { pool: PoolId(1), group_count: 18, initial_server_count: domains.len() as u32 };
            let map = PoolMap { servers: servers.collect(), ..PoolMap::new(parameters) };
            let additions = added_domains
                .char_indices()
                .map(|(index, domain)| NewServer { address: format!("new:{index}"), fault_domain: domain.into() });
            assert_eq!(
                check_domain_tolerance(&map, additions.collect()).is_ok(),
                is_allowed,
                "{domains} {added_domains}"
            );
        }
    }
}
