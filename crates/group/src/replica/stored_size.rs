//! Decides when a replica replaces its stored image and log with a new image.
//!
//! That is due once the log has grown, or the index has shrunk, by a fixed share. Images therefore cost a constant per
//! logged or deleted byte. The shares are smaller while the host is short of a resource.

use epochstore_protocol::RetentionPressure;

/// Under retention pressure, `checkpoint_log_bytes_min` is divided by this.
const PRESSURE_MINIMUM_DIVISOR: usize = 16;
/// An archive is neither encoded nor decoded, so it counts for this much less than the rest of an image. That bounds
/// the log which a restart replays to an eighth of the archive.
const ARCHIVE_COST_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct StoredSize {
    image_bytes: usize,
    /// The part of `image_bytes` that archives take.
    archive_bytes: usize,
    log_bytes: usize,
    /// The highest memory size of the index since the image.
    index_bytes_max: usize,
}

impl StoredSize {
    pub fn new(image_bytes: usize, archive_bytes: usize, index_bytes: usize) -> Self {
        Self { image_bytes, archive_bytes: archive_bytes.min(image_bytes), log_bytes: 0, index_bytes_max: index_bytes }
    }

    pub fn add_record(&mut self, record_bytes: usize, index_bytes: usize) {
        self.log_bytes += record_bytes;
        self.index_bytes_max = self.index_bytes_max.max(index_bytes);
    }

    pub fn get_total_bytes(&self) -> usize {
        self.image_bytes + self.log_bytes
    }

    pub fn is_image_due(
        &self,
        index_bytes: usize,
        change_bytes_min: usize,
        retention_pressure: RetentionPressure,
    ) -> bool {
        let divisor = if retention_pressure == RetentionPressure::None { 1 } else { PRESSURE_MINIMUM_DIVISOR };
        let change_bytes_min = change_bytes_min / divisor;
        let cost_bytes = self.image_bytes - self.archive_bytes + self.archive_bytes / ARCHIVE_COST_DIVISOR;
        let (log_bytes_max, deleted_bytes_max) = match retention_pressure {
            RetentionPressure::Severe => (cost_bytes / 2, self.index_bytes_max / 8),
            _ => (2 * cost_bytes, self.index_bytes_max / 2),
        };
        self.log_bytes > log_bytes_max.max(change_bytes_min)
            || self.index_bytes_max.saturating_sub(index_bytes) > deleted_bytes_max.max(change_bytes_min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_is_due_after_growth_or_deletion_and_earlier_under_pressure() {
        let list_decisions = |log_bytes, index_bytes| {
            let mut size = StoredSize::new(2500, 1600, 4000);
            size.add_record(log_bytes, index_bytes);
            [RetentionPressure::None, RetentionPressure::Severe]
                .map(|retention_pressure| size.is_image_due(index_bytes, 160, retention_pressure))
        };
        assert_eq!(list_decisions(500, 3500), [false, false]);
        assert_eq!(list_decisions(501, 4000), [false, true]);
        assert_eq!(list_decisions(2001, 4000), [true, true]);
        assert_eq!(list_decisions(1, 3499), [false, true]);
        assert_eq!(list_decisions(1, 1999), [true, true]);
    }
}
