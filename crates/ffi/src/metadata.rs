//! The C structures that describe variables and attributes.

use std::ffi::{c_char, c_int, c_void};

/// The definition of a variable. Zero-initialize it: only the first four fields are required.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Variable {
    /// 1 to 512 bytes.
    pub name: *const c_char,
    /// Such as EPOCHSTORE_FLOAT64.
    pub data_type: *const c_char,
    /// 0, for a scalar, to 8.
    pub dimension_count: c_int,
    /// The length of each dimension, which may be 0.
    pub shape: *const i64,
    /// One name per dimension, or NULL.
    pub dimension_names: *const *const c_char,
    /// The element that unwritten regions read as, or a text for EPOCHSTORE_STRING. NULL stands for zeros.
    pub fill_value: *const c_void,
    /// Whether unwritten regions keep the values of the checkpoint that the attempt continues from.
    pub is_incremental: c_int,
    /// The length of each dimension of a chunk, or NULL for the default.
    pub chunk_shape: *const i64,
}

/// A named scalar or array that describes a checkpoint or a variable.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Attribute {
    /// The variable's name, or NULL for the checkpoint.
    pub variable: *const c_char,
    /// 1 to 512 bytes.
    pub name: *const c_char,
    /// Such as EPOCHSTORE_FLOAT64.
    pub data_type: *const c_char,
    /// The row-major elements. For EPOCHSTORE_STRING, a scalar is one text, and a list is an array of `const char *`.
    /// Stored texts that contain NUL are read as "S<n>", padded with NUL to the longest.
    pub values: *const c_void,
    /// 0, for a scalar, to 8. At most 1 for EPOCHSTORE_STRING.
    pub dimension_count: c_int,
    /// The length of each dimension.
    pub shape: *const i64,
}
