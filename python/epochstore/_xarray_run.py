"""Stacks the checkpoints of a run along a lazy dimension.

Each checkpoint is decoded before stacking, because attributes such as `scale_factor` and `units` may differ by step.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.core import dtypes, indexing, utils

from epochstore._netcdf_encoding import make_unique_name
from epochstore._netcdf_tree import Block, build_origin_block
from epochstore._xarray_checkpoint import DecodedGroup, LazyArray
from epochstore.errors import InvalidArgumentError

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

STEP_DIMENSION = "step"
_THREAD_COUNT_MAX = 8


def map_concurrently(function: Callable[[ItemT], ResultT], items: Sequence[ItemT]) -> list[ResultT]:
    """Overlap the round trips to the pool of one call per checkpoint."""
    if len(items) <= 1:
        return list(map(function, items))
    with ThreadPoolExecutor(_THREAD_COUNT_MAX) as threads:
        return list(threads.map(function, items))


class _StackedArray:
    """One variable at every step. Where it is absent, or smaller than `shape`, the elements are missing values."""

    def __init__(self, parts: list[xarray.Variable | None], shape: tuple[int, ...]) -> None:
        self.shape = (len(parts), *shape)
        self.dtype = _find_common_type({part.dtype for part in parts if part is not None})
        self.is_padded = any(part is None or part.shape != shape for part in parts)
        if self.is_padded:
            self.dtype, self._missing_value = dtypes.maybe_promote(self.dtype)
        self._parts = parts

    def read_block(self, key: Block) -> NDArray[Any]:
        indices = [_list_indices(part, length) for part, length in zip(key, self.shape, strict=True)]
        result = np.empty([len(axis_indices) for axis_indices in indices], self.dtype)
        if self.is_padded:
            result[...] = self._missing_value

        def read_step(result_index: int) -> None:
            if (variable := self._parts[indices[0][result_index]]) is not None:
                # xarray passes ascending indices, so those inside a smaller variable are a prefix.
                inner_key = tuple(
                    slice(part.start, part.stop, part.step) if isinstance(part, range) else part[part < length]
                    for part, length in zip(indices[1:], variable.shape, strict=True)
                )
                values = variable[inner_key].values
                if self.dtype.kind == "O" and values.dtype.kind in "mM":
                    # NumPy would convert nanoseconds to integers.
                    values = np.fromiter(values.flat, object).reshape(values.shape)
                result[(result_index, *build_origin_block(values.shape), ...)] = values

        map_concurrently(read_step, range(len(result)))
        return result


def _find_common_type(types: set[np.dtype[Any]]) -> np.dtype[Any]:
    # xarray's `result_type` drops the length of text types, and NumPy's converts numbers to text.
    kinds = {dtype.kind for dtype in types}
    return np.result_type(*types) if len(kinds) == 1 or kinds <= set("biufc") else np.dtype(object)


def _list_indices(part: Any, length: int) -> Any:
    return range(length)[part] if isinstance(part, slice) else part


def find_partly_concatenated_dimensions(checkpoints: Sequence[Mapping[str, DecodedGroup]]) -> set[tuple[str, str]]:
    """Return the group's path and the name of each dimension that a character variable has lost in only some steps."""
    concatenated, kept = set(), set()
    for path, group in (item for groups in checkpoints for item in groups.items()):
        for name, variable in group.variables.items():
            if "char_dim_name" in variable.encoding:
                concatenated.add((path, name, (*variable.dims, variable.encoding["char_dim_name"])))
            else:
                kept.add((path, name, variable.dims))
    return {(path, str(dimensions[-1])) for path, _, dimensions in concatenated & kept}


def stack_groups(steps: list[int], groups: list[DecodedGroup | None]) -> DecodedGroup:
    """Combine one group of each checkpoint, which is `None` where the checkpoint lacks it."""
    present = [group for group in groups if group]
    sizes: dict[Any, int] = {}
    for variable in (variable for group in present for variable in group.variables.values()):
        for dimension, length in zip(variable.dims, variable.shape, strict=True):
            sizes[dimension] = max(length, sizes.get(dimension, 0))
    names = dict.fromkeys(name for group in reversed(present) for name in group.variables)
    new_names = {STEP_DIMENSION: make_unique_name(STEP_DIMENSION, {STEP_DIMENSION, *names, *sizes})}
    variables = {STEP_DIMENSION: xarray.Variable(STEP_DIMENSION, np.array(steps, np.int64))}
    for name in names:
        parts = [group.variables.get(name) if group else None for group in groups]
        variables[new_names.get(name, name)] = _stack_variables(name, parts, sizes, new_names)
    coordinate_names = {new_names.get(name, name) for group in present for name in group.coordinate_names}
    attributes = _drop_conflicts([group.attributes for group in present])
    return DecodedGroup(variables, attributes, coordinate_names | {STEP_DIMENSION}, {})


def _stack_variables(
    name: str, parts: list[xarray.Variable | None], sizes: Mapping[Any, int], new_names: Mapping[Any, str]
) -> xarray.Variable:
    present = [part for part in parts if part is not None]
    last = present[-1]
    if other_dims := {part.dims for part in present} - {last.dims}:
        raise InvalidArgumentError(
            f"variable {name!r} has dims={last.dims} at one step and dims={other_dims.pop()} at another; "
            "pass drop_variables, or select checkpoints with step"
        )
    dims = [new_names.get(dimension, dimension) for dimension in last.dims]
    shape, attributes = (
        tuple(sizes[dimension] for dimension in last.dims),
        _drop_conflicts([part.attrs for part in present]),
    )
    # One step's packing parameters must not apply to another step's values in `to_netcdf`.
    encoding = dict(last.encoding) if all(utils.dict_equiv(part.encoding, last.encoding) for part in present) else {}
    if last.dims == (name,) and last.shape == shape:
        index = last.values
        if all(map_concurrently(lambda part: utils.equivalent(part.values, index), present[:-1])):
            return xarray.Variable(dims, index, attributes, encoding)
    array = _StackedArray(parts, shape)
    if array.is_padded:
        encoding = {}
    if encoding.get("chunksizes"):
        encoding |= {"chunksizes": (1, *encoding["chunksizes"]), "original_shape": array.shape}
    encoding["preferred_chunks"] = last.encoding.get("preferred_chunks", {}) | {STEP_DIMENSION: 1}
    data = LazyArray(array.shape, array.dtype, array.read_block, indexing.IndexingSupport.OUTER)
    return xarray.Variable([STEP_DIMENSION, *dims], indexing.LazilyIndexedArray(data), attributes, encoding)


def _drop_conflicts(mappings: list[dict[Any, Any]]) -> dict[Any, Any]:
    """Return the items that are equal in all `mappings`."""
    return {
        name: value
        for name, value in mappings[-1].items()
        if all(name in mapping and utils.equivalent(mapping[name], value) for mapping in mappings)
    }
