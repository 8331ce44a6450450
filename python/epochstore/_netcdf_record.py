"""The export record, with which an import restores the names, types and attributes that an export had to convert.

An export plans the import of its own file, and records where that plan differs from the checkpoint. The record holds a
digest of the definitions, so it does not apply after another tool has changed them. It also holds digests of each
variable and each converted global attribute, so that it overrides no edit of an attribute.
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
from epochstore._netcdf_encoding import decode_elements, is_split_type
from epochstore._netcdf_manifest import MANIFEST_ATTRIBUTE, BlockReaders, CheckpointPlan, VariablePlan
from epochstore._netcdf_tree import Array, Block, Tree, build_origin_block, get_type_code, iter_blocks, list_members
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Variable

STEP_ATTRIBUTE = "epochstore_step"
RECORD_ATTRIBUTE = "epochstore_record"
_SCAN_BYTES_MAX = 32 << 20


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
    return _hash_value([_serialize_attributes(plan.attrs), variables])


def _hash_value(value: object) -> str:
    return hashlib.blake2b(json.dumps(value, sort_keys=True).encode(), digest_size=8).hexdigest()


def _hash_definitions(plan: CheckpointPlan) -> str:
    return _hash_value({name: (entry.dtype.str, entry.shape, entry.dims) for name, entry in plan.variables.items()})


def _hash_converted(original: Mapping[str, Any], planned: Mapping[str, Any]) -> dict[str, str]:
    return {name: _hash_value(value) for name, value in planned.items() if original.get(name) != value}


def _apply_edits(entries: Mapping[str, Any], digests: Mapping[str, str], planned: Mapping[str, Any]) -> dict[str, Any]:
    """Return `entries` for the attributes `planned` of an edited file. `digests` are those of the converted ones."""
    current = _serialize_attributes(planned)
    intact_names = {name for name, digest in digests.items() if _hash_value(current.get(name)) == digest}
    # The record does not pair the old and new names of renamed attributes, so they are restored together.
    new_names = digests.keys() - entries.keys()
    are_names_restored = new_names <= intact_names
    edited = {}
    for name, entry in entries.items():
        if name in current:
            edited[name] = entry if name in intact_names else None
        elif entry is not None and name not in digests and are_names_restored:
            edited[name] = entry
    return edited | {
        name: None for name in current if name not in edited and not (are_names_restored and name in new_names)
    }


def _omit_unchanged(original: Mapping[str, Any], planned: Mapping[str, Any]) -> dict[str, Any]:
    return {name: None if planned.get(name) == value else value for name, value in original.items()}


def _restore_attributes(entries: Mapping[str, Any], planned: Mapping[str, Any]) -> dict[str, Any]:
    return {name: planned[name] if entry is None else deserialize_value(entry) for name, entry in entries.items()}


def set_step_attribute(tree: Tree, step: int) -> None:
    """Store a step other than 0 as text, because the classic data model has no 64-bit integers."""
    if step != 0:
        tree.groups[""].attributes[STEP_ATTRIBUTE] = str(step).encode()


def map_file_names(tree: Tree, file_arrays: Mapping[str, Array]) -> dict[str, str]:
    """Return, for each variable of the checkpoint of `tree`, its name in an import of `file_arrays`."""
    return {
        name: member.format_name(array_path)
        for array_path, array in tree.iter_arrays()
        for name, member in zip(array.variable_names, list_members(file_arrays[array_path].dtype), strict=True)
    }


def build_record(
    plan: CheckpointPlan,
    variables: Mapping[str, Variable],
    file_names: Mapping[str, str],
    attributes: Mapping[str, Any],
    source: str | None = None,
) -> str | None:
    """Return the record for a checkpoint's `variables` and `attributes`, or `None` if `plan` reproduces them.

    `file_names` maps the names of `variables` to their names in `plan`. With `source`, which identifies the checkpoint,
    there is always a record.
    """
    changes, variable_digests = {}, {}
    for name, variable in variables.items():
        original = _serialize_variable(name, variable)
        planned = _serialize_variable(file_names[name], plan.variables[file_names[name]])
        changes[file_names[name]] = change = {key: value for key, value in original.items() if value != planned[key]}
        if "attrs" in change:
            change["attrs"] = _omit_unchanged(original["attrs"], planned["attrs"])
        variable_digests[file_names[name]] = _hash_value(planned)
    original, planned = _serialize_attributes(attributes), _serialize_attributes(plan.attrs)
    if not source and MANIFEST_ATTRIBUTE in attributes and original == planned and not any(changes.values()):
        return None
    record = {
        "digest": _compute_digest(plan),
        "definitions": _hash_definitions(plan),
        "converted": _hash_converted(original, planned),
        "variable_digests": variable_digests,
        "manifest": attributes.get(MANIFEST_ATTRIBUTE),
        "attrs": _omit_unchanged(original, planned),
        "variables": changes,
    }
    return json.dumps(record | ({"source": source} if source else {}), separators=(",", ":"))


def apply_record(text: bytes, plan: CheckpointPlan, readers: BlockReaders) -> tuple[CheckpointPlan, BlockReaders]:
    """Return the plan and the readers of the checkpoint that the file was exported from."""
    record, edited_names = json.loads(text), set()
    if record["digest"] != _compute_digest(plan):
        if record.get("definitions") != _hash_definitions(plan):
            return plan, readers
        record["attrs"] = _apply_edits(record["attrs"], record["converted"], plan.attrs)
        digests = {name: _hash_value(_serialize_variable(name, entry)) for name, entry in plan.variables.items()}
        edited_names = {name for name, _ in digests.items() - record["variable_digests"].items()}
        for name, change in record["variables"].items():
            if "dtype" in change and not _is_decodable(plan.variables[name], readers[name], np.dtype(change["dtype"])):
                edited_names.add(name)
    restored = CheckpointPlan(plan.step, _restore_attributes(record["attrs"], plan.attrs), {})
    restored_readers: BlockReaders = {}
    if record["manifest"] is not None:
        restored.attrs[MANIFEST_ATTRIBUTE] = record["manifest"]
    for file_name, change in record["variables"].items():
        planned, read_block = plan.variables[file_name], readers[file_name]
        if file_name in edited_names:
            restored.variables[file_name], restored_readers[file_name] = planned, read_block
            continue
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


def _is_decodable(variable: VariablePlan, read_block: Callable[[Block], NDArray[Any]], dtype: np.dtype[Any]) -> bool:
    if is_split_type(dtype, variable.dtype):
        return True
    for block in iter_blocks(variable.shape, variable.dtype, variable.file_chunks, _SCAN_BYTES_MAX):
        try:
            decode_elements(read_block(block), dtype)
        except InvalidArgumentError:
            return False
    return True


def _read_decoded(
    read_block: Callable[[Block], NDArray[Any]], file_shape: tuple[int, ...], dtype: np.dtype[Any], block: Block
) -> NDArray[Any]:
    return decode_elements(read_block((*block, *build_origin_block(file_shape[len(block) :]))), dtype)
