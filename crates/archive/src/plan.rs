//! Divides the loads of an archive's records among its files. Every part builds the same plan, so none is stored.

use std::ops::Range;
use std::sync::Arc;

use epochstore_protocol::{Result, encode};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, stream};
use sha2::{Digest, Sha256};

use crate::part::choose_file_count;
use crate::pipeline::RecordLoad;
use crate::{ArchiveId, Pipeline, Record, RecordStream};

/// What a record of unknown size counts as, in the count of files and in the progress.
const UNSIZED_RECORD_BYTES: u64 = 4 << 10;

/// The loads of consecutive records.
pub type Loads = Box<dyn Iterator<Item = BoxFuture<'static, Result<Record>>> + Send>;

/// Records of about one size. Their loads exist only while they run.
pub struct PlanItem {
    /// The count of records.
    pub record_count: u64,
    /// Their total size. If it is unknown, every file gets an equal count of them.
    pub byte_count: Option<u64>,
    /// What one record and its load take.
    pub memory_bytes: u64,
    /// Returns the loads of the records with these indexes.
    pub build_loads: Box<dyn Fn(Range<u64>) -> Loads + Send + Sync>,
}

/// The records of each file.
pub struct Plan {
    /// Each after its offset in their concatenation.
    sized_items: Vec<(u64, Arc<PlanItem>)>,
    unsized_items: Vec<Arc<PlanItem>>,
    sized_bytes: u64,
    file_count: u32,
}

/// Returns `value * numerator / denominator`, rounded up.
fn scale_value(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator)).div_ceil(denominator.into()) as u64
}

impl PlanItem {
    /// Returns the item of a record that is in memory.
    pub fn from_record(record: Record) -> Self {
        let byte_count = Some((record.key.len() + record.count_payload_bytes()) as u64);
        let build_loads = move |_| -> Loads { Box::new(std::iter::once(ready(Ok(record.clone())).boxed())) };
        Self { record_count: 1, byte_count, memory_bytes: 0, build_loads: Box::new(build_loads) }
    }

    fn estimate_bytes(&self) -> u64 {
        self.byte_count.unwrap_or(self.record_count * UNSIZED_RECORD_BYTES).max(1)
    }

    /// Returns the bytes before record `index`.
    fn locate_record(&self, index: u64) -> u64 {
        scale_value(self.estimate_bytes(), index, self.record_count)
    }
}

impl Plan {
    /// Cuts the concatenation of `items` into files of equal size.
    pub fn new(items: Vec<PlanItem>) -> Self {
        let (mut sized_items, mut unsized_items, mut sized_bytes, mut total_bytes) = (Vec::new(), Vec::new(), 0, 0);
        for item in items.into_iter().filter(|item| item.record_count > 0).map(Arc::new) {
            total_bytes += item.estimate_bytes();
            if item.byte_count.is_some() {
                sized_items.push((sized_bytes, item.clone()));
                sized_bytes += item.estimate_bytes();
            } else {
                unsized_items.push(item);
            }
        }
        Self { sized_items, unsized_items, sized_bytes, file_count: choose_file_count(total_bytes) }
    }

    /// Returns the count of files, which is at least 1.
    pub fn get_file_count(&self) -> u32 {
        self.file_count
    }

    /// Returns an id that depends on `source`, which identifies the immutable contents, and on their division.
    pub fn compute_id(&self, source: &[u8]) -> ArchiveId {
        let mut digest = Sha256::new_with_prefix(encode(&(source, self.file_count)));
        for item in self.sized_items.iter().map(|(_, item)| item).chain(&self.unsized_items) {
            digest.update(encode(&(item.record_count, item.byte_count)));
        }
        ArchiveId(*digest.finalize().first_chunk().expect("a digest is longer than an id"))
    }

    /// Returns the approximate size of a file's records.
    pub fn count_file_bytes(&self, file: u32) -> u64 {
        let selected = self.select_records(file).into_iter();
        selected.map(|(item, records)| item.locate_record(records.end) - item.locate_record(records.start)).sum()
    }

    /// Starts the loads of a file's records.
    pub fn load_file(&self, file: u32, pipeline: &Pipeline) -> RecordStream {
        pipeline.load_records(stream::iter(self.select_records(file).into_iter().flat_map(|(item, records)| {
            (item.build_loads)(records.clone()).zip(records).map(move |(future, index)| {
                let progress_bytes = item.locate_record(index + 1) - item.locate_record(index);
                Ok(RecordLoad { memory_bytes: item.memory_bytes, progress_bytes, future })
            })
        })))
    }

    fn select_records(&self, file: u32) -> Vec<(Arc<PlanItem>, Range<u64>)> {
        let divide_count = |count| [file, file + 1].map(|file| scale_value(count, file.into(), self.file_count.into()));
        let [start, end] = divide_count(self.sized_bytes);
        let first_index = self.sized_items.partition_point(|(offset, _)| *offset <= start).saturating_sub(1);
        let sized = self.sized_items[first_index..].iter().take_while(|(offset, _)| *offset < end);
        let sized = sized.map(|(offset, item)| {
            let byte_count = item.estimate_bytes();
            let find_record =
                |bound: u64| scale_value(item.record_count, bound.saturating_sub(*offset).min(byte_count), byte_count);
            (item, [start, end].map(find_record))
        });
        let selected = sized.chain(self.unsized_items.iter().map(|item| (item, divide_count(item.record_count))));
        selected
            .filter(|(_, [start, end])| start < end)
            .map(|(item, [start, end])| (item.clone(), start..end))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_record_is_in_one_file_and_the_files_are_equal() {
        let sizes = [(1, Some(0)), (0, Some(0)), (5000, Some(20 << 30)), (7, None), (3, Some(2)), (9, Some(33 << 20))];
        let build_item = |(record_count, byte_count)| PlanItem {
            record_count,
            byte_count,
            memory_bytes: 0,
            build_loads: Box::new(|_| Box::new(std::iter::empty())),
        };
        let plan = Plan::new(sizes.map(build_item).into());
        let selected = Vec::from_iter((0..plan.file_count).flat_map(|file| plan.select_records(file)));
        for size in sizes {
            let ranges = selected.iter().filter(|(item, _)| (item.record_count, item.byte_count) == size);
            assert!(ranges.flat_map(|(_, records)| records.clone()).eq(0..size.0), "{size:?}");
        }
        let mean_bytes = plan.sized_bytes / u64::from(plan.file_count);
        assert!((0..plan.file_count).all(|file| plan.count_file_bytes(file).abs_diff(mean_bytes) < 5 << 20));
    }
}
