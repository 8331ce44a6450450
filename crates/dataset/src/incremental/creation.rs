//! The incremental arrays that an attempt has created, so that its commit can tell whether one was deleted and created again.

use std::collections::HashMap;

use epochstore_client::{Array, ArrayDefinition, Error, Object, ObjectId, Result};

use crate::format::open_attempt_object;
use crate::record::{encode_record, read_records};
use crate::variable_reader::Storage;
use crate::{CheckpointReader, VariableReader};

/// Holds the name and the object id of each created array, in the attempt's object. The akey is the object id.
const CREATED_ARRAYS_DKEY: &[u8] = b"created_arrays";

/// Creates the array `name` unless it exists, and records it in `attempt_object`.
pub(crate) async fn create_recorded_array(
    attempt_object: &Object,
    name: &str,
    definition: ArrayDefinition,
) -> Result<Array> {
    let array = attempt_object.get_container().open_or_create_array(name, definition).await?;
    let id = array.get_object();
    attempt_object.put(CREATED_ARRAYS_DKEY, &id.0.to_be_bytes(), encode_record(&(name, id))).await?;
    Ok(array)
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
    for (_, record) in read_records::<(String, ObjectId)>(&object, CREATED_ARRAYS_DKEY, "", &position).await? {
        let (name, created_id) = record.value;
        if ids.get(name.as_str()).is_some_and(|id| *id != created_id) {
            return Err(Error::NotFound(format!(
                "step {} cannot commit: the array {name:?} was deleted during the attempt, with the puts that it had",
                candidate.get_step()
            )));
        }
    }
    Ok(())
}
