//! Divides a row-major array of bytes into the blocks that are compressed independently.
//!
//! Blocks are tiles, so that a reader with another decomposition decodes little beyond its own elements. Runs of whole
//! rows are the special case of a tile that is as wide as the array. `journal/stream-format.md` compares them.

use std::ops::Range;

use epochstore_client::STREAM_UNIT_BYTES;
use epochstore_codec::BLOCK_BYTES_MAX;
use serde::{Deserialize, Serialize};

/// A block has about this many times fewer planes than rows, because analysts read single levels.
const PLANE_WEIGHT: usize = 3;

/// An array of planes, rows and bytes, and the shape of its blocks. Those at the end of a dimension can be shorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockGrid {
    pub(crate) shape: [u32; 3],
    pub(crate) block_shape: [u32; 3],
}

/// The position of a block in its array. Its bytes are in row-major order.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    start: [usize; 3],
    pub(crate) shape: [usize; 3],
}

impl BlockGrid {
    /// Returns a grid of nearly equal blocks of up to `block_bytes_max`, for an array of `shape` elements.
    pub(crate) fn divide_array(shape: [usize; 3], element_bytes: usize, block_bytes_max: usize) -> Self {
        let (mut block_shape, element_count_max) = (shape, (block_bytes_max / element_bytes).max(1));
        while block_shape.iter().product::<usize>() > element_count_max {
            let weigh_length = |&dimension: &usize| match (dimension, block_shape[dimension]) {
                (_, 1) => 0,
                (0, length) => length * PLANE_WEIGHT,
                (_, length) => length,
            };
            // Of equal lengths, the outermost is divided.
            let dimension = (0..3).rev().max_by_key(weigh_length).expect("there are three dimensions");
            let block_count = shape[dimension].div_ceil(block_shape[dimension] - 1);
            block_shape[dimension] = shape[dimension].div_ceil(block_count);
        }
        let convert = |[planes, rows, columns]: [usize; 3]| [planes, rows, columns * element_bytes].map(|n| n as u32);
        Self { shape: convert(shape), block_shape: convert(block_shape) }
    }

    /// Divides the array between blocks into consecutive arrays, of up to `byte_count_max` where that is possible.
    pub(crate) fn split_array(self, byte_count_max: usize) -> impl Iterator<Item = Self> {
        let dimension = self.shape.iter().position(|&length| length > 1).unwrap_or(0);
        let (length, block_length) = (self.shape[dimension], self.block_shape[dimension]);
        let layer_bytes = self.get_byte_count() / length as usize * block_length as usize;
        let part_length = block_length as usize * (byte_count_max / layer_bytes).max(1);
        (0..length).step_by(part_length).map(move |start| {
            let mut part = self;
            part.shape[dimension] = (length - start).min(part_length as u32);
            part.block_shape[dimension] = block_length.min(part.shape[dimension]);
            part
        })
    }

    /// Returns whether the other methods may be called for a grid that was read from the pool.
    pub(crate) fn is_valid(&self) -> bool {
        let count_bytes = |shape: [u32; 3]| shape.into_iter().map(u128::from).product::<u128>();
        (0..3).all(|dimension| (1..=self.shape[dimension]).contains(&self.block_shape[dimension]))
            && count_bytes(self.shape) <= STREAM_UNIT_BYTES as u128
            && count_bytes(self.block_shape) <= BLOCK_BYTES_MAX as u128
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.shape.iter().product::<u32>() as usize
    }

    pub(crate) fn get_block_count(&self) -> usize {
        self.count_blocks().iter().product::<u32>() as usize
    }

    /// Iterates over the blocks in the order of their indexes, which is row-major.
    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = Block> + use<> {
        let (shape, block_shape) = (self.shape.map(|n| n as usize), self.block_shape.map(|n| n as usize));
        let iter_starts = move |dimension: usize| (0..shape[dimension]).step_by(block_shape[dimension]);
        let rows = iter_starts(0).flat_map(move |plane| iter_starts(1).map(move |row| (plane, row)));
        rows.flat_map(move |(plane, row)| iter_starts(2).map(move |column| [plane, row, column])).map(move |start| {
            Block {
                start,
                shape: [0, 1, 2].map(|dimension| block_shape[dimension].min(shape[dimension] - start[dimension])),
            }
        })
    }

    /// Returns the bytes of `block`, from `array` if they are contiguous there, and otherwise from `buffer`.
    pub(crate) fn gather_block<'a>(&self, block: Block, array: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let [_, row_count, row_bytes] = self.shape.map(|n| n as usize);
        let locate_row =
            |plane, row| ((block.start[0] + plane) * row_count + block.start[1] + row) * row_bytes + block.start[2];
        let (start, byte_count) = (locate_row(0, 0), block.get_byte_count());
        if locate_row(block.shape[0] - 1, block.shape[1] - 1) + block.shape[2] == start + byte_count {
            return &array[start..][..byte_count];
        }
        buffer.clear();
        for plane in 0..block.shape[0] {
            (0..block.shape[1])
                .for_each(|row| buffer.extend_from_slice(&array[locate_row(plane, row)..][..block.shape[2]]));
        }
        buffer
    }

    /// Calls `visit(block index, offset in the block, length)` for the consecutive parts of a `range` of the array.
    #[inline]
    pub(crate) fn visit_range(&self, range: Range<u64>, mut visit: impl FnMut(usize, usize, usize)) {
        let (shape, block_shape, counts) = (self.shape, self.block_shape, self.count_blocks());
        let (start, mut remaining_bytes) = (range.start as u32, (range.end - range.start) as u32);
        let (row, column) = (start / shape[2], start % shape[2]);
        let (mut plane, mut row) = (row / shape[1], row % shape[1]);
        let (mut block_column, mut column_offset) = (column / block_shape[2], column % block_shape[2]);
        while remaining_bytes > 0 {
            let (block_plane, block_row) = (plane / block_shape[0], row / block_shape[1]);
            let block_row_count = block_shape[1].min(shape[1] - block_row * block_shape[1]);
            let row_in_block = plane % block_shape[0] * block_row_count + row % block_shape[1];
            let first_block = (block_plane * counts[1] + block_row) * counts[2];
            while block_column < counts[2] && remaining_bytes > 0 {
                let block_row_bytes = block_shape[2].min(shape[2] - block_column * block_shape[2]);
                let length = remaining_bytes.min(block_row_bytes - column_offset);
                let offset = row_in_block * block_row_bytes + column_offset;
                visit((first_block + block_column) as usize, offset as usize, length as usize);
                (block_column, column_offset, remaining_bytes) = (block_column + 1, 0, remaining_bytes - length);
            }
            (block_column, row) = (0, row + 1);
            if row == shape[1] {
                (plane, row) = (plane + 1, 0);
            }
        }
    }

    fn count_blocks(&self) -> [u32; 3] {
        [0, 1, 2].map(|dimension| self.shape[dimension].div_ceil(self.block_shape[dimension]))
    }
}

impl Block {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.shape.iter().product()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_range_of_an_array_is_found_in_its_gathered_blocks() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let (shape, element_bytes) = ([(); 3].map(|()| rng.random_range(1..9)), rng.random_range(1..5));
            let block_bytes_max = rng.random_range(element_bytes..200);
            let whole = BlockGrid::divide_array(shape, element_bytes, block_bytes_max);
            let grids = Vec::from_iter(whole.split_array(rng.random_range(1..500)));
            assert_eq!(grids.iter().map(BlockGrid::get_byte_count).sum::<usize>(), whole.get_byte_count());
            assert_eq!(grids.iter().map(BlockGrid::get_block_count).sum::<usize>(), whole.get_block_count());
            for grid in grids {
                assert!(grid.is_valid(), "{grid:?}");
                let array = Vec::from_iter((0..grid.get_byte_count()).map(|_| rng.random::<u8>()));
                let blocks = Vec::from_iter(
                    grid.iter_blocks().map(|block| grid.gather_block(block, &array, &mut Vec::new()).to_vec()),
                );
                assert!(blocks.iter().all(|block| block.len() <= block_bytes_max && block.len() % element_bytes == 0));
                let start = rng.random_range(0..array.len());
                let (end, mut actual) = (rng.random_range(start..=array.len()), Vec::new());
                grid.visit_range(start as u64..end as u64, |block, offset, length| {
                    actual.extend_from_slice(&blocks[block][offset..][..length]);
                });
                assert_eq!(actual, array[start..end], "{grid:?} start={start}");
            }
        }
    }
}
