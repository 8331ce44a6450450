"""Reads the classic, 64-bit offset and CDF-5 formats.

The NetCDF library reads the missing part of a truncated file as zeros, even in the header, and does not expose the
offsets that would reveal it. This module parses the header for them, after which a variable is a view of the file.
"""

from __future__ import annotations

import functools
import math
import mmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_tree import NETCDF_TYPE_CODES, Array, Block, Dimension, Group, RawAttribute, Tree, decode_text
from epochstore.errors import InvalidArgumentError

DATA_MODELS = {b"CDF\x01": "NETCDF3_CLASSIC", b"CDF\x02": "NETCDF3_64BIT_OFFSET", b"CDF\x05": "NETCDF3_64BIT_DATA"}
"""By the file's first four bytes."""

DIMENSION_TAG, VARIABLE_TAG, ATTRIBUTE_TAG = 10, 11, 12


class _HeaderParser:
    def __init__(self, contents: mmap.mmap) -> None:
        self._contents = contents
        self.offset = 4
        self.count_bytes = 8 if contents[3] == 5 else 4
        self.offset_bytes = 4 if contents[3] == 1 else 8

    def read_bytes(self, byte_count: int) -> bytes:
        start, self.offset = self.offset, self.offset + add_padding(byte_count)
        if self.offset > len(self._contents):
            raise InvalidArgumentError(f"the file is truncated inside its header, at {len(self._contents)} bytes")
        return self._contents[start : start + byte_count]

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "big")

    def read_count(self) -> int:
        return self.read_integer(self.count_bytes)

    def check_field(self, is_valid: bool, field_name: str) -> None:
        if not is_valid:
            raise InvalidArgumentError(f"the header has an invalid {field_name} before offset {self.offset}")

    def read_name(self, earlier_items: dict[str, Any]) -> str:
        name = decode_text(self.read_bytes(self.read_count()).rstrip(b"\0"))
        self.check_field(name not in earlier_items, f"repeated name {name!r}")
        return name

    def read_list_length(self, expected_tag: int) -> int:
        tag, length = self.read_integer(4), self.read_count()
        self.check_field(tag == expected_tag or (tag, length) == (0, 0), "list tag")
        return length

    def read_type(self) -> np.dtype[Any]:
        type_id = self.read_integer(4)
        self.check_field(0 < type_id < NETCDF_TYPE_CODES.index("O"), "type")
        return np.dtype(NETCDF_TYPE_CODES[type_id])

    def read_attributes(self) -> dict[str, RawAttribute]:
        attributes: dict[str, RawAttribute] = {}
        for _ in range(self.read_list_length(ATTRIBUTE_TAG)):
            name, dtype = self.read_name(attributes), self.read_type()
            data = self.read_bytes(self.read_count() * dtype.itemsize)
            attributes[name] = data if dtype.kind == "S" else np.frombuffer(data, dtype.newbyteorder(">")).astype(dtype)
        return attributes


def add_padding(byte_count: int) -> int:
    return byte_count + -byte_count % 4


def open_classic_file(path: str) -> Tree:
    """Parse the header, and check that the file holds every element that it declares."""
    with open(path, "rb") as file:
        contents = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    parser, root = _HeaderParser(contents), Group()
    record_count = parser.read_count()
    for _ in range(parser.read_list_length(DIMENSION_TAG)):
        name, length = parser.read_name(root.dimensions), parser.read_count()
        root.dimensions[name] = Dimension(length=length or record_count, is_unlimited=length == 0)
    root.attributes = parser.read_attributes()

    def read_block(name: str, block: Block) -> NDArray[Any]:
        return views[name][(*block, ...)].astype(root.arrays[name].dtype)

    dimension_names, offsets, record_sizes = list(root.dimensions), {}, {}
    for _ in range(parser.read_list_length(VARIABLE_TAG)):
        name = parser.read_name(root.arrays)
        indices = [parser.read_count() for _ in range(parser.read_count())]
        parser.check_field(all(index < len(dimension_names) for index in indices), f"dimension of variable {name!r}")
        paths = [dimension_names[index] for index in indices]
        shape = tuple(root.dimensions[path]["length"] for path in paths)
        attributes, dtype = parser.read_attributes(), parser.read_type()
        parser.read_count()  # `vsize` is redundant, and saturates for large variables.
        offsets[name] = parser.read_integer(parser.offset_bytes)
        root.arrays[name] = Array(dtype, shape, paths, attributes, functools.partial(read_block, name))
        if paths and root.dimensions[paths[0]]["is_unlimited"]:
            record_sizes[name] = math.prod(shape[1:]) * dtype.itemsize
    parser.check_field(all(offset >= parser.offset for offset in offsets.values()), "data offset")
    # The format omits the padding between records if there is only one record variable.
    record_bytes = sum(size if len(record_sizes) == 1 else add_padding(size) for size in record_sizes.values())
    views: dict[str, NDArray[Any]] = {
        name: _view_array(contents, name, array, offsets[name], record_bytes if name in record_sizes else None)
        for name, array in root.arrays.items()
        if 0 not in array.shape
    }
    return Tree(DATA_MODELS[contents[:4]], {"": root})


def compute_strides(array: Array, record_bytes: int | None) -> list[int]:
    """Return the strides in the file. `record_bytes` is `None` unless the first dimension is unlimited."""
    strides = [math.prod(array.shape[axis + 1 :]) * array.dtype.itemsize for axis in range(len(array.shape))]
    if record_bytes is not None:
        strides[0] = record_bytes
    return strides


def _view_array(contents: mmap.mmap, name: str, array: Array, offset: int, record_bytes: int | None) -> NDArray[Any]:
    strides = compute_strides(array, record_bytes)
    last_offset = offset + sum((length - 1) * stride for length, stride in zip(array.shape, strides, strict=True))
    if (end_offset := last_offset + array.dtype.itemsize) > len(contents):
        raise InvalidArgumentError(
            f"the file is truncated: it has {len(contents)} bytes, but variable {name!r} ends at offset {end_offset}"
        )
    return np.ndarray(array.shape, array.dtype.newbyteorder(">"), contents, offset, strides)
