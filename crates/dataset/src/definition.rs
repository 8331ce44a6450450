//! The immutable properties of a variable.

use epochstore_client::{ArrayDefinition, DEFAULT_CHUNK_BYTES, Error, Result, Selection};
use epochstore_protocol::Compression;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::DataType;
use crate::record::{decode_record, encode_record};

/// Upper bound of an element's size, which keeps the fill value and every slab small.
const ELEMENT_BYTES_MAX: u32 = 1 << 20;
/// Upper bound of a default chunk of several dimensions, which is also a parallel reader's unit of work.
const LARGE_CHUNK_BYTES: u64 = 128 << 20;

/// The immutable properties of a variable. Every rank that defines it must give the same ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VariableDefinition {
    /// The type of the elements.
    pub data_type: DataType,
    /// The length of each of 0 to 8 dimensions, slowest first. A length may be 0.
    pub shape: Vec<u64>,
    /// One name per dimension, or none.
    pub dimension_names: Vec<String>,
    /// The bytes of the element that unwritten regions read as, or the UTF-8 text for [`DataType::String`]. `None`
    /// reads as zeros or as empty text. The attribute `_FillValue` declares it too, and readers find either here.
    pub fill_value: Option<Vec<u8>>,
    /// Whether unwritten regions keep the values of the checkpoint that the attempt continues from.
    pub is_incremental: bool,
    /// The shape of a chunk. `None` chooses one.
    pub chunk_shape: Option<Vec<u64>>,
    /// Overrides the container's setting. Incremental variables and the texts of strings are never compressed.
    pub compression: Option<Compression>,
}

/// The stored form has one byte for `is_incremental` (bit 0) and `compression` (0, or 1 plus its index, from bit 1). It
/// takes the position of the `bool` that formats 1 to 5 have for `is_incremental`.
impl Serialize for VariableDefinition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { data_type, shape, dimension_names, fill_value, is_incremental, chunk_shape, compression } = self;
        let flags = u8::from(*is_incremental) | compression.map_or(0, |setting| setting as u8 + 1) << 1;
        (data_type, shape, dimension_names, fill_value, flags, chunk_shape).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for VariableDefinition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (data_type, shape, dimension_names, fill_value, flags, chunk_shape): (_, _, _, _, u8, _) =
            Deserialize::deserialize(deserializer)?;
        let reject = || serde::de::Error::custom(format!("a variable's definition has the unknown flags {flags:#x}"));
        let find_setting = |index: u8| Compression::ALL.get(usize::from(index)).copied().ok_or_else(reject);
        let compression = (flags >> 1).checked_sub(1).map(find_setting).transpose()?;
        Ok(Self {
            data_type,
            shape,
            dimension_names,
            fill_value,
            is_incremental: flags & 1 == 1,
            chunk_shape,
            compression,
        })
    }
}

impl VariableDefinition {
    /// Returns a definition with no dimension names and no fill value.
    pub fn new(data_type: DataType, shape: &[u64]) -> Self {
        let shape = shape.to_vec();
        Self {
            data_type,
            shape,
            dimension_names: Vec::new(),
            fill_value: None,
            is_incremental: false,
            chunk_shape: None,
            compression: None,
        }
    }

    /// Returns the selection of every element.
    pub fn select_all(&self) -> Selection {
        Selection::new(&vec![0; self.shape.len()], &self.shape)
    }

    /// Returns the bytes of all elements, written or not. A variable-length string counts as its reference.
    pub fn compute_size_bytes(&self) -> u64 {
        self.shape.iter().copied().fold(self.data_type.get_element_bytes().into(), u64::saturating_mul)
    }

    /// Checks the type, the dimension names and the fill value. The error names the variable `name`.
    pub fn validate(&self, name: &str) -> Result<()> {
        self.find_defect().map_or(Ok(()), |defect| Err(Error::InvalidArgument(format!("variable {name:?}: {defect}"))))
    }

    /// Checks that `requested` repeats this definition, which the variable `name` has in `scope`.
    pub(crate) fn check_repetition(&self, name: &str, requested: &Self, scope: &str) -> Result<()> {
        if self == requested {
            return Ok(());
        }
        Err(Error::AlreadyExists(format!("variable {name:?} is {self:?} in {scope}, which differs from {requested:?}")))
    }

    pub(crate) fn get_element_bytes(&self) -> usize {
        self.data_type.get_element_bytes() as usize
    }

    /// Returns the size of all elements, or `u64::MAX` if that overflows.
    pub(crate) fn get_byte_count(&self) -> u64 {
        self.select_all().get_element_count().saturating_mul(self.get_element_bytes() as u64)
    }

    /// Returns the pattern that unwritten elements of the array read as.
    pub(crate) fn get_fill_pattern(&self) -> &[u8] {
        self.fill_value.as_deref().filter(|_| self.data_type != DataType::String).unwrap_or(&[0])
    }

    /// Checks that a call suits the data type: strings have calls of their own.
    pub(crate) fn check_call(&self, name: &str, is_string_call: bool) -> Result<()> {
        if is_string_call == (self.data_type == DataType::String) {
            return Ok(());
        }
        let advice = if is_string_call { "use put and get" } else { "use put_strings and get_strings" };
        Err(Error::InvalidArgument(format!("variable {name:?} has data type {}; {advice}", self.data_type)))
    }

    /// Returns the definition of the array, which carries this one as its metadata. A scalar is an array of length 1.
    ///
    /// A block of several dimensions costs a stripe and a commit part in each chunk that it touches. So default chunks
    /// grow for as long as there is one for each of `server_count` servers. See `journal/block-checkpoints.md`.
    pub(crate) fn build_array_definition(&self, name: &str, server_count: usize) -> Result<ArrayDefinition> {
        self.validate(name)?;
        let shape = if self.shape.is_empty() { &[1] } else { &self.shape[..] };
        let mut definition = ArrayDefinition::new(shape, self.data_type.get_element_bytes())?;
        if let Some(chunk_shape) = self.chunk_shape.as_ref().filter(|chunk_shape| !chunk_shape.is_empty()) {
            definition = definition.with_chunk_shape(chunk_shape)?;
        } else if shape.len() > 1 {
            let server_share = self.get_byte_count() / server_count.max(1) as u64;
            definition = definition.with_chunk_bytes(server_share.clamp(DEFAULT_CHUNK_BYTES, LARGE_CHUNK_BYTES))?;
        }
        Ok(definition.with_metadata(encode_record(self)))
    }

    pub(crate) fn from_array_definition(name: &str, array_definition: &ArrayDefinition) -> Result<Self> {
        let definition: Self = decode_record(array_definition.get_metadata())?;
        let expected = definition.build_array_definition(name, 1)?;
        let layout = |array: &ArrayDefinition| (array.get_shape().to_vec(), array.get_element_bytes());
        if layout(&expected) != layout(array_definition) {
            return Err(Error::Malformed(format!(
                "variable {name:?} is {definition:?}, but its array has {array_definition}"
            )));
        }
        Ok(definition)
    }

    fn find_defect(&self) -> Option<String> {
        let (element_bytes, is_string) = (self.data_type.get_element_bytes(), self.data_type == DataType::String);
        let fill_value = self.fill_value.as_deref();
        if !(1..=ELEMENT_BYTES_MAX).contains(&element_bytes) {
            Some(format!("an element needs 1 to {ELEMENT_BYTES_MAX} bytes, but {} has {element_bytes}", self.data_type))
        } else if !self.dimension_names.is_empty() && self.dimension_names.len() != self.shape.len() {
            Some(format!("dimension names {:?} do not match shape {:?}", self.dimension_names, self.shape))
        } else if !is_string && fill_value.is_some_and(|fill| fill.len() != element_bytes as usize) {
            Some(format!("the fill value of a {} variable needs {element_bytes} bytes", self.data_type))
        } else if is_string && fill_value.is_some_and(|fill| str::from_utf8(fill).is_err()) {
            Some("the fill value of a string variable must be UTF-8".to_owned())
        } else if is_string && self.is_incremental {
            Some("a string variable cannot be incremental".to_owned())
        } else if let Some(setting @ (Compression::Auto | Compression::Max)) =
            self.compression.filter(|_| self.is_incremental)
        {
            Some(format!("an incremental variable is not compressed, so it cannot have compression={setting}"))
        } else {
            None
        }
    }
}
