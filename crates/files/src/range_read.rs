//! Reads of one range in several parts, which together return the range's bytes at one epoch.
//!
//! Nothing pins that epoch. If it is reclaimed, the read continues at a later one at which the returned parts are unchanged.

use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use epochstore_client::{Epoch, Error, ReadPosition};

use crate::metadata::convert_data_error;
use crate::read::RangeVersion;
use crate::{File, FileError, Result};

/// Upper bound of the buffer with which the returned parts are read again.
const COMPARISON_BYTES_MAX: u64 = 8 << 20;

/// The progress of a read in several parts.
pub struct RangeRead {
    range: Range<u64>,
    next_offset: u64,
    version: RangeVersion,
    /// The hash of the extents of `version`, unless its epoch was reclaimed before their lookup.
    extent_hash: Option<u64>,
    /// The checksum of the returned parts.
    digest: Digest,
}

impl RangeRead {
    /// Begins a read of `range` at the epoch that [`File::read_at`] would use now.
    pub async fn begin_read(file: &File, range: Range<u64>) -> Result<Self> {
        Self::begin_read_from(file, range, Epoch::ZERO).await
    }

    async fn begin_read_from(file: &File, range: Range<u64>, minimum: Epoch) -> Result<Self> {
        let version = file.find_range_version(range.start, range.end.saturating_sub(range.start), minimum).await?;
        let (data, selection) = (&file.0.data, (range.start.min(version.end)..version.end).into());
        let extent_hash = match data.hash_extents(selection, version.epoch).await {
            Err(Error::EpochReclaimed { .. }) => None,
            result => Some(result.map_err(|error| convert_data_error(data, error))?),
        };
        let digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        Ok(Self { next_offset: range.start, range, version, extent_hash, digest })
    }

    /// Returns the part of the range that has not been returned yet.
    pub fn get_remaining_range(&self) -> Range<u64> {
        self.next_offset..self.range.end
    }

    /// Like [`File::read_at`] for the next part. Fails if the epoch has been reclaimed and the returned parts have changed.
    pub async fn read_next_part(&mut self, file: &File, buffer: &mut [u8]) -> Result<usize> {
        file.check_memory(buffer.len())?;
        let (mut result, mut restart_count) = (self.try_read_part(file, buffer).await, 0);
        while let Err(FileError::Store(error @ Error::EpochReclaimed { horizon, .. })) = &result
            && ReadPosition::Latest.allows_restart(error, restart_count)
        {
            // The latest epoch of an idle group can stay below the horizon of another.
            let minimum = *horizon;
            result = match Box::pin(self.advance_epoch(file, minimum)).await {
                Ok(()) => self.try_read_part(file, buffer).await,
                Err(error) => Err(error),
            };
            restart_count += 1;
        }
        result
    }

    async fn try_read_part(&mut self, file: &File, buffer: &mut [u8]) -> Result<usize> {
        let byte_count = file.read_version_at(self.version, self.next_offset, buffer).await?;
        self.digest.update(&buffer[..byte_count]);
        self.next_offset += byte_count as u64;
        Ok(byte_count)
    }

    /// Moves to a current epoch of at least `minimum`. Fails, and changes nothing, if the returned parts differ there.
    async fn advance_epoch(&mut self, file: &File, minimum: Epoch) -> Result<()> {
        let mut later = Self::begin_read_from(file, self.range.clone(), minimum).await?;
        // This comparison needs no data, so it also ends within a history window that is shorter than the read.
        let has_same_extents = self.extent_hash.is_some() && later.extent_hash == self.extent_hash;
        if has_same_extents && later.version.end >= self.next_offset {
            self.version = later.version;
            return Ok(());
        }
        let mut buffer = Vec::new();
        while later.next_offset < self.next_offset.min(later.version.end) {
            buffer.resize((self.next_offset - later.next_offset).min(COMPARISON_BYTES_MAX) as usize, 0);
            later.try_read_part(file, &mut buffer).await?;
        }
        if later.next_offset != self.next_offset || later.digest.finalize() != self.digest.finalize() {
            let (range, byte_count) = (&self.range, self.next_offset - self.range.start);
            return Err(FileError::Store(Error::Unavailable(format!(
                "a read of range {range:?} has outlasted the history window, and its first {byte_count} bytes have changed"
            ))));
        }
        *self = later;
        Ok(())
    }
}
