//! The data that a check uses. Every dataset is a three-dimensional grid of cells, so one model serves them all.
//!
//! A cell of an array is one element, and a cell of the object is one single value.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// One number per dimension, slowest dimension first.
pub(crate) type Triple = [u32; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Dataset {
    /// A 32 KiB one-dimensional array in eight chunks: replicated stripes, many conflicts and cross-group commits.
    Hot,
    /// An 8 MiB one-dimensional array in 16 chunks: erasure-coded stripes of every width.
    Line,
    /// A 16 MiB one-dimensional array in two chunks: writes with several stripes in one group.
    Wide,
    /// A three-dimensional array whose chunks do not divide it.
    Volume,
    /// A 16 MiB one-dimensional array with tiny writes, most of which stay visible until the final read.
    Sparse,
    /// An object. A row is a dkey, and a column is an akey.
    Values,
}

impl Dataset {
    pub(crate) const ALL: [Self; 6] = [Self::Hot, Self::Line, Self::Wide, Self::Volume, Self::Sparse, Self::Values];
    pub(crate) const ARRAYS: [Self; 5] = [Self::Hot, Self::Line, Self::Wide, Self::Volume, Self::Sparse];

    pub(crate) fn get_shape(self) -> Triple {
        match self {
            Self::Hot => [1, 1, 1 << 12],
            Self::Line => [1, 1, 1 << 20],
            Self::Wide | Self::Sparse => [1, 1, 1 << 21],
            Self::Volume => [10, 12, 300],
            Self::Values => [1, 12, 3],
        }
    }

    pub(crate) fn get_chunk_shape(self) -> Triple {
        match self {
            Self::Hot => [1, 1, 1 << 9],
            Self::Line | Self::Sparse => [1, 1, 1 << 16],
            Self::Wide => [1, 1, 1 << 20],
            Self::Volume => [6, 7, 170],
            Self::Values => [1, 1, 3],
        }
    }

    pub(crate) fn get_cell_count(self) -> usize {
        self.select_all().get_cell_count()
    }

    pub(crate) fn select_all(self) -> Region {
        Region { dataset: self, start: [0; 3], count: self.get_shape() }
    }
}

/// A box of cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Region {
    pub(crate) dataset: Dataset,
    pub(crate) start: Triple,
    pub(crate) count: Triple,
}

impl Region {
    pub(crate) fn get_cell_count(&self) -> usize {
        self.count.iter().map(|&count| count as usize).product()
    }

    /// Returns whether the box is non-empty and inside its dataset.
    pub(crate) fn is_valid(&self) -> bool {
        let shape = self.dataset.get_shape();
        (0..3).all(|axis| self.count[axis] > 0 && self.start[axis].saturating_add(self.count[axis]) <= shape[axis])
    }

    /// Iterates over the rows, as ascending ranges of row-major cell indexes in the dataset.
    pub(crate) fn iter_rows(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let [_, height, width] = self.dataset.get_shape().map(|length| length as usize);
        let [planes, rows, columns] = [0, 1, 2].map(|axis| self.get_range(axis));
        planes
            .flat_map(move |plane| rows.clone().map(move |row| (plane * height + row) * width))
            .map(move |row_start| row_start + columns.start..row_start + columns.end)
    }

    /// Returns the cells of this box in the dataset's row that contains the cell with index `cell`.
    pub(crate) fn find_row(&self, cell: usize) -> Option<Range<usize>> {
        let [_, height, width] = self.dataset.get_shape().map(|length| length as usize);
        let (row, columns) = (cell / width, self.get_range(2));
        let is_inside = self.get_range(0).contains(&(row / height)) && self.get_range(1).contains(&(row % height));
        is_inside.then(|| row * width + columns.start..row * width + columns.end)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.dataset == other.dataset
            && (0..3)
                .map(|axis| (self.get_range(axis), other.get_range(axis)))
                .all(|(left, right)| left.start < right.end && right.start < left.end)
    }

    fn get_range(&self, axis: usize) -> Range<usize> {
        self.start[axis] as usize..(self.start[axis] + self.count[axis]) as usize
    }
}

/// One value per cell of every dataset.
pub(crate) struct CellTable<T>([Vec<T>; Dataset::ALL.len()]);

impl<T: Clone> CellTable<T> {
    pub(crate) fn new(initial_value: T) -> Self {
        Self(Dataset::ALL.map(|dataset| vec![initial_value.clone(); dataset.get_cell_count()]))
    }

    pub(crate) fn get_cells(&self, dataset: Dataset) -> &[T] {
        &self.0[dataset as usize]
    }

    pub(crate) fn update_rows(&mut self, region: &Region, mut update: impl FnMut(&mut [T])) {
        region.iter_rows().for_each(|row| update(&mut self.0[region.dataset as usize][row]));
    }
}
