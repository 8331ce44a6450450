"""Maps a tree to a checkpoint, and back.

A group's variables and attributes have names of the form `GROUP/NAME`, and a compound variable becomes one variable
`NAME.MEMBER` per member. The remaining structure is the manifest, which an import stores as JSON in one attribute.
"""

from __future__ import annotations

import dataclasses
import functools
import json
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NotRequired, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_attributes import FILL_VALUE_ATTRIBUTE, AttributeForms, export_attributes, import_attributes
from epochstore._netcdf_encoding import convert_array, encode_fill_value, make_unique_name
from epochstore._netcdf_tree import (
    Array,
    Block,
    Dimension,
    Group,
    Member,
    Storage,
    Tree,
    decode_text,
    deserialize_type,
    is_netcdf_type,
    join_path,
    list_ancestors,
    list_members,
    map_elements,
    serialize_type,
)
from epochstore._types import resolve_dimension_names
from epochstore.errors import InvalidArgumentError, NotFoundError
from epochstore.reader import Checkpoint, Variable

MANIFEST_ATTRIBUTE = "/netcdf"
"""No NetCDF name starts with a slash."""

FORMAT_VERSION = 2
"""Version 1 lacks the keys that are `NotRequired`."""

BlockReaders: TypeAlias = dict[str, Callable[[Block], NDArray[Any]]]


class _VariableEntry(TypedDict):
    dimension_paths: list[str]
    storage: Storage | None
    text_forms: AttributeForms
    type: NotRequired[Any]


class _GroupEntry(TypedDict):
    dimensions: dict[str, Dimension]
    variables: dict[str, _VariableEntry]
    text_forms: AttributeForms
    types: NotRequired[dict[str, Any]]


class _Manifest(TypedDict):
    version: int
    data_model: str | None
    groups: dict[str, _GroupEntry]


@dataclasses.dataclass
class VariablePlan:
    """The arguments of `CheckpointWriter.define`, and the file's chunk shape."""

    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    dims: tuple[str, ...]
    attrs: dict[str, Any]
    file_chunks: Sequence[int] | None
    fill_value: Any = None
    is_incremental: bool = False


@dataclasses.dataclass
class CheckpointPlan:
    """Everything that an import writes, except the elements."""

    step: int
    attrs: dict[str, Any]
    variables: dict[str, VariablePlan]


def plan_checkpoint(tree: Tree) -> tuple[CheckpointPlan, BlockReaders]:
    """Return the checkpoint that holds `tree`, and the function that reads each of its variables."""
    plan = CheckpointPlan(0, {}, {})
    readers: BlockReaders = {}
    manifest = _Manifest(version=FORMAT_VERSION, data_model=tree.data_model, groups={})
    for group_path, group in tree.groups.items():
        _split_foreign_compounds(group_path, group)
        attributes, forms = import_attributes(group.attributes)
        plan.attrs |= {join_path(group_path, name): value for name, value in attributes.items()}
        types = {name: serialize_type(dtype) for name, dtype in group.types.items()}
        entry = _GroupEntry(dimensions=group.dimensions, variables={}, text_forms=forms, types=types)
        manifest["groups"][group_path] = entry
        for name, array in group.arrays.items():
            attributes, forms = import_attributes(array.attributes, array.dtype)
            entry["variables"][name] = _VariableEntry(
                dimension_paths=array.dimension_paths,
                storage=array.storage,
                text_forms=forms,
                type=serialize_type(array.dtype),
            )
            for member in list_members(array.dtype):
                path = join_path(group_path, member.format_name(name))
                _check_new_name(path, plan.variables)
                part = _select_member(path, array, member)
                plan.variables[path] = VariablePlan(
                    part.dtype, part.shape, part.get_dimension_names(), attributes, part.get_chunks()
                )
                readers[path] = part.read_block
    plan.attrs[MANIFEST_ATTRIBUTE] = json.dumps(manifest)
    return plan, readers


def _check_new_name(name: str, variables: Mapping[str, object]) -> None:
    if name in variables:
        raise InvalidArgumentError(f"{name!r} names both a variable and a member of a compound variable")


def _select_member(path: str, array: Array, member: Member) -> Array:
    def read_block(block: Block) -> NDArray[Any]:
        return member.view_values(array.read_block(block[: len(array.shape)]))[(..., *block[len(array.shape) :])]

    dimension_paths = array.dimension_paths + [f"{path}_dim_{axis}" for axis in range(len(member.shape))]
    storage = array.storage
    if storage and storage["chunks"]:
        storage = storage | {"chunks": [*storage["chunks"], *member.shape]}
    return Array(member.dtype, array.shape + member.shape, dimension_paths, array.attributes, read_block, storage)


def _split_foreign_compounds(group_path: str, group: Group) -> None:
    """Replace each compound array that NetCDF cannot hold by its members, which an export converts one by one."""
    for name, array in list(group.arrays.items()):
        if array.dtype.names and not is_netcdf_type(array.dtype):
            del group.arrays[name]
            for member in list_members(array.dtype):
                member_name = member.format_name(name).replace("/", "%2F")
                _check_new_name(member_name, group.arrays)
                part = group.arrays[member_name] = _select_member(join_path(group_path, member_name), array, member)
                for axis in range(len(array.shape), len(part.shape)):
                    dimension = Dimension(length=part.shape[axis], is_unlimited=False)
                    group.dimensions[part.get_dimension_names()[axis]] = dimension


def select_variables(checkpoint: Checkpoint, names: Sequence[str] | None) -> tuple[dict[str, Variable], dict[str, Any]]:
    """Return the variables in `names`, in the checkpoint's order, and attributes whose manifest has only those."""
    variables, attributes = {variable.name: variable for variable in checkpoint.list_variables()}, checkpoint.attrs
    if missing_names := [name for name in names or () if name not in variables]:
        raise NotFoundError(f"the checkpoint with step={checkpoint.step} has no variables {missing_names}")
    if names is None or not (omitted_names := variables.keys() - set(names)):
        return variables, attributes
    if manifest := _parse_manifest(attributes.get(MANIFEST_ATTRIBUTE)):
        _remove_entries(manifest, omitted_names)
        attributes[MANIFEST_ATTRIBUTE] = json.dumps(manifest)
    return {name: variable for name, variable in variables.items() if name not in omitted_names}, attributes


def _remove_entries(manifest: _Manifest, omitted_names: set[str]) -> None:
    """Remove the variables all of whose members are in `omitted_names`, and the dimensions that no other has."""
    used_paths = set()
    for group_path, group in manifest["groups"].items():
        for name, entry in [*group["variables"].items()]:
            members = list_members(deserialize_type(entry.get("type", "u1")))
            if all(member.format_name(join_path(group_path, name)) in omitted_names for member in members):
                del group["variables"][name]
            else:
                used_paths.update(entry["dimension_paths"])
    for group_path, group in manifest["groups"].items():
        dimensions = group["dimensions"].items()
        group["dimensions"] = {name: entry for name, entry in dimensions if join_path(group_path, name) in used_paths}


def build_tree(variables: Mapping[str, Variable], checkpoint_attributes: Mapping[str, Any]) -> Tree:
    """Return the tree of a checkpoint. Its `read_block` functions can be pickled, and accept one index array."""
    attributes = dict(checkpoint_attributes)
    manifest = _parse_manifest(attributes.pop(MANIFEST_ATTRIBUTE, None))
    tree = (manifest and _restore_tree(manifest, variables)) or _derive_tree(variables)
    attributes_by_group: dict[str, dict[str, Any]] = {}
    for path, value in attributes.items():
        group_path, name = _add_parent_groups(tree, path)
        group_attributes = attributes_by_group.setdefault(group_path, {})
        group_attributes[make_unique_name(name, group_attributes)] = value
    for path, group_attributes in attributes_by_group.items():
        entry = manifest["groups"].get(path) if manifest else None
        tree.groups[path].attributes = export_attributes(group_attributes, entry["text_forms"] if entry else None)
    return tree


def _parse_manifest(text: str | None) -> _Manifest | None:
    if text is None:
        return None
    manifest: _Manifest = json.loads(text)
    if manifest["version"] > FORMAT_VERSION:
        raise InvalidArgumentError(f"the NetCDF manifest has version {manifest['version']}, above {FORMAT_VERSION}")
    return manifest


def _add_parent_groups(tree: Tree, path: str) -> tuple[str, str]:
    *group_names, name = [name for name in path.split("/") if name] or ["_"]
    for group_path in list_ancestors("/".join(group_names)):
        tree.groups.setdefault(group_path, Group())
    return "/".join(group_names), name


def _read_members(variables: Sequence[Variable], dtype: np.dtype[Any], block: Block) -> NDArray[Any]:
    parts: list[NDArray[Any]] = [variable[(*block, ...)] for variable in variables]
    if dtype.names is None:
        return parts[0]
    values = np.zeros(parts[0].shape[: len(block)], dtype)
    for member, part in zip(list_members(dtype), parts, strict=True):
        member.view_values(values)[...] = part
    return values


def _restore_tree(manifest: _Manifest, variables: Mapping[str, Variable]) -> Tree | None:
    """Return `None` if the manifest describes other variables, as after a program copied a checkpoint's attributes."""
    tree, remaining, lengths = Tree(manifest["data_model"], {}), dict(variables), {}
    for group_path, group_entry in manifest["groups"].items():
        types = {name: deserialize_type(entry) for name, entry in group_entry.get("types", {}).items()}
        group = tree.groups[group_path] = Group(group_entry["dimensions"], types)
        for name, dimension in group.dimensions.items():
            lengths[join_path(group_path, name)] = dimension["length"]
        for name, entry in group_entry["variables"].items():
            path, shape = join_path(group_path, name), tuple(lengths[path] for path in entry["dimension_paths"])
            if "type" not in entry and path not in variables:
                return None
            dtype, parts = deserialize_type(entry["type"]) if "type" in entry else variables[path].dtype, []
            for member in list_members(dtype):
                part = remaining.pop(member.format_name(path), None)
                if part is None or (part.dtype, part.shape) != (member.dtype, shape + member.shape):
                    return None
                # A variable without names takes the manifest's.
                names = [dimension_path.rpartition("/")[2] for dimension_path in entry["dimension_paths"]]
                if any(actual and actual != expected for actual, expected in zip(part.dims or (), names, strict=False)):
                    return None
                parts.append(part)
            array = _build_array(parts, dtype, entry["dimension_paths"], entry["text_forms"])
            array.storage = entry["storage"]
            if dtype.kind == "S" and dtype.itemsize > 1:
                # The NetCDF library presents HDF5's fixed-length strings as variable-length ones.
                array = convert_array(array, np.dtype(object), functools.partial(map_elements, decode_text))
            group.arrays[name] = array
    return None if remaining else tree


def _build_array(
    parts: Sequence[Variable], dtype: np.dtype[Any], dimension_paths: list[str], forms: AttributeForms | None
) -> Array:
    variable = parts[0]
    attributes = export_attributes(variable.attrs, forms, dtype)
    has_file_attribute = forms is not None and FILL_VALUE_ATTRIBUTE in attributes and is_netcdf_type(dtype)
    if variable.fill_value is not None and not has_file_attribute:
        if (fill_value := encode_fill_value(variable.fill_value, dtype)) is not None:
            attributes[FILL_VALUE_ATTRIBUTE] = fill_value
        else:
            attributes.pop(FILL_VALUE_ATTRIBUTE, None)
    shape, read_block = variable.shape[: len(dimension_paths)], functools.partial(_read_members, parts, dtype)
    return Array(dtype, shape, dimension_paths, attributes, read_block, variable_names=[part.name for part in parts])


def _derive_tree(variables: Mapping[str, Variable]) -> Tree:
    """Describe a checkpoint that was not imported. A dimension is in the root group unless its lengths differ."""
    tree = Tree(None, {"": Group()})
    lengths: dict[str, set[int]] = {}
    for variable in variables.values():
        for name, length in zip(resolve_dimension_names(variable), variable.shape, strict=True):
            lengths.setdefault(name, set()).add(length)
    for path, variable in variables.items():
        group_path, variable_name = _add_parent_groups(tree, path)
        dimension_paths = [
            tree.add_dimension(group_path if len(lengths[name]) > 1 else "", name.replace("/", "_"), length)
            for name, length in zip(resolve_dimension_names(variable), variable.shape, strict=True)
        ]
        arrays = tree.groups[group_path].arrays
        arrays[make_unique_name(variable_name, arrays)] = _build_array(
            [variable], variable.dtype, dimension_paths, None
        )
    return tree
