//! Asks the groups' leaders which of a container's objects they know to be unreadable.

use std::collections::BTreeSet;

use epochstore_protocol::{Epoch, GroupId, GroupReply, GroupRequest, MapVersion, ObjectId, UnreadableSearch};

use crate::support::{reject_reply, run_requests};
use crate::{Container, Error, Result, RetryTimer};

impl Container {
    /// Returns for each of the ascending `epochs` the objects, those of arrays included, that have bytes in a stripe with
    /// too few fragments. [`Epoch::MAX`] stands for the latest state. It reads no data, so it finds only the failures and
    /// the corruption that the pool knows of. After a restart or a failover, it waits until the leaders have compared
    /// their indexes with the servers on which the result depends.
    pub async fn find_unreadable_objects(&self, epochs: &[Epoch]) -> Result<Vec<BTreeSet<ObjectId>>> {
        self.find_unreadable_objects_since(epochs, MapVersion(0)).await
    }

    /// Like [`Self::find_unreadable_objects`] for data that was stored under the map `trusted_version` or later. It does
    /// not wait for a new leader to compare the servers that have run since then.
    pub async fn find_unreadable_objects_since(
        &self,
        epochs: &[Epoch],
        trusted_version: MapVersion,
    ) -> Result<Vec<BTreeSet<ObjectId>>> {
        if !epochs.is_sorted() {
            return Err(Error::InvalidArgument(format!("epochs must ascend, got {epochs:?}")));
        }
        let get_map_version = || self.get_session().get_placement().get_map().version;
        let groups = self.get_pool().list_groups();
        let search_groups =
            || run_requests(groups.iter().map(|&group| self.search_group(group, epochs, trusted_version)).collect());
        let (map_version, mut results) = (get_map_version(), search_groups().await?);
        if get_map_version() > map_version {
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

    async fn search_group(
        &self,
        group: GroupId,
        epochs: &[Epoch],
        trusted_version: MapVersion,
    ) -> Result<BTreeSet<(ObjectId, u32, u32)>> {
        let (mut all_objects, mut cursor) = (BTreeSet::new(), None);
        let (mut timer, mut last_compared_count) = (RetryTimer::for_session(self.get_session()), None);
        loop {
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
