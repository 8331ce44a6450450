//! Chooses a block's predictor from a sample of its elements, and recognizes incompressible blocks.

use crate::BlockLayout;
use crate::element::Element;
use crate::predictor::{Mapping, ORDERS_MAX, Predictor, specialize_mapping};

/// The samples that are evaluated together, one per vector lane.
pub(crate) const BATCH_LENGTH: usize = 16;
/// The positions drawn per sample, at most. Those in constant regions are skipped, as they favor no predictor.
const DRAWS_PER_SAMPLE_MAX: usize = 6;
/// Packing adds about this many tenths of a bit to the mean bit length of the residuals.
const PACKING_OVERHEAD_TENTHS: usize = 28;

/// One value for each order across levels, across rows and along a row.
type OrderTable<T> = [[[T; ORDERS_MAX[0] + 1]; ORDERS_MAX[1] + 1]; ORDERS_MAX[2] + 1];

const ORDER_TABLE_LENGTH: usize = size_of::<OrderTable<u8>>();

/// Draws a fixed, evenly distributed sequence of positions at which every usable order has all its predecessors.
struct PositionSequence {
    strides: [usize; 3],
    lengths: [usize; 3],
    orders_max: [usize; 3],
    draw_count: usize,
}

impl PositionSequence {
    #[inline(always)]
    fn new(layout: BlockLayout, element_count: usize) -> Self {
        let (row_length, row_count) = match layout.row_length {
            1 => (layout.row_count, 0),
            _ => (layout.row_length, layout.row_count),
        };
        let row_length = if row_length <= 1 { element_count } else { row_length.min(element_count) };
        let total_row_count = element_count / row_length;
        let row_count = if row_count <= 1 { total_row_count } else { row_count.min(total_row_count) };
        let lengths = [row_length, row_count, total_row_count / row_count];
        Self {
            strides: [1, row_length, row_length * row_count],
            lengths,
            orders_max: std::array::from_fn(|axis| ORDERS_MAX[axis].min(lengths[axis] / 2)),
            draw_count: 0,
        }
    }

    #[inline(always)]
    fn draw_index(&mut self) -> usize {
        // The fractional parts of the R3 low-discrepancy sequence.
        const INCREMENTS: [u32; 3] = [0xd1b5_4a33, 0xabc9_8389, 0x8cb9_2ba7];
        self.draw_count += 1;
        let mut index = 0;
        for (axis, increment) in INCREMENTS.into_iter().enumerate() {
            let fraction = u64::from(increment.wrapping_mul(self.draw_count as u32));
            let offset = (fraction * (self.lengths[axis] - self.orders_max[axis]) as u64) >> 32;
            index += (self.orders_max[axis] + offset as usize) * self.strides[axis];
        }
        index
    }

    #[inline(always)]
    fn is_usable(&self, orders: [usize; 3]) -> bool {
        (0..3).all(|axis| orders[axis] <= self.orders_max[axis])
    }

    /// Returns the distance to the element that is `step_count` steps back on `axis`, or to the last usable one.
    #[inline(always)]
    fn get_distance(&self, axis: usize, step_count: usize) -> usize {
        step_count.min(self.orders_max[axis]) * self.strides[axis]
    }
}

/// Sums the bit lengths of sampled residuals for every predictor.
pub(crate) struct Sampler<'a, E: Element> {
    input: &'a [E::Bytes],
    positions: PositionSequence,
    shift: u32,
    mappings: &'static [Mapping],
    /// One table per item of `mappings`.
    costs: [OrderTable<u32>; 2],
}

impl<'a, E: Element> Sampler<'a, E> {
    /// `input` must not be empty.
    #[inline(always)]
    pub(crate) fn new(input: &'a [E::Bytes], layout: BlockLayout) -> Self {
        Self {
            input,
            positions: PositionSequence::new(layout, input.len()),
            shift: count_common_trailing_zeros::<E>(input),
            mappings: if layout.element_type.is_float() {
                &[Mapping::Ordered, Mapping::Magnitude]
            } else {
                &[Mapping::Integer]
            },
            costs: Default::default(),
        }
    }

    /// Adds up to [`BATCH_LENGTH`] samples.
    #[inline(always)]
    pub(crate) fn add_batch(&mut self) {
        let Self { input, positions, .. } = self;
        let draw_count_max = positions.draw_count + BATCH_LENGTH * DRAWS_PER_SAMPLE_MAX;
        let (mut indexes, mut lane_count) = ([0; BATCH_LENGTH], 0);
        while lane_count < BATCH_LENGTH && positions.draw_count < draw_count_max {
            // No branch in this loop depends on an element, so its cache misses overlap.
            for _ in 0..BATCH_LENGTH - lane_count {
                let index = positions.draw_index();
                let differs =
                    |axis| E::from_bytes(input[index]) != E::from_bytes(input[index - positions.get_distance(axis, 1)]);
                indexes[lane_count] = index;
                lane_count += usize::from(differs(0) | differs(1) | differs(2));
            }
        }
        // Unused lanes stay zero, which costs nothing with any predictor.
        let mut stencils = OrderTable::<[E; BATCH_LENGTH]>::default();
        for (stencil_index, lanes) in stencils.as_flattened_mut().as_flattened_mut().iter_mut().enumerate() {
            let [x, y, z] = get_orders(stencil_index);
            let distance = positions.get_distance(0, x) + positions.get_distance(1, y) + positions.get_distance(2, z);
            for (value, index) in lanes.iter_mut().zip(&indexes[..lane_count]) {
                *value = E::from_bytes(input[index - distance]);
            }
        }
        for (&mapping, costs) in self.mappings.iter().zip(&mut self.costs) {
            add_costs(&stencils, mapping, self.shift, costs);
        }
    }

    /// Returns whether some predictor's residuals are short enough for packing to save space.
    #[inline(always)]
    pub(crate) fn is_compressible(&self) -> bool {
        let cost_limit = self.positions.draw_count * (10 * E::BITS as usize - PACKING_OVERHEAD_TENTHS) / 10;
        let mut costs =
            self.costs[..self.mappings.len()].as_flattened().as_flattened().as_flattened().iter().enumerate();
        costs.any(|(index, &cost)| (cost as usize) < cost_limit && self.positions.is_usable(get_orders(index)))
    }

    /// Returns the predictor with the lowest estimated cost.
    #[inline(always)]
    pub(crate) fn choose_predictor(&self) -> Predictor {
        let (mut lowest_cost, mut mapping, mut orders) = (u64::MAX, self.mappings[0], [0; 3]);
        for (&candidate, costs) in self.mappings.iter().zip(&self.costs) {
            for (index, cost) in include_edge_costs(costs, self.positions.lengths).into_iter().enumerate() {
                if cost < lowest_cost && self.positions.is_usable(get_orders(index)) {
                    (lowest_cost, mapping, orders) = (cost, candidate, get_orders(index));
                }
            }
        }
        let [_, row_length, level_length] = self.positions.strides;
        Predictor { mapping, shift: self.shift, orders, row_length, level_length }
    }
}

/// Returns the orders at `index` of one or more flattened tables.
#[inline(always)]
fn get_orders(index: usize) -> [usize; 3] {
    let [x_count, y_count, z_count] = ORDERS_MAX.map(|order| order + 1);
    [index % x_count, index / x_count % y_count, index / (x_count * y_count) % z_count]
}

/// Converts the costs of inner elements to those of whole blocks, whose first elements on an axis have the lower orders.
#[inline(always)]
fn include_edge_costs(inner_costs: &OrderTable<u32>, lengths: [usize; 3]) -> [u64; ORDER_TABLE_LENGTH] {
    // If every sample was in a constant region, the added cost decides for a difference.
    let inner_costs = inner_costs.as_flattened().as_flattened();
    let mut costs: [u64; ORDER_TABLE_LENGTH] =
        std::array::from_fn(|index| u64::from(inner_costs[index]) + u64::from(index == 0));
    let mut stride = 1;
    for axis in 0..3 {
        for index in (0..ORDER_TABLE_LENGTH).rev() {
            let order = get_orders(index)[axis];
            costs[index] *= lengths[axis].saturating_sub(order) as u64;
            for step_count in 1..order + 1 {
                costs[index] += costs[index - step_count * stride];
            }
        }
        stride *= ORDERS_MAX[axis] + 1;
    }
    costs
}

/// Returns the count of low bits that are zero in all of `input`, at most `E::BITS - 1`.
#[inline(always)]
fn count_common_trailing_zeros<E: Element>(input: &[E::Bytes]) -> u32 {
    let mut union = E::ONE << (E::BITS - 1);
    for chunk in input.chunks(256) {
        for &bytes in chunk {
            union = union | E::from_bytes(bytes);
        }
        if union & E::ONE == E::ONE {
            break;
        }
    }
    union.count_trailing_zeros()
}

/// Adds the bit lengths of the residuals of every order. `stencils[z][y][x]` has the elements that many steps back.
#[inline(always)]
fn add_costs<E: Element>(
    stencils: &OrderTable<[E; BATCH_LENGTH]>,
    mapping: Mapping,
    shift: u32,
    costs: &mut OrderTable<u32>,
) {
    let mut table = *stencils;
    let vectors = table.as_flattened_mut().as_flattened_mut();
    specialize_mapping!(mapping, {
        for value in vectors.as_flattened_mut() {
            *value = mapping.map_element(*value, shift);
        }
    });
    let mut stride = 1;
    for order_max in ORDERS_MAX {
        for line in vectors.chunks_exact_mut(stride * (order_max + 1)) {
            for order in 1..order_max + 1 {
                for index in (order * stride..line.len()).rev() {
                    let successors = line[index - stride];
                    for (value, successor) in line[index].iter_mut().zip(successors) {
                        *value = successor.subtract_wrapping(*value);
                    }
                }
            }
        }
        stride *= order_max + 1;
    }
    let mut lengths = [[0u8; BATCH_LENGTH]; ORDER_TABLE_LENGTH];
    for (length, residual) in lengths.as_flattened_mut().iter_mut().zip(vectors.as_flattened()) {
        *length = residual.encode_zigzag().get_bit_length() as u8;
    }
    for (cost, lengths) in costs.as_flattened_mut().as_flattened_mut().iter_mut().zip(&lengths) {
        // This sum of the bytes takes fewer instructions than a reduction of a vector. No lane overflows.
        let halves: [u64; 2] = bytemuck::cast(*lengths);
        let sum = halves[0].wrapping_add(halves[1]);
        let pairs = (sum & 0x00ff_00ff_00ff_00ff).wrapping_add(sum >> 8 & 0x00ff_00ff_00ff_00ff);
        *cost += (pairs.wrapping_mul(0x0001_0001_0001_0001) >> 48) as u32;
    }
}
