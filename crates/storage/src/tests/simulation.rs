//! A disk with a volatile write cache: at a power loss, each sector that was not synchronized is kept or lost.
//!
//! An `fdatasync` covers only the writes that had ended when it started, and takes effect only when it returns.

use std::fs::{File, OpenOptions};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::MutexGuard;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::io::Errno;

use crate::disk::FileId;
use crate::faults::Faults;

const SECTOR_BYTES: usize = 512;

struct UnsyncedWrite {
    path: PathBuf,
    offset: u64,
    previous_bytes: Vec<u8>,
    sequence: u64,
    /// Whether an `fdatasync` has failed for it. As in Linux, no later one then stores it.
    is_abandoned: bool,
}

/// The simulated state of one disk. The default passes everything through.
#[derive(Default)]
pub struct DiskSimulation {
    /// How many more writes and `fdatasync` calls succeed.
    pub remaining_operation_count: Option<u64>,
    /// Whether only one operation fails after those, instead of all.
    pub is_failure_transient: bool,
    /// Draws a latency for each write and `fdatasync`, so that concurrent ones end in any order.
    pub latency_random: Option<StdRng>,
    /// Whether files can no longer be allocated.
    pub is_full: bool,
    /// The blocks of a file whose reads fail, and their error.
    pub read_error: Option<(FileId, Range<u64>, Errno)>,
    pub failed_read_count: u64,
    unsynced_writes: Vec<UnsyncedWrite>,
    write_count: u64,
}

impl DiskSimulation {
    /// Returns whether writes are being recorded, or fails once the operations are used up.
    fn count_operation(&mut self) -> io::Result<bool> {
        let Some(remaining_count) = &mut self.remaining_operation_count else { return Ok(false) };
        if *remaining_count == 0 {
            *remaining_count = if self.is_failure_transient { u64::MAX } else { 0 };
            return Err(Errno::IO.into());
        }
        *remaining_count -= 1;
        Ok(true)
    }

    /// Returns the counts of the segment files with unsynchronized batches, and of those batches.
    pub fn count_unsynced_batches(&self) -> (usize, usize) {
        let is_batch = |write: &&UnsyncedWrite| {
            let mut magic = [0; 6];
            File::open(&write.path).and_then(|file| file.read_exact_at(&mut magic, write.offset + 4)).is_ok()
                && magic == *b"EPBTCH"
        };
        let paths = Vec::from_iter(self.unsynced_writes.iter().filter(is_batch).map(|write| &write.path));
        (std::collections::BTreeSet::from_iter(&paths).len(), paths.len())
    }

    /// Undoes a random part of the unsynchronized writes. The target must have stopped.
    pub fn cut_power(self, random: &mut StdRng) {
        for write in self.unsynced_writes.into_iter().rev() {
            let Ok(file) = OpenOptions::new().write(true).open(&write.path) else { continue };
            let loss_probability = [0.0, 0.002, 0.1, 0.5, 1.0][random.random_range(0..5)];
            for (sector_index, sector) in write.previous_bytes.chunks(SECTOR_BYTES).enumerate() {
                if random.random_bool(loss_probability) {
                    file.write_all_at(sector, write.offset + (sector_index * SECTOR_BYTES) as u64).unwrap();
                }
            }
        }
    }
}

impl Faults {
    pub fn check_allocation(&self) -> io::Result<()> {
        if self.simulation.lock().is_full { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    /// Returns the part of `buffer` that precedes the unreadable blocks, or their error if it starts with one.
    pub fn limit_read<'a>(&self, file: FileId, offset: u64, buffer: &'a mut [u8]) -> io::Result<&'a mut [u8]> {
        let mut simulation = self.simulation.lock();
        match simulation.read_error.clone().filter(|(id, range, _)| *id == file && offset < range.end) {
            None => Ok(buffer),
            Some((_, range, _)) if offset < range.start => {
                let length = buffer.len().min((range.start - offset) as usize);
                Ok(&mut buffer[..length])
            }
            Some((.., errno)) => {
                simulation.failed_read_count += 1;
                Err(errno.into())
            }
        }
    }

    fn wait_for_latency(&self, factor: u64) {
        let draw_latency = |random: &mut StdRng| [0, 0, 200, 1000, 3000][random.random_range(0..5)];
        let microseconds = self.simulation.lock().latency_random.as_mut().map_or(0, draw_latency);
        std::thread::sleep(Duration::from_micros(microseconds * factor));
    }

    /// The caller must hold the result during its write, so that no `fdatasync` starts in between.
    pub fn record_write(
        &self,
        path: PathBuf,
        offset: u64,
        slices: &[IoSlice<'_>],
    ) -> io::Result<Option<MutexGuard<'_, DiskSimulation>>> {
        self.wait_for_latency(1);
        let mut simulation = self.simulation.lock();
        if !simulation.count_operation()? {
            return Ok(None);
        }
        let mut previous_bytes = vec![0; slices.iter().map(|slice| slice.len()).sum()];
        File::open(&path)?.read_exact_at(&mut previous_bytes, offset)?;
        simulation.write_count += 1;
        let sequence = simulation.write_count;
        simulation.unsynced_writes.push(UnsyncedWrite { path, offset, previous_bytes, sequence, is_abandoned: false });
        Ok(Some(simulation))
    }

    pub fn record_sync(&self, path: &Path) -> io::Result<()> {
        let last_sequence = self.simulation.lock().write_count;
        self.wait_for_latency(4);
        let is_covered =
            |write: &UnsyncedWrite| write.path == path && write.sequence <= last_sequence && !write.is_abandoned;
        let mut simulation = self.simulation.lock();
        let result = simulation.count_operation();
        match result {
            Ok(_) => simulation.unsynced_writes.retain(|write| !is_covered(write)),
            // Any other failure stands for the end of the process or of the power.
            Err(_) if !simulation.is_failure_transient => {}
            Err(_) => simulation.unsynced_writes.iter_mut().for_each(|write| write.is_abandoned |= is_covered(write)),
        }
        result.map(drop)
    }
}
