//! Asks the groups' leaders which of a container's objects they know to be unreadable.

use std::collections::BTreeSet;

use epochstore_protocol::{Epoch, GroupId, GroupReply, GroupRequest, ObjectId, UnreadableSearch};

use crate::support::{reject_reply, run_requests};
use crate::{Container, Error, Result};

impl Container {
    /// Returns for each of the ascending `epochs` the objects, those of arrays included, that have bytes in a stripe with
    /// too few fragments. [`Epoch::MAX`] stands for the latest state. It reads no data, so it finds only the failures and
    /// the corruption that the pool knows of.
    pub async fn find_unreadable_objects(&self, epochs: &[Epoch]) -> Result<Vec<BTreeSet<ObjectId>>> {
        if !epochs.is_sorted() {
            return Err(Error::InvalidArgument(format!("epochs must ascend, got {epochs:?}")));
        }
        let get_map_version = || self.get_session().get_placement().get_map().version;
        let groups = self.get_pool().list_groups();
        let search_groups = || run_requests(groups.iter().map(|&group| self.search_group(group, epochs)).collect());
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

    async fn search_group(&self, group: GroupId, epochs: &[Epoch]) -> Result<BTreeSet<(ObjectId, u32, u32)>> {
        let (mut all_objects, mut cursor) = (BTreeSet::new(), None);
        loop {
            let search = UnreadableSearch { container: self.get_id(), epochs: epochs.to_vec(), cursor };
            cursor = match self.get_session().call_group(group, GroupRequest::FindUnreadable(search)).await? {
                GroupReply::Unreadable { objects, cursor } => {
                    all_objects.extend(objects);
                    cursor
                }
                other => return Err(reject_reply(other)),
            };
            if cursor.is_none() {
                return Ok(all_objects);
            }
        }
    }
}
