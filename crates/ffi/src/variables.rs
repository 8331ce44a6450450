//! The definitions of variables, and inquiry about them.

use std::ffi::{c_char, c_int};
use std::mem::MaybeUninit;
use std::ptr::null;

use epochstore_client::Blocking;
use epochstore_dataset::{CheckpointWriter, Compression, DataType, VariableDefinition, VariableReader};

use crate::arena::{Arena, export_list};
use crate::arguments::{
    check_c_text, convert_dimension_count, read_coordinates, read_data_type, read_slice, read_text, read_texts,
    require_pointer, reset_output,
};
use crate::failures::run_write_call;
use crate::handles::{Handle, Reader, get_reader};
use crate::metadata::Variable;
use crate::status::{Result, run_call};

// SAFETY: the library only reads through the pointers. In a value that it keeps, they point into an immutable arena.
unsafe impl Send for Variable {}
// SAFETY: as for `Send`.
unsafe impl Sync for Variable {}

impl Variable {
    unsafe fn read_definition(&self, name: &str) -> Result<VariableDefinition> {
        let dimension_count = convert_dimension_count(self.dimension_count)?;
        // SAFETY: the crate's contract.
        unsafe {
            let data_type = read_data_type(self.data_type)?;
            let mut definition =
                VariableDefinition::new(data_type, &read_coordinates("shape", self.shape, dimension_count)?);
            definition.is_incremental = self.is_incremental != 0;
            // The element size is checked before a fill value of that size is read.
            definition.validate(name)?;
            if !self.dimension_names.is_null() {
                let names = read_texts("dimension_names", self.dimension_names, dimension_count)?;
                definition.dimension_names = names.into_iter().map(str::to_owned).collect();
            }
            if !self.fill_value.is_null() {
                definition.fill_value = Some(match data_type {
                    DataType::String => read_text("fill_value", self.fill_value.cast())?.into(),
                    _ => {
                        read_slice("fill_value", self.fill_value.cast(), data_type.get_element_bytes() as usize)?.into()
                    }
                });
            }
            if !self.chunk_shape.is_null() {
                definition.chunk_shape =
                    Some(read_coordinates("chunk_shape", self.chunk_shape, dimension_count)?.to_vec());
            }
            Ok(definition)
        }
    }

    fn new(variable: &VariableReader, arena: &mut Arena) -> Self {
        let definition = variable.get_definition();
        Self {
            name: arena.store_text(variable.get_name()),
            data_type: arena.store_text(definition.data_type.to_string()),
            dimension_count: definition.shape.len() as c_int,
            shape: arena.store_coordinates(&definition.shape),
            dimension_names: match &definition.dimension_names[..] {
                [] => null(),
                names => arena.store_texts(names),
            },
            fill_value: match &definition.fill_value {
                None => null(),
                Some(text) if definition.data_type == DataType::String => arena.store_text(text).cast(),
                Some(bytes) => arena.store_bytes(bytes).cast(),
            },
            is_incremental: definition.is_incremental.into(),
            chunk_shape: definition.chunk_shape.as_ref().map_or(null(), |shape| arena.store_coordinates(shape)),
        }
    }
}

fn check_fill_value(variable: &VariableReader) -> Result<()> {
    match variable.get_definition() {
        VariableDefinition { data_type: DataType::String, fill_value: Some(text), .. } => {
            check_c_text("the fill value", variable.get_name(), text)
        }
        _ => Ok(()),
    }
}

fn load_variables(reader: &Reader) -> Result<&[Variable]> {
    reader.variable_list.get_or_load(|arena| {
        let variables = reader.checkpoint.block_on(reader.checkpoint.list_variables())?;
        Ok(variables.iter().map(|variable| Variable::new(variable, arena)).collect())
    })
}

/// Defines a variable in an attempt. Any process may repeat an identical definition, or put without repeating it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_define(checkpoint: Handle, variable: Option<&Variable>) -> c_int {
    // SAFETY: the crate's contract.
    run_write_call(checkpoint, |writer| unsafe {
        define_variables(writer, std::slice::from_ref(require_pointer("variable", variable)?), None)
    })
}

/// Like epochstore_define(), for `count` variables. If one is refused, none is defined.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_define_variables(checkpoint: Handle, list: *const Variable, count: usize) -> c_int {
    // SAFETY: the crate's contract.
    run_write_call(checkpoint, |writer| unsafe { define_variables(writer, read_slice("list", list, count)?, None) })
}

/// Like epochstore_define_variables(). `compression` is "auto", "none" or "max", or NULL for the container's setting.
/// It is part of each definition.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_define_with_compression(
    checkpoint: Handle,
    list: *const Variable,
    count: usize,
    compression: *const c_char,
) -> c_int {
    // SAFETY: the crate's contract.
    run_write_call(checkpoint, |writer| unsafe {
        let name = (!compression.is_null()).then(|| read_text("compression", compression)).transpose()?;
        let compression = name.map(str::parse).transpose().map_err(epochstore_client::Error::from)?;
        define_variables(writer, read_slice("list", list, count)?, compression)
    })
}

/// Requires the crate's contract for the pointers in `variables`.
unsafe fn define_variables(
    writer: &Blocking<CheckpointWriter>,
    variables: &[Variable],
    compression: Option<Compression>,
) -> Result<()> {
    // SAFETY: the caller's guarantee.
    let definitions = variables.iter().map(|variable| unsafe {
        let name = read_text("name", variable.name)?;
        Ok((name, VariableDefinition { compression, ..variable.read_definition(name)? }))
    });
    Ok(writer.block_on(writer.define_variables(definitions.collect::<Result<_>>()?)).map(drop)?)
}

/// Lists the variables of a complete checkpoint in the order of their definition. The list is valid until the
/// checkpoint is closed.
#[unsafe(no_mangle)]
pub extern "C" fn epochstore_list_variables(
    checkpoint: Handle,
    list: Option<&mut MaybeUninit<*const Variable>>,
    count: Option<&mut MaybeUninit<usize>>,
) -> c_int {
    run_call(|| {
        let reader = get_reader(checkpoint)?;
        let variables = load_variables(&reader)?;
        for variable in variables {
            // SAFETY: both are texts in the reader's arena.
            let (name, data_type) = unsafe { (read_text("name", variable.name)?, read_data_type(variable.data_type)?) };
            if data_type == DataType::String {
                check_fill_value(&reader.open_variable(name)?)?;
            }
        }
        export_list(variables, list, count)
    })
}

/// Finds the definition of a variable of a complete checkpoint. Its pointers are valid until the checkpoint is closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_find_variable(
    checkpoint: Handle,
    name: *const c_char,
    variable: Option<&mut MaybeUninit<Variable>>,
) -> c_int {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (reader, name) = (get_reader(checkpoint)?, unsafe { read_text("name", name) }?);
        check_fill_value(&reader.open_variable(name)?)?;
        let variables = load_variables(&reader)?;
        let indexes = reader.variable_indexes.get_or_init(|| {
            // SAFETY: the names are texts in the reader's arena.
            let read_name = |listed: &Variable| unsafe { read_text("name", listed.name) }.ok().map(str::to_owned);
            variables.iter().zip(0..).filter_map(|(listed, index)| Some((read_name(listed)?, index))).collect()
        });
        let found = &variables[*indexes.get(name).expect("a variable that opens is listed")];
        reset_output("variable", variable, *found).map(drop)
    })
}

/// Counts the elements of a variable of a complete checkpoint that no process wrote, from metadata alone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn epochstore_check_coverage(
    checkpoint: Handle,
    name: *const c_char,
    unwritten_count: Option<&mut MaybeUninit<i64>>,
) -> c_int {
    run_call(|| {
        let (unwritten_count, reader) =
            (reset_output("unwritten_count", unwritten_count, -1)?, get_reader(checkpoint)?);
        // SAFETY: the crate's contract.
        let variable = reader.open_variable(unsafe { read_text("name", name) }?)?;
        let coverage = reader.checkpoint.block_on(variable.check_coverage())?;
        *unwritten_count = coverage.unwritten_count.try_into().unwrap_or(i64::MAX);
        Ok(())
    })
}
