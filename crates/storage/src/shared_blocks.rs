//! Blocks that a file shares with a copy, as after `cp -a` on XFS. An overwrite of one needs a new block.

use std::fs::File;
use std::ops::Range;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

const EXTENT_COUNT_MAX: usize = 32;
const FS_IOC_FIEMAP: Opcode = opcode::read_write::<[u64; 4]>(b'f', 11);
const FIEMAP_EXTENT_SHARED: u32 = 0x2000;

/// `struct fiemap`.
#[repr(C)]
#[derive(Default)]
struct ExtentMap {
    start: u64,
    length: u64,
    flags: u32,
    mapped_count: u32,
    extent_count: u32,
    reserved: u32,
    extents: [Extent; EXTENT_COUNT_MAX],
}

/// `struct fiemap_extent`.
#[repr(C)]
#[derive(Default)]
struct Extent {
    offset: u64,
    physical_offset: u64,
    length: u64,
    reserved_words: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

/// Replaces the shared blocks in `range`. Returns false if the file system has no room for that.
///
/// Only shared extents are passed to `fallocate`, because a full XFS refuses it for any other too.
pub fn unshare_blocks(file: &File, mut range: Range<u64>) -> bool {
    while !range.is_empty() {
        let (start, length, extent_count) = (range.start, range.end - range.start, EXTENT_COUNT_MAX as u32);
        let mut map = ExtentMap { start, length, extent_count, ..ExtentMap::default() };
        // SAFETY: the request takes a `struct fiemap`, and writes at most `extent_count` extents behind it.
        let result = unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut map)) };
        // A file system that cannot list extents shares none. The next write reports a failed device.
        if result.is_err() || map.mapped_count == 0 {
            break;
        }
        for extent in map.extents.iter().take(map.mapped_count as usize) {
            let (start, end) = (extent.offset.max(range.start), (extent.offset + extent.length).min(range.end));
            let unshare = || fallocate(file, FallocateFlags::UNSHARE_RANGE, start, end.saturating_sub(start));
            if extent.flags & FIEMAP_EXTENT_SHARED != 0
                && matches!(retry_on_intr(unshare), Err(Errno::NOSPC | Errno::DQUOT))
            {
                return false;
            }
            range.start = end.max(range.start + 1);
        }
    }
    true
}
