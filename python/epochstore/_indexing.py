"""Translates a NumPy index into a hyperslab, or into a list of boxes if it contains arrays.

No elements are copied here. A selection maps the array that the user sees to a view in the native layer's order.
"""

from __future__ import annotations

import functools
import itertools
import math
import operator
from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from epochstore._conversion import has_masked_elements
from epochstore.errors import InvalidArgumentError, InvalidIndexError

_BASIC_TYPES = frozenset([int, slice])
_CACHED_SELECTION_COUNT_MAX = 256

Hyperslab: TypeAlias = tuple[Sequence[int], Sequence[int], Sequence[int]]
"""In each dimension, the first index, the count of indexes, and the positive distance between them."""


class SlabSelection:
    """An index of integers, slices, `...` and `None`."""

    def __init__(self, items: list[Any]) -> None:
        # This runs for every small put and get, so it makes one pass.
        starts: list[int] = []
        shape, counts, steps = [], [], []
        self._reversed_axes: tuple[int, ...] = ()
        for item in items:
            if item is None:
                shape.append(1)
                continue
            if isinstance(item, int):
                start, count, step = item, 1, 1
            else:
                start, count, step = item.start, len(item), item.step
                shape.append(count)
                if count <= 1:
                    start, step = start * count, 1
                elif step < 0:
                    start, step = item[-1], -step
                    self._reversed_axes += (len(starts),)
            starts.append(start)
            counts.append(count)
            steps.append(step)
        self.shape = tuple(shape)
        self.hyperslab: Hyperslab = (tuple(starts), tuple(counts), tuple(steps))

    def view_hyperslab(self, array: NDArray[Any]) -> NDArray[Any]:
        """Return a view of `array`, which has `self.shape`, in the hyperslab's order and with at least 1 dimension."""
        # Adding or removing dimensions of length 1 never copies.
        view = array.reshape(self.hyperslab[1] or 1)
        return np.flip(view, self._reversed_axes) if self._reversed_axes else view


class BoxSelection:
    """An index with integer arrays or masks.

    Each combination of the array indexes and of the stepped slices is one box, which spans the other slices.
    """

    def __init__(self, items: list[Any], is_adjacent: bool) -> None:
        index_arrays = [item for item in items if isinstance(item, int | np.ndarray)]
        try:
            point_shape = np.broadcast_shapes(*(np.shape(item) for item in index_arrays))
        except ValueError as error:
            raise InvalidIndexError(f"the index arrays cannot be broadcast together: {error}") from error
        other_items = [range(1) if item is None else item for item in items if not isinstance(item, int | np.ndarray)]
        # NumPy puts the broadcast dimensions where the index arrays are, or first if something separates them.
        first_index = next(index for index, item in enumerate(items) if isinstance(item, int | np.ndarray))
        point_axis = first_index if is_adjacent else 0
        lengths = [len(item) for item in other_items]
        self.shape = (*lengths[:point_axis], *point_shape, *lengths[point_axis:])
        point_axes = range(point_axis, point_axis + len(point_shape))
        other_axes = [axis for axis in range(len(self.shape)) if axis not in point_axes]
        stepped_axes = [axis for axis, item in zip(other_axes, other_items, strict=True) if item.step != 1]
        self._axis_order = [*point_axes, *stepped_axes, *(axis for axis in other_axes if axis not in stepped_axes)]

        grid_shape = (*point_shape, *(self.shape[axis] for axis in stepped_axes))
        dimensions = [item for item in items if item is not None]
        boxes = np.ones((2, *grid_shape, len(dimensions)), np.uint64)
        later_axis_count = len(stepped_axes)
        for dimension, item in enumerate(dimensions):
            if not isinstance(item, range):
                boxes[0, ..., dimension] = np.reshape(item, np.shape(item) + (1,) * len(stepped_axes))
            elif item.step == 1:
                boxes[0, ..., dimension], boxes[1, ..., dimension] = item.start, len(item)
            else:
                later_axis_count -= 1
                indexes = np.arange(item.start, item.stop, item.step)
                boxes[0, ..., dimension] = indexes.reshape((len(item),) + (1,) * later_axis_count)
        self.boxes = boxes.reshape(2, math.prod(grid_shape), len(dimensions))
        """The starts and the counts, with one row per box. All counts are equal."""

    def view_boxes(self, array: NDArray[Any]) -> NDArray[Any]:
        """Return a view of `array`, which has `self.shape`, whose row-major order is that of the boxes."""
        return array.transpose(self._axis_order)

    def view_result(self, elements: NDArray[Any]) -> NDArray[Any]:
        """Reverse `view_boxes`, for the concatenated elements of the boxes."""
        ordered = elements.reshape([self.shape[axis] for axis in self._axis_order])
        return ordered.transpose(np.argsort(self._axis_order))


def parse_key(key: Any, shape: tuple[int, ...]) -> SlabSelection | BoxSelection:
    """Check `key` against `shape`, with NumPy's rules."""
    parts = key if isinstance(key, tuple) else (key,)
    if len(parts) <= len(shape) and {slice}.issuperset(map(type, parts)):
        try:
            return _select_slices(shape, *map(slice.indices, parts, shape))
        except (TypeError, ValueError):
            pass  # The code below names the invalid slice.
    if len(parts) > len(shape) or not _BASIC_TYPES.issuperset(map(type, parts)):
        return _parse_general_key([_convert_part(part) for part in parts], shape)
    # Most keys need none of the general rules. See journal/python-binding.md.
    return SlabSelection([*map(_resolve_basic_part, parts, itertools.count(), shape), *map(range, shape[len(parts) :])])


@functools.lru_cache(_CACHED_SELECTION_COUNT_MAX)
def _select_slices(shape: tuple[int, ...], *bounds: tuple[int, int, int]) -> SlabSelection:
    """A rank repeats the slices of its block for every variable."""
    return SlabSelection([*itertools.starmap(range, bounds), *map(range, shape[len(bounds) :])])


def _parse_general_key(parts: list[Any], shape: tuple[int, ...]) -> SlabSelection | BoxSelection:
    indexed_count = sum(_count_dimensions(part) for part in parts)
    ellipsis_count = sum(part is Ellipsis for part in parts)
    if indexed_count > len(shape):
        raise InvalidIndexError(f"the index has {indexed_count} dimensions, but the variable has shape {shape}")
    if ellipsis_count > 1:
        raise InvalidIndexError("an index can have only one ellipsis")

    items: list[Any] = []
    dimension = 0
    for part in parts if ellipsis_count else [*parts, Ellipsis]:
        dimension_count = len(shape) - indexed_count if part is Ellipsis else _count_dimensions(part)
        items += _resolve_part(part, dimension, shape[dimension : dimension + dimension_count])
        dimension += dimension_count
    if not any(isinstance(part, np.ndarray) for part in parts):
        return SlabSelection(items)
    positions = [position for position, part in enumerate(parts) if isinstance(part, int | np.ndarray)]
    return BoxSelection(items, is_adjacent=positions[-1] - positions[0] < len(positions))


def has_ellipsis(key: Any) -> bool:
    """Return whether NumPy would keep a 0-D result an array."""
    return key is Ellipsis or (isinstance(key, tuple) and any(part is Ellipsis for part in key))


def broadcast_values(values: NDArray[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    """Return a view of `values` with `shape`, as NumPy's assignment would use it."""
    if values.shape == shape:
        return values
    try:
        return np.broadcast_to(values.squeeze(tuple(range(values.ndim - len(shape)))), shape)
    except ValueError as error:
        raise InvalidArgumentError(f"cannot assign values of shape {values.shape} to shape {shape}") from error


def build_boxes(starts: ArrayLike, counts: ArrayLike, shape: tuple[int, ...]) -> NDArray[np.uint64]:
    """Return the checked boxes of `starts`, which has one row per box, and of `counts`, which is broadcast to it."""
    if has_masked_elements([starts, counts]):
        raise InvalidIndexError("starts and counts must have no masked elements")
    start_rows, count_rows = np.asarray(starts), np.asarray(counts)
    if start_rows.ndim == 1 and (len(shape) == 1 or start_rows.size == 0):
        start_rows = start_rows.reshape(len(start_rows), len(shape))
        count_rows = count_rows.reshape(-1, 1) if count_rows.ndim == 1 and len(shape) == 1 else count_rows
    if start_rows.ndim != 2 or start_rows.shape[1] != len(shape):
        raise InvalidArgumentError(f"starts has shape {start_rows.shape}, but needs (box_count, {len(shape)})")
    boxes = np.empty((2, len(start_rows), len(shape)), np.uint64)
    for index, (name, rows) in enumerate([("starts", start_rows), ("counts", count_rows)]):
        if rows.size and (rows.dtype.kind not in "iu" or rows.min() < 0):
            raise InvalidIndexError(f"{name} must be non-negative integers")
        boxes[index] = broadcast_values(rows, start_rows.shape)
    lengths = np.array(shape, np.uint64)
    is_outside = (boxes[1] > lengths) | (boxes[0] > lengths - boxes[1])
    if is_outside.any():
        start, count = boxes[:, is_outside.any(axis=1).argmax()].tolist()
        raise InvalidIndexError(f"the box with start={start} and count={count} is outside shape {shape}")
    return boxes


def count_box_elements(boxes: NDArray[np.uint64]) -> int:
    """Return the total count of elements in `boxes`."""
    # NumPy reduces along a short axis slowly, so this multiplies whole columns.
    return int(math.prod(boxes[1].T, start=np.ones(boxes.shape[1], np.uint64)).sum())


def iter_hyperslabs(boxes: NDArray[np.uint64]) -> Iterator[Hyperslab]:
    """Yield each of `boxes` as a hyperslab."""
    return ((start, count, [1] * len(start)) for start, count in boxes.swapaxes(0, 1).tolist())


def _convert_part(part: Any) -> Any:
    """Return `None`, `...`, a slice, an `int`, or an integer or Boolean array of at least 1 dimension."""
    if part is None or part is Ellipsis or type(part) is int or isinstance(part, slice):
        return part
    if has_masked_elements(part):
        raise InvalidIndexError("an index must have no masked elements; use its filled or compressed method")
    try:
        array = np.asarray(part)
    except ValueError as error:
        raise InvalidIndexError(f"index {part!r:.100} is not a rectangular array") from error
    if array.ndim == 0 and array.dtype.kind != "b" and hasattr(part, "__index__") and array.dtype.kind in "iuO":
        return operator.index(part)
    if array.size == 0 and not isinstance(part, np.ndarray):
        return array.astype(np.int64)
    if array.ndim > 0 and array.dtype.kind in "iub":
        return array
    raise InvalidIndexError(f"index {part!r:.100} is not an integer, a slice, ..., None, an integer array or a mask")


def _count_dimensions(part: Any) -> int:
    if part is None or part is Ellipsis:
        return 0
    return part.ndim if isinstance(part, np.ndarray) and part.dtype.kind == "b" else 1


def _resolve_part(part: Any, dimension: int, lengths: tuple[int, ...]) -> list[Any]:
    """Return `None`, or one range, non-negative integer or array of those for each of the dimensions' `lengths`."""
    if part is None:
        return [None]
    if part is Ellipsis:
        return [range(length) for length in lengths]
    if isinstance(part, int | slice):
        return [_resolve_basic_part(part, dimension, lengths[0])]
    if part.dtype.kind == "b":
        if part.shape != lengths:
            raise InvalidIndexError(f"the mask at dimension {dimension} has shape {part.shape}, not {lengths}")
        return list(part.nonzero())
    if part.size:
        _check_bounds(int(part.min()), dimension, lengths[0])
        _check_bounds(int(part.max()), dimension, lengths[0])
    indexes = part.astype(np.int64)
    return [np.where(indexes < 0, indexes + lengths[0], indexes)]


def _resolve_basic_part(part: int | slice, dimension: int, length: int) -> int | range:
    if isinstance(part, int):
        _check_bounds(part, dimension, length)
        return part % length
    try:
        return range(*part.indices(length))
    except (TypeError, ValueError) as error:
        raise InvalidIndexError(f"{part} in dimension {dimension}: {error}") from error


def _check_bounds(index: int, dimension: int, length: int) -> None:
    if not -length <= index < length:
        raise InvalidIndexError(f"index {index} is out of bounds for dimension {dimension} of length {length}")
