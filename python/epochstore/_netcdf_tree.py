"""NetCDF's data model in memory. Files and checkpoints are both read as a `Tree`, and written from one."""

from __future__ import annotations

import itertools
import math
import os
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

RawAttribute: TypeAlias = bytes | list[str | None] | NDArray[Any]
"""The value of a `char`, `string` or other attribute. `None` is a NULL string. Invalid UTF-8 is surrogate-escaped."""

Block: TypeAlias = tuple[Any, ...]
"""One slice per dimension, with its start and stop."""

FileVersion: TypeAlias = tuple[int, int, int, int, tuple[int, ...]]
"""A file's inode number, size, modification time and the checksums of its parts."""

# Each thread has a buffer of this size.
_CHECKSUM_BLOCK_BYTES = 256 << 10
_CHECKSUM_THREAD_COUNT = 8

NETCDF_TYPE_CODES = ["", "i1", "S1", "i2", "i4", "f4", "f8", "u1", "u2", "u4", "i8", "u8", "O"]
"""NetCDF's atomic types. The index is the `nc_type`."""

# The assumed size of a variable-length string in a block.
_STRING_BYTES_ESTIMATE = 256
# A chunk of up to this many blocks is not split, because HDF5 would decompress all of it for each block.
_CHUNK_BLOCK_RATIO_MAX = 8


class Storage(TypedDict):
    """How a variable is stored in a NetCDF-4 file."""

    chunks: list[int] | None
    deflate_level: int
    is_shuffled: bool
    has_checksum: bool
    is_big_endian: bool


class Dimension(TypedDict):
    length: int
    is_unlimited: bool


@dataclass
class Array:
    """A NetCDF variable."""

    dtype: np.dtype[Any]
    """In native byte order. An enum type has its members in `metadata["enum"]`."""
    shape: tuple[int, ...]
    dimension_paths: list[str]
    attributes: dict[str, RawAttribute]
    read_block: Callable[[Block], NDArray[Any]]
    storage: Storage | None = None
    variable_names: Sequence[str] = ()
    """In the tree of a checkpoint, the variable that holds each member of `dtype`."""

    def get_chunks(self) -> list[int] | None:
        return self.storage["chunks"] if self.storage else None

    def get_dimension_names(self) -> tuple[str, ...]:
        return tuple(path.rpartition("/")[2] for path in self.dimension_paths)


@dataclass
class Group:
    dimensions: dict[str, Dimension] = field(default_factory=dict)
    types: dict[str, np.dtype[Any]] = field(default_factory=dict)
    attributes: dict[str, RawAttribute] = field(default_factory=dict)
    arrays: dict[str, Array] = field(default_factory=dict)


@dataclass
class Tree:
    data_model: str | None
    """As `netCDF4.Dataset.data_model`, or `None` for a checkpoint that was not imported."""
    groups: dict[str, Group]
    """By path, parents first. The root's path is empty."""
    file_versions: dict[str, FileVersion] = field(default_factory=dict)
    """By path, the targets of HDF5's external links."""

    def is_classic(self) -> bool:
        """Return whether the file format is CDF-1, CDF-2 or CDF-5, as opposed to HDF5."""
        return (self.data_model or "").startswith("NETCDF3")

    def iter_arrays(self) -> Iterator[tuple[str, Array]]:
        """Yield each array with its path."""
        for group_path, group in self.groups.items():
            for name, array in group.arrays.items():
                yield join_path(group_path, name), array

    def add_dimension(self, group_path: str, name: str, length: int) -> str:
        """Find or add a dimension, and return its path. If `name` has another length, it gets `length` as a suffix."""
        dimension = Dimension(length=length, is_unlimited=False)
        while self.groups[group_path].dimensions.setdefault(name, dimension)["length"] != length:
            name = f"{name}_{length}"
        return join_path(group_path, name)


class Member(NamedTuple):
    """A leaf of a compound type. Any other type is its own only member."""

    field_names: tuple[str, ...]
    shape: tuple[int, ...]
    dtype: np.dtype[Any]

    def format_name(self, owner_name: str) -> str:
        return ".".join((owner_name, *self.field_names))

    def view_values(self, values: NDArray[Any]) -> NDArray[Any]:
        for name in self.field_names:
            values = values[name]
        return values


def read_descriptor_version(descriptor: int) -> FileVersion:
    """Read the whole file, because a write through a mapping or on another host may not have changed its time yet."""

    def compute_checksum(offsets: range) -> int:
        checksum, buffer = 0, memoryview(bytearray(_CHECKSUM_BLOCK_BYTES))
        for offset in offsets:
            checksum = zlib.crc32(buffer[: os.preadv(descriptor, [buffer], offset)], checksum)
        return checksum

    status = os.fstat(descriptor)
    offsets = range(0, status.st_size, _CHECKSUM_BLOCK_BYTES)
    bounds = [len(offsets) * index // _CHECKSUM_THREAD_COUNT for index in range(_CHECKSUM_THREAD_COUNT + 1)]
    with ThreadPoolExecutor(_CHECKSUM_THREAD_COUNT) as threads:
        checksums = threads.map(compute_checksum, [offsets[first:stop] for first, stop in itertools.pairwise(bounds)])
    # A writer can restore the modification time, but not the status change time.
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns, tuple(checksums)


def list_members(dtype: np.dtype[Any]) -> list[Member]:
    """Flatten nested compound types and their array fields."""
    if dtype.base.names is None:
        return [Member((), dtype.shape, np.dtype(get_type_code(dtype.base)))]
    return [
        Member((name, *member.field_names), dtype.shape + member.shape, member.dtype)
        for name in dtype.base.names
        for member in list_members(dtype.base[name])
    ]


def get_type_code(dtype: np.dtype[Any]) -> str:
    """Return a code such as `f4`, without the byte order."""
    return dtype.str[1:]


def get_enum_members(dtype: np.dtype[Any]) -> dict[str, int] | None:
    return dtype.metadata.get("enum") if dtype.metadata else None


def is_netcdf_type(dtype: np.dtype[Any]) -> bool:
    """Return whether a NetCDF-4 file holds `dtype` without conversion."""
    is_readable = dtype.names is None or not dtype.hasobject
    return is_readable and all(get_type_code(member.dtype) in NETCDF_TYPE_CODES for member in list_members(dtype))


def serialize_type(dtype: np.dtype[Any]) -> Any:
    """Return a JSON value without byte order and padding. It is a `str` for an atomic type."""
    if dtype.names is not None:
        return {"fields": [[name, serialize_type(dtype[name].base), list(dtype[name].shape)] for name in dtype.names]}
    if members := get_enum_members(dtype):
        return {"base": get_type_code(dtype), "enum": {name: int(value) for name, value in members.items()}}
    return get_type_code(dtype)


def deserialize_type(entry: Any) -> np.dtype[Any]:
    """Reverse `serialize_type`. A compound type is aligned like a C struct, as the NetCDF library requires."""
    if isinstance(entry, str):
        return np.dtype(entry)
    if "enum" in entry:
        return np.dtype(str(entry["base"]), metadata={"enum": entry["enum"]})
    return np.dtype([(name, deserialize_type(base), tuple(shape)) for name, base, shape in entry["fields"]], align=True)


def decode_text(text: bytes) -> str:
    return text.decode(errors="surrogateescape")


def encode_text(text: str) -> bytes:
    return text.encode(errors="surrogateescape")


def map_elements(function: Callable[[Any], Any], values: NDArray[Any]) -> NDArray[Any]:
    """Return an `object` array of the results."""
    return np.array([function(value) for value in values.ravel().tolist()], object).reshape(values.shape)


def join_path(group_path: str, name: str) -> str:
    return f"{group_path}/{name}" if group_path else name


def list_ancestors(group_path: str) -> list[str]:
    """Return the paths from the root to `group_path`, inclusive."""
    return ["", *itertools.accumulate(filter(None, group_path.split("/")), join_path)]


def get_block_shape(block: Block) -> tuple[int, ...]:
    return tuple(part.stop - part.start for part in block)


def build_origin_block(shape: Sequence[int]) -> Block:
    return tuple(slice(0, length) for length in shape)


def estimate_bytes(shape: Sequence[int], dtype: np.dtype[Any]) -> int:
    return math.prod(shape) * (_STRING_BYTES_ESTIMATE if dtype.kind == "O" else dtype.itemsize)


def iter_blocks(
    shape: Sequence[int], dtype: np.dtype[Any], chunks: Sequence[int] | None, block_bytes_max: int
) -> Iterator[Block]:
    """Tile `shape` with blocks of whole `chunks`. A block has at most `block_bytes_max`, or is one chunk."""
    if 0 in shape:
        return
    element_count_max = block_bytes_max // estimate_bytes((), dtype)
    lengths = [1] * len(shape)
    if chunks and math.prod(chunks) <= element_count_max * _CHUNK_BLOCK_RATIO_MAX:
        lengths = list(chunks)
    for axis in reversed(range(len(shape))):
        lengths[axis] = min(shape[axis], lengths[axis] * max(1, element_count_max // math.prod(lengths)))
    yield from iter_tiles(shape, lengths)


def iter_tiles(shape: Sequence[int], lengths: Sequence[int]) -> Iterator[Block]:
    """Tile `shape` with blocks of `lengths`, which are shorter at the edges."""
    ranges = [range(0, limit, length) for limit, length in zip(shape, lengths, strict=True)]
    for starts in itertools.product(*ranges):
        yield tuple(slice(start, min(start + axis.step, axis.stop)) for start, axis in zip(starts, ranges, strict=True))
