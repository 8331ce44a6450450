//! Random decompositions and memory layouts, for writers and readers alike.

use std::sync::Arc;

use epochstore_client::Selection;
use epochstore_dataset::{BoxList, Decomposition, Hyperslab, MemoryLayout};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::variables::{ElementKey, Variable};

/// The content of a buffer outside its selected elements.
const PADDING_BYTE: u8 = 0xa5;
/// Upper bound of the elements that all ranks together select if each selects the whole variable.
const REPLICATED_ELEMENT_COUNT_MAX: u64 = 1 << 18;

/// The elements of one put or get.
#[derive(Clone, Debug)]
pub enum Access {
    Slab(Hyperslab),
    Boxes(Vec<Selection>),
}

/// The accesses of each rank.
pub type Partition = Arc<Vec<Vec<Access>>>;

/// A memory layout, and its model.
pub struct BufferLayout {
    pub layout: MemoryLayout,
    /// The index in the buffer of each selected element.
    element_indexes: Vec<usize>,
    element_count: usize,
}

pub fn count_elements(shape: &[u64]) -> u64 {
    shape.iter().product()
}

/// Builds a hyperslab from the start, count and step of each dimension.
fn build_slab(dimensions: impl Iterator<Item = (u64, u64, u64)>) -> Hyperslab {
    let (start, count, step) = dimensions.collect();
    Hyperslab { start, count, step }
}

pub fn select_all(shape: &[u64]) -> Hyperslab {
    build_slab(shape.iter().map(|&length| (0, length, 1)))
}

fn list_slab_indexes(slab: &Hyperslab, shape: &[u64]) -> Vec<usize> {
    (0..shape.len()).fold(vec![0], |prefixes, dimension| {
        let indexes = (0..slab.count[dimension]).map(|ordinal| slab.start[dimension] + ordinal * slab.step[dimension]);
        let extend = |prefix| indexes.clone().map(move |index| prefix * shape[dimension] as usize + index as usize);
        prefixes.into_iter().flat_map(extend).collect()
    })
}

impl Access {
    /// Returns the row-major index in `shape` of each element, in the order of a dense buffer.
    pub fn list_flat_indexes(&self, shape: &[u64]) -> Vec<usize> {
        match self {
            Self::Slab(slab) => list_slab_indexes(slab, shape),
            Self::Boxes(boxes) => {
                boxes.iter().flat_map(|selection| list_slab_indexes(&selection.clone().into(), shape)).collect()
            }
        }
    }
}

/// Prepares `boxes`, as an index list if each is one element.
pub fn prepare_decomposition(shape: &[u64], boxes: &[Selection]) -> Decomposition {
    let starts = Vec::from_iter(boxes.iter().flat_map(|selection| selection.start.clone()));
    let counts = Vec::from_iter(boxes.iter().flat_map(|selection| selection.count.clone()));
    let counts = counts.iter().any(|&count| count != 1).then_some(&counts[..]);
    Decomposition::new(shape, BoxList { box_count: boxes.len(), starts: &starts, counts }).unwrap()
}

/// Returns a decomposition of `shape`. Its accesses may be empty, may overlap, and may omit elements.
pub fn generate_partition(random: &mut StdRng, shape: &[u64], rank_count: usize, allows_boxes: bool) -> Partition {
    let assign_slabs = |slabs: Vec<Hyperslab>| Vec::from_iter(slabs.into_iter().map(|slab| vec![Access::Slab(slab)]));
    let mut partition = vec![Vec::new(); rank_count];
    match random.random_range(
        0..if shape.is_empty() {
            3
        } else if allows_boxes {
            12
        } else {
            9
        },
    ) {
        0 if count_elements(shape) * rank_count as u64 <= REPLICATED_ELEMENT_COUNT_MAX => {
            partition = assign_slabs(vec![select_all(shape); rank_count]);
        }
        0 | 1 => {
            let rank = if random.random() { 0 } else { random.random_range(0..rank_count) };
            partition[rank].push(Access::Slab(select_all(shape)));
        }
        2 => {
            for _ in 0..random.random_range(0..12) {
                partition[random.random_range(0..rank_count)].push(generate_access(random, shape, allows_boxes));
            }
        }
        3..=7 => {
            // Disjoint blocks, shared faces of a staggered grid, or ghost cells.
            let overlap = [(0, 0), (0, 0), (0, 1), (1, 1), (2, 2)][random.random_range(0..5)];
            partition = assign_slabs(list_blocks(shape, &factor_rank_count(random, rank_count, shape.len()), overlap));
        }
        8 => {
            let dimension = random.random_range(0..shape.len());
            let select_cyclically = |rank: u64| {
                let mut slab = select_all(shape);
                slab.start[dimension] = rank.min(shape[dimension]);
                slab.count[dimension] = shape[dimension].saturating_sub(rank).div_ceil(rank_count as u64);
                slab.step[dimension] = rank_count as u64;
                slab
            };
            partition = assign_slabs((0..rank_count as u64).map(select_cyclically).collect());
        }
        _ => partition = distribute_tiles(random, shape, rank_count),
    }
    if random.random_bool(0.1) {
        partition[random.random_range(0..rank_count)].clear();
    }
    Arc::new(partition)
}

/// Returns a stepped hyperslab, or boxes that may overlap.
pub fn generate_access(random: &mut StdRng, shape: &[u64], allows_boxes: bool) -> Access {
    let box_count = (allows_boxes && random.random_bool(0.3)).then(|| random.random_range(0..6));
    let mut generate_slab = |step_max: u64| {
        build_slab(shape.iter().map(|&length| {
            let (start, step) = (random.random_range(0..length.max(1)), random.random_range(1..=step_max));
            let count_max = (length - start).div_ceil(step);
            (start, random.random_range(count_max.min(1)..=count_max), step)
        }))
    };
    match box_count {
        Some(box_count) => Access::Boxes((0..box_count).map(|_| convert_to_box(&generate_slab(1))).collect()),
        None => Access::Slab(generate_slab(6)),
    }
}

fn convert_to_box(slab: &Hyperslab) -> Selection {
    Selection::new(&slab.start, &slab.count)
}

/// Returns a process grid of `rank_count` ranks.
fn factor_rank_count(random: &mut StdRng, mut rank_count: usize, dimension_count: usize) -> Vec<u64> {
    let mut grid = vec![1; dimension_count];
    while let Some(factor) = (2..=rank_count).find(|&factor| rank_count.is_multiple_of(factor)) {
        grid[random.random_range(0..dimension_count)] *= factor as u64;
        rank_count /= factor;
    }
    grid
}

/// Cuts `shape` into a `grid` of blocks. `overlap` extends each block below and above, in every dimension.
fn list_blocks(shape: &[u64], grid: &[u64], overlap: (u64, u64)) -> Vec<Hyperslab> {
    let select_block = |mut block_index: u64| {
        build_slab(shape.iter().zip(grid).map(|(&length, &block_count)| {
            let coordinate = block_index % block_count;
            block_index /= block_count;
            let start = (coordinate * length / block_count).saturating_sub(overlap.0);
            (start, length.min((coordinate + 1) * length / block_count + overlap.1) - start, 1)
        }))
    };
    (0..count_elements(grid)).map(select_block).collect()
}

/// Gives small boxes or single elements to random ranks, in random order. Some may be omitted or repeated.
fn distribute_tiles(random: &mut StdRng, shape: &[u64], rank_count: usize) -> Vec<Vec<Access>> {
    let is_index_list = random.random();
    let grid = shape.iter().map(|length| length.div_ceil(if is_index_list { 1 } else { random.random_range(2..=9) }));
    let mut tiles = list_blocks(shape, &Vec::from_iter(grid), (0, 0));
    tiles.shuffle(random);
    // Both together keep the element count of a complete partition.
    let changed_count = random.random_range(0..=tiles.len() / 4);
    if random.random_bool(0.3) {
        tiles.truncate(tiles.len() - changed_count);
    }
    if random.random_bool(0.3) {
        tiles.extend_from_within(..changed_count);
    }
    let has_access_per_tile = tiles.len() <= 30 * rank_count && random.random_bool(0.4);
    let mut rank_tiles = vec![Vec::new(); rank_count];
    tiles.into_iter().for_each(|tile| rank_tiles[random.random_range(0..rank_count)].push(tile));
    let convert_tiles = |tiles: Vec<Hyperslab>| match has_access_per_tile {
        true => tiles.into_iter().map(Access::Slab).collect(),
        false => vec![Access::Boxes(tiles.iter().map(convert_to_box).collect())],
    };
    rank_tiles.into_iter().map(convert_tiles).collect()
}

impl BufferLayout {
    pub fn new_dense(element_count: usize) -> Self {
        Self { layout: MemoryLayout::Dense, element_indexes: (0..element_count).collect(), element_count }
    }

    /// Returns a layout for a hyperslab of `count`: dense, with halo cells, or with permuted and reversed dimensions.
    pub fn generate(random: &mut StdRng, count: &[u64], element_bytes: usize) -> Self {
        match random.random_range(0..4) {
            0 => {
                let start = Vec::from_iter(count.iter().map(|_| random.random_range(0..=1)));
                let interior = build_slab(start.iter().zip(count).map(|(&start, &count)| (start, count, 1)));
                let shape = Vec::from_iter(start.iter().zip(count).map(|(start, count)| count + 2 * start));
                Self {
                    element_indexes: list_slab_indexes(&interior, &shape),
                    element_count: count_elements(&shape) as usize,
                    layout: MemoryLayout::Interior { shape, start },
                }
            }
            1 if count_elements(count) > 0 => Self::generate_strided(random, count, element_bytes),
            _ => Self::new_dense(count_elements(count) as usize),
        }
    }

    fn generate_strided(random: &mut StdRng, count: &[u64], element_bytes: usize) -> Self {
        let mut dimensions = Vec::from_iter(0..count.len());
        dimensions.shuffle(random);
        let (mut strides, mut offset, mut stride) = (vec![0; count.len()], 0, random.random_range(1..=2i64) as isize);
        for dimension in dimensions {
            let (length, is_reversed) = (count[dimension] as isize, random.random_bool(0.3));
            strides[dimension] = if is_reversed { -stride } else { stride };
            offset += if is_reversed { (length - 1) * stride } else { 0 };
            stride *= length;
        }
        let element_indexes = count.iter().zip(&strides).fold(vec![offset], |starts, (&length, &stride)| {
            let extend = |start: isize| (0..length as isize).map(move |ordinal| start + ordinal * stride);
            starts.into_iter().flat_map(extend).collect()
        });
        let strides = strides.iter().map(|stride| stride * element_bytes as isize).collect();
        Self {
            layout: MemoryLayout::Strided { offset: offset as usize * element_bytes, strides },
            element_indexes: element_indexes.into_iter().map(|index| index as usize).collect(),
            element_count: stride as usize,
        }
    }

    /// Returns a buffer with the elements of `keys`, and padding elsewhere.
    pub fn build_buffer(&self, variable: &Variable, keys: &[ElementKey]) -> Vec<u8> {
        let element_bytes = variable.get_element_bytes();
        let mut buffer = vec![PADDING_BYTE; self.element_count * element_bytes];
        for (&index, &key) in self.element_indexes.iter().zip(keys) {
            buffer[index * element_bytes..][..element_bytes].copy_from_slice(&variable.encode_element(key));
        }
        buffer
    }
}
