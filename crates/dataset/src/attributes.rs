//! Typed attributes of a checkpoint or of its variables. A checkpoint without a manifest stores each as a value.

use std::fmt;
use std::sync::Arc;

use epochstore_client::{Error, Object, ReadPosition, Result};
use indexmap::IndexMap;
use indexmap::map::Entry;
use serde::{Deserialize, Serialize};

use crate::DataType;
use crate::names::{AttemptId, validate_name};
use crate::record::{decode_record, encode_record, read_records};

pub(crate) const FILL_VALUE_ATTRIBUTE: &str = "_FillValue";
/// Upper bound of the stored size of one attribute.
pub const ATTRIBUTE_BYTES_MAX: usize = 16 << 20;
const SHOWN_ELEMENT_COUNT_MAX: usize = 16;
const AKEY_PREFIX: &str = "attribute/";

/// The value of an attribute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttributeValue {
    /// One text.
    Text(String),
    /// A list of texts.
    TextList(Vec<String>),
    /// A scalar, with an empty `shape`, or an array of fixed-size elements.
    Array {
        /// The type of the elements.
        data_type: DataType,
        /// The length of each dimension.
        shape: Vec<u64>,
        /// The row-major elements.
        bytes: Vec<u8>,
    },
}

impl fmt::Display for AttributeValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => write!(formatter, "{text:?}"),
            Self::TextList(texts) => write!(formatter, "{texts:?}"),
            Self::Array { data_type, bytes, .. } => {
                let mut elements = bytes.chunks(data_type.get_element_bytes().max(1) as usize);
                let shown =
                    elements.by_ref().take(SHOWN_ELEMENT_COUNT_MAX).map(|bytes| data_type.format_element(bytes));
                let shown = shown.collect::<Vec<_>>().join(", ");
                write!(formatter, "{shown}{} ({data_type})", if elements.next().is_some() { ", ..." } else { "" })
            }
        }
    }
}

/// A named value that describes a checkpoint or a variable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    /// The variable, or `None` for the checkpoint.
    pub variable: Option<String>,
    /// The name.
    pub name: String,
    /// The value.
    pub value: AttributeValue,
}

/// An attribute with its index in the call that set it, which keeps the order among those of one epoch.
type AttributeRecord = (u32, Attribute);

impl Attribute {
    fn format_akey(&self) -> String {
        format_akey(self.variable.as_deref().unwrap_or_default(), &self.name)
    }

    fn describe(&self) -> String {
        let owner = self.variable.as_ref().map_or("the checkpoint".to_owned(), |name| format!("variable {name:?}"));
        format!("attribute {:?} of {owner}", self.name)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        validate_name("attribute", &self.name)?;
        self.variable.iter().try_for_each(|name| validate_name("variable", name))?;
        if encode_record(self).len() > ATTRIBUTE_BYTES_MAX {
            return Err(Error::InvalidArgument(format!("{} exceeds {ATTRIBUTE_BYTES_MAX} bytes", self.describe())));
        }
        if let AttributeValue::Array { data_type, shape, bytes } = &self.value {
            let byte_count = shape.iter().fold(u64::from(data_type.get_element_bytes()), |n, &m| n.saturating_mul(m));
            if *data_type == DataType::String || byte_count != bytes.len() as u64 {
                return Err(Error::InvalidArgument(format!(
                    "{}: {} bytes are not a fixed-size {data_type} array of shape {shape:?}",
                    self.describe(),
                    bytes.len()
                )));
            }
        }
        Ok(())
    }

    fn check_repetition(&self, existing: &Self) -> Result<()> {
        if existing == self {
            return Ok(());
        }
        let (old, new) = (existing.value.to_string(), self.value.to_string());
        Err(Error::AlreadyExists(format!("{} is {old:.200}, which differs from {new:.200}", self.describe())))
    }
}

fn format_akey(variable: &str, name: &str) -> String {
    format!("{AKEY_PREFIX}{variable}\0{name}")
}

/// Returns the attribute `_FillValue` of each of `variables`.
pub(crate) async fn load_fill_attributes(
    object: &Object,
    attempt: AttemptId,
    variables: &[Arc<str>],
    position: &ReadPosition,
) -> Result<Vec<Option<AttributeValue>>> {
    let dkey = attempt.format_values_dkey();
    let keys: Vec<_> = variables.iter().map(|variable| (&dkey, format_akey(variable, FILL_VALUE_ATTRIBUTE))).collect();
    let records = object.get_many(&keys, position).await?.value.into_iter();
    records
        .map(|stored| stored.map(|stored| Ok(decode_record::<AttributeRecord>(&stored.value)?.1.value)).transpose())
        .collect()
}

/// Attributes with distinct names, in the order in which they were added.
#[derive(Default)]
pub(crate) struct AttributeSet(IndexMap<String, Attribute, foldhash::fast::RandomState>);

impl AttributeSet {
    /// Returns whether `attribute` is present, and fails if it is with another value.
    pub(crate) fn check_presence(&self, attribute: &Attribute) -> Result<bool> {
        self.0
            .get(&attribute.format_akey())
            .map_or(Ok(false), |existing| attribute.check_repetition(existing).map(|()| true))
    }

    pub(crate) fn find_value(&self, variable: &str, name: &str) -> Option<&AttributeValue> {
        self.0.get(&format_akey(variable, name)).map(|attribute| &attribute.value)
    }

    /// Fails if `attribute` is present with another value.
    pub(crate) fn add_attribute(&mut self, attribute: Attribute) -> Result<()> {
        match self.0.entry(attribute.format_akey()) {
            Entry::Occupied(existing) => attribute.check_repetition(existing.get()),
            Entry::Vacant(entry) => {
                entry.insert(attribute);
                Ok(())
            }
        }
    }

    pub(crate) fn into_list(self) -> Vec<Attribute> {
        self.0.into_values().collect()
    }
}

/// Returns all attributes of an attempt, in the order in which they were set.
pub(crate) async fn load_attributes(
    object: &Object,
    attempt: AttemptId,
    position: &ReadPosition,
) -> Result<Vec<Attribute>> {
    let mut records =
        read_records::<AttributeRecord>(object, &attempt.format_values_dkey(), AKEY_PREFIX, position).await?;
    records.sort_by_key(|(_, record)| (record.epoch, record.value.0));
    Ok(records.into_iter().map(|(_, record)| record.value.1).collect())
}
