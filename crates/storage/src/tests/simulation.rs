//! A disk with a volatile write cache: at a power loss, each sector that was not synchronized is kept or lost.

use std::fs::{File, OpenOptions};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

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
}

/// The simulated state of one disk. The default passes everything through.
#[derive(Default)]
pub struct DiskSimulation {
    /// How many more writes and `fdatasync` calls succeed.
    pub remaining_operation_count: Option<u64>,
    /// Whether files can no longer be allocated.
    pub is_full: bool,
    /// The blocks of a file whose reads fail, and their error.
    pub read_error: Option<(FileId, Range<u64>, Errno)>,
    pub failed_read_count: u64,
    unsynced_writes: Vec<UnsyncedWrite>,
}

impl DiskSimulation {
    /// Returns whether writes are being recorded, or fails once the operations are used up.
    fn count_operation(&mut self) -> io::Result<bool> {
        let Some(remaining_count) = &mut self.remaining_operation_count else { return Ok(false) };
        *remaining_count = remaining_count.checked_sub(1).ok_or(Errno::IO)?;
        Ok(true)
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

    pub fn record_write(&self, path: PathBuf, offset: u64, slices: &[IoSlice<'_>]) -> io::Result<()> {
        let mut simulation = self.simulation.lock();
        if simulation.count_operation()? {
            let mut previous_bytes = vec![0; slices.iter().map(|slice| slice.len()).sum()];
            File::open(&path)?.read_exact_at(&mut previous_bytes, offset)?;
            simulation.unsynced_writes.push(UnsyncedWrite { path, offset, previous_bytes });
        }
        Ok(())
    }

    pub fn record_sync(&self, path: &Path) -> io::Result<()> {
        let mut simulation = self.simulation.lock();
        simulation.count_operation()?;
        simulation.unsynced_writes.retain(|write| write.path != path);
        Ok(())
    }
}
