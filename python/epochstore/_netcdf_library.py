"""Writes a tree through the NetCDF C library that the netCDF4 package has loaded.

The package's own methods change data. They quantize, scale or encode values according to attributes, write `char` and
`string` attributes alike, and always make `_FillValue` a variable's first attribute.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import os
import sys
from collections.abc import Mapping, Sequence
from ctypes import byref, c_char_p, c_int, c_size_t
from typing import Any, TypeAlias

import netCDF4
import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_attributes import FILL_VALUE_ATTRIBUTE
from epochstore._netcdf_encoding import encode_elements, make_unique_name, map_legal_names
from epochstore._netcdf_tree import (
    NETCDF_TYPE_CODES,
    Array,
    Block,
    Group,
    RawAttribute,
    Storage,
    Tree,
    encode_text,
    get_block_shape,
    get_enum_members,
    get_type_code,
    is_netcdf_type,
    join_path,
    serialize_type,
)
from epochstore._netcdf_worker import translate_errors
from epochstore.errors import Error, InvalidArgumentError

_Address: TypeAlias = tuple[int, int]
"""The ids of a group and a variable."""

_NC_GLOBAL, _NC_CHUNKED, _NC_ENDIAN_BIG, _NC_NOFILL = -1, 0, 2, 0x100
_CREATION_MODES = {
    "NETCDF3_CLASSIC": 0,
    "NETCDF3_64BIT_DATA": 0x20,
    "NETCDF3_64BIT_OFFSET": 0x200,
    "NETCDF4": 0x1000,
    "NETCDF4_CLASSIC": 0x1100,
}

# Symbols are also looked up in the libraries that the extension module links.
_library = ctypes.CDLL(sys.modules[netCDF4.Dataset.__module__].__file__)
_library.nc_strerror.restype = c_char_p


def _call_library(function_name: str, *arguments: object) -> None:
    if status := getattr(_library, function_name)(*arguments):
        raise Error(f"{function_name} failed: {_library.nc_strerror(status).decode()}")


def _create_id(function_name: str, *arguments: object) -> int:
    new_id = c_int()
    _call_library(function_name, *arguments, byref(new_id))
    return new_id.value


def _build_c_array(element_type: Any, values: Sequence[object]) -> Any:
    return (element_type * len(values))(*values)


def _build_string_array(texts: Sequence[str | None]) -> Any:
    for text in texts:
        if text and "\0" in text:
            raise InvalidArgumentError(f"a NetCDF string cannot hold the NUL character in {text!r:.100}")
    return _build_c_array(c_char_p, [None if text is None else encode_text(text) for text in texts])


def _find_descriptor(path: str) -> int:
    """Return the descriptor with which the library has opened `path`."""
    status = os.stat(path)
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        # The listing's own descriptor is closed.
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(descriptor), status):
                return descriptor
    raise Error(f"the NetCDF library has no descriptor of {path}, so its writes cannot be synced")


class FileWriter:
    """A new file. After an error it stays open until the worker exits, because closing it can crash the library."""

    def __init__(self, path: str, tree: Tree) -> None:
        """Write the header of `tree`, whose arrays have NetCDF types and whose names are legal."""
        self._file_id = _create_id("nc_create", os.fsencode(path), _CREATION_MODES[tree.data_model or "NETCDF4"])
        self._descriptor = _find_descriptor(path) if tree.is_classic() else None
        self._group_ids = {"": self._file_id}
        self._dimension_ids: dict[str, int] = {}
        self._unlimited_paths: set[str] = set()
        self._type_ids: dict[str, int] = {}
        self._variables: dict[str, tuple[_Address, np.dtype[Any]]] = {}
        self._fill_value_aliases: list[tuple[_Address, str]] = []
        root = tree.groups[""]
        self._root_names = {*tree.groups, *root.arrays, *root.dimensions, *root.types}
        if tree.is_classic():
            # Every element is written, so filling would write the file twice.
            _call_library("nc_set_fill", self._file_id, _NC_NOFILL, byref(c_int()))
        for group_path, group in tree.groups.items():
            with translate_errors(f"group {'/' + group_path!r}"):
                self._define_group(group_path, group)
        for array_path, array in tree.iter_arrays():
            with translate_errors(f"variable {array_path!r}"):
                self._define_variable(array_path, array)
        _call_library("nc_enddef", self._file_id)

    def write_block(self, path: str, block: Block, values: NDArray[Any]) -> None:
        address, dtype = self._variables[path]
        assert (values.shape, values.dtype) == (get_block_shape(block), dtype), "the library reads this layout"
        with translate_errors(f"variable {path!r}"):
            elements = np.ascontiguousarray(values)
            data = _build_string_array(elements.ravel().tolist()) if dtype.kind == "O" else elements.ctypes
            starts = _build_c_array(c_size_t, [part.start for part in block])
            _call_library("nc_put_vara", *address, starts, _build_c_array(c_size_t, values.shape), data)

    def close_file(self) -> None:
        if self._fill_value_aliases:
            _call_library("nc_redef", self._file_id)
        for address, alias in self._fill_value_aliases:
            _call_library("nc_rename_att", *address, alias.encode(), FILL_VALUE_ATTRIBUTE.encode())
        if self._descriptor is None:
            _call_library("nc_close", self._file_id)
            return
        # The library ignores a failed `close` of a classic file, and NFS reports a lost write only once.
        if self._fill_value_aliases:
            _call_library("nc_enddef", self._file_id)
        _call_library("nc_sync", self._file_id)
        os.fsync(self._descriptor)
        # `nc_close` may write padding.
        with open(os.dup(self._descriptor), "rb", buffering=0) as duplicate:
            _call_library("nc_close", self._file_id)
            os.fsync(duplicate)

    def _define_group(self, path: str, group: Group) -> None:
        if path:
            parent_path, _, name = path.rpartition("/")
            self._group_ids[path] = _create_id("nc_def_grp", self._group_ids[parent_path], name.encode())
        group_id = self._group_ids[path]
        for name, dtype in group.types.items():
            if is_netcdf_type(dtype) and (dtype.names or get_enum_members(dtype)):
                self._define_type(group_id, name, dtype)
        for name, dimension in group.dimensions.items():
            # Length 0 means unlimited: NetCDF has no empty fixed dimension.
            length = 0 if dimension["is_unlimited"] else dimension["length"]
            dimension_path = join_path(path, name)
            self._dimension_ids[dimension_path] = _create_id("nc_def_dim", group_id, name.encode(), c_size_t(length))
            if length == 0:
                self._unlimited_paths.add(dimension_path)
        self._write_attributes((group_id, _NC_GLOBAL), group.attributes, None)

    def _resolve_type(self, dtype: np.dtype[Any]) -> int:
        """Return the `nc_type`. An anonymous HDF5 type is defined in the root group."""
        if isinstance(entry := serialize_type(dtype), str):
            return NETCDF_TYPE_CODES.index(entry)
        if type_id := self._type_ids.get(json.dumps(entry, sort_keys=True)):
            return type_id
        name = make_unique_name("anonymous_type", self._root_names)
        self._root_names.add(name)
        return self._define_type(self._file_id, name, dtype)

    def _define_type(self, group_id: int, name: str, dtype: np.dtype[Any]) -> int:
        members = get_enum_members(dtype)
        names = map_legal_names(members or dtype.names or ())
        if members:
            type_id = _create_id("nc_def_enum", group_id, NETCDF_TYPE_CODES.index(get_type_code(dtype)), name.encode())
            for member_name, value in members.items():
                _call_library(
                    "nc_insert_enum", group_id, type_id, names[member_name].encode(), np.array(value, dtype).ctypes
                )
        else:
            assert dtype.fields is not None
            field_type_ids = {name: self._resolve_type(dtype[name].base) for name in dtype.fields}
            type_id = _create_id("nc_def_compound", group_id, c_size_t(dtype.itemsize), name.encode())
            for field_name, (field_type, offset, *_) in dtype.fields.items():
                arguments = (
                    group_id,
                    type_id,
                    names[field_name].encode(),
                    c_size_t(offset),
                    field_type_ids[field_name],
                )
                shape = _build_c_array(c_int, field_type.shape)
                _call_library("nc_insert_array_compound", *arguments, len(shape), shape)
        self._type_ids.setdefault(json.dumps(serialize_type(dtype), sort_keys=True), type_id)
        return type_id

    def _define_variable(self, path: str, array: Array) -> None:
        group_path, _, name = path.rpartition("/")
        group_id, type_id = self._group_ids[group_path], self._resolve_type(array.dtype)
        dimension_ids = _build_c_array(c_int, [self._dimension_ids[path] for path in array.dimension_paths])
        address = group_id, _create_id("nc_def_var", group_id, name.encode(), type_id, len(array.shape), dimension_ids)
        self._variables[path] = address, array.dtype
        if array.storage:
            self._define_storage(address, array, array.storage)
        self._write_attributes(address, array.attributes, type_id)

    def _define_storage(self, address: _Address, array: Array, storage: Storage) -> None:
        if storage["chunks"]:
            chunks = [
                chunk_length if path in self._unlimited_paths else min(chunk_length, length)
                for chunk_length, length, path in zip(
                    storage["chunks"], array.shape, array.dimension_paths, strict=True
                )
            ]
            _call_library("nc_def_var_chunking", *address, _NC_CHUNKED, _build_c_array(c_size_t, chunks))
        if array.dtype.kind == "O":
            return  # The library refuses filters on variable-length types.
        if (level := storage["deflate_level"]) or storage["is_shuffled"]:
            _call_library("nc_def_var_deflate", *address, storage["is_shuffled"], level > 0, level)
        if storage["has_checksum"]:
            _call_library("nc_def_var_fletcher32", *address, True)
        if storage["is_big_endian"] and array.dtype.kind in "iuf" and not get_enum_members(array.dtype):
            _call_library("nc_def_var_endian", *address, _NC_ENDIAN_BIG)

    def _write_attributes(
        self, address: _Address, attributes: Mapping[str, RawAttribute], variable_type_id: int | None
    ) -> None:
        for name, value in attributes.items():
            with translate_errors(f"attribute {name!r}"):
                if isinstance(value, list):
                    type_id, length, data = NETCDF_TYPE_CODES.index("O"), len(value), _build_string_array(value)
                else:
                    values = np.frombuffer(value, "S1") if isinstance(value, bytes) else encode_elements(value).ravel()
                    type_id, length, data = self._resolve_type(values.dtype), values.size, values.ctypes
                if variable_type_id and name == FILL_VALUE_ATTRIBUTE and (type_id, length) != (variable_type_id, 1):
                    # Older libraries wrote such attributes. This one accepts them only through a rename.
                    name = make_unique_name("_FillAlias", attributes)
                    self._fill_value_aliases.append((address, name))
                _call_library("nc_put_att", *address, name.encode(), type_id, c_size_t(length), data)


def append_attribute(path: str, name: str, text: bytes) -> None:
    """Add a global `char` attribute to a closed NetCDF-4 file."""
    file_id = _create_id("nc_open", os.fsencode(path), True)
    _call_library("nc_redef", file_id)
    _call_library("nc_put_att_text", file_id, _NC_GLOBAL, name.encode(), c_size_t(len(text)), text)
    _call_library("nc_close", file_id)
