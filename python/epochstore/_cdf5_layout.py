"""The CDF-5 file of a checkpoint, of which any range of bytes can be computed without the others.

The NetCDF library cannot share a file without MPI, and the format is a header followed by big-endian arrays.
See journal/netcdf-export-in-parts.md.
"""

from __future__ import annotations

import bisect
import dataclasses
import math
import struct
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_classic import ATTRIBUTE_TAG, DIMENSION_TAG, VARIABLE_TAG, add_padding, compute_strides
from epochstore._netcdf_encoding import encode_arrays, encode_elements, legalize_names
from epochstore._netcdf_manifest import MANIFEST_ATTRIBUTE, build_tree, plan_checkpoint
from epochstore._netcdf_record import RECORD_ATTRIBUTE, build_record, map_file_names, set_step_attribute
from epochstore._netcdf_tree import (
    NETCDF_TYPE_CODES,
    Array,
    Block,
    Group,
    RawAttribute,
    Tree,
    encode_text,
    get_block_shape,
    get_type_code,
    join_path,
)
from epochstore._netcdf_worker import translate_errors
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Variable

PAGE_BYTES = 4096
"""The first element's offset is a multiple of this, and so are the margins of a buffer of `FileLayout.read_range`."""
# Offsets are signed 64-bit integers, and padding can multiply a record's length by 4.
_DATA_BYTES_MAX = 1 << 60


class _Extent(NamedTuple):
    """The position of an array that has elements."""

    name: str
    array: Array
    offset: int
    strides: list[int]

    def count_elements_before(self, offset: int) -> int:
        """Return the count of the elements that end at or before the file's `offset`."""
        shape, itemsize = self.array.shape or (1,), self.array.dtype.itemsize
        index, remainder = divmod(max(0, offset - self.offset), self.strides[0] if self.strides else itemsize)
        slab_size = math.prod(shape[1:])
        return min(math.prod(shape), index * slab_size + min(slab_size, remainder // itemsize))


class FileLayout:
    """The header, the length and the arrays' positions."""

    def __init__(self, tree: Tree) -> None:
        root = tree.groups[""]
        record_dimension = next((name for name, entry in root.dimensions.items() if entry["is_unlimited"]), None)
        record_count = 0 if record_dimension is None else root.dimensions[record_dimension]["length"]
        record_names = {name for name, array in root.arrays.items() if array.dimension_paths[:1] == [record_dimension]}
        sizes = {
            name: math.prod(array.shape[name in record_names :]) * array.dtype.itemsize
            for name, array in root.arrays.items()
        }
        largest_sizes = [size * (max(1, record_count) if name in record_names else 1) for name, size in sizes.items()]
        if sum(largest_sizes) > _DATA_BYTES_MAX:
            raise InvalidArgumentError(
                f"a CDF-5 export holds at most {_DATA_BYTES_MAX} bytes, and these variables, with at least one record, "
                f"have {sum(largest_sizes)}; select other variables"
            )
        offsets = dict.fromkeys(sorted(sizes, key=record_names.__contains__), 0)
        self.data_offset = len(_encode_header(root, record_count, sizes, offsets))
        # PnetCDF's validator requires a file without elements to end with its header.
        if any(0 not in array.shape for array in root.arrays.values()):
            self.data_offset += -self.data_offset % PAGE_BYTES
        end_offset = self.data_offset
        for name in offsets:
            offsets[name], end_offset = end_offset, end_offset + add_padding(sizes[name])
        self._record_offset = min((offsets[name] for name in record_names), default=end_offset)
        # The format omits the padding between records if there is only one record variable.
        record_bytes = sizes[min(record_names)] if len(record_names) == 1 else end_offset - self._record_offset
        self.header = _encode_header(root, record_count, sizes, offsets)
        self.file_bytes = self._record_offset + record_count * record_bytes
        self._fixed_extents: list[_Extent] = []
        self._record_extents: list[_Extent] = []
        for name, array in root.arrays.items():
            strides = compute_strides(array, record_bytes if name in record_names else None)
            extents = self._record_extents if name in record_names else self._fixed_extents
            if 0 not in array.shape:
                extents.append(_Extent(name, array, offsets[name], strides))

    def read_range(self, start: int, stop: int, buffer: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Return the bytes from `start >= data_offset` to `stop`, as a view of `buffer` without its two margins."""
        result = buffer[PAGE_BYTES : PAGE_BYTES + stop - start]
        first, last = (bisect.bisect(self._fixed_extents, bound, key=_get_offset) for bound in (start, stop))
        extents = self._fixed_extents[max(0, first - 1) : last]
        if stop > self._record_offset:
            extents += self._record_extents
        if any(extent.array.dtype.itemsize < 4 for extent in extents):
            result[:] = 0  # Only such arrays have padding.
        for extent in extents:
            name, array, offset, strides = extent
            # An element that crosses a bound extends into a margin.
            bounds = map(extent.count_elements_before, (start, stop + array.dtype.itemsize - 1))
            for block in _iter_range_blocks(array.shape, *bounds):
                position = offset + sum(part.start * stride for part, stride in zip(block, strides, strict=True))
                view: NDArray[Any] = np.ndarray(
                    get_block_shape(block),
                    array.dtype.newbyteorder(">"),
                    buffer,
                    PAGE_BYTES + position - start,
                    strides,
                )
                with translate_errors(f"variable {name!r}"):
                    view[...] = array.read_block(block)
        return result


def build_layout(
    variables: Mapping[str, Variable], attributes: Mapping[str, Any], step: int, source: str
) -> FileLayout:
    """Return the file of a checkpoint's `variables` and `attributes`. `source` identifies it in the export record."""
    for name, variable in variables.items():
        if variable.dtype.kind in "OU":
            raise InvalidArgumentError(f"CDF-5 cannot hold the strings of variable {name!r}; select other variables")
    tree = build_tree(variables, attributes)
    if not _has_atomic_types(tree):
        tree = build_tree(variables, {name: value for name, value in attributes.items() if name != MANIFEST_ATTRIBUTE})
    encode_arrays(tree, "bfcS")
    root = _merge_groups(tree)
    _choose_record_dimension(root)
    legalize_names(tree := Tree(None, {"": root}))
    tree.data_model = "NETCDF3_64BIT_DATA"
    record = build_record(plan_checkpoint(tree)[0], variables, map_file_names(tree, root.arrays), attributes, source)
    assert record is not None
    set_step_attribute(tree, step)
    root.attributes[RECORD_ATTRIBUTE] = record.encode()
    return FileLayout(tree)


def _get_offset(extent: _Extent) -> int:
    return extent.offset


def _iter_range_blocks(shape: Sequence[int], start: int, stop: int) -> Iterator[Block]:
    """Yield the blocks that consist of the row-major elements from `start` to `stop`."""
    if not shape:
        yield from [()] * (stop - start)
        return
    slab_size = math.prod(shape[1:])
    while start < stop:
        index, inner_start = divmod(start, slab_size)
        if not inner_start and (slab_count := (stop - start) // slab_size):
            yield slice(index, index + slab_count), *(slice(0, length) for length in shape[1:])
            start += slab_count * slab_size
        else:
            for block in _iter_range_blocks(shape[1:], inner_start, min(slab_size, stop - index * slab_size)):
                yield slice(index, index + 1), *block
            start = (index + 1) * slab_size


def _has_atomic_types(tree: Tree) -> bool:
    """Return whether the structure of an imported file has no compound type and no array of strings."""
    arrays = [array for _, array in tree.iter_arrays()]
    owners: list[Group | Array] = [*tree.groups.values(), *arrays]
    dtypes = [value.dtype for owner in owners for value in owner.attributes.values() if isinstance(value, np.ndarray)]
    return all(dtype.kind not in "OV" for dtype in dtypes + [array.dtype for array in arrays])


def _merge_groups(tree: Tree) -> Group:
    """Return one group, whose names are the paths in `tree`."""
    root = Group()
    for path, group in tree.groups.items():
        root.dimensions |= {join_path(path, name): dimension for name, dimension in group.dimensions.items()}
        root.attributes |= {join_path(path, name): _encode_value(value) for name, value in group.attributes.items()}
    for path, array in tree.iter_arrays():
        attributes = {name: _encode_value(value) for name, value in array.attributes.items()}
        root.arrays[path] = dataclasses.replace(array, attributes=attributes, storage=None)
    return root


def _encode_value(value: RawAttribute) -> RawAttribute:
    if isinstance(value, list):
        return encode_text("\n".join(text or "" for text in value))
    if isinstance(value, bytes):
        return value
    values = encode_elements(value).ravel()
    return values.tobytes() if values.dtype.kind == "S" else values.astype(get_type_code(values.dtype))


def _choose_record_dimension(root: Group) -> None:
    """Leave at most one dimension unlimited. It is the first of its variables, and the only one that may be empty."""
    inner_names = {name for array in root.arrays.values() for name in array.dimension_paths[1:]}
    used_names = {name for array in root.arrays.values() for name in array.dimension_paths}
    candidates = [name for name, entry in root.dimensions.items() if not entry["length"] and name in used_names]
    candidates += [name for name, entry in root.dimensions.items() if entry["is_unlimited"]]
    record_name = next((name for name in candidates if name not in inner_names), None)
    root.dimensions = {
        name: entry | {"is_unlimited": name == record_name}
        for name, entry in root.dimensions.items()
        if entry["length"] or name == record_name
    }
    for name, array in root.arrays.items():
        if any(path not in root.dimensions for path in array.dimension_paths):
            raise InvalidArgumentError(
                f"CDF-5 cannot hold variable {name!r} with shape={array.shape}, because a file has at most one empty "
                "dimension, which must be first in its variables; select other variables"
            )


def _encode_header(root: Group, record_count: int, sizes: Mapping[str, int], offsets: Mapping[str, int]) -> bytes:
    dimension_ids = {name: index for index, name in enumerate(root.dimensions)}
    dimensions = {
        name: _encode_counts(0 if entry["is_unlimited"] else entry["length"]) for name, entry in root.dimensions.items()
    }
    variables = {
        name: _encode_counts(len(array.shape), *map(dimension_ids.__getitem__, array.dimension_paths))
        + _encode_attributes(array.attributes)
        + _encode_type(array.dtype)
        + _encode_counts(add_padding(sizes[name]), offsets[name])
        for name, array in root.arrays.items()
    }
    return (
        b"CDF\x05"
        + _encode_counts(record_count)
        + _encode_list(DIMENSION_TAG, dimensions)
        + _encode_attributes(root.attributes)
        + _encode_list(VARIABLE_TAG, variables)
    )


def _encode_attributes(attributes: Mapping[str, RawAttribute]) -> bytes:
    arrays = {name: _convert_to_array(value) for name, value in attributes.items()}
    items = {name: _encode_type(values.dtype) + _encode_values(values) for name, values in arrays.items()}
    return _encode_list(ATTRIBUTE_TAG, items)


def _convert_to_array(value: RawAttribute) -> NDArray[Any]:
    return np.frombuffer(value, "S1") if isinstance(value, bytes) else np.asarray(value)


def _encode_list(tag: int, items: Mapping[str, bytes]) -> bytes:
    entries = (_encode_values(_convert_to_array(name.encode())) + data for name, data in items.items())
    return struct.pack(">IQ", tag if items else 0, len(items)) + b"".join(entries)


def _encode_values(values: NDArray[Any]) -> bytes:
    data = values.astype(values.dtype.newbyteorder(">")).tobytes()
    return _encode_counts(values.size) + data.ljust(add_padding(len(data)), b"\0")


def _encode_type(dtype: np.dtype[Any]) -> bytes:
    return struct.pack(">I", NETCDF_TYPE_CODES.index(get_type_code(dtype)))


def _encode_counts(*counts: int) -> bytes:
    return struct.pack(f">{len(counts)}Q", *counts)
