//! Element types, and integer operations on their bit patterns.

use std::ops::{BitAnd, BitOr, BitXor, Not, Shl, Shr};

/// The type of a block's little-endian elements. Signed and unsigned integers compress alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ElementType {
    Integer8,
    Integer16,
    Integer32,
    Integer64,
    Float16,
    Float32,
    Float64,
}

impl ElementType {
    /// Returns the bytes per element.
    pub fn get_size(self) -> usize {
        match self {
            Self::Integer8 => 1,
            Self::Integer16 | Self::Float16 => 2,
            Self::Integer32 | Self::Float32 => 4,
            Self::Integer64 | Self::Float64 => 8,
        }
    }

    pub(crate) fn is_float(self) -> bool {
        matches!(self, Self::Float16 | Self::Float32 | Self::Float64)
    }
}

/// The unsigned integer that has an element's size.
pub(crate) trait Element:
    bytemuck::Pod
    + Default
    + Eq
    + Not<Output = Self>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
    + BitXor<Output = Self>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    const BITS: u32;
    const ZERO: Self;
    const ONE: Self;
    /// The element without alignment.
    type Bytes: bytemuck::Pod;

    fn add_wrapping(self, other: Self) -> Self;
    fn subtract_wrapping(self, other: Self) -> Self;
    fn shift_right_signed(self, bit_count: u32) -> Self;
    fn get_bit_length(self) -> u32;
    fn count_trailing_zeros(self) -> u32;

    #[inline(always)]
    fn from_bytes(bytes: Self::Bytes) -> Self {
        bytemuck::cast(bytes)
    }

    /// Maps 0, -1, 1, -2 and so on to 0, 1, 2, 3.
    #[inline(always)]
    fn encode_zigzag(self) -> Self {
        (self << 1) ^ self.shift_right_signed(Self::BITS - 1)
    }

    #[inline(always)]
    fn decode_zigzag(self) -> Self {
        (self >> 1) ^ Self::ZERO.subtract_wrapping(self & Self::ONE)
    }
}

macro_rules! implement_element {
    ($unsigned:ty) => {
        impl Element for $unsigned {
            const BITS: u32 = <$unsigned>::BITS;
            const ZERO: Self = 0;
            const ONE: Self = 1;
            type Bytes = [u8; size_of::<$unsigned>()];

            #[inline(always)]
            fn add_wrapping(self, other: Self) -> Self {
                self.wrapping_add(other)
            }
            #[inline(always)]
            fn subtract_wrapping(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }
            #[inline(always)]
            fn shift_right_signed(self, bit_count: u32) -> Self {
                (self.cast_signed() >> bit_count).cast_unsigned()
            }
            #[inline(always)]
            fn get_bit_length(self) -> u32 {
                <$unsigned>::BITS - self.leading_zeros()
            }
            #[inline(always)]
            fn count_trailing_zeros(self) -> u32 {
                self.trailing_zeros()
            }
        }
    };
}
implement_element!(u8);
implement_element!(u16);
implement_element!(u32);
implement_element!(u64);
