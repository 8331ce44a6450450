"""Makes xarray's `to_zarr(append_dim=...)` grow all its variables in one commit.

xarray resizes and writes one variable after another. A call that fails between two would leave them with different
lengths, and every later record at different indexes.

Values in memory become visible with that commit. Dask's tasks write theirs after it, so their failure reverts it.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import zarr
from xarray.backends.common import ArrayWriter
from xarray.backends.zarr import DIMENSION_KEY
from xarray.backends.zarr import ZarrStore as XarrayStore
from xarray.namedarray.pycompat import is_chunked_array
from zarr.core.sync import sync

from epochstore._zarr_calls import set_context
from epochstore._zarr_hooks import Method, wrap_method
from epochstore._zarr_metadata import AppendedRegion, Resize, current_append_epoch, deferred_resizes, resize_arrays
from epochstore._zarr_shapes import copy_with_shape
from epochstore._zarr_transactions import StaleHandleError, retry_conflicts
from epochstore._zarr_updates import is_conditional


class _AppendTarget(zarr.Array):  # type: ignore[type-arg]
    """Repeats an assignment after a conflict, because the next append's region may begin in the same chunk."""

    append_epoch: int | None = None

    def __setitem__(self, selection: Any, value: Any) -> None:
        with set_context(current_append_epoch, self.append_epoch):
            sync(retry_conflicts(functools.partial(self._async_array.setitem, selection, value)))


class _RevertibleTargets(list[Any]):
    """The `targets` of an append's `ArrayWriter`, whose slots admit no further attribute."""

    def __init__(self, targets: list[Any], revert_append: Callable[[], None]) -> None:
        super().__init__(targets)
        self.revert_append = revert_append


def _set_variables(
    original: Method, store: Any, variables: Any, check_encoding_set: Any, writer: Any, *arguments: Any, **options: Any
) -> None:
    def set_variables(array_writer: Any) -> None:
        original(store, variables, check_encoding_set, array_writer, *arguments, **options)

    if not is_conditional(store.zarr_group.store):
        set_variables(writer)
        return
    if store._append_dim is None:
        set_variables(writer)
    else:
        resizes: list[Resize] = []
        writes: list[tuple[Any, ...]] = []
        with set_context(deferred_resizes, resizes):
            set_variables(SimpleNamespace(add=lambda *write: writes.append(write)))
        if resized_paths := {resize.array.path for resize in resizes}:
            for variable, (_, target, _) in zip(variables.values(), writes, strict=True):
                if store._append_dim in variable.dims and target.path not in resized_paths:
                    resizes.append(_defer_initial_length(target, variable.dims.index(store._append_dim)))
        _append_records(store, writer, resizes, writes)
    _update_unused_consolidation(store)


def _defer_initial_length(target: Any, axis: int) -> Resize:
    """Shrink an array that the append has created to length 0, and return the resize that restores its shape."""
    array, empty_shape = target._async_array, (*target.shape[:axis], 0, *target.shape[axis + 1 :])
    sync(resize_arrays([Resize(array, empty_shape, deletes_chunks=False)]))
    return Resize(copy_with_shape(array, empty_shape), array.shape, deletes_chunks=True)


def _append_records(store: Any, writer: Any, resizes: list[Resize], writes: list[tuple[Any, ...]]) -> None:
    resized_paths, regions, later_writes = {resize.array.path for resize in resizes}, [], []
    for source, target, region in writes:
        if target.path in resized_paths and not is_chunked_array(source):
            regions.append(AppendedRegion(target._async_array, region, source))
        else:
            later_writes.append((source, _AppendTarget(target._async_array), region))
    epoch = sync(resize_arrays(resizes, regions)) if resizes else None
    for source, target, region in later_writes:
        target.append_epoch = epoch
        writer.add(source, target, region)
    if epoch is not None:
        known_names = {*store.array_keys(), *(target.basename for _, target, _ in writes)}
        revert_append = functools.partial(_revert_append, store, resizes, epoch, known_names)
        writer.targets = _RevertibleTargets(writer.targets, revert_append)


def _revert_append(store: Any, resizes: list[Resize], epoch: int, known_names: set[str]) -> None:
    group = store.zarr_group
    stored = sync(zarr.AsyncGroup.open(group.store_path, group.metadata.zarr_format, use_consolidated=False))
    for name, member in zarr.Group(stored).arrays():
        dimensions: Any = getattr(member.metadata, "dimension_names", None) or member.attrs.get(DIMENSION_KEY, ())
        if name not in known_names and store._append_dim in dimensions:
            raise StaleHandleError(f"another writer has added Zarr array {member.name!r} along {store._append_dim!r}")
    shrinks = [Resize(copy_with_shape(array, shape), array.shape, deletes_chunks=True) for array, shape, _ in resizes]
    sync(resize_arrays(shrinks, reverted_epoch=epoch))
    if store._consolidate_on_close:
        zarr.consolidate_metadata(store.zarr_group.store, zarr_format=store.zarr_group.metadata.zarr_format)
    _update_unused_consolidation(store)


def _update_unused_consolidation(store: Any) -> None:
    """With `consolidated=False`, xarray relies on its attribute update to erase consolidated metadata of format 3."""
    group = store.zarr_group
    if store._mode != "r+" and not store._consolidate_on_close and group.metadata.zarr_format == 3:
        stored = sync(zarr.AsyncGroup.open(group.store_path))
        if stored.metadata.consolidated_metadata is not None:
            zarr.consolidate_metadata(group.store_path, zarr_format=3)


def _run_chunked_writes(original: Method, writer: Any, *arguments: Any, **options: Any) -> Any:
    targets = writer.targets
    try:
        return original(writer, *arguments, **options)
    except Exception as error:
        if isinstance(targets, _RevertibleTargets):
            try:
                targets.revert_append()
            except Exception as revert_error:
                error.add_note(f"The appended records may remain, with fill values: {revert_error}")
        raise


wrap_method(XarrayStore, "set_variables", _set_variables)
wrap_method(ArrayWriter, "sync", _run_chunked_writes)
