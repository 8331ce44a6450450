//! Which bytes of a stored piece a get needs, and where they belong in its buffer.

use epochstore_client::Coordinates;
use epochstore_protocol::{StridedSpan, Threshold, define_threshold};
use num_integer::Integer;

use super::flat_index::split_flat_index;
use super::memory::copy_elements;
use super::runs::ElementRun;
use super::{ByteCursor, Hyperslab, Pattern, Strides, Target};

/// Upper bound of the bytes of one transfer, which bounds the memory of a get of any size.
const TRANSFER_BYTES_MAX: Threshold<u64> = define_threshold!(8 << 20, 32..=1024);
/// Scattered runs that are at most this far apart are fetched as one span, which costs less than describing both.
const GAP_BYTES_MAX: Threshold<u64> = define_threshold!(256, 0..=32);

/// The elements that a target has in common with a piece, or a part of them.
#[derive(Debug)]
pub(crate) struct Transfer {
    element_bytes: u64,
    delivered_count: u64,
    kind: TransferKind,
}

#[derive(Debug)]
enum TransferKind {
    /// `source` indexes the piece, which has `piece_shape`, and `destination` indexes the target.
    Slab { piece_shape: Coordinates, source: Hyperslab, destination: Hyperslab },
    /// `fetched` are runs of the piece. Each of `copies` starts in their concatenation and has a position in the target.
    Runs { fetched: Vec<ElementRun>, copies: Vec<ElementRun> },
}

/// Returns the transfers from a piece of `pattern` to `target`.
pub(crate) fn plan_transfers(pattern: &Pattern, target: &Target, shape: &[u64], element_bytes: u64) -> Vec<Transfer> {
    let piece_bytes = pattern.get_element_count().saturating_mul(element_bytes);
    let element_count_max = (TRANSFER_BYTES_MAX.get_value_for(piece_bytes) / element_bytes).max(1);
    let kinds = match (pattern, target) {
        (Pattern::Slab(piece), Target::Slab(target)) => plan_slabs(piece, target, element_count_max),
        _ => {
            let mut copies = Vec::new();
            visit_copies(pattern, target, shape, |start, position, length| {
                copies.push(ElementRun { start, position, length })
            });
            group_copies(copies, element_bytes, element_count_max)
        }
    };
    let count_delivered = |kind: &TransferKind| match kind {
        TransferKind::Slab { source, .. } => source.get_element_count(),
        TransferKind::Runs { copies, .. } => copies.iter().map(|copy| copy.length).sum(),
    };
    kinds.into_iter().map(|kind| Transfer { element_bytes, delivered_count: count_delivered(&kind), kind }).collect()
}

fn plan_slabs(piece: &Hyperslab, target: &Hyperslab, element_count_max: u64) -> Vec<TransferKind> {
    let Some((source, destination)) = intersect_slabs(piece, target) else { return Vec::new() };
    let slabs = source.iter_slabs(|part| part.get_element_count() <= element_count_max).map(|slab| {
        let mut destination = Hyperslab { count: slab.part.count.clone(), ..destination.clone() };
        for (dimension, ordinal) in slab.origin.iter().enumerate() {
            destination.start[dimension] += ordinal * destination.step[dimension];
        }
        TransferKind::Slab { piece_shape: piece.count.clone(), source: slab.part, destination }
    });
    slabs.collect()
}

/// Returns the common elements of two non-empty hyperslabs, as ordinals in the first and as ordinals in the second.
pub(super) fn intersect_slabs(left: &Hyperslab, right: &Hyperslab) -> Option<(Hyperslab, Hyperslab)> {
    let (mut in_left, mut in_right) = (left.clone(), right.clone());
    for dimension in 0..left.start.len() {
        let low = left.start[dimension].max(right.start[dimension]);
        let high = left.get_last_index(dimension).min(right.get_last_index(dimension));
        let get_progression = |slab: &Hyperslab| (slab.start[dimension], slab.step[dimension]);
        let (mut first, period) = intersect_progressions(get_progression(left), get_progression(right))?;
        first += u128::from(low).saturating_sub(first).next_multiple_of(period);
        let count = (u128::from(high).checked_sub(first)? / period) as u64 + 1;
        for slab in [&mut in_left, &mut in_right] {
            let step = slab.step[dimension];
            slab.start[dimension] = (first as u64 - slab.start[dimension]) / step;
            slab.count[dimension] = count;
            slab.step[dimension] = if count == 1 { 1 } else { period as u64 / step };
        }
    }
    Some((in_left, in_right))
}

/// Returns the lowest index of `left` that has the residue of `right`, and the period of such indexes. Each argument is
/// a start and a step.
fn intersect_progressions(left: (u64, u64), right: (u64, u64)) -> Option<(u128, u128)> {
    if right.1 == 1 {
        return Some((left.0.into(), left.1.into()));
    }
    let bezout = i128::from(left.1).extended_gcd(&right.1.into());
    let (quotient, remainder) = (i128::from(right.0) - i128::from(left.0)).div_rem(&bezout.gcd);
    let modulus = i128::from(right.1) / bezout.gcd;
    let ordinal = quotient.rem_euclid(modulus) as u128 * bezout.x.rem_euclid(modulus) as u128 % modulus as u128;
    let step = u128::from(left.1);
    (remainder == 0).then(|| (u128::from(left.0) + ordinal * step, modulus as u128 * step))
}

/// Calls `visit(start, position in the target, length)` for runs of the common elements. If either is a list of runs,
/// the start is in the piece, and each run lies in one row of a hyperslab.
pub(super) fn visit_copies(pattern: &Pattern, target: &Target, shape: &[u64], mut visit: impl FnMut(u64, u64, u64)) {
    match (pattern, target) {
        (Pattern::Slab(piece), Target::Slab(target)) => {
            let Some((source, destination)) = intersect_slabs(piece, target) else { return };
            let (strides, mut start) = (select_strides(&Strides::new_dense(&target.count, 1), &destination), 0);
            strides.visit_runs(&source.count, |offset, length| {
                visit(start, offset as u64, length as u64);
                start += length as u64;
            });
        }
        (Pattern::Slab(piece), Target::Runs(target)) => {
            target.get_runs().intersect_slab(piece, shape, |position, start, length| visit(start, position, length));
        }
        (Pattern::Runs(piece), Target::Slab(target)) => {
            for runs in piece.iter_repetitions(target.get_flat_range(shape)) {
                runs.intersect_slab(target, shape, &mut visit);
            }
        }
        (Pattern::Runs(piece), Target::Runs(target)) => {
            let last = target.list.get_flat_index(target.list.get_element_count() - 1);
            for runs in piece.iter_repetitions(target.list.get_flat_index(0)..last + 1) {
                target.get_runs().intersect_runs(runs, |position, start, length| visit(start, position, length));
            }
        }
    }
}

fn group_copies(copies: Vec<ElementRun>, element_bytes: u64, element_count_max: u64) -> Vec<TransferKind> {
    let split_copy = |copy: ElementRun| {
        (0..copy.length).step_by(element_count_max as usize).map(move |offset| ElementRun {
            start: copy.start + offset,
            position: copy.position + offset,
            length: element_count_max.min(copy.length - offset),
        })
    };
    let mut sorted = Vec::from_iter(copies.into_iter().flat_map(split_copy));
    sorted.sort_unstable();
    let (mut kinds, mut fetched, mut copies) = (Vec::new(), Vec::<ElementRun>::new(), Vec::new());
    for copy in sorted {
        if count_fetched(&fetched) >= element_count_max {
            kinds.push(TransferKind::Runs {
                fetched: std::mem::take(&mut fetched),
                copies: std::mem::take(&mut copies),
            });
        }
        let gap = fetched.last().map(|last| copy.start.saturating_sub(last.get_end()));
        if gap.is_none_or(|gap| GAP_BYTES_MAX.is_exceeded_by(gap.saturating_mul(element_bytes))) {
            fetched.push(ElementRun { start: copy.start, position: count_fetched(&fetched), length: 0 });
        }
        let last = fetched.last_mut().expect("a run was just added if there was none");
        last.length = last.length.max(copy.get_end() - last.start);
        copies.push(ElementRun { start: last.position + (copy.start - last.start), ..copy });
    }
    kinds.extend((!copies.is_empty()).then_some(TransferKind::Runs { fetched, copies }));
    kinds
}

fn count_fetched(fetched: &[ElementRun]) -> u64 {
    fetched.last().map_or(0, |last| last.position + last.length)
}

/// Returns the layout of the elements that `ordinals` selects in the layout `strides`.
fn select_strides(strides: &Strides, ordinals: &Hyperslab) -> Strides {
    strides.move_to(&ordinals.start).apply_step(&ordinals.step)
}

impl Transfer {
    /// Returns the count of bytes to fetch.
    pub(crate) fn get_fetched_bytes(&self) -> u64 {
        match &self.kind {
            TransferKind::Slab { source, .. } => source.get_element_count() * self.element_bytes,
            TransferKind::Runs { fetched, .. } => count_fetched(fetched) * self.element_bytes,
        }
    }

    /// Returns the count of the target's elements that the transfer sets.
    pub(crate) fn get_delivered_count(&self) -> u64 {
        self.delivered_count
    }

    /// Returns whether the piece and the target are both hyperslabs.
    pub(crate) fn is_slab(&self) -> bool {
        matches!(self.kind, TransferKind::Slab { .. })
    }

    /// Returns the count of one target's elements that both transfers set, or 0 unless both are [`Self::is_slab`].
    pub(crate) fn count_slab_overlap(&self, other: &Self) -> u64 {
        match (&self.kind, &other.kind) {
            (TransferKind::Slab { destination, .. }, TransferKind::Slab { destination: other, .. }) => {
                intersect_slabs(destination, other).map_or(0, |(common, _)| common.get_element_count())
            }
            _ => 0,
        }
    }

    /// Calls `visit(offset, length)` for bytes that this transfer sets in a buffer, among them all that `other` sets too.
    /// Both have one target, with the shape and the layout of [`Self::deliver`].
    pub(crate) fn visit_overlap(
        &self,
        other: &Self,
        buffer_shape: &[u64],
        strides: &Strides,
        mut visit: impl FnMut(usize, usize),
    ) {
        match (&self.kind, &other.kind) {
            (TransferKind::Slab { destination, .. }, TransferKind::Slab { destination: other, .. }) => {
                if let Some((common, _)) = intersect_slabs(destination, other) {
                    select_strides(&select_strides(strides, destination), &common).visit_runs(&common.count, visit);
                }
            }
            (TransferKind::Slab { destination, .. }, _) => {
                select_strides(strides, destination).visit_runs(&destination.count, visit);
            }
            (TransferKind::Runs { copies, .. }, _) => {
                for copy in copies {
                    let row = ElementRun { start: copy.position, ..*copy }.convert_to_box(buffer_shape);
                    strides.move_to(&row.start).visit_runs(&row.count, &mut visit);
                }
            }
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let run_count = match &self.kind {
            TransferKind::Slab { .. } => 0,
            TransferKind::Runs { fetched, copies } => fetched.len() + copies.len(),
        };
        size_of::<Self>() + run_count * size_of::<ElementRun>()
    }

    /// Appends the ascending spans to fetch from a piece that starts at `address`.
    pub(crate) fn append_spans(&self, address: u64, spans: &mut Vec<StridedSpan>) {
        let element_bytes = self.element_bytes;
        match &self.kind {
            TransferKind::Slab { piece_shape, source, .. } => {
                let strides = select_strides(&Strides::new_dense(piece_shape, element_bytes as usize), source);
                strides.append_spans(&source.count, address, spans);
            }
            TransferKind::Runs { fetched, .. } => spans.extend((fetched.iter()).map(|run| {
                StridedSpan::new_contiguous(address + run.start * element_bytes, run.length * element_bytes)
            })),
        }
    }

    /// Moves the fetched bytes from `input` to `buffer`, where a target of `buffer_shape` has the layout `strides`.
    pub(crate) fn deliver(
        &self,
        input: &mut ByteCursor<'_>,
        buffer_shape: &[u64],
        strides: &Strides,
        buffer: &mut [u8],
    ) {
        let element_bytes = self.element_bytes as usize;
        let copies = match &self.kind {
            TransferKind::Slab { destination, .. } => {
                return select_strides(strides, destination).scatter(&destination.count, input, buffer);
            }
            TransferKind::Runs { copies, .. } => copies,
        };
        let fetched = input.take_contiguous(self.get_fetched_bytes() as usize);
        if let Some(range) = strides.find_contiguous_range(buffer_shape) {
            return copy_elements(copies.iter().copied(), element_bytes, &fetched, &mut buffer[range]);
        }
        for copy in copies {
            let row = ElementRun { start: copy.position, ..*copy }.convert_to_box(buffer_shape);
            let mut elements = ByteCursor::from_slice(&fetched[copy.start as usize * element_bytes..]);
            strides.move_to(&row.start).scatter(&row.count, &mut elements, buffer);
        }
    }
}

impl ElementRun {
    /// Returns the box of the run's elements in the row in which it starts.
    pub(super) fn convert_to_box(self, shape: &[u64]) -> epochstore_client::Selection {
        let (start, mut count) = (split_flat_index(self.start, shape), Coordinates::from_elem(1, shape.len()));
        if let Some(last) = shape.len().checked_sub(1) {
            count[last] = self.length.min(shape[last] - start[last]);
        }
        epochstore_client::Selection { start, count }
    }
}
