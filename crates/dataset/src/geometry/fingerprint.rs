//! An additive hash of a multiset of elements.
//!
//! An element's value is the product, over its dimensions, of `H(index + 1) - H(index)` modulo a prime, where `H` is a
//! hash function. The sum over a box therefore telescopes, and the same elements have the same sum in any form. Pieces
//! cover a variable exactly once if their sums add up to that of its shape, with an error probability of about 2^-58.
//! Element counts alone cannot tell that: an overlap would hide a gap. The function is part of the stored format.

use std::iter::Sum;
use std::ops::{Add, Mul, Sub};

use epochstore_protocol::mix_bits;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::flat_index::split_flat_index;
use super::{Hyperslab, Pattern};

const PRIME: u64 = (1 << 61) - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    pub(crate) fn compute(pattern: &Pattern, shape: &[u64]) -> Self {
        match pattern {
            Pattern::Slab(slab) => sum_hyperslab(slab),
            Pattern::Runs(list) => {
                list.iter_runs().map(|run| sum_prefix(run.get_end(), shape) - sum_prefix(run.start, shape)).sum()
            }
        }
    }

    /// Returns the fingerprint of all elements of `shape`.
    pub(crate) fn compute_whole(shape: &[u64]) -> Self {
        sum_hyperslab(&Hyperslab::select_all(shape))
    }

    /// `extents` has the start and the length in each dimension.
    pub(crate) fn compute_box(extents: &[(u64, u64)]) -> Self {
        extents
            .iter()
            .enumerate()
            .map(|(dimension, &(start, length))| sum_interval(dimension, start, start + length))
            .fold(Self(1), Mul::mul)
    }

    /// Returns the factor that makes the fingerprints of the variable `name` independent of those of others.
    pub(crate) fn compute_weight(name: &str) -> Self {
        Self::reduce(u128::from_le_bytes(Sha256::digest(name).as_chunks().0[0]))
    }

    fn reduce(value: u128) -> Self {
        let fold = |value: u128| (value & u128::from(PRIME)) + (value >> 61);
        Self(fold(fold(value)) as u64 % PRIME)
    }
}

/// Sums the indexes `start..end` of `dimension`.
fn sum_interval(dimension: usize, start: u64, end: u64) -> Fingerprint {
    let seed = (dimension as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    // The second round keeps the dimensions independent.
    let hash_index = |index: u64| Fingerprint(mix_bits(mix_bits(index.wrapping_add(seed)) ^ seed) % PRIME);
    hash_index(end) - hash_index(start)
}

fn sum_hyperslab(slab: &Hyperslab) -> Fingerprint {
    let sum_dimension = |dimension: usize| match (slab.start[dimension], slab.count[dimension], slab.step[dimension]) {
        (start, count, 1) => sum_interval(dimension, start, start + count),
        (start, count, step) => (0..count)
            .map(|ordinal| start + ordinal * step)
            .map(|index| sum_interval(dimension, index, index + 1))
            .sum(),
    };
    (0..slab.start.len()).map(sum_dimension).fold(Fingerprint(1), Mul::mul)
}

/// Sums the elements below `flat_index`.
fn sum_prefix(flat_index: u64, shape: &[u64]) -> Fingerprint {
    let (mut prefix, mut whole) = (Fingerprint(0), Fingerprint(1));
    for (dimension, &index) in split_flat_index(flat_index, shape).iter().enumerate().rev() {
        let partial_row = sum_interval(dimension, index, index.wrapping_add(1)) * prefix;
        prefix = sum_interval(dimension, 0, index) * whole + partial_row;
        whole = whole * sum_interval(dimension, 0, shape[dimension]);
    }
    prefix
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::reduce(u128::from(self.0) + u128::from(other.0))
    }
}

impl Sub for Fingerprint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + Self(PRIME - other.0 % PRIME)
    }
}

impl Mul for Fingerprint {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self::reduce(u128::from(self.0) * u128::from(other.0))
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(fingerprints: I) -> Self {
        fingerprints.fold(Self(0), Add::add)
    }
}
