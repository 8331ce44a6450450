//! Lossless compression of independent blocks of numeric arrays.
//!
//! A block's bit patterns are mapped to integers, and replaced by their differences along up to three axes. These
//! residuals are packed with one bit width for every few values. Only integer arithmetic is used, so NaN payloads, signed
//! zeros and denormals are preserved, whatever the floating-point mode of the calling thread.
//!
//! A stored block is either the block itself, or shorter and self-describing. `format.rs` specifies it.
//!
//! ```
//! use epochstore_codec::{BlockLayout, Decoder, Effort, ElementType, Encoder};
//!
//! let block: Vec<u8> = (0..4096).flat_map(|index| (280.0 + index as f32 / 64.0).to_le_bytes()).collect();
//! let layout = BlockLayout { element_type: ElementType::Float32, row_length: 32, row_count: 32 };
//! let stored = Encoder::new().encode_block(&block, layout, Effort::Fast).to_vec();
//! assert!(stored.len() < block.len());
//! let mut decoded = vec![0; block.len()];
//! Decoder::new().decode_block(&stored, &mut decoded)?;
//! assert_eq!(decoded, block);
//! # Ok::<(), epochstore_codec::DecodeError>(())
//! ```

mod decoder;
mod element;
mod encoder;
mod entropy;
mod format;
mod instruction_set;
mod lengths;
mod packing;
mod predictor;
mod sampling;
#[cfg(test)]
mod tests;

pub use decoder::{DecodeError, Decoder};
pub use element::ElementType;
pub use encoder::{Effort, Encoder};

/// The largest length of a block. Blocks of 64 to 256 KiB compress best and fastest.
pub const BLOCK_BYTES_MAX: usize = 1 << 20;

const _: () = assert!(cfg!(target_endian = "little"), "the codec casts between bytes, elements and 64-bit words");

/// Describes the elements of a block, which are in row-major order. The last row and the last level may be incomplete.
///
/// A layout that does not match the data lowers the ratio, but the block still decodes to the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLayout {
    /// The type of each element.
    pub element_type: ElementType,
    /// The elements per row, or 0 if the block is one row.
    pub row_length: usize,
    /// The rows per level, or 0 if the block is one level.
    pub row_count: usize,
}

/// Returns whether a block stores the bit length of each residual, which makes up for the cost of its many edge elements.
///
/// That takes longer than a shared width, and smaller elements would gain less than their lengths cost.
pub fn is_tile_narrow(element_size: usize, level_length: usize, element_count: usize) -> bool {
    element_size >= 4 && level_length <= 256 && element_count >= 4 * level_length
}

/// Returns the first `length` items of `buffer`, which grows if necessary. Their values are unspecified.
fn reserve_slice<T: Copy + Default>(buffer: &mut Vec<T>, length: usize) -> &mut [T] {
    if buffer.len() < length {
        buffer.resize(length, T::default());
    }
    &mut buffer[..length]
}
