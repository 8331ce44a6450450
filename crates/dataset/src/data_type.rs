//! The types of elements.

use std::fmt;
use std::str::FromStr;

use epochstore_client::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::strings::REFERENCE_BYTES;

/// The type of a variable's or an attribute's elements. Numbers are stored little-endian and bit-exact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names of the numeric types say everything")]
pub enum DataType {
    /// One byte, 0 or 1.
    Bool,
    Int8,
    Int16,
    Int32,
    Int64,
    UInt8,
    UInt16,
    UInt32,
    UInt64,
    Float16,
    Float32,
    Float64,
    /// Two `Float32`: the real part, then the imaginary part.
    Complex64,
    /// Two `Float64`.
    Complex128,
    /// This many bytes, padded with zeros.
    FixedBytes(u32),
    /// This many UTF-32 code points, padded with zeros.
    FixedUnicode(u32),
    /// UTF-8 text of variable length, up to 32 MiB each. It has its own put and get calls.
    String,
}

/// The name and size of each type without a parameter.
const SIMPLE_TYPES: [(DataType, &str, u32); 15] = [
    (DataType::Bool, "bool", 1),
    (DataType::Int8, "int8", 1),
    (DataType::Int16, "int16", 2),
    (DataType::Int32, "int32", 4),
    (DataType::Int64, "int64", 8),
    (DataType::UInt8, "uint8", 1),
    (DataType::UInt16, "uint16", 2),
    (DataType::UInt32, "uint32", 4),
    (DataType::UInt64, "uint64", 8),
    (DataType::Float16, "float16", 2),
    (DataType::Float32, "float32", 4),
    (DataType::Float64, "float64", 8),
    (DataType::Complex64, "complex64", 8),
    (DataType::Complex128, "complex128", 16),
    (DataType::String, "string", REFERENCE_BYTES as u32),
];

impl DataType {
    /// Returns the stored size of one element.
    pub fn get_element_bytes(self) -> u32 {
        match self {
            Self::FixedBytes(length) => length,
            Self::FixedUnicode(length) => length.saturating_mul(4),
            simple => simple.get_name_and_size().1,
        }
    }

    /// Formats the bytes of one element for people. Types that Rust lacks, and wrong lengths, appear as hexadecimal.
    pub fn format_element(self, bytes: &[u8]) -> String {
        macro_rules! format_number {
            ($number:ty) => {
                bytes.try_into().ok().map(|bytes| format!("{:?}", <$number>::from_le_bytes(bytes)))
            };
        }
        let format_complex = |part: Self| {
            let (real, imaginary) = bytes.split_at(bytes.len() / 2);
            Some(format!("({}, {})", part.format_element(real), part.format_element(imaginary)))
        };
        let format_text = |text: &str| Some(format!("{:?}", text.trim_end_matches('\0')));
        let text = match self {
            Self::Bool => Some((bytes != [0]).to_string()),
            Self::Int8 => format_number!(i8),
            Self::Int16 => format_number!(i16),
            Self::Int32 => format_number!(i32),
            Self::Int64 => format_number!(i64),
            Self::UInt8 => format_number!(u8),
            Self::UInt16 => format_number!(u16),
            Self::UInt32 => format_number!(u32),
            Self::UInt64 => format_number!(u64),
            Self::Float32 => format_number!(f32),
            Self::Float64 => format_number!(f64),
            Self::Complex64 => format_complex(Self::Float32),
            Self::Complex128 => format_complex(Self::Float64),
            Self::FixedBytes(_) | Self::String => format_text(&String::from_utf8_lossy(bytes)),
            Self::FixedUnicode(_) => {
                let characters = bytes.as_chunks().0.iter().map(|unit| char::from_u32(u32::from_le_bytes(*unit)));
                characters.collect::<Option<String>>().and_then(|text| format_text(&text))
            }
            Self::Float16 => None,
        };
        text.unwrap_or_else(|| format!("{bytes:02x?}"))
    }

    fn get_name_and_size(self) -> (&'static str, u32) {
        let (_, name, size) = SIMPLE_TYPES.iter().find(|entry| entry.0 == self).expect("the type has no parameter");
        (name, *size)
    }
}

/// Formats as NumPy's name, such as `float32`, `S8` or `U3`, or as `string`.
impl fmt::Display for DataType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FixedBytes(length) => write!(formatter, "S{length}"),
            Self::FixedUnicode(length) => write!(formatter, "U{length}"),
            simple => formatter.write_str(simple.get_name_and_size().0),
        }
    }
}

impl FromStr for DataType {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_length = |prefix| text.strip_prefix(prefix)?.parse().ok().filter(|&length| length > 0);
        let simple = SIMPLE_TYPES.iter().find(|entry| entry.1 == text).map(|entry| entry.0);
        simple.or(parse_length('S').map(Self::FixedBytes)).or(parse_length('U').map(Self::FixedUnicode)).ok_or_else(
            || {
                let names = SIMPLE_TYPES.map(|entry| entry.1).join(", ");
                Error::InvalidArgument(format!("data type {text:?} is not one of {names}, S<length> or U<length>"))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip() {
        for data_type in
            SIMPLE_TYPES.iter().map(|entry| entry.0).chain([DataType::FixedBytes(7), DataType::FixedUnicode(2)])
        {
            assert_eq!(data_type.to_string().parse(), Ok(data_type));
        }
        assert!("S0".parse::<DataType>().is_err());
    }
}
