//! Puts and gets.

use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;

use epochstore_client::{Blocking, Bytes, Error};
use epochstore_dataset::{CheckpointWriter, Decomposition, VariableDefinition, VariableReader, VariableWriter};

use crate::arguments::{
    borrow_output, check_c_text, has_flag, read_data_type, read_slice, read_text, read_texts, require_pointer,
    reset_output,
};
use crate::failures::{run_get_start, run_write_call};
use crate::handles::{Handle, Reader, get_decomposition, get_reader};
use crate::selection::{Extents, RawSelection, read_hyperslab, read_selection};
use crate::status::{Result, reject_argument, run_call};

/// A flag of puts: the library need not copy the buffer, which must stay allocated and unchanged until the next
/// epochstore_flush(), epochstore_commit(), epochstore_abort() or epochstore_close() of the checkpoint has returned,
/// with or without an error.
pub const EPOCHSTORE_ZERO_COPY: c_int = 2;

/// Requires the crate's contract for `name`.
unsafe fn open_writer(writer: &Blocking<CheckpointWriter>, name: *const c_char) -> Result<VariableWriter> {
    // SAFETY: the caller's guarantee.
    Ok(writer.block_on(writer.open_variable(unsafe { read_text("name", name) }?))?)
}

/// Opens a variable for a get into a buffer of `data_type`. Requires the crate's contract for both texts.
unsafe fn open_reader(reader: &Reader, name: *const c_char, data_type: *const c_char) -> Result<VariableReader> {
    // SAFETY: the caller's guarantee.
    unsafe {
        let variable = reader.open_variable(read_text("name", name)?)?;
        check_data_type(variable.get_name(), variable.get_definition(), data_type)?;
        Ok(variable)
    }
}

/// Values are never converted, so a buffer of another type is refused. Requires the crate's contract for `data_type`.
unsafe fn check_data_type(name: &str, definition: &VariableDefinition, data_type: *const c_char) -> Result<()> {
    // SAFETY: the caller's guarantee.
    match unsafe { read_data_type(data_type) }? {
        actual if actual == definition.data_type => Ok(()),
        actual => Err(reject_argument(format!(
            "variable {name:?} has data type {}, but the buffer has {actual}",
            definition.data_type
        ))),
    }
}

/// Copies the selected elements from `buffer` and queues them for writing. `data_type` must be the variable's, and
/// `buffer_bytes` the size of the whole buffer. `flags` is 0 or EPOCHSTORE_ZERO_COPY. Every later put, flush and commit
/// reports a failure of this call or its write, unless an argument was refused.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_put(
    checkpoint: Handle,
    name: *const c_char,
    selection: Option<&RawSelection>,
    data_type: *const c_char,
    buffer: *const c_void,
    buffer_bytes: usize,
    flags: c_int,
) -> c_int {
    // SAFETY: the crate's contract, and that of the flag for the lifetime of a shared buffer.
    run_write_call(checkpoint, |writer| unsafe {
        let variable = open_writer(writer, name)?;
        check_data_type(variable.get_name(), variable.get_definition(), data_type)?;
        let (hyperslab, layout) = read_selection(selection, variable.get_definition())?;
        let buffer = read_slice("buffer", buffer.cast(), buffer_bytes)?;
        Ok(match has_flag(flags, EPOCHSTORE_ZERO_COPY)? {
            true => writer.block_on(variable.put_zero_copy(&hyperslab, Bytes::from_static(buffer), &layout)),
            false => writer.block_on(variable.put(&hyperslab, buffer, &layout)),
        }?)
    })
}

/// Like epochstore_put(), for any number of boxes. Where they overlap, the later one wins.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_put_extents(
    checkpoint: Handle,
    name: *const c_char,
    extents: Option<&Extents>,
    data_type: *const c_char,
    buffer: *const c_void,
    buffer_bytes: usize,
    flags: c_int,
) -> c_int {
    // SAFETY: the crate's contract, and that of the flag for the lifetime of a shared buffer.
    run_write_call(checkpoint, |writer| unsafe {
        let variable = open_writer(writer, name)?;
        check_data_type(variable.get_name(), variable.get_definition(), data_type)?;
        let boxes = require_pointer("extents", extents)?.read_boxes(|boxes| variable.prepare_boxes(boxes))?;
        writer.block_on(put_boxes(&variable, &boxes, read_slice("buffer", buffer.cast(), buffer_bytes)?, flags))
    })
}

/// Like epochstore_put_extents(), for the result of epochstore_create_decomposition().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_put_decomposed(
    checkpoint: Handle,
    name: *const c_char,
    decomposition: Handle,
    data_type: *const c_char,
    buffer: *const c_void,
    buffer_bytes: usize,
    flags: c_int,
) -> c_int {
    // SAFETY: the crate's contract, and that of the flag for the lifetime of a shared buffer.
    run_write_call(checkpoint, |writer| unsafe {
        let variable = open_writer(writer, name)?;
        check_data_type(variable.get_name(), variable.get_definition(), data_type)?;
        let boxes = get_decomposition(decomposition)?;
        writer.block_on(put_boxes(&variable, &boxes, read_slice("buffer", buffer.cast(), buffer_bytes)?, flags))
    })
}

async fn put_boxes(
    variable: &VariableWriter,
    boxes: &Decomposition,
    buffer: &'static [u8],
    flags: c_int,
) -> Result<()> {
    Ok(match has_flag(flags, EPOCHSTORE_ZERO_COPY)? {
        true => variable.put_decomposed_shared(boxes, Bytes::from_static(buffer)).await,
        false => variable.put_decomposed(boxes, buffer).await,
    }?)
}

/// Puts `text_count` texts, in row-major order, into a variable of type EPOCHSTORE_STRING.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_put_strings(
    checkpoint: Handle,
    name: *const c_char,
    selection: Option<&RawSelection>,
    texts: *const *const c_char,
    text_count: usize,
) -> c_int {
    // SAFETY: the crate's contract.
    run_write_call(checkpoint, |writer| unsafe {
        let variable = open_writer(writer, name)?;
        let hyperslab = read_hyperslab(selection, variable.get_definition())?;
        Ok(writer.block_on(variable.put_strings(&hyperslab, &read_texts("texts", texts, text_count)?))?)
    })
}

/// Reads the selected elements of a complete checkpoint into `buffer`. Unwritten elements get the fill value, and halo
/// cells stay as they are. `data_type` must be the variable's, and `buffer_bytes` the size of the whole buffer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_get(
    checkpoint: Handle,
    name: *const c_char,
    selection: Option<&RawSelection>,
    data_type: *const c_char,
    buffer: *mut c_void,
    buffer_bytes: usize,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe {
        let reader = get_reader(checkpoint)?;
        let variable = open_reader(&reader, name, data_type)?;
        let (hyperslab, layout) = read_selection(selection, variable.get_definition())?;
        let buffer = borrow_output("buffer", buffer.cast(), buffer_bytes)?;
        Ok(reader.checkpoint.block_on(variable.get(&hyperslab, buffer, &layout))?)
    })
}

/// Like epochstore_get(), for any number of boxes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_get_extents(
    checkpoint: Handle,
    name: *const c_char,
    extents: Option<&Extents>,
    data_type: *const c_char,
    buffer: *mut c_void,
    buffer_bytes: usize,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe {
        let reader = get_reader(checkpoint)?;
        let variable = open_reader(&reader, name, data_type)?;
        let boxes = require_pointer("extents", extents)?.read_boxes(|boxes| variable.prepare_boxes(boxes))?;
        let buffer = borrow_output("buffer", buffer.cast(), buffer_bytes)?;
        Ok(reader.checkpoint.block_on(variable.get_decomposed(&boxes, buffer))?)
    })
}

/// Like epochstore_get_extents(), for the result of epochstore_create_decomposition().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_get_decomposed(
    checkpoint: Handle,
    name: *const c_char,
    decomposition: Handle,
    data_type: *const c_char,
    buffer: *mut c_void,
    buffer_bytes: usize,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe {
        let reader = get_reader(checkpoint)?;
        let variable = open_reader(&reader, name, data_type)?;
        let boxes = get_decomposition(decomposition)?;
        let buffer = borrow_output("buffer", buffer.cast::<u8>(), buffer_bytes)?;
        Ok(reader.checkpoint.block_on(variable.get_decomposed(&boxes, buffer))?)
    })
}

/// Starts epochstore_get() in the background. If this call succeeds, `buffer` must stay allocated, and nothing else may
/// access its selected elements, until the next epochstore_wait_for_gets() or epochstore_close() of the checkpoint has
/// returned, with or without an error. The other arguments are copied.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_start_get(
    checkpoint: Handle,
    name: *const c_char,
    selection: Option<&RawSelection>,
    data_type: *const c_char,
    buffer: *mut c_void,
    buffer_bytes: usize,
) -> c_int {
    // SAFETY: the crate's contract, and that of epochstore_start_get() for the lifetime of the buffer.
    run_get_start(checkpoint, |reader| unsafe {
        let variable = open_reader(reader, name, data_type)?;
        let (hyperslab, layout) = read_selection(selection, variable.get_definition())?;
        let buffer = borrow_output("buffer", buffer.cast::<u8>(), buffer_bytes)?;
        Ok(reader.checkpoint.block_on(async { variable.start_get(&hyperslab, buffer, &layout).map(drop) })?)
    })
}

/// Like epochstore_start_get(), for the result of epochstore_create_decomposition().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_start_get_decomposed(
    checkpoint: Handle,
    name: *const c_char,
    decomposition: Handle,
    data_type: *const c_char,
    buffer: *mut c_void,
    buffer_bytes: usize,
) -> c_int {
    // SAFETY: the crate's contract, and that of epochstore_start_get() for the lifetime of the buffer.
    run_get_start(checkpoint, |reader| unsafe {
        let variable = open_reader(reader, name, data_type)?;
        let boxes = get_decomposition(decomposition)?;
        let buffer = borrow_output("buffer", buffer.cast::<u8>(), buffer_bytes)?;
        Ok(reader.checkpoint.block_on(async { variable.start_get_decomposed(&boxes, buffer).map(drop) })?)
    })
}

/// Returns when every get that was started through this handle has ended. After a failure, also of a start whose
/// arguments were valid, their selected elements are undefined, and every later start, wait and close of the handle returns
/// that failure. Blocking gets still work.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_wait_for_gets(checkpoint: Handle) -> c_int {
    run_call(|| get_reader(checkpoint)?.wait_for_gets())
}

/// Reads texts in row-major order. `*texts` gets one pointer per selected element, followed by NULL. Release the
/// pointers and the texts together with one free(*texts). A stored text that contains NUL is an error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_get_strings(
    checkpoint: Handle,
    name: *const c_char,
    selection: Option<&RawSelection>,
    texts: Option<&mut MaybeUninit<*mut *mut c_char>>,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe {
        let (texts, reader) = (reset_output("texts", texts, std::ptr::null_mut())?, get_reader(checkpoint)?);
        let variable = reader.open_variable(read_text("name", name)?)?;
        let hyperslab = read_hyperslab(selection, variable.get_definition())?;
        let stored = reader.checkpoint.block_on(variable.get_strings(&hyperslab))?;
        stored.iter().try_for_each(|text| check_c_text("an element", variable.get_name(), text.as_bytes()))?;
        *texts = allocate_texts(&stored)?;
        Ok(())
    })
}

/// Returns one block from the C allocator, with a NULL-terminated table of pointers followed by the texts.
fn allocate_texts(texts: &[String]) -> Result<*mut *mut c_char> {
    let table_bytes = (texts.len() + 1) * size_of::<*mut c_char>();
    let block_bytes = table_bytes + texts.iter().map(|text| text.len() + 1).sum::<usize>();
    // SAFETY: the block has room for the table and each text. It is zeroed, which terminates both.
    unsafe {
        let table = libc::calloc(block_bytes, 1).cast::<*mut c_char>();
        if table.is_null() {
            return Err(Error::Io(format!("cannot allocate {block_bytes} bytes for {} strings", texts.len())).into());
        }
        let mut next_text = table.cast::<u8>().add(table_bytes);
        for (index, text) in texts.iter().enumerate() {
            table.add(index).write(next_text.cast());
            next_text.copy_from_nonoverlapping(text.as_ptr(), text.len());
            next_text = next_text.add(text.len() + 1);
        }
        Ok(table)
    }
}
