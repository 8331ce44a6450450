//! Asks the groups' leaders which of a container's objects they know to be unreadable.

use std::collections::BTreeSet;

use epochstore_protocol::{Epoch, GroupId, GroupReply, GroupRequest, MapVersion, ObjectId, PoolMap, UnreadableSearch};

use crate::support::{reject_reply, run_requests};
use crate::{Container, Error, Result, RetryTimer};

impl Container {
    /// Returns for each of the ascending `epochs` the objects, those of arrays included, that have bytes in a stripe with
    /// too few fragments. [`Epoch::MAX`] stands for the latest state. It reads no data, so it finds only the failures and
    /// the corruption that the pool knows of. After a restart or a failover, it waits until the leaders have compared
    /// their indexes with the servers on which the result depends.
    pub async fn find_unreadable_objects(&self, epochs: &[Epoch]) -> Result<Vec<BTreeSet<ObjectId>>> {
        self.find_unreadable_objects_since(epochs, None).await
    }

    /// Like [`Self::find_unreadable_objects`] for data that was stored under `trusted_map` or a later map. It does not wait
    /// for a new leader to compare the servers whose process has run since then.
    pub async fn find_unreadable_objects_since(
        &self,
        epochs: &[Epoch],
        trusted_map: Option<&PoolMap>,
    ) -> Result<Vec<BTreeSet<ObjectId>>> {
        if !epochs.is_sorted() {
            return Err(Error::InvalidArgument(format!("epochs must ascend, got {epochs:?}")));
        }
        let groups = self.get_pool().list_groups();
        let search_groups =
            || run_requests(groups.iter().map(|&group| self.search_group(group, epochs, trusted_map)).collect());
        let (placement, mut results) = (self.get_session().get_placement(), search_groups().await?);
        if self.has_failure_since(placement.get_map()) {
            // Some leaders may have answered before they learned of a failure that another one knew of.
            results = search_groups().await?;
        }
        let mut objects_by_epoch = vec![BTreeSet::new(); epochs.len()];
        for (object, start, end) in results.into_iter().flatten() {
            let sets = objects_by_epoch.get_mut(start as usize..end as usize);
            sets.ok_or_else(|| reject_reply(start..end))?.iter_mut().for_each(|objects| _ = objects.insert(object));
        }
        Ok(objects_by_epoch)
    }

    /// Returns whether the cached map shows that a server has become unreachable or has restarted since `earlier_map`.
    pub fn has_failure_since(&self, earlier_map: &PoolMap) -> bool {
        has_new_failure(earlier_map, self.get_session().get_placement().get_map())
    }

    async fn search_group(
        &self,
        group: GroupId,
        epochs: &[Epoch],
        trusted_map: Option<&PoolMap>,
    ) -> Result<BTreeSet<(ObjectId, u32, u32)>> {
        let (mut all_objects, mut cursor) = (BTreeSet::new(), None);
        let (mut timer, mut last_compared_count) = (RetryTimer::for_session(self.get_session()), None);
        loop {
            let trusted_version = trusted_map.map_or(MapVersion(0), |trusted_map| {
                compute_trusted_version(trusted_map, self.get_session().get_placement().get_map())
            });
            let search = UnreadableSearch {
                container: self.get_id(),
                epochs: epochs.to_vec(),
                trusted_version,
                cursor: cursor.clone(),
            };
            cursor = match self.get_session().call_group(group, GroupRequest::FindUnreadable(search)).await? {
                GroupReply::Unreadable { objects, cursor } => {
                    all_objects.extend(objects);
                    cursor
                }
                GroupReply::VerificationPending { compared_stripe_count } => {
                    // The comparison of a large index can take longer than the timeout.
                    if last_compared_count.replace(compared_stripe_count) != Some(compared_stripe_count) {
                        timer = RetryTimer::for_session(self.get_session());
                    }
                    if timer.wait_for_retry().await {
                        continue;
                    }
                    return Err(Error::Unavailable(format!(
                        "group {group} is still verifying its servers' fragments after a restart or a failover; run \
                         `epochstore wait`, and repeat the call"
                    )));
                }
                other => return Err(reject_reply(other)),
            };
            if cursor.is_none() {
                return Ok(all_objects);
            }
        }
    }
}

/// Returns the highest [`UnreadableSearch::trusted_version`] that covers no server which has started since `trusted_map`.
/// A server that was only marked slow or down meanwhile still has the fragments for which it gave receipts.
fn compute_trusted_version(trusted_map: &PoolMap, map: &PoolMap) -> MapVersion {
    let started = map.iter_servers().filter(|&(server, entry)| {
        trusted_map.get_server(server).is_none_or(|earlier| earlier.incarnation != entry.incarnation)
    });
    started.map(|(_, entry)| MapVersion(entry.changed_version.0.saturating_sub(1))).fold(map.version, Ord::min)
}

fn has_new_failure(earlier_map: &PoolMap, map: &PoolMap) -> bool {
    earlier_map.servers.iter().zip(&map.servers).any(|(earlier, entry)| {
        earlier.incarnation != entry.incarnation
            || (!entry.is_reachable() && earlier.changed_version != entry.changed_version)
    })
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, PoolId, PoolParameters, ServerEntry, ServerState};

    use super::*;

    /// Each server has a state, an incarnation and a `changed_version`.
    fn build_map(version: u32, servers: &[(ServerState, u32, u32)]) -> PoolMap {
        let mut map = PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 2 });
        map.version = MapVersion(version.into());
        map.servers = Vec::from_iter(servers.iter().map(|&(state, incarnation, changed_version)| ServerEntry {
            address: String::new(),
            fault_domain: String::new(),
            state,
            incarnation: Incarnation(incarnation),
            changed_version: MapVersion(changed_version.into()),
        }));
        map
    }

    #[test]
    fn only_a_start_limits_the_trusted_version_and_only_a_failure_repeats_a_search() {
        use ServerState::{Down, Up};
        let earlier_map = build_map(5, &[(Up, 1, 1), (Down, 1, 4)]);
        let compare_map = |servers: &[_]| {
            let map = build_map(9, servers);
            (compute_trusted_version(&earlier_map, &map).0, has_new_failure(&earlier_map, &map))
        };
        assert_eq!(compare_map(&[(Up, 1, 8), (Down, 1, 4)]), (9, false));
        assert_eq!(compare_map(&[(Up, 1, 1), (Up, 1, 9)]), (9, false));
        assert_eq!(compare_map(&[(Down, 1, 8), (Down, 1, 4)]), (9, true));
        assert_eq!(compare_map(&[(Up, 1, 9), (Up, 2, 7)]), (6, true));
        assert_eq!(compare_map(&[(Up, 1, 1), (Down, 1, 4), (Up, 1, 6)]), (5, false));
    }
}
