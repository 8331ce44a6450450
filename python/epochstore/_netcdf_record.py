"""The export record, with which an import restores the names, types and attributes that an export had to convert.

An export plans the import of its own file, and records where that plan differs from the checkpoint. The record holds a
digest of the plan, so it does not apply to a file whose header another tool has changed since.
"""

from __future__ import annotations

import functools
import hashlib
import json
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_attributes import FILL_VALUE_ATTRIBUTE, deserialize_value, serialize_value
from epochstore._netcdf_encoding import decode_elements
from epochstore._netcdf_manifest import MANIFEST_ATTRIBUTE, BlockReaders, CheckpointPlan, VariablePlan
from epochstore._netcdf_tree import Block, build_origin_block, get_type_code
from epochstore.reader import Variable

STEP_ATTRIBUTE = "epochstore_step"
RECORD_ATTRIBUTE = "epochstore_record"


def _serialize_attributes(attributes: Mapping[str, Any]) -> dict[str, Any]:
    return {name: serialize_value(value) for name, value in attributes.items() if name != MANIFEST_ATTRIBUTE}


def _serialize_variable(name: str, variable: Variable | VariablePlan) -> dict[str, Any]:
    attributes = variable.attrs
    return {
        "name": name,
        "dtype": get_type_code(variable.dtype),
        "shape": variable.shape,
        "dims": variable.dims,
        "attrs": _serialize_attributes(attributes),
        "fill_value": None if FILL_VALUE_ATTRIBUTE in attributes else serialize_value(variable.fill_value),
        "is_incremental": variable.is_incremental,
    }


def _compute_digest(plan: CheckpointPlan) -> str:
    variables = {name: _serialize_variable(name, variable) for name, variable in plan.variables.items()}
    text = json.dumps([_serialize_attributes(plan.attrs), variables], sort_keys=True)
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


def _omit_unchanged(original: Mapping[str, Any], planned: Mapping[str, Any]) -> dict[str, Any]:
    return {name: None if planned.get(name) == value else value for name, value in original.items()}


def _restore_attributes(entries: Mapping[str, Any], planned: Mapping[str, Any]) -> dict[str, Any]:
    return {name: planned[name] if entry is None else deserialize_value(entry) for name, entry in entries.items()}


def build_record(
    plan: CheckpointPlan,
    variables: Mapping[str, Variable],
    file_names: Mapping[str, str],
    attributes: Mapping[str, Any],
) -> str | None:
    """Return the record for a checkpoint's `variables` and `attributes`, or `None` if `plan` reproduces them.

    `file_names` maps the names of `variables` to their names in `plan`.
    """
    changes = {}
    for name, variable in variables.items():
        original = _serialize_variable(name, variable)
        planned = _serialize_variable(file_names[name], plan.variables[file_names[name]])
        changes[file_names[name]] = change = {key: value for key, value in original.items() if value != planned[key]}
        if "attrs" in change:
            change["attrs"] = _omit_unchanged(original["attrs"], planned["attrs"])
    original, planned = _serialize_attributes(attributes), _serialize_attributes(plan.attrs)
    if MANIFEST_ATTRIBUTE in attributes and original == planned and not any(changes.values()):
        return None
    record = {
        "digest": _compute_digest(plan),
        "manifest": attributes.get(MANIFEST_ATTRIBUTE),
        "attrs": _omit_unchanged(original, planned),
        "variables": changes,
    }
    return json.dumps(record, separators=(",", ":"))


def apply_record(text: bytes, plan: CheckpointPlan, readers: BlockReaders) -> tuple[CheckpointPlan, BlockReaders]:
    """Return the plan and the readers of the checkpoint that the file was exported from."""
    record = json.loads(text)
    if record["digest"] != _compute_digest(plan):
        return plan, readers
    restored = CheckpointPlan(plan.step, _restore_attributes(record["attrs"], plan.attrs), {})
    restored_readers: BlockReaders = {}
    if record["manifest"] is not None:
        restored.attrs[MANIFEST_ATTRIBUTE] = record["manifest"]
    for file_name, change in record["variables"].items():
        planned, read_block = plan.variables[file_name], readers[file_name]
        entry = _serialize_variable(file_name, planned) | change
        variable = restored.variables[entry["name"]] = VariablePlan(
            np.dtype(entry["dtype"]),
            tuple(entry["shape"]),
            tuple(entry["dims"]),
            _restore_attributes(entry["attrs"], planned.attrs),
            planned.file_chunks and planned.file_chunks[: len(entry["shape"])],
            deserialize_value(entry["fill_value"]),
            entry["is_incremental"],
        )
        if variable.dtype != planned.dtype:
            read_block = functools.partial(_read_decoded, read_block, planned.shape, variable.dtype)
        restored_readers[entry["name"]] = read_block
    return restored, restored_readers


def _read_decoded(
    read_block: Callable[[Block], NDArray[Any]], file_shape: tuple[int, ...], dtype: np.dtype[Any], block: Block
) -> NDArray[Any]:
    return decode_elements(read_block((*block, *build_origin_block(file_shape[len(block) :]))), dtype)
