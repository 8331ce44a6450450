//! The bytes that a replay writes, and the digest by which it compares the bytes that it reads.
//!
//! Each write is a slice of one fixed pseudo-random sequence, at a position of its own. Payloads thus cost nothing to
//! generate, are incompressible, and differ for every write, and the expected bytes of a read need no storage.

use crc_fast::{CrcAlgorithm, Digest};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// Count of distinct positions. Payloads repeat only after this many rows in one container.
pub(crate) const POSITION_COUNT: u64 = 1 << 26;
/// Odd, so that multiplication permutes the positions, and near the golden ratio, so that it spreads them evenly.
const POSITION_MULTIPLIER: u64 = 41_475_559;
static ZEROS: [u8; 16_384] = [0; 16_384];

/// Fills `buffer` with the start of the sequence.
pub(crate) fn generate_sequence(buffer: &mut [u8]) {
    SmallRng::seed_from_u64(0).fill_bytes(buffer);
}

/// Returns where in the sequence the payload of a container's row number `row_number` starts.
pub(crate) fn compute_position(row_number: u64) -> u64 {
    row_number.wrapping_mul(POSITION_MULTIPLIER) % POSITION_COUNT
}

/// The CRC-64 of a read's bytes, from its written parts in ascending order. The gaps count as zeros.
pub(crate) struct ReadDigest {
    digest: Digest,
    byte_count: u64,
}

impl ReadDigest {
    pub(crate) fn new() -> Self {
        Self { digest: Digest::new(CrcAlgorithm::Crc64Nvme), byte_count: 0 }
    }

    /// Adds `bytes` at `offset` from the start of the read.
    pub(crate) fn add_bytes(&mut self, offset: u64, bytes: &[u8]) {
        while self.byte_count < offset {
            let zeros = &ZEROS[..ZEROS.len().min((offset - self.byte_count) as usize)];
            self.digest.update(zeros);
            self.byte_count += zeros.len() as u64;
        }
        self.digest.update(bytes);
        self.byte_count += bytes.len() as u64;
    }

    pub(crate) fn finish(mut self, length: u64) -> u64 {
        self.add_bytes(length, &[]);
        self.digest.finalize()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn positions_are_distinct() {
        assert_eq!((5..100_005).map(compute_position).collect::<BTreeSet<_>>().len(), 100_000);
    }

    #[test]
    fn digest_depends_on_the_bytes_and_not_on_their_segmentation() {
        let compute = |parts: &[(u64, &[u8])]| {
            let mut digest = ReadDigest::new();
            parts.iter().for_each(|(offset, bytes)| digest.add_bytes(*offset, bytes));
            digest.finish(50_000)
        };
        let expected = compute(&[(20_000, b"ab\0c")]);
        assert_eq!(compute(&[(0, &[0; 7]), (20_000, b"a"), (20_001, b"b"), (20_003, b"c")]), expected);
        assert_ne!(compute(&[(20_001, b"ab\0c")]), expected);
        assert_ne!(compute(&[(20_000, b"ab")]), expected);
    }
}
