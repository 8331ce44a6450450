//! Converts between Rust types and the tuples and exceptions of the Python layer.

use epochstore_client::{Epoch, Error, ReadPosition, Result, Snapshot};
use epochstore_dataset::{
    Attribute, AttributeValue, CheckpointInfo, CheckpointSelector, Hyperslab, VariableDefinition,
};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

/// Returns `epochstore.errors`. It is cached, because a finalizer at the interpreter's exit can import nothing.
pub(crate) fn import_errors(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static MODULE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    Ok(MODULE.get_or_try_init(py, || py.import("epochstore.errors").map(Bound::unbind))?.bind(py))
}

/// Returns the exception of `epochstore.errors` that stands for `error`.
pub(crate) fn convert_error(py: Python<'_>, error: Error) -> PyErr {
    let class_name = match error {
        Error::InvalidArgument(_) => "InvalidArgumentError",
        Error::NotFound(_) => "NotFoundError",
        Error::AlreadyExists(_) => "AlreadyExistsError",
        Error::PermissionDenied(_) => "PermissionDeniedError",
        Error::NoSpace(_) => "NoSpaceError",
        Error::Unavailable(_) => "UnavailableError",
        Error::DataUnreadable(_) | Error::Corrupt(_) => "DataUnreadableError",
        Error::OutcomeUnknown(_) => "OutcomeUnknownError",
        Error::EpochReclaimed { .. } => "EpochReclaimedError",
        Error::EpochInFuture { .. } => "EpochInFutureError",
        Error::ConditionFailed(_) => "ConditionFailedError",
        Error::Fenced { .. } => "FencedError",
        Error::VersionMismatch(_) => "VersionMismatchError",
        Error::Malformed(_) | Error::Io(_) | Error::Internal(_) => "Error",
    };
    let exception = import_errors(py).and_then(|module| module.call_method1(class_name, (error.to_string(),)));
    exception.map_or_else(|import_error| import_error, PyErr::from_value)
}

/// `None` for the latest state, an epoch, or the name of a snapshot.
#[derive(FromPyObject)]
pub(crate) enum Position {
    Epoch(Option<u64>),
    Snapshot(String),
}

impl From<Position> for ReadPosition {
    fn from(position: Position) -> Self {
        match position {
            Position::Epoch(None) => Self::Latest,
            Position::Epoch(Some(epoch)) => Self::Epoch(Epoch(epoch)),
            Position::Snapshot(name) => Self::Snapshot(name),
        }
    }
}

/// A step and an id, of which at most one is given.
pub(crate) type SelectorTuple = (Option<i64>, Option<u64>);

pub(crate) fn import_selector(selector: SelectorTuple) -> Result<CheckpointSelector> {
    match selector {
        (None, None) => Ok(CheckpointSelector::Latest),
        (Some(step), None) => Ok(CheckpointSelector::Step(step)),
        (None, Some(id)) => Ok(CheckpointSelector::Id(id)),
        (Some(step), Some(id)) => Err(Error::InvalidArgument(format!("give only one of step={step} and id={id}"))),
    }
}

/// Start, count and step.
pub(crate) type HyperslabTuple = (Vec<u64>, Vec<u64>, Vec<u64>);

pub(crate) fn import_hyperslab((start, count, step): HyperslabTuple) -> Hyperslab {
    Hyperslab { start: start.into(), count: count.into(), step: step.into() }
}

/// Id, step, the epoch of a complete checkpoint, whether it is pinned, its bytes, its duration in seconds and its stored bytes.
pub(crate) type InfoTuple = (u64, i64, Option<u64>, bool, Option<u64>, Option<f64>, Option<u64>);

pub(crate) fn export_info(info: CheckpointInfo) -> InfoTuple {
    let duration_seconds = info.get_duration().map(|duration| duration.as_secs_f64());
    let epoch = info.snapshot.map(|snapshot| snapshot.epoch.0);
    (info.id, info.step, epoch, info.is_pinned, info.size_bytes, duration_seconds, info.stored_bytes)
}

/// Name, epoch, and expiry time in seconds since 1970.
pub(crate) type SnapshotTuple = (String, u64, Option<f64>);

pub(crate) fn export_snapshot(snapshot: Snapshot) -> SnapshotTuple {
    (snapshot.name, snapshot.epoch.0, snapshot.expiry_time.map(|time| time.as_secs_f64()))
}

/// The fields of a [`VariableDefinition`], with the data type and the compression as their names.
pub(crate) type DefinitionTuple =
    (String, Vec<u64>, Vec<String>, Option<Vec<u8>>, bool, Option<Vec<u64>>, Option<String>);

pub(crate) fn import_definition(definition: DefinitionTuple) -> Result<VariableDefinition> {
    let (type_name, shape, dimension_names, fill_value, is_incremental, chunk_shape, compression) = definition;
    Ok(VariableDefinition {
        data_type: type_name.parse()?,
        shape,
        dimension_names,
        fill_value,
        is_incremental,
        chunk_shape,
        compression: compression.map(|name| name.parse()).transpose()?,
    })
}

pub(crate) fn export_definition(definition: &VariableDefinition) -> DefinitionTuple {
    let VariableDefinition { data_type, shape, dimension_names, fill_value, is_incremental, chunk_shape, compression } =
        definition.clone();
    let compression = compression.map(|setting| setting.to_string());
    (data_type.to_string(), shape, dimension_names, fill_value, is_incremental, chunk_shape, compression)
}

/// An [`AttributeValue`]. An array is its type's name, its shape and its bytes.
#[derive(FromPyObject, IntoPyObject)]
pub(crate) enum EncodedValue {
    Text(String),
    TextList(Vec<String>),
    Array(String, Vec<u64>, Vec<u8>),
}

/// The variable, the name and the value of an [`Attribute`].
pub(crate) type AttributeTuple = (Option<String>, String, EncodedValue);

pub(crate) fn import_attribute((variable, name, value): AttributeTuple) -> Result<Attribute> {
    let value = match value {
        EncodedValue::Text(text) => AttributeValue::Text(text),
        EncodedValue::TextList(texts) => AttributeValue::TextList(texts),
        EncodedValue::Array(name, shape, bytes) => AttributeValue::Array { data_type: name.parse()?, shape, bytes },
    };
    Ok(Attribute { variable, name, value })
}

pub(crate) fn export_attribute(Attribute { variable, name, value }: Attribute) -> AttributeTuple {
    let value = match value {
        AttributeValue::Text(text) => EncodedValue::Text(text),
        AttributeValue::TextList(texts) => EncodedValue::TextList(texts),
        AttributeValue::Array { data_type, shape, bytes } => EncodedValue::Array(data_type.to_string(), shape, bytes),
    };
    (variable, name, value)
}
