//! Erasure coding and end-to-end checksums of immutable stripes. This crate performs no I/O.
//!
//! A payload is cut into contiguous data fragments, followed by two or three parities. Encoding is a pure
//! function of the stripe id, the shape and the payload, so a rebuilt fragment equals the original byte for byte.

mod buffer;
mod coding;
mod crc_concatenation;
mod encode;
mod format;
mod gather;
mod reader;

use epochstore_protocol::{FRAGMENT_BYTES_MAX, MEMBER_COUNT_MAX, Redundancy, StripeShape};

pub use crate::buffer::{Buffer, PageSize, count_free_buffer_bytes, limit_free_buffers, release_buffers};
pub use crate::encode::{EncodedFragment, encode_stripe};
pub use crate::format::{BLOCK_BYTES, compute_verified_crc, get_stored_bytes, verify_fragment};
pub use crate::gather::{FragmentGather, GatherDecoding, HolderGather};
pub use crate::reader::{FetchPlan, StripeReader, decode_payload, rebuild_fragments};

/// Returns the widest shape within `redundancy` whose fragments have at least `fragment_bytes_min` bytes.
///
/// The shape is valid if `payload_bytes` is from 1 to [`get_payload_bytes_max`] of its `data_count`.
pub fn choose_shape(payload_bytes: u32, redundancy: Redundancy, fragment_bytes_min: u32) -> StripeShape {
    let data_count = (payload_bytes / fragment_bytes_min.max(1)).max(payload_bytes.div_ceil(FRAGMENT_BYTES_MAX));
    redundancy.limit_width(MEMBER_COUNT_MAX).limit_data_count(data_count as usize).create_shape(payload_bytes)
}

/// Returns the largest payload of a stripe with `data_count` data fragments.
pub fn get_payload_bytes_max(data_count: u8) -> u32 {
    u32::from(data_count) * FRAGMENT_BYTES_MAX
}
