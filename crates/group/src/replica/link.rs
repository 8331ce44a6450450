//! Links: a surviving replica continues its stored log under the next configuration, instead of receiving an image.
//!
//! The logs of one configuration are prefixes of one sequence, so the survivors first exchange the few records in which
//! they differ. Each then appends a marker. Until its next record, which proves that the new configuration was recorded,
//! the log also remains that of the predecessor, which a competing failover may need.
//!
//! While the new configuration has witnesses, the predecessor is an [`Origin`]. A linked replica then keeps every record
//! that an origin's log may lack, for the witnesses of this link and of the next.

use bytes::Bytes;
use epochstore_protocol::{ConfigurationId, GroupConfiguration, Result, Threshold, define_threshold};

use super::{Replica, encode_marker};
use crate::HostOptions;
use crate::context::Context;
use crate::entry::{Entry, LogPosition, Origin, split_record};
use crate::message::LogTail;

/// Upper bound of the records that one survivor sends to another. A survivor that lacks more becomes a witness.
const TAIL_BYTES_MAX: Threshold<usize> = define_threshold!(4 << 20, 0..=64);
/// After this many links without a complete backfill, a failover installs images.
const ORIGIN_COUNT_MAX: Threshold<usize> = define_threshold!(16, 1..=3);

impl Replica {
    /// Returns whether a link costs less than an image.
    pub fn is_large(&self, options: &HostOptions) -> bool {
        self.stored_size.get_total_bytes() >= options.link_bytes_min
    }

    /// Returns whether this replica has a state, and has not restarted unless `is_restart`.
    pub fn is_linkable(&self, is_restart: bool) -> bool {
        !self.is_witness() && (is_restart || !self.is_restart_unlogged)
    }

    pub fn is_restart_unlogged(&self) -> bool {
        self.is_restart_unlogged
    }

    /// Returns whether another link may add witnesses.
    pub fn can_add_origin(&self) -> bool {
        !ORIGIN_COUNT_MAX.is_reached_by(self.origins.len())
    }

    /// Returns the end of the log with its records after `position`, or `None` if it cannot send them all.
    pub fn get_tail(&self, position: LogPosition) -> Option<LogTail> {
        let records = Vec::from_iter(self.records.iter_after(position)?.cloned());
        let is_too_long = TAIL_BYTES_MAX.is_exceeded_by(records.iter().map(Bytes::len).sum());
        (!is_too_long).then_some(LogTail { end: self.get_end(), records })
    }

    /// Appends the records that another replica of this configuration has beyond this one. After an error the replica
    /// must be discarded.
    pub fn extend_log(&mut self, records: Vec<Bytes>, context: &mut Context) -> Result<()> {
        for record in records {
            if split_record(&record)?.0 == self.get_end().get_next() {
                context.count_rare_event("log extended from another survivor");
                self.append_record(record, context)?;
            }
        }
        Ok(())
    }

    /// Makes this log the start of that of `configuration`. It counts as durable again once the marker is.
    pub fn link_configuration(
        &mut self,
        configuration: GroupConfiguration,
        has_witness: bool,
        is_restart: bool,
        context: &mut Context,
    ) {
        let end = self.get_end();
        self.is_restart_unlogged = is_restart;
        if has_witness {
            let servers = self.configuration.replicas.iter().map(|replica| replica.server).collect();
            self.origins.push(Origin { configuration: self.configuration.id, servers, end });
        } else {
            self.origins.clear();
        }
        let marker = encode_marker(end, &Entry::Link(configuration.clone()));
        self.set_linked_configuration(configuration);
        (self.durable_position, self.probe_round) = (None, 0);
        self.reordered_records.clear();
        self.write_record(marker, end, context);
    }

    pub(super) fn set_linked_configuration(&mut self, configuration: GroupConfiguration) {
        self.forget_predecessor();
        self.predecessor = Some(std::mem::replace(&mut self.configuration, configuration).id);
    }

    /// Call it once `configuration` is known to be recorded.
    pub fn forget_predecessor(&mut self) {
        if let Some(predecessor) = self.predecessor.take() {
            self.sealed_images.remove(&predecessor);
        }
    }

    pub fn get_origins(&self) -> &[Origin] {
        &self.origins
    }

    /// Returns the lowest configuration whose logs the group may still need.
    pub fn get_first_retained_id(&self) -> ConfigurationId {
        self.origins.first().map_or(self.configuration.id, |origin| origin.configuration)
    }

    /// Call it once every replica of the configuration has the state durably.
    pub fn forget_origins(&mut self) {
        if !self.is_witness() {
            self.origins.clear();
            self.drop_committed_records();
        }
    }
}
