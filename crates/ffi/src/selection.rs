//! Which elements a put or get transfers, and where they are in memory.

use std::ffi::c_int;
use std::mem::MaybeUninit;

use epochstore_client::Coordinates;
use epochstore_dataset::{BoxList, Decomposition, Hyperslab, MemoryLayout, VariableDefinition};

use crate::arguments::{convert_dimension_count, read_coordinates, read_slice, require_pointer, reset_output};
use crate::handles::{Entry, Handle, get_run, insert_entry};
use crate::status::{Result, reject_argument, run_call};

/// A hyperslab of a variable, and its position in a buffer. Zero-initialize it: only the first three fields are
/// required. A NULL selection stands for the whole variable.
#[repr(C)]
pub struct RawSelection {
    /// The variable's dimension count, and the length of the arrays below.
    pub dimension_count: c_int,
    /// The first index in each dimension.
    pub start: *const i64,
    /// The count of indexes in each dimension. With a zero, nothing is transferred.
    pub count: *const i64,
    /// The distance between indexes, or NULL for 1.
    pub step: *const i64,
    /// The shape of the buffer, halo cells included, or NULL if it holds exactly the selected elements.
    pub memory_shape: *const i64,
    /// With `memory_shape`, the index in the buffer of the first selected element.
    pub memory_start: *const i64,
}

/// Requires the crate's contract for the pointers in `selection`.
pub(crate) unsafe fn read_selection(
    selection: Option<&RawSelection>,
    definition: &VariableDefinition,
) -> Result<(Hyperslab, MemoryLayout)> {
    let Some(selection) = selection else { return Ok((definition.select_all().into(), MemoryLayout::Dense)) };
    let length = convert_dimension_count(selection.dimension_count)?;
    // SAFETY: the caller's guarantee.
    let read = |parameter, pointer| unsafe { read_coordinates(parameter, pointer, length) };
    let step = if selection.step.is_null() { Coordinates::from_elem(1, length) } else { read("step", selection.step)? };
    let hyperslab = Hyperslab { start: read("start", selection.start)?, count: read("count", selection.count)?, step };
    if selection.memory_shape.is_null() && selection.memory_start.is_null() {
        return Ok((hyperslab, MemoryLayout::Dense));
    }
    let (shape, start) = (read("memory_shape", selection.memory_shape)?, read("memory_start", selection.memory_start)?);
    Ok((hyperslab, MemoryLayout::Interior { shape: shape.to_vec(), start: start.to_vec() }))
}

/// Like [`read_selection`], for the calls whose buffers have no halo cells.
pub(crate) unsafe fn read_hyperslab(
    selection: Option<&RawSelection>,
    definition: &VariableDefinition,
) -> Result<Hyperslab> {
    // SAFETY: the caller's guarantee.
    match unsafe { read_selection(selection, definition) }? {
        (hyperslab, MemoryLayout::Dense) => Ok(hyperslab),
        _ => Err(reject_argument("a selection of strings cannot have a memory_shape")),
    }
}

/// A list of boxes of a variable. The buffer is the concatenation of their row-major elements.
#[repr(C)]
pub struct Extents {
    /// The variable's dimension count.
    pub dimension_count: c_int,
    /// The count of boxes.
    pub extent_count: usize,
    /// The first index of each box, as an array `[extent_count][dimension_count]`.
    pub starts: *const i64,
    /// The size of each box, in the same form, or NULL if every box is one element.
    pub counts: *const i64,
}

impl Extents {
    /// Passes the boxes to `prepare`, without a copy. Requires the crate's contract for the pointers in `self`.
    pub(crate) unsafe fn read_boxes(
        &self,
        prepare: impl FnOnce(BoxList<'_>) -> epochstore_client::Result<Decomposition>,
    ) -> Result<Decomposition> {
        let length = convert_dimension_count(self.dimension_count)?;
        if length == 0 {
            return Err(reject_argument("extents need a dimension_count of at least 1"));
        }
        let read = |parameter, pointer| {
            // SAFETY: the caller's guarantee.
            unsafe { read_slice(parameter, pointer, self.extent_count.saturating_mul(length)) }
        };
        let starts: &[u64] = read("starts", self.starts.cast())?;
        let counts = if self.counts.is_null() { None } else { Some(read("counts", self.counts.cast())?) };
        for (parameter, values) in [("starts", starts), ("counts", counts.unwrap_or_default())] {
            // Without an early exit, the compiler vectorizes this pass over a long list.
            if values.iter().fold(0, |bits, value| bits | value).cast_signed() < 0 {
                return Err(reject_argument(format!("{parameter} has a negative element")));
            }
        }
        Ok(prepare(BoxList { box_count: self.extent_count, starts, counts })?)
    }
}

/// Checks, sorts and copies `extents` once, for the puts and gets of all variables of `shape` in any checkpoint.
/// `shape` has the `dimension_count` of `extents`. epochstore_close() releases the result, also while gets use it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_create_decomposition(
    run: Handle,
    shape: *const i64,
    extents: Option<&Extents>,
    decomposition: Option<&mut MaybeUninit<Handle>>,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe {
        let (handle, extents) =
            (reset_output("decomposition", decomposition, 0)?, require_pointer("extents", extents)?);
        // Only a process that has opened a run may use the table of handles.
        get_run(run)?;
        let shape = read_coordinates("shape", shape, convert_dimension_count(extents.dimension_count)?)?;
        *handle = insert_entry(Entry::Decomposition(extents.read_boxes(|boxes| Decomposition::new(&shape, boxes))?));
        Ok(())
    })
}
