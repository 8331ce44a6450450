//! Cuts selections into per-chunk pieces, and maps a piece's bytes between two row-major buffers.

use epochstore_protocol::{ChunkBox, ChunkRegion, Span};
use smallvec::{SmallVec, smallvec};

use super::{ArrayDefinition, Coordinates, Selection};
use crate::{Error, Result};

/// Upper bound of the pieces of one operation, which bounds the memory for its metadata.
const PIECE_COUNT_MAX: u64 = 1 << 20;

/// Where the bytes of a box are in a row-major buffer that may hold more than the box.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Layout {
    /// Offset of the box's first byte.
    pub(super) offset: u64,
    /// Distance between neighbours in each dimension. The last dimension counts bytes, so its stride is 1.
    strides: Coordinates,
}

/// The part of a selection that is inside one chunk.
#[derive(Clone, Debug)]
pub(super) struct ChunkPiece {
    pub(super) region: ChunkRegion,
    /// Its position in the caller's buffer, which is the concatenation of all selections.
    pub(super) layout: Layout,
}

impl Layout {
    /// Returns the layout of a buffer at `offset` that holds exactly `bounds`.
    pub(super) fn new_dense(offset: u64, bounds: &ChunkBox) -> Self {
        Self { offset, strides: compute_strides(bounds.0.iter().map(|span| span.length.into())) }
    }

    /// Returns the layout of `inner`, given that this is the layout of `outer`, which contains it.
    pub(super) fn narrow(&self, outer: &ChunkBox, inner: &ChunkBox) -> Self {
        let distances = outer.0.iter().zip(&inner.0).map(|(outer, inner)| u64::from(inner.start - outer.start));
        let shift: u64 = distances.zip(&self.strides).map(|(distance, stride)| distance * stride).sum();
        Self { offset: self.offset + shift, strides: self.strides.clone() }
    }

    /// Returns whether the bytes of `bounds` are one run.
    pub(super) fn is_contiguous(&self, bounds: &ChunkBox) -> bool {
        let last_offset: u64 =
            bounds.0.iter().zip(&self.strides).map(|(span, stride)| u64::from(span.length - 1) * stride).sum();
        last_offset + 1 == bounds.get_byte_count()
    }
}

impl ChunkPiece {
    /// Returns the part of this piece that is in `bounds`, which it must contain.
    pub(super) fn narrow(&self, bounds: ChunkBox) -> Self {
        let layout = self.layout.narrow(&self.region.bounds, &bounds);
        Self { region: ChunkRegion { chunk: self.region.chunk, bounds }, layout }
    }

    /// Cuts the slowest dimension that is longer than 1 in half. Returns `None` for a single byte.
    pub(super) fn bisect(&self) -> Option<[Self; 2]> {
        let dimension = self.region.bounds.0.iter().position(|span| span.length > 1)?;
        let span = self.region.bounds.0[dimension];
        let middle = span.start + span.length / 2;
        Some([Span::from_bounds(span.start, middle), Span::from_bounds(middle, span.get_end())].map(|half| {
            let mut bounds = self.region.bounds.clone();
            bounds.0[dimension] = half;
            self.narrow(bounds)
        }))
    }
}

/// Calls `visit(source_offset, target_offset, length)` for each run of `bounds` that is contiguous in both layouts, in
/// ascending order.
pub(super) fn visit_runs(bounds: &ChunkBox, source: &Layout, target: &Layout, mut visit: impl FnMut(u64, u64, u64)) {
    debug_assert_eq!([source.strides.len(), target.strides.len()], [bounds.0.len(); 2]);
    let mut axes: SmallVec<[Axis; 3]> = (bounds.0.iter().zip(&source.strides).zip(&target.strides))
        .map(|((span, &source_stride), &target_stride)| Axis {
            length: span.length.into(),
            source_stride,
            target_stride,
        })
        .filter(|axis| axis.length > 1)
        .collect();
    let mut run_bytes = 1;
    while let Some(axis) = axes.last().filter(|axis| (axis.source_stride, axis.target_stride) == (run_bytes, run_bytes))
    {
        run_bytes *= axis.length;
        axes.pop();
    }
    visit_offsets(&axes, source.offset, target.offset, &mut |source, target| visit(source, target, run_bytes));
}

struct Axis {
    length: u64,
    source_stride: u64,
    target_stride: u64,
}

fn visit_offsets(axes: &[Axis], source: u64, target: u64, visit: &mut impl FnMut(u64, u64)) {
    let Some((axis, inner_axes)) = axes.split_first() else { return visit(source, target) };
    for index in 0..axis.length {
        let (source, target) = (source + index * axis.source_stride, target + index * axis.target_stride);
        if inner_axes.is_empty() { visit(source, target) } else { visit_offsets(inner_axes, source, target, visit) }
    }
}

fn compute_strides(lengths: impl DoubleEndedIterator<Item = u64> + ExactSizeIterator) -> Coordinates {
    let mut strides = smallvec![0; lengths.len()];
    let mut stride = 1;
    for (dimension, length) in lengths.enumerate().rev() {
        strides[dimension] = stride;
        stride *= length;
    }
    strides
}

/// Checks `selections` and cuts them into pieces, in order. Also returns their total size in bytes.
pub(super) fn cut_selections(definition: &ArrayDefinition, selections: &[Selection]) -> Result<(Vec<ChunkPiece>, u64)> {
    let grid = definition.get_grid();
    let mut pieces = Vec::with_capacity(selections.len());
    let mut byte_count = 0;
    for selection in selections {
        check_selection(definition, selection)?;
        if selection.get_element_count() == 0 {
            continue;
        }
        let chunk_ranges: SmallVec<[_; 3]> =
            (selection.start.iter().zip(&selection.count).zip(definition.get_chunk_shape()))
                .map(|((start, count), chunk_length)| (start / chunk_length, (start + count - 1) / chunk_length + 1))
                .collect();
        let piece_count: u64 = chunk_ranges.iter().map(|(first, end)| end - first).product();
        if piece_count > PIECE_COUNT_MAX - pieces.len() as u64 {
            return Err(Error::InvalidArgument(format!(
                "with selection {selection}, the operation touches chunks more than {PIECE_COUNT_MAX} times; split it"
            )));
        }
        // The piece limit and the chunk size limit keep all sizes below 2^51.
        let element_bytes = u64::from(definition.get_element_bytes());
        let mut byte_lengths = selection.count.clone();
        byte_lengths[grid.len() - 1] *= element_bytes;
        let buffer = Layout { offset: byte_count, strides: compute_strides(byte_lengths.into_iter()) };
        let mut chunk_coordinates: Coordinates = chunk_ranges.iter().map(|(first, _)| *first).collect();
        for _ in 0..piece_count {
            pieces.push(cut_piece(definition, &grid, selection, &chunk_coordinates, &buffer));
            for (coordinate, &(first, end)) in chunk_coordinates.iter_mut().zip(&chunk_ranges).rev() {
                *coordinate += 1;
                if *coordinate < end {
                    break;
                }
                *coordinate = first;
            }
        }
        byte_count += selection.get_element_count() * element_bytes;
    }
    debug_assert_eq!(pieces.iter().map(|piece| piece.region.bounds.get_byte_count()).sum::<u64>(), byte_count);
    Ok((pieces, byte_count))
}

fn check_selection(definition: &ArrayDefinition, selection: &Selection) -> Result<()> {
    let (shape, Selection { start, count }) = (definition.get_shape(), selection);
    if (start.len(), count.len()) != (shape.len(), shape.len()) {
        return Err(Error::InvalidArgument(format!(
            "start={start:?} and count={count:?} need one entry per dimension of shape={shape:?}"
        )));
    }
    let is_outside =
        |dimension: &usize| start[*dimension].checked_add(count[*dimension]).is_none_or(|end| end > shape[*dimension]);
    match (0..shape.len()).find(is_outside) {
        None => Ok(()),
        Some(dimension) => Err(Error::InvalidArgument(format!(
            "selection {selection} is out of range in dimension {dimension} of shape={shape:?}"
        ))),
    }
}

fn cut_piece(
    definition: &ArrayDefinition,
    grid: &[u64],
    selection: &Selection,
    chunk_coordinates: &[u64],
    buffer: &Layout,
) -> ChunkPiece {
    let mut piece =
        ChunkPiece { region: ChunkRegion { chunk: 0, bounds: ChunkBox(SmallVec::new()) }, layout: buffer.clone() };
    for (dimension, &chunk_length) in definition.get_chunk_shape().iter().enumerate() {
        let unit_bytes = if dimension + 1 == grid.len() { definition.get_element_bytes().into() } else { 1 };
        let origin = chunk_coordinates[dimension] * chunk_length;
        let start = selection.start[dimension].max(origin);
        let end = (selection.start[dimension] + selection.count[dimension]).min(origin.saturating_add(chunk_length));
        debug_assert!(start < end && (end - origin) * unit_bytes <= u32::MAX.into(), "a span lies inside its chunk");
        let span = Span { start: ((start - origin) * unit_bytes) as u32, length: ((end - start) * unit_bytes) as u32 };
        piece.region.chunk = piece.region.chunk * grid[dimension] + chunk_coordinates[dimension];
        piece.region.bounds.0.push(span);
        piece.layout.offset += (start - selection.start[dimension]) * unit_bytes * buffer.strides[dimension];
    }
    piece
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Lists a selection's elements in row-major order.
    fn list_elements(selection: &Selection) -> Vec<Vec<u64>> {
        selection.start.iter().zip(&selection.count).fold(vec![vec![]], |prefixes, (&start, &count)| {
            let extend = |prefix: Vec<u64>| (start..start + count).map(move |index| [&prefix[..], &[index]].concat());
            prefixes.into_iter().flat_map(extend).collect()
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn pieces_map_every_byte_of_the_buffer_to_its_element(
            dimensions in prop::collection::vec((0..6u64, 0..6u64, 0..3u64, 1..5u64), 1..5),
            element_bytes in 1..4u32,
        ) {
            let collect = |select: fn(&(u64, u64, u64, u64)) -> u64| Vec::from_iter(dimensions.iter().map(select));
            let selection = Selection::new(&collect(|d| d.0), &collect(|d| d.1));
            let definition = ArrayDefinition::new(&collect(|d| d.0 + d.1 + d.2), element_bytes)?;
            let definition = definition.with_chunk_shape(&collect(|d| d.3))?;
            let (pieces, byte_count) = cut_selections(&definition, std::slice::from_ref(&selection))?;

            let mut actual = vec![None; byte_count as usize];
            for ChunkPiece { region, layout } in &pieces {
                let elements = list_elements(&definition.convert_to_selection(region.chunk, &region.bounds)?.unwrap());
                let mut run_count = 0;
                visit_runs(&region.bounds, &Layout::new_dense(0, &region.bounds), layout, |source, target, length| {
                    run_count += 1;
                    for index in 0..length {
                        let element = elements[((source + index) / u64::from(element_bytes)) as usize].clone();
                        assert_eq!(actual[(target + index) as usize].replace(element), None);
                    }
                });
                prop_assert_eq!(layout.is_contiguous(&region.bounds), run_count == 1);
            }
            let repeat = |element| vec![Some(element); element_bytes as usize];
            prop_assert_eq!(actual, Vec::from_iter(list_elements(&selection).into_iter().flat_map(repeat)));
        }
    }

    #[test]
    fn byte_array_reaches_the_last_offset() {
        let selection = Selection::from(u64::MAX - 3..u64::MAX);
        let definition = ArrayDefinition::new_byte_array();
        let (pieces, byte_count) = cut_selections(&definition, std::slice::from_ref(&selection)).unwrap();
        let ChunkRegion { chunk, bounds } = &pieces[0].region;
        assert_eq!((definition.convert_to_selection(*chunk, bounds), byte_count), (Ok(Some(selection)), 3));
    }

    #[test]
    fn invalid_selections_are_refused_with_the_cause() {
        let matrix = ArrayDefinition::new(&[4, 6], 2).unwrap();
        let bytes = ArrayDefinition::new_byte_array();
        for (definition, selection, expected) in [
            (&matrix, Selection::new(&[1, 3], &[2, 4]), "[1..3, 3..7] is out of range in dimension 1"),
            (&matrix, Selection::new(&[5, 0], &[0, 0]), "out of range in dimension 0"),
            (&matrix, Selection::from(0..1), "one entry per dimension"),
            (&bytes, Selection::new(&[u64::MAX], &[1]), "out of range"),
            (&bytes, Selection::from(0..1 << 60), "split it"),
        ] {
            let message = cut_selections(definition, &[selection]).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
