"""Converts the types and names that a checkpoint allows, and NetCDF does not."""

from __future__ import annotations

import dataclasses
import functools
import operator
import re
import unicodedata
from collections.abc import Callable, Container, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_tree import Array, Block, Group, RawAttribute, Tree, encode_text, join_path, map_elements
from epochstore.errors import InvalidArgumentError

# NC_MAX_NAME is 256, but the library does not read a name of that length back.
_NAME_BYTES_MAX = 255
_SUFFIX_BYTES_MAX = 8
_ILLEGAL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f/\ud800-\udfff]| \Z")
# The library removes the prefix `_nc4_non_coord_` when it reads a name.
_LEGAL_START_PATTERN = re.compile(r"(?!_nc4_non_coord_)[A-Za-z0-9_]|[^\x00-\x7f]")
_RESERVED_ATTRIBUTE_PATTERN = re.compile(
    "CLASS|NAME|DIMENSION_LIST|REFERENCE_LIST|_ARRAY_DIMENSIONS|_Codecs|_Format|_IsNetcdf4|_NCProperties"
    "|_Netcdf4Coordinates|_Netcdf4Dimid|_SuperblockVersion|_nc3_strict|_nczarr_[a-z]+|epochstore_(step|record)"
)


def encode_elements(values: NDArray[Any]) -> NDArray[Any]:
    """Return a type that NetCDF has. The parts of a complex number or of fixed-length bytes become a last dimension."""
    if values.dtype.kind == "c":
        return np.stack([values.real, values.imag], axis=-1)
    if values.dtype.kind == "S" and values.itemsize > 1:
        return values[..., None].view("S1")
    wider_type = {"?": "i1", "e": "f4", "U": "O"}.get(values.dtype.char)
    return values.astype(wider_type) if wider_type else values


def is_split_type(dtype: np.dtype[Any], file_dtype: np.dtype[Any]) -> bool:
    """Return whether an element of `dtype` is stored as a last dimension of `file_dtype`."""
    return dtype.kind in "cS" and file_dtype.kind != "O"


def decode_elements(values: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Reverse `encode_elements`, or fail if the file was edited to hold a value that `dtype` cannot."""
    if is_split_type(dtype, values.dtype):
        return np.ascontiguousarray(values).view(dtype)[..., 0]
    if dtype.kind == "S":
        values = map_elements(encode_text, values)
    with np.errstate(all="ignore"):
        decoded = values.astype(dtype)
    if not np.array_equal(decoded.astype(values.dtype), values, equal_nan=dtype.kind == "f"):
        raise InvalidArgumentError(f"it was exported from dtype={dtype}, but has values outside that type")
    return decoded


def encode_fill_value(fill_value: Any, dtype: np.dtype[Any]) -> RawAttribute | None:
    """Return the `_FillValue` of the encoded elements, or `None` if there is none that masks the right ones."""
    if dtype.kind in "OU":
        return [str(fill_value)]
    if dtype.kind == "S":
        return np.array(fill_value, dtype).tobytes() if dtype.itemsize == 1 else None
    # xarray would decode a masked Boolean as true.
    if dtype.kind == "b" or fill_value.imag != 0:
        return None
    return encode_elements(np.array([fill_value.real]))


def _read_converted(array: Array, convert: Callable[[NDArray[Any]], NDArray[Any]], block: Block) -> NDArray[Any]:
    return convert(array.read_block(block[: len(array.shape)]))[(..., *block[len(array.shape) :])]


def convert_array(array: Array, dtype: np.dtype[Any], convert: Callable[[NDArray[Any]], NDArray[Any]]) -> Array:
    """Return an array that applies `convert` to each block that it reads."""
    return dataclasses.replace(array, dtype=dtype, read_block=functools.partial(_read_converted, array, convert))


def restore_complex_types(tree: Tree) -> None:
    """Give the named types that h5py has read as complex, and their arrays, the members `r` and `i` again."""
    compounds = {}
    for group in tree.groups.values():
        for name, dtype in group.types.items():
            if dtype.kind == "c":
                group.types[name] = compounds[dtype] = np.dtype([(part, f"f{dtype.itemsize // 2}") for part in "ri"])
    for group in tree.groups.values():
        for name, array in group.arrays.items():
            if (compound := compounds.get(array.dtype)) is not None:
                group.arrays[name] = restored = convert_array(array, compound, operator.methodcaller("view", compound))
                if (fill_value := array.attributes.get("_FillValue")) is not None:
                    restored.attributes["_FillValue"] = np.array(fill_value, array.dtype).view(compound)


def encode_arrays(tree: Tree, type_kinds: str) -> None:
    """Apply `encode_elements` to the arrays whose `dtype.kind` is in `type_kinds`."""
    for group in tree.groups.values():
        for name, array in group.arrays.items():
            sample = encode_elements(np.empty(0, array.dtype))
            if array.dtype.kind not in type_kinds or sample.dtype == array.dtype:
                continue
            encoded = group.arrays[name] = convert_array(array, sample.dtype, encode_elements)
            if array.dtype.kind == "b":
                encoded.attributes = array.attributes | {"dtype": b"bool"}  # xarray's convention
            for length in sample.shape[1:]:
                dimension_name = "complex" if array.dtype.kind == "c" else f"string{length}"
                encoded.dimension_paths = [*array.dimension_paths, tree.add_dimension("", dimension_name, length)]
                encoded.shape = (*array.shape, length)
                if array.storage and array.storage["chunks"]:
                    encoded.storage = array.storage | {"chunks": [*array.storage["chunks"], length]}


def make_unique_name(name: str, used_names: Container[str]) -> str:
    """Append the lowest numeric suffix, if any, that makes `name` unique."""
    unique_name, index = name, 1
    while unique_name in used_names:
        unique_name, index = f"{name}_{index}", index + 1
    return unique_name


def _legalize_name(name: str) -> str:
    name = _ILLEGAL_CHARACTER_PATTERN.sub("_", unicodedata.normalize("NFC", name))
    name = name if _LEGAL_START_PATTERN.match(name) else f"_{name}"
    if len(name.encode()) > _NAME_BYTES_MAX:
        return name.encode()[: _NAME_BYTES_MAX - _SUFFIX_BYTES_MAX].decode(errors="ignore").rstrip(" ")
    return name


def map_legal_names(names: Iterable[str], reserved_names: Iterable[str] = ()) -> dict[str, str]:
    """Return a distinct legal name for each name. Names that are legal already have priority."""
    used_names, legal_names = set(reserved_names), {}
    for name in sorted(names, key=lambda name: name in used_names or _legalize_name(name) != name):
        legal_names[name] = make_unique_name(_legalize_name(name), used_names)
        used_names.add(legal_names[name])
    return legal_names


def legalize_names(tree: Tree) -> None:
    """Rename the groups, dimensions, types, arrays and attributes whose names the NetCDF library refuses."""
    group_paths, dimension_paths = {"": ""}, {}
    child_names: dict[str, list[str]] = {path: [] for path in tree.groups}
    for parent_path, _, name in (path.rpartition("/") for path in tree.groups if path):
        child_names[parent_path].append(name)
    for path, group in tree.groups.items():
        # A coordinate variable must get the same name as its dimension. Groups and types need names of their own.
        names = map_legal_names({**group.arrays, **group.dimensions})
        other_names = map_legal_names([*child_names[path], *group.types], names.values())
        for name in child_names[path]:
            group_paths[join_path(path, name)] = join_path(group_paths[path], other_names[name])
        for name in group.dimensions:
            dimension_paths[join_path(path, name)] = join_path(group_paths[path], names[name])
        group.dimensions = {names[name]: dimension for name, dimension in group.dimensions.items()}
        group.arrays = {names[name]: array for name, array in group.arrays.items()}
        group.types = {other_names[name]: dtype for name, dtype in group.types.items()}
        _legalize_attribute_names(tree, group)
        for array in group.arrays.values():
            array.dimension_paths = [dimension_paths[path] for path in array.dimension_paths]
            _legalize_attribute_names(tree, array)
    tree.groups = {group_paths[path]: group for path, group in tree.groups.items()}


def _legalize_attribute_names(tree: Tree, owner: Group | Array) -> None:
    reserved_names = () if tree.is_classic() else filter(_RESERVED_ATTRIBUTE_PATTERN.fullmatch, owner.attributes)
    names = map_legal_names(owner.attributes, reserved_names)
    owner.attributes = {names[name]: value for name, value in owner.attributes.items()}
