"""Reads attributes and defines variables through the C library that the netCDF4 package has loaded.

The package's own methods lose information: they return `char` and `string` attributes alike, drop NUL and invalid UTF-8
bytes from text, and always make `_FillValue` a variable's first attribute.
"""

from __future__ import annotations

import contextlib
import ctypes
import sys
from collections.abc import Iterator, Mapping, Sequence
from ctypes import byref, c_char_p, c_int, c_size_t
from typing import Any, TypeAlias, TypedDict

import netCDF4
import numpy as np
from numpy.typing import NDArray

from epochstore.errors import Error, InvalidArgumentError

RawAttribute: TypeAlias = bytes | list[str] | NDArray[Any]
"""The value of a `char`, `string` or numeric attribute."""

GLOBAL_VARIABLE_ID = -1
# The index is the `nc_type`.
_TYPE_CODES = ["", "i1", "S1", "i2", "i4", "f4", "f8", "u1", "u2", "u4", "i8", "u8", "O"]
_NC_CHUNKED, _NC_ENDIAN_BIG, _NC_EINDEFINE = 0, 2, -39

# Symbols are also looked up in the libraries that the extension module links.
_library = ctypes.CDLL(sys.modules[netCDF4.Dataset.__module__].__file__)
_library.nc_strerror.restype = c_char_p


class Storage(TypedDict):
    """How a variable is stored in a NetCDF-4 file."""

    chunks: list[int] | None
    deflate_level: int
    is_shuffled: bool
    has_checksum: bool
    is_big_endian: bool


def _call_library(subject: str, function_name: str, *arguments: object) -> None:
    if status := getattr(_library, function_name)(*arguments):
        raise Error(f"{subject}: {function_name} failed: {_library.nc_strerror(status).decode()}")


def _find_type(subject: str, dtype: np.dtype[Any]) -> int:
    code = "O" if dtype.kind == "O" else f"{dtype.kind}{dtype.itemsize}"
    if code not in _TYPE_CODES:
        raise InvalidArgumentError(f"{subject} has dtype={dtype}, which NetCDF lacks")
    return _TYPE_CODES.index(code)


def read_attributes(owner: Any) -> dict[str, RawAttribute]:
    """Return the attributes of a netCDF4 group or variable, in the file's order."""
    variable_id = owner._varid if isinstance(owner, netCDF4.Variable) else GLOBAL_VARIABLE_ID
    return {name: _read_attribute(owner._grpid, variable_id, name) for name in owner.ncattrs()}


def _read_attribute(group_id: int, variable_id: int, name: str) -> RawAttribute:
    subject, address = f"attribute {name!r}", (group_id, variable_id, name.encode())
    type_id, length = c_int(), c_size_t()
    _call_library(subject, "nc_inq_att", *address, byref(type_id), byref(length))
    if type_id.value >= len(_TYPE_CODES):
        raise InvalidArgumentError(f"{subject} has a user-defined type, which a checkpoint cannot hold")
    if _TYPE_CODES[type_id.value] != "O":
        array = np.empty(length.value, _TYPE_CODES[type_id.value])
        _call_library(subject, "nc_get_att", *address, array.ctypes)
        return array.tobytes() if array.dtype.kind == "S" else array
    pointers = (c_char_p * length.value)()
    _call_library(subject, "nc_get_att_string", *address, pointers)
    try:
        return [(text or b"").decode() for text in pointers]
    except UnicodeDecodeError as error:
        raise InvalidArgumentError(f"{subject} is not UTF-8: {error}") from error
    finally:
        _library.nc_free_string(length, pointers)


@contextlib.contextmanager
def enter_define_mode(dataset: Any) -> Iterator[None]:
    """Allow `write_attributes` and `define_variable`. The netCDF4 objects do not see what they add."""
    if _library.nc_redef(dataset._grpid) not in (0, _NC_EINDEFINE):
        raise Error(f"cannot enter define mode in {dataset.filepath()}")
    yield
    _call_library(dataset.filepath(), "nc_enddef", dataset._grpid)


def write_attributes(group: Any, variable_id: int, attributes: Mapping[str, RawAttribute]) -> None:
    """Add attributes in the given order."""
    for name, value in attributes.items():
        subject, address = f"attribute {name!r}", (group._grpid, variable_id, name.encode())
        if isinstance(value, list):
            pointers = (c_char_p * len(value))(*(text.encode() for text in value))
            _call_library(subject, "nc_put_att_string", *address, c_size_t(len(value)), pointers)
        else:
            array = np.frombuffer(value, "S1") if isinstance(value, bytes) else value.ravel()
            type_id = _find_type(subject, array.dtype)
            _call_library(subject, "nc_put_att", *address, type_id, c_size_t(array.size), array.ctypes)


def define_variable(
    group: Any, name: str, dtype: np.dtype[Any], dimensions: Sequence[Any], storage: Storage | None
) -> int:
    """Add a variable over netCDF4 `dimensions`, and return its id."""
    subject, variable_id = f"variable {name!r}", c_int()
    dimension_ids = (c_int * len(dimensions))(*(dimension._dimid for dimension in dimensions))
    arguments = (name.encode(), _find_type(subject, dtype), len(dimensions), dimension_ids, byref(variable_id))
    _call_library(subject, "nc_def_var", group._grpid, *arguments)
    address = (group._grpid, variable_id)
    if storage is None:
        return variable_id.value
    if chunks := storage["chunks"]:
        _call_library(subject, "nc_def_var_chunking", *address, _NC_CHUNKED, (c_size_t * len(chunks))(*chunks))
    if (level := storage["deflate_level"]) or storage["is_shuffled"]:
        _call_library(subject, "nc_def_var_deflate", *address, storage["is_shuffled"], level > 0, level)
    if storage["has_checksum"]:
        _call_library(subject, "nc_def_var_fletcher32", *address, True)
    if storage["is_big_endian"]:
        _call_library(subject, "nc_def_var_endian", *address, _NC_ENDIAN_BIG)
    return variable_id.value
