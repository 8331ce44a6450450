//! The C interface of [`epochstore_dataset`]. It converts arguments and results, and has no checkpoint logic.
//!
//! `include/epochstore.h` is generated from the public items, so their comments are written for C programmers. The
//! Fortran module in `fortran/` and the MPI helper in `mpi/` call only that header's functions.
//!
//! # Safety
//!
//! All functions share one contract, which the header states: a pointer is NULL or valid for the length that the other
//! arguments state. Handles are keys of a table, so a stale or wrong one is an error and not undefined behaviour.

#![expect(clippy::missing_safety_doc, reason = "the crate comment states the contract of all functions")]

// Blank lines keep this order, which is that of the header.
pub mod status;

pub mod handles;

pub mod run;

pub mod checkpoint;

pub mod metadata;

pub mod variables;

pub mod selection;

pub mod transfer;

pub mod exchange;

pub mod attributes;

pub mod failures;

/// cbindgen:ignore
pub mod files;

mod arena;
mod arguments;
mod exit;
