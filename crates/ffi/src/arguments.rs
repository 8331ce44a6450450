//! Checked conversions of C arguments. Each error names the parameter.
//!
//! The unsafe functions require the crate's contract: a pointer is NULL or valid for the stated length and lifetime.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::MaybeUninit;

use epochstore_client::{Coordinates, DIMENSION_COUNT_MAX};
use epochstore_dataset::DataType;

use crate::status::{Result, reject_argument};

pub(crate) fn require_pointer<T>(parameter: &str, pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| reject_argument(format!("{parameter} is NULL")))
}

/// Initializes an output parameter, so that it has a defined value if the call fails.
pub(crate) fn reset_output<'a, T>(
    parameter: &str,
    output: Option<&'a mut MaybeUninit<T>>,
    value: T,
) -> Result<&'a mut T> {
    Ok(require_pointer(parameter, output)?.write(value))
}

pub(crate) unsafe fn read_optional_text<'a>(parameter: &str, pointer: *const c_char) -> Result<Option<&'a str>> {
    if pointer.is_null() {
        return Ok(None);
    }
    // SAFETY: the module's contract.
    let text = unsafe { CStr::from_ptr(pointer) };
    text.to_str().map(Some).map_err(|error| reject_argument(format!("{parameter} is not UTF-8 without NUL: {error}")))
}

pub(crate) unsafe fn read_text<'a>(parameter: &str, pointer: *const c_char) -> Result<&'a str> {
    // SAFETY: the module's contract.
    require_pointer(parameter, unsafe { read_optional_text(parameter, pointer) }?)
}

pub(crate) unsafe fn read_texts<'a>(
    parameter: &str,
    texts: *const *const c_char,
    count: usize,
) -> Result<Vec<&'a str>> {
    let element = format!("an element of {parameter}");
    // SAFETY: the module's contract.
    unsafe { read_slice(parameter, texts, count)?.iter().map(|&text| read_text(&element, text)).collect() }
}

/// Refuses a stored text that C would read only in part.
pub(crate) fn check_c_text(role: &str, variable: &str, text: &[u8]) -> Result<()> {
    match text.iter().position(|&byte| byte == 0) {
        None => Ok(()),
        Some(offset) => Err(reject_argument(format!(
            "{role} of variable {variable:?} has a NUL character at byte {offset}, which a C string cannot contain"
        ))),
    }
}

pub(crate) unsafe fn read_data_type(pointer: *const c_char) -> Result<DataType> {
    // SAFETY: the module's contract.
    Ok(unsafe { read_text("data_type", pointer) }?.parse()?)
}

/// `pointer` may be NULL if `length` is 0.
pub(crate) unsafe fn read_slice<'a, T>(parameter: &str, pointer: *const T, length: usize) -> Result<&'a [T]> {
    if length == 0 {
        return Ok(&[]);
    }
    check_slice(parameter, pointer, length)?;
    // SAFETY: the module's contract, and the check above.
    Ok(unsafe { std::slice::from_raw_parts(pointer, length) })
}

/// `pointer` may be NULL if `length` is 0.
pub(crate) unsafe fn borrow_output<'a, T>(parameter: &str, pointer: *mut T, length: usize) -> Result<&'a mut [T]> {
    if length == 0 {
        return Ok(&mut []);
    }
    check_slice(parameter, pointer, length)?;
    // SAFETY: the module's contract, and the check above.
    Ok(unsafe { std::slice::from_raw_parts_mut(pointer, length) })
}

/// Copies an exported handle to `buffer`. `length` gets its size, also if that exceeds `capacity`.
pub(crate) unsafe fn store_export(
    bytes: &[u8],
    buffer: *mut c_void,
    capacity: usize,
    length: &mut usize,
) -> Result<()> {
    *length = bytes.len();
    // SAFETY: the module's contract.
    let buffer = unsafe { borrow_output("buffer", buffer.cast::<u8>(), capacity) }?.get_mut(..bytes.len());
    buffer
        .ok_or_else(|| reject_argument(format!("capacity={capacity} is below length={length}")))?
        .copy_from_slice(bytes);
    Ok(())
}

fn check_slice<T>(parameter: &str, pointer: *const T, length: usize) -> Result<()> {
    if pointer.is_null() || !pointer.is_aligned() {
        return Err(reject_argument(format!("{parameter} is NULL or misaligned, but its length is {length}")));
    }
    match length <= isize::MAX as usize / size_of::<T>() {
        true => Ok(()),
        false => Err(reject_argument(format!("{parameter} cannot have length {length}"))),
    }
}

pub(crate) fn convert_dimension_count(dimension_count: c_int) -> Result<usize> {
    usize::try_from(dimension_count).ok().filter(|&count| count <= DIMENSION_COUNT_MAX).ok_or_else(|| {
        reject_argument(format!("dimension_count={dimension_count} is not in the range 0 to {DIMENSION_COUNT_MAX}"))
    })
}

pub(crate) fn convert_coordinates(parameter: &str, values: &[i64]) -> Result<Coordinates> {
    match values.iter().all(|&value| value >= 0) {
        true => Ok(values.iter().map(|&value| value as u64).collect()),
        false => Err(reject_argument(format!("{parameter}={values:?} has a negative element"))),
    }
}

pub(crate) unsafe fn read_coordinates(parameter: &str, pointer: *const i64, length: usize) -> Result<Coordinates> {
    // SAFETY: the module's contract.
    convert_coordinates(parameter, unsafe { read_slice(parameter, pointer, length) }?)
}

/// Returns whether `flag`, the only one that the call accepts, is set.
pub(crate) fn has_flag(flags: c_int, flag: c_int) -> Result<bool> {
    match flags & !flag {
        0 => Ok(flags != 0),
        _ => Err(reject_argument(format!("flags={flags} is neither 0 nor {flag}"))),
    }
}
