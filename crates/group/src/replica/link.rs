//! Links: a surviving replica continues its stored log under the next configuration, instead of receiving an image.
//!
//! The logs of one configuration are prefixes of one sequence, so the survivors first exchange the few records in which
//! they differ. Each then appends a marker. Until its next record, which proves that the new configuration was recorded,
//! the log also remains that of the predecessor, which a competing failover may need.

use std::collections::VecDeque;

use bytes::Bytes;
use epochstore_protocol::{GroupConfiguration, Result, ServerInstance, Threshold, define_threshold};

use super::{Replica, encode_marker};
use crate::HostOptions;
use crate::context::Context;
use crate::entry::{Entry, LogPosition, split_record};
use crate::message::LogTail;
use crate::state::FreedStripes;

/// Bounds of the records that a replica keeps for other survivors. Logs differ only in uncommitted records, of which
/// there are normally at most 16. After a larger difference, the failover installs images.
const RECENT_RECORD_COUNT_MAX: Threshold<usize> = define_threshold!(32, 1..=4);
const RECENT_BYTES_MAX: Threshold<usize> = define_threshold!(4 << 20, 256..=4096);

#[derive(Default)]
pub(super) struct RecentRecords {
    records: VecDeque<(LogPosition, Bytes)>,
    byte_count: usize,
}

impl Replica {
    /// Returns whether a link costs less than an image.
    pub fn is_large(&self, options: &HostOptions) -> bool {
        self.stored_size.get_total_bytes() >= options.link_bytes_min
    }

    /// Returns whether this replica has the whole log, equally in memory and on disk, and `own_instance` received it.
    pub fn is_linkable(&self, own_instance: ServerInstance) -> bool {
        !self.is_witness() && !self.has_dropped_records && self.configuration.replicas.contains(&own_instance)
    }

    /// Keeps the record that was applied last.
    pub(super) fn keep_record(&mut self, record: &Bytes, options: &HostOptions) {
        if self.is_witness() || !self.is_large(options) {
            return;
        }
        let RecentRecords { records, byte_count } = &mut self.recent_records;
        records.push_back((self.state.position, record.clone()));
        *byte_count += record.len();
        while RECENT_RECORD_COUNT_MAX.is_exceeded_by(records.len()) || RECENT_BYTES_MAX.is_exceeded_by(*byte_count) {
            *byte_count -= records.pop_front().map_or(0, |(_, record)| record.len());
        }
    }

    /// Takes over the next uncommitted record of a leader that steps down. It is already written, so a replica that may
    /// be linked has to apply it.
    pub fn add_uncommitted_record(&mut self, record: &Bytes, entries: Vec<Entry>, options: &HostOptions) {
        if !self.is_large(options) {
            self.has_dropped_records = true;
            return;
        }
        self.state.position = self.state.position.get_next();
        for entry in entries {
            self.state.apply_entry(entry, options, &mut FreedStripes::default());
        }
        self.keep_record(record, options);
    }

    /// Returns the end of the log with its records after `position`, or `None` if it has not kept them all.
    pub fn get_tail(&self, position: LogPosition) -> Option<LogTail> {
        let later = self.recent_records.records.iter().filter(|(kept_position, _)| *kept_position > position);
        let (end, records): (_, Vec<_>) = (self.state.position, later.map(|(_, record)| record.clone()).collect());
        (records.len() as u64 == end.0.saturating_sub(position.0)).then_some(LogTail { end, records })
    }

    /// Appends the records that another replica of this configuration has beyond this one. After an error the replica
    /// must be discarded.
    pub fn extend_log(&mut self, records: Vec<Bytes>, context: &mut Context) -> Result<()> {
        for record in records {
            if split_record(&record)?.0 == self.state.position.get_next() {
                context.count_rare_event("log extended from another survivor");
                self.append_record(record, context)?;
            }
        }
        Ok(())
    }

    /// Makes this log the start of that of `configuration`. It counts as durable again once the marker is.
    pub fn link_configuration(&mut self, configuration: GroupConfiguration, context: &mut Context) {
        let marker = encode_marker(self.state.position, &Entry::Link(configuration.clone()));
        self.set_linked_configuration(configuration);
        (self.durable_position, self.probe_round) = (None, 0);
        self.reordered_records.clear();
        self.write_record(marker, self.state.position, context);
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
}
