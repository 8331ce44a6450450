//! Origins: the state of a provisional configuration on the replicas of its predecessor.
//!
//! After two failures, only the two linked replicas have the state until the backfill. If both are lost, the logs of the
//! failed ones supply it, and a witness continues them. Such a log can end with records that neither survivor had received.
//! The leader had sent those, so it is among the failed ones, and its images have no uncommitted state. Its stored log can
//! therefore be replayed up to the link.

use bytes::Bytes;
use epochstore_index::GroupIndex;
use epochstore_protocol::{ConfigurationId, GroupConfiguration, Result, Rope};

use super::{Replica, split_image};
use crate::HostOptions;
use crate::context::Context;
use crate::entry::{LogPosition, Origin, split_record};
use crate::state::GroupState;

impl Replica {
    /// Returns the origin of a link of this log, and the records between its ends, unless some of them are no longer kept.
    pub fn describe_origin(&self, predecessor: &GroupConfiguration) -> Option<(Origin, Vec<Bytes>)> {
        let (start, end) = (self.committed_position.min(self.state.position), self.state.position);
        let servers = Vec::from_iter(predecessor.replicas.iter().map(|replica| replica.server)).try_into().ok()?;
        Some((Origin { configuration: predecessor.id, servers, start, end }, self.get_tail(start)?.records))
    }

    /// Returns an image of `configuration` with a state between the ends of its `origin`, if this log has one.
    pub fn get_origin_image(
        &mut self,
        configuration: ConfigurationId,
        origin: &Origin,
        context: &mut Context,
    ) -> Option<&Rope> {
        if !self.sealed_images.contains_key(&configuration) {
            let state = if self.state.position <= origin.end {
                self.state.clone()
            } else {
                let state = self.replay_stored_log(origin.end, &context.options).ok()??;
                context.count_rare_event("origin replayed up to the link");
                state
            };
            if self.is_witness() || !(origin.start..=origin.end).contains(&state.position) {
                return None;
            }
            let image =
                Self::new(GroupConfiguration { id: configuration, replicas: Vec::new() }, state).encode_image(&[]);
            self.sealed_images.insert(configuration, image);
        }
        self.sealed_images.get(&configuration)
    }

    /// Returns the state without the stored records beyond `end`. That fails if the image's own state is beyond it.
    fn replay_stored_log(&self, end: LogPosition, options: &HostOptions) -> Result<Option<GroupState>> {
        let Some(stored) = &self.stored_log else { return Ok(None) };
        let ((configuration, state, records), index) = split_image(stored.checkpoint.clone().into())?;
        if state.position > end {
            return Ok(None);
        }
        let mut replica = Self::new(configuration, GroupState { index: GroupIndex::decode(index)?, ..state });
        for record in records.iter().chain(&stored.records) {
            if split_record(record)?.0 > end {
                break;
            }
            replica.apply_stored_record(record, options)?;
        }
        Ok((!replica.is_witness()).then_some(replica.state))
    }
}
