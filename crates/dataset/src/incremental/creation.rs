//! The incremental arrays that an attempt has created, so that its commit can tell whether one was deleted and created again.

use std::collections::HashMap;

use epochstore_client::{Array, ArrayDefinition, Error, Object, Result};

use crate::format::open_attempt_object;
use crate::record::{encode_record, read_records};
use crate::variable_reader::Storage;
use crate::{CheckpointReader, VariableReader};

/// Holds the name of each created array, in the attempt's object. The akey is the object id.
const CREATED_ARRAYS_DKEY: &[u8] = b"created_arrays";

/// Creates the array `name` unless it exists, atomically with its record in `attempt_object`.
pub(crate) async fn create_recorded_array(
    attempt_object: &Object,
    name: &str,
    definition: ArrayDefinition,
) -> Result<Array> {
    attempt_object
        .open_or_create_recorded_array(name, definition, CREATED_ARRAYS_DKEY, encode_record(&name).into())
        .await
}

/// Fails if the attempt created another array for one of `variables` than the one in `candidate`.
pub(crate) async fn verify_created_arrays(candidate: &CheckpointReader, variables: &[&VariableReader]) -> Result<()> {
    let mut ids = HashMap::new();
    for variable in variables {
        if let Storage::Array(array) = &variable.storage {
            ids.insert(array.get_name(), array.get_object());
        }
    }
    if ids.is_empty() {
        return Ok(());
    }
    let (object, position) = (open_attempt_object(&candidate.container, candidate.attempt), candidate.get_position());
    for (created_id, record) in read_records::<String>(&object, CREATED_ARRAYS_DKEY, "", &position).await? {
        let name = record.value;
        if ids.get(name.as_str()).is_some_and(|id| id.0.to_be_bytes() != *created_id) {
            return Err(Error::NotFound(format!(
                "step {} cannot commit: the array {name:?} was deleted during the attempt, with the puts that it had",
                candidate.get_step()
            )));
        }
    }
    Ok(())
}
