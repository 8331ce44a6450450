"""Makes xarray's `to_zarr(append_dim=...)` grow all its variables in one commit.

xarray resizes and writes one variable after another. A call that fails between two would leave them with different
lengths, and every later record at different indexes.
"""

from __future__ import annotations

import functools
from types import SimpleNamespace
from typing import Any

import zarr
from xarray.backends.zarr import ZarrStore as XarrayStore
from zarr.core.sync import sync

from epochstore._zarr_calls import set_context
from epochstore._zarr_hooks import Method, wrap_method
from epochstore._zarr_metadata import Resize, deferred_resizes, resize_arrays
from epochstore._zarr_transactions import retry_conflicts
from epochstore._zarr_updates import is_conditional


class _AppendTarget(zarr.Array):  # type: ignore[type-arg]
    """Repeats an assignment after a conflict, because the next append's region may begin in the same chunk."""

    def __setitem__(self, selection: Any, value: Any) -> None:
        sync(retry_conflicts(functools.partial(self._async_array.setitem, selection, value)))


def _set_variables(
    original: Method, store: Any, variables: Any, check_encoding_set: Any, writer: Any, *arguments: Any, **options: Any
) -> None:
    def set_variables(array_writer: Any) -> None:
        original(store, variables, check_encoding_set, array_writer, *arguments, **options)

    group = store.zarr_group
    if not is_conditional(group.store):
        set_variables(writer)
        return
    if store._append_dim is None:
        set_variables(writer)
    else:
        resizes: list[Resize] = []
        writes: list[tuple[Any, ...]] = []
        with set_context(deferred_resizes, resizes):
            set_variables(SimpleNamespace(add=lambda *write: writes.append(write)))
        if resizes:
            sync(resize_arrays(resizes))
        for source, target, region in writes:
            writer.add(source, _AppendTarget(target._async_array), region)
    # With `consolidated=False`, xarray relies on its attribute update to erase consolidated metadata of format 3.
    if store._mode != "r+" and not store._consolidate_on_close and group.metadata.zarr_format == 3:
        stored = sync(zarr.AsyncGroup.open(group.store_path))
        if stored.metadata.consolidated_metadata is not None:
            zarr.consolidate_metadata(group.store_path, zarr_format=3)


wrap_method(XarrayStore, "set_variables", _set_variables)
