//! The decomposition of a variable into one block per rank, and the values of its elements.

use epochstore_client::Selection;
use serde::{Deserialize, Serialize};

/// Cuts each dimension of `shape` into `counts` nearly equal intervals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockGrid {
    pub(crate) shape: Vec<u64>,
    pub(crate) counts: Vec<u64>,
}

impl BlockGrid {
    /// Factors `rank_count` as evenly as possible, like `MPI_Dims_create`.
    pub(crate) fn new(shape: &[u64], rank_count: u32) -> Self {
        let (mut counts, mut remaining) = (Vec::new(), u64::from(rank_count));
        for dimension_count in (1..=shape.len() as u32).rev() {
            let is_suitable =
                |count: &u64| remaining % count == 0 && count.saturating_pow(dimension_count) >= remaining;
            let count = (1..=remaining).find(is_suitable).unwrap_or(remaining);
            counts.push(count);
            remaining /= count;
        }
        Self { shape: shape.to_vec(), counts }
    }

    pub(crate) fn get_rank_count(&self) -> u64 {
        self.counts.iter().product()
    }

    /// Ranks are numbered in row-major order.
    pub(crate) fn get_block(&self, mut rank: u64) -> Selection {
        let mut block = Selection::new(&self.shape, &self.shape);
        for (dimension, (length, count)) in self.shape.iter().zip(&self.counts).enumerate().rev() {
            let index = rank % count;
            block.start[dimension] = index * length / count;
            block.count[dimension] = (index + 1) * length / count - block.start[dimension];
            rank /= count;
        }
        block
    }

    /// Returns the row-major values of a block. Each is a hash of its index in the variable and of `seed`.
    pub(crate) fn generate_values(&self, block: &Selection, seed: u64) -> Vec<u32> {
        let last = self.shape.len() - 1;
        let mut row_starts = vec![0];
        for dimension in 0..last {
            let indexes = block.start[dimension]..block.start[dimension] + block.count[dimension];
            let extend = |outer: u64| indexes.clone().map(move |index| (outer + index) * self.shape[dimension + 1]);
            row_starts = row_starts.into_iter().flat_map(extend).collect();
        }
        let mut values = Vec::with_capacity(block.get_element_count() as usize);
        for first in row_starts.into_iter().map(|row_start| row_start + block.start[last]) {
            values.extend((first..first + block.count[last]).map(|index| hash_index(index ^ seed)));
        }
        values
    }
}

fn hash_index(index: u64) -> u32 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = index.wrapping_mul(MULTIPLIER);
    ((product ^ product >> 32).wrapping_mul(MULTIPLIER) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_partition_the_values_of_the_variable() {
        assert_eq!(BlockGrid::new(&[1000; 3], 8000).counts, [20, 20, 20]);
        let grid = BlockGrid::new(&[7, 5, 9], 12);
        let mut actual: Vec<_> = (0..12).flat_map(|rank| grid.generate_values(&grid.get_block(rank), 1)).collect();
        let mut expected: Vec<_> = (0..7 * 5 * 9).map(|index| hash_index(index ^ 1)).collect();
        actual.sort_unstable();
        expected.sort_unstable();
        assert_eq!(actual, expected);
    }
}
