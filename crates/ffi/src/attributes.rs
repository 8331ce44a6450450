//! Attributes of a checkpoint or of its variables.

use std::collections::HashMap;
use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr::null;

use epochstore_client::Error;
use epochstore_dataset::{AttributeValue, DataType};

use crate::arena::{Arena, export_list};
use crate::arguments::{
    convert_dimension_count, read_coordinates, read_data_type, read_optional_text, read_slice, read_text, read_texts,
    reset_output,
};
use crate::failures::run_write_call;
use crate::handles::{Handle, Reader, get_reader};
use crate::metadata::Attribute;
use crate::status::{Result, reject_argument, run_call};

// SAFETY: the library only reads through the pointers. In a value that it keeps, they point into an immutable arena.
unsafe impl Send for Attribute {}
// SAFETY: as for `Send`.
unsafe impl Sync for Attribute {}

/// The attributes of one variable, or those of the checkpoint.
#[derive(Default)]
pub(crate) struct AttributeTable {
    list: Vec<Attribute>,
    /// The index of each name in `list`.
    indexes: HashMap<String, usize>,
}

impl Attribute {
    /// Requires the crate's contract for the pointers in `self`.
    unsafe fn read_attribute(&self) -> Result<epochstore_dataset::Attribute> {
        // SAFETY: the caller's guarantee.
        unsafe {
            let shape = read_coordinates("shape", self.shape, convert_dimension_count(self.dimension_count)?)?.to_vec();
            let value = match (read_data_type(self.data_type)?, &shape[..]) {
                (DataType::String, []) => AttributeValue::Text(read_text("values", self.values.cast())?.to_owned()),
                (DataType::String, &[length]) => {
                    let texts = read_texts("values", self.values.cast(), length as usize)?;
                    AttributeValue::TextList(texts.into_iter().map(str::to_owned).collect())
                }
                (DataType::String, _) => {
                    return Err(reject_argument(format!("a string attribute cannot have shape={shape:?}")));
                }
                (data_type, _) => {
                    let byte_count =
                        shape.iter().fold(data_type.get_element_bytes().into(), |product: u64, &length| {
                            product.saturating_mul(length)
                        });
                    if byte_count > epochstore_dataset::ATTRIBUTE_BYTES_MAX as u64 {
                        return Err(reject_argument(format!(
                            "a {data_type} attribute of shape={shape:?} is too large"
                        )));
                    }
                    let bytes = read_slice("values", self.values.cast(), byte_count as usize)?.to_vec();
                    AttributeValue::Array { data_type, shape, bytes }
                }
            };
            let variable = read_optional_text("variable", self.variable)?.map(str::to_owned);
            Ok(epochstore_dataset::Attribute { variable, name: read_text("name", self.name)?.to_owned(), value })
        }
    }

    fn new(attribute: &epochstore_dataset::Attribute, arena: &mut Arena) -> Self {
        let (data_type, shape, values) = match &attribute.value {
            AttributeValue::Text(text) if text.contains('\0') => {
                store_padded_texts(std::slice::from_ref(text), vec![], arena)
            }
            AttributeValue::TextList(texts) if texts.iter().any(|text| text.contains('\0')) => {
                store_padded_texts(texts, vec![texts.len() as u64], arena)
            }
            AttributeValue::Text(text) => (DataType::String, vec![], arena.store_text(text).cast()),
            AttributeValue::TextList(texts) => {
                (DataType::String, vec![texts.len() as u64], arena.store_texts(texts).cast())
            }
            AttributeValue::Array { data_type, shape, bytes } => {
                (*data_type, shape.clone(), arena.store_bytes(bytes).cast())
            }
        };
        Self {
            variable: attribute.variable.as_ref().map_or(null(), |name| arena.store_text(name)),
            name: arena.store_text(&attribute.name),
            data_type: arena.store_text(data_type.to_string()),
            values,
            dimension_count: shape.len() as c_int,
            shape: arena.store_coordinates(&shape),
        }
    }
}

/// Returns the data type, the shape and the values of `texts` as byte strings of one length.
fn store_padded_texts(texts: &[String], shape: Vec<u64>, arena: &mut Arena) -> (DataType, Vec<u64>, *const c_void) {
    let element_bytes = texts.iter().map(String::len).max().unwrap_or_default();
    let bytes =
        Vec::from_iter(texts.iter().flat_map(|text| text.bytes().chain(std::iter::repeat(0)).take(element_bytes)));
    (DataType::FixedBytes(element_bytes as u32), shape, arena.store_bytes(&bytes).cast())
}

fn load_attributes(reader: &Reader) -> Result<&[Attribute]> {
    reader.attribute_list.get_or_load(|arena| {
        let attributes = reader.checkpoint.block_on(reader.checkpoint.list_attributes())?;
        Ok(attributes.iter().map(|attribute| Attribute::new(attribute, arena)).collect())
    })
}

/// Returns `None` if `variable` has no attributes.
fn load_attribute_table<'a>(reader: &'a Reader, variable: Option<&str>) -> Result<Option<&'a AttributeTable>> {
    if reader.attributes_by_variable.get().is_none() {
        let mut tables = HashMap::<_, AttributeTable>::new();
        for attribute in load_attributes(reader)? {
            // SAFETY: the listed names are texts in the reader's arena.
            let (variable, name) =
                unsafe { (read_optional_text("variable", attribute.variable)?, read_text("name", attribute.name)?) };
            let table = tables.entry(variable.map(str::to_owned)).or_default();
            table.indexes.entry(name.to_owned()).or_insert(table.list.len());
            table.list.push(*attribute);
        }
        reader.attributes_by_variable.get_or_init(|| tables);
    }
    Ok(reader.attributes_by_variable.get().and_then(|tables| tables.get(&variable.map(str::to_owned))))
}

/// Sets `count` attributes of an attempt. Any process may repeat an identical value.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_set_attributes(checkpoint: Handle, list: *const Attribute, count: usize) -> c_int {
    // SAFETY: the crate's contract.
    run_write_call(checkpoint, |writer| unsafe {
        let attributes = read_slice("list", list, count)?.iter().map(|attribute| attribute.read_attribute());
        Ok(writer.block_on(writer.set_attributes(&attributes.collect::<Result<Vec<_>>>()?))?)
    })
}

/// Lists the attributes of a complete checkpoint and all its variables, in the order in which they were set. The list
/// is valid until the checkpoint is closed.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_list_attributes(
    checkpoint: Handle,
    list: Option<&mut MaybeUninit<*const Attribute>>,
    count: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    run_call(|| export_list(load_attributes(&*get_reader(checkpoint)?)?, list, count))
}

/// Like `epochstore_list_attributes`, for only those of `variable`, or of the checkpoint if that is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_select_attributes(
    checkpoint: Handle,
    variable: *const c_char,
    list: Option<&mut MaybeUninit<*const Attribute>>,
    count: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (reader, variable) = (get_reader(checkpoint)?, unsafe { read_optional_text("variable", variable) }?);
        export_list(load_attribute_table(&reader, variable)?.map_or(&[], |table| &table.list), list, count)
    })
}

/// Finds an attribute of `variable`, or of the checkpoint if that is NULL. Its pointers are valid until the checkpoint
/// is closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_find_attribute(
    checkpoint: Handle,
    variable: *const c_char,
    name: *const c_char,
    attribute: Option<&mut MaybeUninit<Attribute>>,
) -> c_int {
    // SAFETY: the crate's contract.
    run_call(|| unsafe {
        let reader = get_reader(checkpoint)?;
        let (variable, name) = (read_optional_text("variable", variable)?, read_text("name", name)?);
        let table = load_attribute_table(&reader, variable)?;
        let found = table.and_then(|table| Some(&table.list[*table.indexes.get(name)?])).ok_or_else(|| {
            let owner = variable.map_or(String::new(), |name| format!("variable {name:?} in "));
            let step = reader.checkpoint.get_step();
            Error::NotFound(format!("attribute {name:?} of {owner}the checkpoint at step {step}"))
        })?;
        reset_output("attribute", attribute, *found).map(drop)
    })
}

#[cfg(test)]
mod tests {
    use std::ffi::CStr;

    use super::*;

    #[test]
    fn texts_with_nul_are_read_whole() {
        let value = AttributeValue::TextList(vec!["a\0b".into(), "c".into()]);
        let mut arena = Arena::default();
        let attribute =
            Attribute::new(&epochstore_dataset::Attribute { variable: None, name: "list".into(), value }, &mut arena);
        // SAFETY: the arena holds the data type, and the six bytes that it implies.
        unsafe {
            assert_eq!(CStr::from_ptr(attribute.data_type), c"S3");
            assert_eq!(&*attribute.values.cast::<[u8; 6]>(), b"a\0bc\0\0");
        }
    }
}
