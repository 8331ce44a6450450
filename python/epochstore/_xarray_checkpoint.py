"""Presents the groups of one checkpoint as xarray's NetCDF backend presents those of a file."""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from epochstore._netcdf_attributes import FILL_VALUE_ATTRIBUTE
from epochstore._netcdf_encoding import encode_arrays, legalize_names
from epochstore._netcdf_manifest import build_tree
from epochstore._netcdf_tree import Array, Block, RawAttribute, Tree, encode_text, get_enum_members, list_ancestors
from epochstore.reader import Checkpoint


class DecodedGroup(NamedTuple):
    """The parts of a lazy, CF-decoded dataset."""

    variables: dict[Any, xarray.Variable]
    attributes: dict[Any, Any]
    coordinate_names: set[Any]
    encoding: dict[str, Any]


class LazyArray(BackendArray):
    """An array whose `read_block` takes slices, and as many index arrays as `support` states."""

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        read_block: Callable[[Block], NDArray[Any]],
        support: indexing.IndexingSupport,
    ) -> None:
        self.shape = shape
        self.dtype = dtype
        self._read_block = read_block
        self._support = support

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        # xarray fails to decompose an empty slice with a negative step.
        parts = tuple(
            slice(0, 0) if isinstance(part, slice) and not range(length)[part] else part
            for part, length in zip(key.tuple, self.shape, strict=True)
        )
        if isinstance(key, indexing.OuterIndexer):
            # Before 2026.2 it also fails for an empty array.
            parts = tuple(slice(0, 0) if isinstance(part, np.ndarray) and not part.size else part for part in parts)
        return indexing.explicit_indexing_adapter(type(key)(parts), self.shape, self._support, self._read_selection)

    def _read_selection(self, key: tuple[Any, ...]) -> NDArray[Any]:
        # With integers in the key, NumPy's rules could move the index array's dimension to the front.
        integer_axes = tuple(axis for axis, part in enumerate(key) if isinstance(part, int | np.integer))
        block = tuple(slice(part, part + 1 or None) if axis in integer_axes else part for axis, part in enumerate(key))
        return self._read_block(block).squeeze(integer_axes)


def decode_groups(
    checkpoint: Checkpoint,
    group_path: str,
    is_recursive: bool,
    options: Mapping[str, Any],
    kept_dimensions: Collection[tuple[str, str]] = (),
) -> dict[str, DecodedGroup]:
    """Return the group at `group_path` if it exists, and with `is_recursive` its descendants, by path.

    Characters are not concatenated along `kept_dimensions`, each a group's path and a dimension's name.
    """
    variables = {variable.name: variable for variable in checkpoint.list_variables()}
    tree = build_tree(variables, checkpoint.attrs)
    if tree.data_model is None:
        # As in an export. Whether xarray concatenates characters depends on the other variables' dimensions.
        encode_arrays(tree, "S" if options.get("concat_characters", True) else "")
        legalize_names(tree)
    groups = {}
    for path, group in tree.groups.items():
        if group_path not in (list_ancestors(path) if is_recursive else [path]):
            continue
        encoded = {
            name: _wrap_array(tree, array, variables[array.variable_names[0]].chunks)
            for name, array in group.arrays.items()
        }
        # xarray keeps a dimension that a numeric variable has. No stored variable's name contains a slash.
        placeholders = {
            f"/{name}": xarray.Variable(name, np.empty(0)) for owner_path, name in kept_dimensions if owner_path == path
        }
        decoded, attributes, coordinate_names = xarray.conventions.decode_cf_variables(
            encoded | placeholders, _convert_attributes(group.attributes), **options
        )
        decoded = {name: variable for name, variable in decoded.items() if name not in placeholders}
        coordinate_names |= {name for name, variable in decoded.items() if variable.dims == (name,)}
        unlimited_names = {name for name, dimension in group.dimensions.items() if dimension["is_unlimited"]}
        groups[path] = DecodedGroup(
            dict(decoded), dict(attributes), coordinate_names, {"unlimited_dims": unlimited_names}
        )
    return groups


def _convert_attributes(raw_attributes: Mapping[str, RawAttribute]) -> dict[str, Any]:
    """Return the values that the netCDF4 package would."""

    def convert_text(text: bytes) -> str:
        return text.decode(errors="replace").replace("\0", "")

    def convert_value(name: str, value: RawAttribute) -> Any:
        if isinstance(value, bytes):
            return np.bytes_(value) if name == FILL_VALUE_ATTRIBUTE else convert_text(value)
        items = [convert_text(encode_text(text or "")) for text in value] if isinstance(value, list) else value
        return items[0] if np.shape(items) == (1,) else items

    return {name: convert_value(name, value) for name, value in raw_attributes.items()}


def _wrap_array(tree: Tree, array: Array, chunks: tuple[int, ...]) -> xarray.Variable:
    dims, attributes = array.get_dimension_names(), _convert_attributes(array.attributes)
    encoding: dict[str, Any] = {"preferred_chunks": dict(zip(dims, array.get_chunks() or chunks, strict=False))}
    if tree.data_model is not None:
        encoding |= {"dtype": str if array.dtype.kind == "O" else array.dtype, "original_shape": array.shape}
        if "least_significant_digit" in attributes:
            encoding["least_significant_digit"] = attributes.pop("least_significant_digit")
    if array.dtype.names:
        attributes.pop(FILL_VALUE_ATTRIBUTE, None)  # xarray cannot mask compound values.
    if members := get_enum_members(array.dtype):
        types = (item for group in tree.groups.values() for item in group.types.items())
        type_name = next((name for name, dtype in types if get_enum_members(dtype) == members), None)
        metadata = {"enum": members, "enum_name": type_name} if type_name else {}
        encoding["dtype"] = np.dtype(array.dtype.str, metadata=metadata)
    if storage := array.storage:
        encoding |= {
            "zlib": storage["deflate_level"] > 0,
            "complevel": storage["deflate_level"],
            "shuffle": storage["is_shuffled"],
            "fletcher32": storage["has_checksum"],
            "contiguous": not storage["chunks"],
            "chunksizes": tuple(storage["chunks"]) if storage["chunks"] else None,
        }
    # The metadata tells xarray that the objects are strings.
    dtype = np.dtype(object, metadata={"element_type": str}) if array.dtype.kind == "O" else array.dtype
    data = LazyArray(array.shape, dtype, array.read_block, indexing.IndexingSupport.OUTER_1VECTOR)
    return xarray.Variable(dims, indexing.LazilyIndexedArray(data), attributes, encoding)
