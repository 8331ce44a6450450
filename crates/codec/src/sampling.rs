//! Chooses a block's predictor from a sample of its elements, and recognizes incompressible blocks.

use crate::BlockLayout;
use crate::element::Element;
use crate::predictor::{Mapping, ORDERS_MAX, Predictor};

/// The samples that are evaluated together, one per vector lane.
const LANE_COUNT: usize = 16;
/// The positions drawn per sample, at most. Those in constant regions are skipped, as they favor no predictor.
const DRAWS_PER_SAMPLE_MAX: usize = 6;
/// Packing adds about this many tenths of a bit to the mean bit length of the residuals.
const PACKING_OVERHEAD_TENTHS: usize = 28;

/// One value for each order across levels, across rows and along a row.
type OrderTable<T> = [[[T; ORDERS_MAX[0] + 1]; ORDERS_MAX[1] + 1]; ORDERS_MAX[2] + 1];

const ORDER_TABLE_LENGTH: usize = size_of::<OrderTable<u8>>();

/// The result of sampling.
pub(crate) struct Choice {
    pub(crate) predictor: Predictor,
    /// Whether the sampled residuals are short enough for packing to save space.
    pub(crate) is_compressible: bool,
}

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

/// Returns the predictor with the shortest residuals in up to `sample_count` samples of the non-empty `input`.
#[inline(always)]
pub(crate) fn choose_predictor<E: Element>(input: &[E::Bytes], layout: BlockLayout, sample_count: usize) -> Choice {
    let shift = count_common_trailing_zeros::<E>(input);
    let mut positions = PositionSequence::new(layout, input.len());
    let mappings: &[Mapping] =
        if layout.element_type.is_float() { &[Mapping::Ordered, Mapping::Magnitude] } else { &[Mapping::Integer] };
    let mut is_compressible = true;
    let mut costs = [OrderTable::<u32>::default(); 2];
    let draw_count_max = sample_count * DRAWS_PER_SAMPLE_MAX;
    for _ in 0..sample_count / LANE_COUNT {
        // Unused lanes stay zero, which costs nothing with any predictor.
        let mut stencils = OrderTable::<[E; LANE_COUNT]>::default();
        let mut lane = 0;
        while lane < LANE_COUNT && positions.draw_count < draw_count_max {
            let index = positions.draw_index();
            let is_equal =
                |axis| E::from_bytes(input[index]) == E::from_bytes(input[index - positions.get_distance(axis, 1)]);
            if is_equal(0) & is_equal(1) & is_equal(2) {
                continue;
            }
            for (z, level) in stencils.iter_mut().enumerate() {
                for (y, row) in level.iter_mut().enumerate() {
                    let row_index = index - positions.get_distance(2, z) - positions.get_distance(1, y);
                    for (x, lanes) in row.iter_mut().enumerate() {
                        lanes[lane] = E::from_bytes(input[row_index - positions.get_distance(0, x)]);
                    }
                }
            }
            lane += 1;
        }
        if lane == 0 {
            break;
        }
        for (&mapping, costs) in mappings.iter().zip(&mut costs) {
            add_costs(&stencils, mapping, shift, costs);
        }
        let sampled_costs = costs[..mappings.len()].as_flattened().as_flattened().as_flattened();
        let usable_costs =
            sampled_costs.iter().enumerate().filter(|&(index, _)| positions.is_usable(get_orders(index)));
        let lowest_cost = usable_costs.fold(u32::MAX, |lowest_cost, (_, &cost)| lowest_cost.min(cost));
        if 10 * lowest_cost as usize >= positions.draw_count * (10 * E::BITS as usize - PACKING_OVERHEAD_TENTHS) {
            is_compressible = false;
            break;
        }
    }
    let (mut lowest_cost, mut mapping, mut orders) = (u64::MAX, mappings[0], [0; 3]);
    for (&candidate, costs) in mappings.iter().zip(&costs) {
        for (index, cost) in include_edge_costs(costs, positions.lengths).into_iter().enumerate() {
            if cost < lowest_cost && positions.is_usable(get_orders(index)) {
                (lowest_cost, mapping, orders) = (cost, candidate, get_orders(index));
            }
        }
    }
    let [_, row_length, level_length] = positions.strides;
    Choice { predictor: Predictor { mapping, shift, orders, row_length, level_length }, is_compressible }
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
    stencils: &OrderTable<[E; LANE_COUNT]>,
    mapping: Mapping,
    shift: u32,
    costs: &mut OrderTable<u32>,
) {
    let mut table = *stencils;
    let vectors = table.as_flattened_mut().as_flattened_mut();
    for value in vectors.as_flattened_mut() {
        *value = mapping.map_element(*value, shift);
    }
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
    for (cost, residuals) in costs.as_flattened_mut().as_flattened_mut().iter_mut().zip(vectors) {
        for residual in residuals {
            *cost += residual.encode_zigzag().get_bit_length();
        }
    }
}
