//! Prototype of placement by tile: the group of an element follows from its index and its variable's shape.
//!
//! `EPOCHSTORE_TILE_COUNT` selects it, and must be equal in all writers and readers. It is off by default and exists only
//! for the measurements in `journal/tile-placement.md`.

use std::sync::LazyLock;

use epochstore_client::{Coordinates, Object};

use super::pattern::ElementRun;
use super::{Hyperslab, Strides, Target};

/// A small variable has fewer tiles rather than tiles of fewer elements than this.
const TILE_ELEMENT_COUNT_MIN: u64 = 512;
/// A dimension that is shorter than the longest by this factor, such as the fields of a record, is not cut.
const ASPECT_RATIO_MAX: u64 = 4;

static TILE_COUNT: LazyLock<Option<u64>> =
    LazyLock::new(|| std::env::var("EPOCHSTORE_TILE_COUNT").ok()?.parse().ok().filter(|&count| count > 0));

#[derive(Clone, Copy)]
pub(crate) struct TilePlacement {
    tile_count: u64,
    group_count: u64,
}

impl TilePlacement {
    /// Returns the placement in the pool of `object`, or `None` if placement is by writer.
    pub(crate) fn from_environment(object: &Object) -> Option<Self> {
        let session = object.get_container().get_pool().get_session();
        let tile_count = (*TILE_COUNT)?;
        // Consecutive groups load the servers more evenly than any others.
        let group_count = tile_count.min(session.get_placement().get_map().parameters.group_count.into());
        Some(Self { tile_count, group_count })
    }

    /// Cuts `target`, which has the layout `strides`, at tile borders. Returns each part with its group and its layout.
    pub(crate) fn split_target(
        self,
        shape: &[u64],
        target: &Target,
        (strides, element_bytes): (&Strides, usize),
    ) -> Vec<(u16, Hyperslab, Strides)> {
        let mut parts = Vec::new();
        match target {
            Target::Slab(slab) => parts.push((0, slab.clone(), strides.clone())),
            Target::Runs(scattered) => {
                for mut run in scattered.runs.iter().copied() {
                    while run.length > 0 {
                        let row = Hyperslab::from(run.convert_to_box(shape));
                        let (count, offset) = (row.get_element_count(), run.position as usize * element_bytes);
                        let strides = Strides::new_dense(&row.count, element_bytes).add_offset(offset);
                        parts.push((0, row, strides));
                        let ElementRun { start, position, length } = run;
                        run = ElementRun { start: start + count, position: position + count, length: length - count };
                    }
                }
            }
        }
        let grid = self.compute_grid(shape);
        for (dimension, &tile_count) in grid.iter().enumerate().filter(|(_, tile_count)| **tile_count > 1) {
            let tile_length = shape[dimension].div_ceil(tile_count);
            for (tile, slab, strides) in std::mem::take(&mut parts) {
                let (mut origin, step) = (Coordinates::from_elem(0, shape.len()), slab.step[dimension]);
                while origin[dimension] < slab.count[dimension] {
                    let (mut part, start) = (slab.clone(), slab.start[dimension] + origin[dimension] * step);
                    let remaining_count = slab.count[dimension] - origin[dimension];
                    let count = (tile_length - start % tile_length).div_ceil(step).min(remaining_count);
                    (part.start[dimension], part.count[dimension]) = (start, count);
                    parts.push((tile * tile_count + start / tile_length, part.normalize(), strides.move_to(&origin)));
                    origin[dimension] += count;
                }
            }
        }
        // Fewer tiles than groups are spread out, so that equal relative positions in different shapes share a group.
        let divisor = grid.iter().product::<u64>().min(self.group_count);
        let locate_tile = |tile: u64| (tile * self.group_count / divisor % self.group_count) as u16;
        parts.into_iter().map(|(tile, slab, strides)| (locate_tile(tile), slab, strides)).collect()
    }

    /// Returns the count of tiles in each dimension. Each prime factor, largest first, divides the longest tile edge.
    fn compute_grid(self, shape: &[u64]) -> Coordinates {
        let (mut factors, mut quotient) = (Vec::new(), self.tile_count);
        while let Some(factor) = (2..=quotient).find(|&factor| quotient.is_multiple_of(factor)) {
            factors.push(factor);
            quotient /= factor;
        }
        let (mut grid, mut element_count) = (Coordinates::from_elem(1, shape.len()), shape.iter().product::<u64>());
        let length_min = shape.iter().max().map_or(0, |length| length / ASPECT_RATIO_MAX);
        for factor in factors.into_iter().rev() {
            let dimensions = (0..shape.len()).rev().filter(|&dimension| shape[dimension] >= length_min);
            if element_count / factor >= TILE_ELEMENT_COUNT_MIN
                && let Some(dimension) = dimensions.max_by_key(|&dimension| shape[dimension] / grid[dimension])
            {
                grid[dimension] *= factor;
                element_count /= factor;
            }
        }
        grid
    }
}
