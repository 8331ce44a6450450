//! The attribute `_FillValue`, which is a second way to declare a variable's fill value.

use epochstore_client::{Error, Result};
use half::f16;

use crate::attributes::FILL_VALUE_ATTRIBUTE;
use crate::{AttributeValue, DataType, VariableDefinition};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Number {
    Integer(i128),
    /// The real and the imaginary part.
    Float(f64, f64),
}

impl VariableDefinition {
    /// Returns the fill value of a variable with this definition and `attribute`. In checkpoints of earlier releases the
    /// two may differ, or the attribute may not fit the type; it is then ignored.
    pub(crate) fn resolve_fill_value(&self, attribute: Option<&AttributeValue>) -> Option<Vec<u8>> {
        self.fill_value.clone().or_else(|| convert_fill_attribute(attribute?, self.data_type))
    }

    /// Returns the formatted values of an unwritten element under this definition and under `other`, if they differ.
    pub(crate) fn compare_fill_values(&self, other: &Self) -> Option<[String; 2]> {
        let zeros = vec![0; self.get_element_bytes()];
        let elements = [self, other].map(|definition| definition.fill_value.as_ref().unwrap_or(&zeros));
        (!is_same_value(self.data_type, elements[0], elements[1]))
            .then(|| elements.map(|element| self.data_type.format_element(element)))
    }
}

/// Returns the attribute to store for `value`: a number gets the variable's type. Fails unless `value` is one element of
/// that type, and equals the fill value of `definition` if there is one.
pub(crate) fn normalize_fill_attribute(
    name: &str,
    definition: &VariableDefinition,
    value: &AttributeValue,
) -> Result<AttributeValue> {
    let data_type = definition.data_type;
    let subject = format!("variable {name:?}: {FILL_VALUE_ATTRIBUTE}={:.200}", value.to_string());
    let element = convert_fill_attribute(value, data_type).ok_or_else(|| {
        Error::InvalidArgument(format!("{subject} is not one value of the variable's data type, {data_type}"))
    })?;
    let declared = definition.fill_value.as_ref().unwrap_or(&element);
    if !is_same_value(data_type, declared, &element) {
        let declared = data_type.format_element(declared);
        return Err(Error::AlreadyExists(format!("{subject} differs from its fill_value={declared:.200}")));
    }
    Ok(match value {
        AttributeValue::Array { shape, .. } if decode_number(data_type, declared).is_some() => {
            AttributeValue::Array { data_type, shape: shape.clone(), bytes: declared.clone() }
        }
        text => text.clone(),
    })
}

/// Returns `value` as the fill value of a variable of `target` type, unless that changes more than a float's rounding.
fn convert_fill_attribute(value: &AttributeValue, target: DataType) -> Option<Vec<u8>> {
    match value {
        AttributeValue::Text(text) => encode_text(target, text.as_bytes()),
        AttributeValue::TextList(texts) if texts.len() == 1 => encode_text(target, texts[0].as_bytes()),
        AttributeValue::Array { data_type, bytes, .. } if bytes.len() == data_type.get_element_bytes() as usize => {
            match *data_type {
                source if source == target => Some(bytes.clone()),
                DataType::FixedBytes(_) => {
                    encode_text(target, &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)])
                }
                source => encode_number(target, decode_number(source, bytes)?),
            }
        }
        _ => None,
    }
}

/// All NaNs count as one value, since compilers differ in the sign and payload that they give one.
fn is_same_value(data_type: DataType, left: &[u8], right: &[u8]) -> bool {
    let is_nan = |bytes| matches!(decode_number(data_type, bytes), Some(Number::Float(real, _)) if real.is_nan());
    left == right || (is_nan(left) && is_nan(right))
}

fn encode_text(target: DataType, text: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = match target {
        DataType::String => return str::from_utf8(text).ok().map(Vec::from),
        DataType::FixedBytes(_) => text.to_vec(),
        DataType::FixedUnicode(_) => {
            str::from_utf8(text).ok()?.chars().flat_map(|character| u32::from(character).to_le_bytes()).collect()
        }
        _ => return None,
    };
    let padding_bytes = (target.get_element_bytes() as usize).checked_sub(bytes.len())?;
    bytes.extend(std::iter::repeat_n(0, padding_bytes));
    Some(bytes)
}

fn decode_number(data_type: DataType, bytes: &[u8]) -> Option<Number> {
    use DataType::*;
    let extend_integer = |high_bits| bytes.iter().rev().fold(high_bits, |value, &byte| value << 8 | i128::from(byte));
    Some(match data_type {
        Bool | UInt8 | UInt16 | UInt32 | UInt64 => Number::Integer(extend_integer(0)),
        Int8 | Int16 | Int32 | Int64 => Number::Integer(extend_integer(-i128::from(bytes.last()? >> 7))),
        Float16 | Float32 | Float64 => Number::Float(decode_float(bytes)?, 0.0),
        Complex64 | Complex128 => {
            let (real, imaginary) = bytes.split_at(bytes.len() / 2);
            Number::Float(decode_float(real)?, decode_float(imaginary)?)
        }
        FixedBytes(_) | FixedUnicode(_) | String => return None,
    })
}

fn encode_number(target: DataType, number: Number) -> Option<Vec<u8>> {
    use DataType::*;
    let byte_count = target.get_element_bytes() as usize;
    let (real, imaginary, integer) = match number {
        Number::Integer(integer) => (integer as f64, 0.0, Some(integer)),
        Number::Float(real, imaginary) => {
            (real, imaginary, (real.is_finite() && real.fract() == 0.0).then_some(real as i128))
        }
    };
    match target {
        Complex64 | Complex128 => {
            Some([encode_float(real, byte_count / 2)?, encode_float(imaginary, byte_count / 2)?].concat())
        }
        _ if imaginary != 0.0 => None,
        Float16 | Float32 | Float64 => encode_float(real, byte_count),
        Bool => integer.filter(|integer| (0..=1).contains(integer)).map(|integer| vec![integer as u8]),
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | UInt64 => {
            let bytes = integer?.to_le_bytes()[..byte_count].to_vec();
            (decode_number(target, &bytes) == integer.map(Number::Integer)).then_some(bytes)
        }
        FixedBytes(_) | FixedUnicode(_) | String => None,
    }
}

fn decode_float(bytes: &[u8]) -> Option<f64> {
    Some(match bytes.len() {
        2 => f16::from_le_bytes(bytes.try_into().ok()?).into(),
        4 => f32::from_le_bytes(bytes.try_into().ok()?).into(),
        _ => f64::from_le_bytes(bytes.try_into().ok()?),
    })
}

/// Returns `None` if `value` overflows, or underflows to zero.
fn encode_float(value: f64, byte_count: usize) -> Option<Vec<u8>> {
    let bytes = match byte_count {
        2 => f16::from_f64(value).to_le_bytes().to_vec(),
        4 => (value as f32).to_le_bytes().to_vec(),
        _ => value.to_le_bytes().to_vec(),
    };
    let rounded = decode_float(&bytes)?;
    (rounded.is_finite() == value.is_finite() && (rounded == 0.0) == (value == 0.0)).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_keeps_the_value_or_is_refused() {
        let build_scalar =
            |data_type, bytes: &[u8]| AttributeValue::Array { data_type, shape: vec![], bytes: bytes.into() };
        let build_float = |value: f64| build_scalar(DataType::Float64, &value.to_le_bytes());
        let build_integer = |value: i64| build_scalar(DataType::Int64, &value.to_le_bytes());
        for (value, target, expected) in [
            (build_float(1e20), DataType::Float32, Some(&1e20f32.to_le_bytes()[..])),
            (build_float(1e300), DataType::Float32, None),
            (build_float(1e-300), DataType::Float32, None),
            (build_float(-999.0), DataType::Int16, Some(&(-999i16).to_le_bytes())),
            (build_float(0.5), DataType::Int16, None),
            (build_float(f64::NAN), DataType::Int16, None),
            (build_integer(-2), DataType::Float16, Some(&[0, 0xc0])),
            (build_integer(-1), DataType::UInt64, None),
            (build_integer(128), DataType::Int8, None),
            (build_integer(255), DataType::UInt8, Some(&[255])),
            (build_integer(2), DataType::Bool, None),
            (build_integer(0), DataType::String, None),
            (AttributeValue::Text("a".into()), DataType::FixedBytes(2), Some(b"a\0")),
            (AttributeValue::Text("abc".into()), DataType::FixedUnicode(2), None),
            (AttributeValue::Text("1".into()), DataType::UInt8, None),
        ] {
            assert_eq!(convert_fill_attribute(&value, target).as_deref(), expected, "{value} as {target}");
        }
    }
}
