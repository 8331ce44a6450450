//! The last records of a log, in memory.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::entry::LogPosition;

#[derive(Clone)]
pub(super) struct KeptRecords {
    /// The position before the first record.
    base: LogPosition,
    records: VecDeque<Bytes>,
}

impl KeptRecords {
    pub fn new(base: LogPosition) -> Self {
        Self { base, records: VecDeque::new() }
    }

    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    pub fn get_end(&self) -> LogPosition {
        LogPosition(self.base.0.saturating_add(self.records.len() as u64))
    }

    pub fn push_record(&mut self, record: Bytes) {
        self.records.push_back(record);
    }

    /// Drops the records up to and including `position`.
    pub fn drop_records(&mut self, position: LogPosition) {
        while self.base < position && self.records.pop_front().is_some() {
            self.base = self.base.get_next();
        }
    }

    /// Returns `None` if the record after `position` was dropped.
    pub fn iter_after(&self, position: LogPosition) -> Option<impl Iterator<Item = &Bytes>> {
        let skipped_count = usize::try_from(position.0.checked_sub(self.base.0)?).unwrap_or(usize::MAX);
        Some(self.records.range(skipped_count.min(self.records.len())..))
    }
}
