"""Makes xarray's `to_zarr(append_dim=...)` grow all its variables in one commit.

xarray resizes and writes one variable after another. A call that fails between two would leave them with different
lengths, and every later record at different indexes.

The values become visible with that commit, so it follows Dask's tasks. With `compute=False` it precedes them, because
xarray promises to store the metadata at once, and programs then fill the records by region writes.
That commit includes the consolidated shapes, and is the call's last request, so a call that fails has added no record.
"""

from __future__ import annotations

import contextlib
import functools
import uuid
from collections.abc import Iterator, Mapping
from types import SimpleNamespace
from typing import Any, NamedTuple

import zarr
from xarray.backends import api
from xarray.backends.common import ArrayWriter
from xarray.backends.zarr import DIMENSION_KEY
from xarray.backends.zarr import ZarrStore as XarrayStore
from xarray.namedarray.pycompat import is_chunked_array
from zarr.core.group import get_node
from zarr.core.sync import sync

from epochstore._process import run_cleanup
from epochstore._zarr_appends import DistributedAppend
from epochstore._zarr_bounds import METADATA_NAMES
from epochstore._zarr_calls import set_context
from epochstore._zarr_groups import commit_group_shapes
from epochstore._zarr_hooks import Method, wrap_method
from epochstore._zarr_metadata import (
    AppendedRegion,
    Resize,
    ShapeCommit,
    append_generation,
    deferred_resizes,
    resize_arrays,
)
from epochstore._zarr_shapes import copy_with_shape
from epochstore._zarr_transactions import StaleHandleError, retry_conflicts
from epochstore._zarr_updates import is_conditional


class _AppendTarget(zarr.Array):  # type: ignore[type-arg]
    """Repeats an assignment after a conflict, because the next append's region may begin in the same chunk."""

    generation: int | None = None

    def __setitem__(self, selection: Any, value: Any) -> None:
        with set_context(append_generation, self.generation):
            sync(retry_conflicts(functools.partial(self._async_array.setitem, selection, value)))


class _DeferredAppend(NamedTuple):
    """The append to one group, which `ArrayWriter.sync` performs because it has Dask values."""

    commit: ShapeCommit
    resizes: list[Resize]
    regions: list[AppendedRegion]
    """The values in memory."""
    writes: list[tuple[Any, _AppendTarget, Any]]
    """The arguments of `ArrayWriter.add` for Dask values."""


class _DeferredTargets(list[Any]):
    """The `targets` of an append's `ArrayWriter`, whose slots admit no further attribute."""

    def __init__(self, targets: list[Any], append: _DeferredAppend) -> None:
        super().__init__(targets)
        self.deferred_append = append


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
        _update_unused_consolidation(store)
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


def _defer_initial_length(target: Any, axis: int) -> Resize:
    """Shrink an array that the append has created to length 0, and return the resize that restores its shape."""
    array, empty_shape = target._async_array, (*target.shape[:axis], 0, *target.shape[axis + 1 :])
    sync(resize_arrays([Resize(array, empty_shape, deletes_chunks=False)]))
    return Resize(copy_with_shape(array, empty_shape), array.shape, deletes_chunks=True)


def _append_records(store: Any, writer: Any, resizes: list[Resize], writes: list[tuple[Any, ...]]) -> None:
    resized_paths, regions, dask_writes = {resize.array.path for resize in resizes}, [], []
    for source, target, region in writes:
        if resizes and is_chunked_array(source):
            dask_writes.append((source, _AppendTarget(target._async_array), region))
        elif target.path in resized_paths:
            regions.append(AppendedRegion(target._async_array, region, source))
        else:
            writer.add(source, _AppendTarget(target._async_array), region)
    _consolidate_early(store)
    if not resizes:
        return
    known_names = {*store.array_keys(), *(resize.array.basename for resize in resizes)}
    check_members = functools.partial(_check_added_arrays, store, resizes, known_names)
    commit = functools.partial(commit_group_shapes, store.zarr_group._async_group, check_members)
    if dask_writes:
        writer.targets = _DeferredTargets(writer.targets, _DeferredAppend(commit, resizes, regions, dask_writes))
    else:
        sync(resize_arrays(resizes, regions, commit))


@contextlib.contextmanager
def _open_append(deferred: _DeferredAppend) -> Iterator[None]:
    """Enclose `deferred.writes`, and commit the shapes unless the block raises."""
    append = DistributedAppend(deferred.resizes)

    def abort_writes() -> None:
        # After a failure here, the next change of a shape clears the values.
        with contextlib.suppress(Exception):
            sync(append.abort_writes())

    try:
        sync(append.store_markers())
        for _, target, _ in deferred.writes:
            target.generation = append.generations.get(target.path)
        for array, region, values in deferred.regions:
            target = _AppendTarget(array)
            target.generation = append.generations[array.path]
            target[region] = values
        yield
        sync(append.commit_shapes(deferred.commit))
    except BaseException:
        append.stop_renewal()
        if append.generations:
            run_cleanup(abort_writes)
        raise
    append.stop_renewal()


async def _check_added_arrays(store: Any, resizes: list[Resize], known_names: set[str]) -> None:
    """Refuse the append if an array outside `known_names` would have another length along its dimension."""
    group, dimension = store.zarr_group, store._append_dim
    lengths = {_find_length(copy_with_shape(array, shape), dimension) for array, shape, _ in resizes}
    names = {name async for name in group.store.list_dir(group.path)}
    for name in names.difference(known_names, METADATA_NAMES):
        try:
            node = await get_node(group.store, (group.store_path / name).path, group.metadata.zarr_format)
        except FileNotFoundError:
            continue
        if isinstance(node, zarr.AsyncArray) and _find_length(node, dimension) not in {None, *lengths}:
            raise StaleHandleError(
                f"another writer has added Zarr array {node.name!r} with shape={node.shape} "
                f"during the append along append_dim={dimension!r}, so no records were added"
            )


def _find_length(array: zarr.AsyncArray[Any], dimension: str) -> int | None:
    dimensions: Any = getattr(array.metadata, "dimension_names", None) or array.attrs.get(DIMENSION_KEY, ())
    return dict(zip(dimensions, array.shape, strict=False)).get(dimension)


def _consolidate_early(store: Any) -> None:
    """Replace xarray's own consolidation, which could fail after the commit of the records."""
    _update_unused_consolidation(store)
    if store._consolidate_on_close:
        zarr.consolidate_metadata(store.zarr_group.store, zarr_format=store.zarr_group.metadata.zarr_format)
    store._consolidate_on_close = False


def _update_unused_consolidation(store: Any) -> None:
    """xarray consolidates at most the root, and relies on its attribute update to erase a group's own of format 3."""
    group = store.zarr_group
    is_consolidated_later = store._consolidate_on_close and not group.path
    if store._mode != "r+" and not is_consolidated_later and group.metadata.zarr_format == 3:
        stored = sync(zarr.AsyncGroup.open(group.store_path))
        if stored.metadata.consolidated_metadata is not None:
            zarr.consolidate_metadata(group.store_path, zarr_format=3)


def _run_chunked_writes(original: Method, writer: Any, compute: bool = True, *arguments: Any, **options: Any) -> Any:
    with contextlib.ExitStack() as stack:
        if isinstance(writer.targets, _DeferredTargets):
            deferred, writer.targets = writer.targets.deferred_append, [*writer.targets]
            if compute:
                stack.enter_context(_open_append(deferred))
            else:
                sync(resize_arrays(deferred.resizes, deferred.regions, deferred.commit))
            for write in deferred.writes:
                writer.add(*write)
        return original(writer, compute, *arguments, **options)


def _chunk_dataset(original: Method, dataset: Any, source: Any, engine: Any, *arguments: Any, **options: Any) -> Any:
    """Give each dataset of a URL or mapper its own Dask keys. xarray derives them from `source`, not from its store."""
    is_url = isinstance(source, str) and "epochstore://" in source and engine != "epochstore"
    is_mapper = isinstance(source, Mapping) and getattr(getattr(source, "fs", None), "protocol", None) == "epochstore"
    if is_url or is_mapper:
        source = (source, uuid.uuid4().hex)
    return original(dataset, source, engine, *arguments, **options)


wrap_method(api, "_chunk_ds", _chunk_dataset)
wrap_method(XarrayStore, "set_variables", _set_variables)
wrap_method(ArrayWriter, "sync", _run_chunked_writes)
