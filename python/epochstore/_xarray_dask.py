"""The variables of a run, which adapt the Dask graphs that xarray builds for them."""

from __future__ import annotations

import uuid
from typing import Any, Self, cast

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.core import indexing

# xarray expands index arrays to the size of the result, and reads the bounding slice of all but one of them.
_INDEXED_ELEMENT_COUNT_MAX = 1 << 20
_INDEX_ARRAY_COUNT_MAX = 2


class RunVariable(xarray.Variable):
    """A variable whose Dask tasks have unique names, and read only the selected elements."""

    __slots__ = ("leases",)
    leases: object
    """Is pickled with the variable, until its values are loaded."""

    def _replace(self, *arguments: Any, **options: Any) -> Self:
        result = super()._replace(*arguments, **options)
        result.leases = getattr(self, "leases", None)
        return result

    def __getstate__(self) -> tuple[Any, dict[str, Any]]:
        attributes, slots = cast(tuple[Any, dict[str, Any]], super().__getstate__())
        return attributes, slots | {"leases": None} if self._in_memory else slots

    def chunk(self, *arguments: Any, **options: Any) -> Self:
        # xarray derives task names from the arguments of `open_dataset`. A run or a URL denotes other checkpoints after
        # each commit, so two datasets would share their tasks, and so their values.
        if name := (options.get("from_array_kwargs") or {}).get("name"):
            options["from_array_kwargs"] = options["from_array_kwargs"] | {"name": f"{name}-{uuid.uuid4().hex}"}
        return super().chunk(*arguments, **options)

    def __getitem__(self, key: Any) -> Self:
        # Dask fuses only one slice with the read of a chunk. After a second selection, or with two selections from the
        # same chunk, it reads the whole chunk. So the selection is applied to the lazy source, which is chunked again.
        result = super().__getitem__(key)
        if result.chunks is None or result.size == 0 or (source := self._find_lazy_source()) is None:
            return result
        parts = key.values() if isinstance(key, dict) else key if isinstance(key, tuple) else [key]
        array_count = sum(np.ndim(part) > 0 for part in parts)
        if array_count > _INDEX_ARRAY_COUNT_MAX or (array_count and result.size > _INDEXED_ELEMENT_COUNT_MAX):
            return result
        if result.data.name == self.data.name:
            return result
        selected = source[key].chunk(dict(result.chunksizes), name=f"read-{result.data.name}")
        if _is_vectorized(source[key]._data):
            # xarray fails to read one element of a lazy vectorized selection, so Dask must not fuse a slice with it.
            return result.copy(deep=False, data=selected.data.map_blocks(np.asarray, meta=selected.data._meta))
        return result.copy(deep=False, data=selected.data)

    @property
    def values(self) -> NDArray[Any]:
        # One get fills the result. Dask would hold every chunk in memory, and then copy them all on one thread.
        source = None if self.chunks is None else self._find_lazy_source()
        return super().values if source is None or _has_stored_values(source._data) else source.values

    @values.setter
    def values(self, values: Any) -> None:
        self.data = values

    def _find_lazy_source(self) -> xarray.Variable | None:
        """Return the variable that the Dask array was made from, if no operation has been applied to it since."""
        name = f"original-{self.data.name}"
        adapter = self.data.dask.layers.get(name, {}).get(name) if hasattr(self.data, "dask") else None
        if isinstance(adapter, indexing.ImplicitToExplicitIndexingAdapter) and len(set(self.dims)) == self.ndim:
            return xarray.Variable(self.dims, adapter.array)
        return None


def _is_vectorized(array: object) -> bool:
    if isinstance(array, indexing.LazilyVectorizedIndexedArray):
        return True
    return hasattr(array, "array") and _is_vectorized(array.array)


def _has_stored_values(array: object) -> bool:
    """Return whether a wrapper in `array` returns memory that it keeps, which the caller could then modify."""
    if isinstance(array, indexing.MemoryCachedArray | indexing.NumpyIndexingAdapter):
        return True
    return hasattr(array, "array") and _has_stored_values(array.array)
