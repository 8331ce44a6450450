//! Distinguishes a range of bad sectors, whose fragments a scrub repairs, from a device that is largely unreadable.

use crate::buffer::IoBuffer;
use crate::disk::FileId;
use crate::format::{BLOCK_BYTES, align_down};
use crate::segments::{SegmentPin, SegmentTable};
use crate::shared::Shared;

const SAMPLE_BLOCK_COUNT: u64 = 64;
/// A device with more unreadable blocks in a sample counts as unreadable.
const UNREADABLE_BLOCK_COUNT_MAX: usize = 8;

impl Shared {
    /// Reads a sample of the blocks in use on the calling thread. Returns false if there are none or too many fail.
    pub fn is_sample_readable(&self) -> bool {
        let blocks = choose_blocks(&self.inventory.lock().segments);
        let mut buffer = IoBuffer::new(BLOCK_BYTES);
        let mut unreadable_blocks = blocks.iter().filter(|(pin, offset)| {
            let file = self.disk.open_for_reading(FileId::Segment(pin.get_slot()));
            file.and_then(|file| self.disk.read_blocks(&file, *offset, &mut buffer)).is_err()
        });
        !blocks.is_empty() && unreadable_blocks.nth(UNREADABLE_BLOCK_COUNT_MAX).is_none()
    }
}

/// Returns evenly spaced blocks below each segment's `live_bytes`. Later ones may be unwritten, and need no device read.
fn choose_blocks(segments: &SegmentTable) -> Vec<(SegmentPin, u64)> {
    let stride_bytes =
        segments.used.values().map(|segment| segment.live_bytes).sum::<u64>().div_ceil(SAMPLE_BLOCK_COUNT);
    let (mut blocks, mut offset) = (Vec::new(), stride_bytes / 2);
    for segment in segments.used.values() {
        while offset < segment.live_bytes {
            blocks.push((segment.pin.clone(), align_down(offset as usize) as u64));
            offset += stride_bytes;
        }
        offset -= segment.live_bytes;
    }
    blocks
}
