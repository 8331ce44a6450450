"""Makes Zarr's updates of shapes, attributes and consolidated metadata atomic.

Zarr writes a node's whole metadata from the handle's own copy, which would undo what other handles have stored since.
The wrappers here apply the change to a newly loaded copy, in a transaction, and repeat both after a conflict. They
change nothing for other stores. See journal/zarr-conditional-writes.md and journal/bugs/zarr/zarr-multi-key-updates.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import copy
import functools
import inspect
import itertools
import json
import sys
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import zarr.api.asynchronous
import zarr.core.array
import zarr.core.group
import zarr.core.sync_group
from zarr import AsyncArray, AsyncGroup, Group
from zarr.core.attributes import Attributes
from zarr.core.buffer import default_buffer_prototype
from zarr.core.common import ShapeLike, concurrent_map, parse_shapelike
from zarr.core.indexing import BasicIndexer
from zarr.errors import ContainsArrayError
from zarr.storage._common import ensure_no_existing_node, make_store_path

from epochstore._zarr_assignments import Assignment, current_assignment
from epochstore._zarr_calls import set_context
from epochstore._zarr_deletion import list_marker_keys, report_unfreed_space
from epochstore._zarr_groups import invalidate_member_checks
from epochstore._zarr_hooks import Method, wrap_method
from epochstore._zarr_shapes import (
    ShapeMarker,
    clear_outer_elements,
    copy_with_shape,
    delete_outer_chunks,
    read_outer_shape,
)
from epochstore._zarr_transactions import (
    StaleHandleError,
    Transaction,
    find_transaction,
    finish_writes_on_error,
    format_generation_key,
    format_shape_marker_key,
    open_transaction,
    retry_conflicts,
)
from epochstore._zarr_updates import get_conditional_store, is_conditional
from epochstore.errors import (
    ConditionFailedError,
    EpochReclaimedError,
    Error,
    InvalidArgumentError,
    NoSpaceError,
    OutcomeUnknownError,
)

Node: TypeAlias = "AsyncArray[Any] | AsyncGroup"
ShapeCommit: TypeAlias = "Callable[[Transaction, Sequence[AsyncArray[Any]]], Awaitable[None]]"
"""Commits a transaction that stores the metadata of the given handles."""

# After this many conflicts an append stores its marker first, so that shorter updates cannot starve it.
_OPTIMISTIC_ATTEMPT_COUNT = 2
# A full pool admits the new shape in a commit that deletes this many chunks. See docs/operations/limits.md.
_BULK_REMOVAL_CHUNK_COUNT = 80
_ATTRIBUTES_EPOCH_ATTRIBUTE = "_epochstore_attributes_epoch"
_SHAPE_EPOCH_ATTRIBUTE = "_epochstore_shape_epoch"


class Resize(NamedTuple):
    """The arguments of one `resize`."""

    array: AsyncArray[Any]
    """A handle with the shape that the caller has seen."""
    shape: tuple[int, ...]
    deletes_chunks: bool


class AppendedRegion(NamedTuple):
    """Values outside an array's stored shape, which become visible with its new shape."""

    array: AsyncArray[Any]
    """A handle with the new shape."""
    region: tuple[slice, ...]
    values: Any


# If set, `resize` changes only its handle, and adds its arguments to this list.
deferred_resizes: ContextVar[list[Resize] | None] = ContextVar("deferred_resizes", default=None)
# If set, the current assignment belongs to a `DistributedAppend`, and requires this epoch of the generation key.
append_generation: ContextVar[int | None] = ContextVar("append_generation", default=None)
# Zarr removes attributes from the handle before it calls `update_attributes`, whose reload would restore them.
_is_attribute_removed: ContextVar[Callable[[str], bool]] = ContextVar("is_attribute_removed", default=lambda _: False)


class _ConcurrentCreationError(ContainsArrayError):
    """Another writer has created the array after this call had found none."""


async def _update_node(node: Node, apply_change: Callable[[Transaction], Awaitable[Any]]) -> tuple[Any, int]:
    """Return the result of `apply_change` and the epoch of its commit."""

    async def run_attempt() -> tuple[Any, int]:
        async with open_transaction(get_conditional_store(node.store_path)) as transaction:
            result = await apply_change(transaction)
        for path in transaction.deleted_directories:
            with report_unfreed_space(path):
                await asyncio.to_thread(transaction.store._free_deleted_keys, path)
        return result, transaction.commit_epoch

    node.store_path.store._check_writable()
    result, epoch = await retry_conflicts(run_attempt)
    return result, epoch


async def _reload_metadata(transaction: Transaction, node: Node, checks_shape: bool = False) -> Any:
    """Return a copy of `node` that has the stored metadata, and make `transaction` require that version."""
    stored: Node
    await asyncio.to_thread(transaction.store._finish_deletions, node.path)
    condition_count = len(transaction.conditions)
    if isinstance(node, AsyncGroup):
        stored = await AsyncGroup.open(node.store_path, node.metadata.zarr_format)
    else:
        stored = await AsyncArray.open(node.store_path, node.metadata.zarr_format)
        if not _has_same_encoding(node, stored) or (checks_shape and stored.shape != node.shape):
            raise _build_stale_handle_error(node, stored)
    key = _format_key(node, _get_document_name(node))
    if len(transaction.conditions) == condition_count and key not in transaction.conditions:
        raise InvalidArgumentError(f"{node.store_path.store!r} caches {key!r}, so a write could undo another writer's")
    reloaded = copy.copy(node)
    object.__setattr__(reloaded, "metadata", stored.metadata)
    return reloaded


def _build_stale_handle_error(array: AsyncArray[Any], stored: AsyncArray[Any]) -> StaleHandleError:
    return StaleHandleError(
        f"another writer has resized or replaced Zarr array {array.name!r}: it has shape={stored.shape} and "
        f"dtype={stored.dtype}, and this handle has shape={array.shape} and dtype={array.dtype}; "
        "open it again, without consolidated metadata"
    )


async def _prepare_resize(transaction: Transaction, array: AsyncArray[Any], checks_shape: bool = False) -> Any:
    """Like `_reload_metadata`, and clear the elements that an unfinished append or shrink has left."""
    outer_shape = await read_outer_shape(transaction, array)
    stored = await _reload_metadata(transaction, array, checks_shape)
    if outer_shape is not None:
        await clear_outer_elements(transaction, stored, outer_shape)
    return stored


def _set_handle_shape(array: AsyncArray[Any], shape: tuple[int, ...], epoch: int) -> None:
    _renew_dask_token(array)
    # The calls of threads that share the handle may return in another order than they have committed.
    if epoch >= vars(array).get(_SHAPE_EPOCH_ATTRIBUTE, 0):
        vars(array).update({"metadata": array.metadata.update_shape(shape), _SHAPE_EPOCH_ATTRIBUTE: epoch})


def _has_same_encoding(first: AsyncArray[Any], second: AsyncArray[Any]) -> bool:
    def describe_encoding(array: AsyncArray[Any]) -> str:
        # Unpickling adds a byte order to a shard's codecs. A new metadata object removes it for one-byte types.
        documents = array.metadata.update_shape(array.shape).to_buffer_dict(default_buffer_prototype())
        document = json.loads(documents[_get_document_name(array)].to_bytes())
        return json.dumps(document | {"attributes": None, "shape": array.ndim}, sort_keys=True)

    return describe_encoding(first) == describe_encoding(second)


def _get_document_name(node: Node) -> str:
    return "zarr.json" if node.metadata.zarr_format == 3 else ".zgroup" if isinstance(node, AsyncGroup) else ".zarray"


def _format_key(node: Node, name: str) -> str:
    return (node.store_path / name).path


async def _write_appended_regions(
    transaction: Transaction, regions: Sequence[AppendedRegion], attempt_index: int
) -> None:
    """Write `regions` under their arrays' markers. The caller then adds the new shapes to `transaction`."""
    transaction.marker = {}
    for array, _, _ in regions:
        transaction.marker |= ShapeMarker(array.shape, is_appending=True).build_update(array.path)
    if attempt_index >= _OPTIMISTIC_ATTEMPT_COUNT:
        await asyncio.to_thread(transaction.commit_updates)
    for array, region, values in regions:
        await array.setitem(region, values)
    transaction.updates |= dict.fromkeys(transaction.marker)
    transaction.marker = None


def check_generation(array: AsyncArray[Any], epoch: int | None, expected_epoch: int) -> None:
    """Refuse a write of an append that began when the generation key of `array` had `expected_epoch`."""
    if epoch != expected_epoch:
        raise StaleHandleError(
            f"the append to Zarr array {array.name!r} has been reverted: it has failed, "
            "or another writer has fenced it or deleted the array"
        )


async def resize_arrays(
    resizes: Sequence[Resize], regions: Sequence[AppendedRegion] = (), commit: ShapeCommit | None = None
) -> int:
    """Change the shapes of arrays of one store in one commit, which makes `regions` visible, and return its epoch."""
    attempt_indexes = itertools.count()
    shrinks = [resize for resize in resizes if any(np.less(resize.shape, resize.array.shape))]

    async def apply_change(transaction: Transaction, deleted_chunk_count: int = 0) -> None:
        arrays, outer_shapes, attempt_index = [], {}, next(attempt_indexes)
        # Assignments ignore the markers, so those to a partial chunk could starve the append.
        transaction.flushes_conditional_updates = bool(regions) and attempt_index >= _OPTIMISTIC_ATTEMPT_COUNT
        # The caller may have computed the new shape from the handle's, so a stale one would truncate an append.
        for array, shape, deletes_chunks in resizes:
            if deletes_chunks and shape != array.shape and not any(np.greater(shape, array.shape)):
                # No outer element becomes visible, so the new marker also covers an unfinished cleanup.
                outer_shapes[array.path] = await read_outer_shape(transaction, array)
                arrays.append(await _reload_metadata(transaction, array, checks_shape=True))
            else:
                arrays.append(await _prepare_resize(transaction, array, checks_shape=True))
        if regions:
            await _write_appended_regions(transaction, regions, attempt_index)
        arrays = [copy_with_shape(stored, resize.shape) for stored, resize in zip(arrays, resizes, strict=True)]
        for resized in arrays:
            await resized._save_metadata(resized.metadata)
        for array, shape, deletes_chunks in shrinks:
            transaction.updates[format_generation_key(array.path)] = None
            if deletes_chunks:
                outer_shape = tuple(map(max, array.shape, outer_shapes.get(array.path) or array.shape))
                transaction.updates |= ShapeMarker(outer_shape, is_appending=False).build_update(array.path)
                await delete_outer_chunks(array, shape, deleted_chunk_count)
        if commit is not None:
            await commit(transaction, arrays)

    try:
        _, epoch = await _update_node(resizes[0].array, apply_change)
    except NoSpaceError:
        if not any(resize.deletes_chunks for resize in shrinks):
            raise
        apply_removal = functools.partial(apply_change, deleted_chunk_count=_BULK_REMOVAL_CHUNK_COUNT)
        _, epoch = await _update_node(resizes[0].array, apply_removal)
    for resize in shrinks:
        # The resize has taken effect. After a failure here, the next change of the shape clears the elements.
        with contextlib.suppress(Error, FileNotFoundError):
            await _update_node(resize.array, functools.partial(_prepare_resize, array=resize.array))
    return epoch


async def _resize_array(
    original: Method, array: AsyncArray[Any], new_shape: ShapeLike, delete_outside_chunks: bool = True
) -> None:
    resize = Resize(copy.copy(array), parse_shapelike(new_shape), delete_outside_chunks)
    if len(resize.shape) != array.ndim:
        raise InvalidArgumentError(f"new_shape={resize.shape} has another dimension count than shape={array.shape}")
    if (resizes := deferred_resizes.get()) is None:
        _set_handle_shape(array, resize.shape, await resize_arrays([resize]))
    else:
        resizes.append(resize)
        object.__setattr__(array, "metadata", array.metadata.update_shape(resize.shape))


async def _append_values(original: Method, array: AsyncArray[Any], data: Any, axis: int = 0) -> Any:
    values = data if hasattr(data, "shape") else np.asanyarray(data)
    axis, attempt_indexes = range(array.ndim)[axis], itertools.count()

    async def apply_change(transaction: Transaction) -> tuple[int, ...]:
        stored = await _prepare_resize(transaction, array)
        shape: tuple[int, ...] = stored.shape
        if len(values.shape) != len(shape) or values.shape != (*shape[:axis], values.shape[axis], *shape[axis + 1 :]):
            raise ValueError(f"data of shape={values.shape} cannot be appended to shape={shape} along axis={axis}")
        shape = (*shape[:axis], shape[axis] + values.shape[axis], *shape[axis + 1 :])
        region = tuple(slice(length - count, length) for length, count in zip(shape, values.shape, strict=True))
        resized = copy_with_shape(stored, shape)
        await _write_appended_regions(transaction, [AppendedRegion(resized, region, values)], next(attempt_indexes))
        await resized._save_metadata(resized.metadata)
        return shape

    shape, epoch = await _update_node(array, apply_change)
    _set_handle_shape(array, shape, epoch)
    return shape


async def _validate_assignment(array: AsyncArray[Any], indexer: Any) -> Assignment:
    """Refuse a selection outside the stored shape. Return the conditions under which it stays inside."""
    store, key = get_conditional_store(array.store_path), format_generation_key(array.path)
    (epoch,) = await asyncio.to_thread(store._read_epochs, [key])
    if (expected_epoch := append_generation.get()) is not None:
        check_generation(array, epoch, expected_epoch)
    async with open_transaction(store) as transaction:
        stored = await _reload_metadata(transaction, array)
        if expected_epoch is None and any(np.less(stored.shape, array.shape)) and _exceeds_shape(indexer, stored):
            raise _build_stale_handle_error(array, stored)
        if epoch is None:
            transaction.conditions[key], transaction.updates[key] = None, memoryview(b"")
    return Assignment(store, {key: transaction.commit_epoch if epoch is None else epoch})


def _exceeds_shape(indexer: Any, array: AsyncArray[Any]) -> bool:
    chunk_shape = array.shards or array.chunks
    return any(
        np.any(coordinate * chunk + np.arange(chunk)[index] >= length)
        for coordinates, selection, *_ in indexer
        for coordinate, index, chunk, length in zip(coordinates, selection, chunk_shape, array.shape, strict=True)
    )


async def _set_selection(original: Method, array: AsyncArray[Any], indexer: Any, value: Any, **options: Any) -> None:
    if find_transaction(get_conditional_store(array.store_path)):
        await original(array, indexer, value, **options)
        return
    array.store_path.store._check_writable()
    validate_assignment = functools.partial(_validate_assignment, copy.copy(array), indexer)
    assignment = await retry_conflicts(validate_assignment)
    while True:
        try:
            async with finish_writes_on_error():
                with set_context(current_assignment, assignment):
                    await original(array, indexer, value, **options)
                    await assignment.commit_updates()
            return
        except ConditionFailedError:
            # Only a concurrent shrink that has kept the selection repeats the assignment.
            previous, assignment = assignment, await retry_conflicts(validate_assignment)
            if assignment.conditions == previous.conditions:
                raise
        finally:
            # A failed assignment may have changed chunks too.
            _renew_dask_token(array)


async def _set_item(
    original: Method, array: AsyncArray[Any], selection: Any, value: Any, prototype: Any = None
) -> None:
    """Zarr's version bypasses the method `_set_selection`."""
    indexer = BasicIndexer(selection, shape=array.shape, chunk_grid=array.metadata.chunk_grid)
    await array._set_selection(indexer, value, prototype=prototype or default_buffer_prototype())


async def _update_attributes(original: Method, node: Node, new_attributes: dict[str, Any]) -> Any:
    attributes = dict(new_attributes)

    async def apply_change(transaction: Transaction) -> Any:
        if isinstance(node, AsyncArray):
            await read_outer_shape(transaction, node, changes_shape=False)
        stored = await _reload_metadata(transaction, node)
        for name in [*filter(_is_attribute_removed.get(), stored.metadata.attributes)]:
            del stored.metadata.attributes[name]
        await original(stored, attributes)
        return stored.metadata.attributes

    stored_attributes, epoch = await _update_node(node, apply_change)
    if epoch >= vars(node).get(_ATTRIBUTES_EPOCH_ATTRIBUTE, 0):
        vars(node)[_ATTRIBUTES_EPOCH_ATTRIBUTE] = epoch
        # The update is in place, because a consolidated parent shares the dictionary. Other threads may be reading it.
        node.metadata.attributes.update(stored_attributes)
        for name in node.metadata.attributes.keys() - stored_attributes.keys():
            del node.metadata.attributes[name]
    return node


async def _replace_group_attributes(original: Method, group: Group, new_attributes: dict[str, Any]) -> Group:
    with set_context(_is_attribute_removed, lambda _: True):
        return Group(await group._async_group.update_attributes(new_attributes))


async def _delete_member(original: Method, group: AsyncGroup, key: str) -> None:
    is_consolidated = False

    async def apply_change(transaction: Transaction, deletes_keys: bool = True) -> None:
        nonlocal is_consolidated
        stored = await _reload_metadata(transaction, group)
        if deletes_keys:
            await (group.store_path / key).delete_dir()
        is_consolidated = _remove_consolidated_member(stored.metadata, key)
        # The write also fails a concurrent consolidation that has listed the member.
        if key.strip("/"):
            await stored._save_metadata()

    try:
        await _update_node(group, apply_change)
    except NoSpaceError as refusal:
        if is_consolidated:
            raise NoSpaceError(
                f"Zarr member {key!r} was not deleted, because the consolidated metadata of {group.name!r} cannot be "
                "rewritten; free other space or call the store's delete_dir, and then repeat the deletion: "
                f"{refusal}"
            ) from refusal
        # A full pool refuses the group's document, but admits the removal of keys.
        await (group.store_path / key).delete_dir()
        try:
            await _update_node(group, functools.partial(apply_change, deletes_keys=False))
        except NoSpaceError as error:
            if is_consolidated:
                raise OutcomeUnknownError(
                    f"Zarr member {key!r} is deleted, but the consolidated metadata of {group.name!r} still lists it; "
                    f"repeat the deletion when the space is free: {error}"
                ) from error
    _remove_consolidated_member(group.metadata, key)


def _remove_consolidated_member(metadata: object, key: str) -> bool:
    name, _, remainder = key.strip("/").partition("/")
    if consolidated := getattr(metadata, "consolidated_metadata", None):
        if remainder:
            return _remove_consolidated_member(consolidated.metadata.get(name), remainder)
        return consolidated.metadata.pop(name, None) is not None
    return False


async def _save_metadata(original: Method, node: Node, *arguments: Any, ensure_parents: bool = False) -> None:
    """Zarr passes `ensure_parents` when it creates a node, after it has found that none exists."""
    if not ensure_parents:
        is_consolidated = isinstance(node, AsyncGroup) and node.metadata.consolidated_metadata is not None
        if is_consolidated and find_transaction(get_conditional_store(node.store_path)) is None:
            # `consolidate_metadata` has created the store from a URL or mapper, possibly before this module's import.
            group = await zarr.api.asynchronous.consolidate_metadata(node.store_path, None, node.metadata.zarr_format)
            object.__setattr__(node, "metadata", group.metadata)
        else:
            await original(node, *arguments)
        return

    async def create_node(transaction: Transaction) -> bool:
        await asyncio.to_thread(transaction.store._finish_deletions, node.path)
        transaction.conditions.update(dict.fromkeys(list_marker_keys(node.path)))
        if await (node.store_path / _get_document_name(node)).get() is not None:
            return False
        if node.metadata.zarr_format == 2:
            await ensure_no_existing_node(node.store_path, zarr_format=2)
        transaction.updates |= dict.fromkeys([format_generation_key(node.path), format_shape_marker_key(node.path)])
        if isinstance(node, AsyncArray):
            await invalidate_member_checks(transaction, node)
        await original(node, *arguments, ensure_parents=True)
        return True

    is_created, _ = await _update_node(node, create_node)
    if not is_created:
        if isinstance(node, AsyncArray):
            raise _ConcurrentCreationError(f"another writer has created a Zarr node at path {node.path!r}")
        await node.update_attributes(node.metadata.attributes)


async def _create_hierarchy(
    original: Method, *, store: Any, nodes: dict[str, Any], overwrite: bool = False
) -> AsyncIterator[tuple[str, Node]]:
    """Zarr's version overwrites the document of an array at an implicit group's path, which `_create_nodes` refuses."""
    if overwrite and is_conditional(store):
        for path, metadata in zarr.core.group._parse_hierarchy_dict(data=nodes).items():
            if isinstance(metadata, zarr.core.group.ImplicitGroupMarker):
                with contextlib.suppress(FileNotFoundError):
                    if isinstance(await zarr.core.group.get_node(store, path, metadata.zarr_format), AsyncArray):
                        await store.delete_dir(path)
    async for item in original(store=store, nodes=nodes, overwrite=overwrite):
        yield item


async def _create_nodes(original: Method, *, store: Any, nodes: dict[str, Any]) -> AsyncIterator[tuple[str, Node]]:
    """Zarr's version, which `create_hierarchy` calls, bypasses the method `_save_metadata`."""

    async def create_node(path: str) -> tuple[str, Node]:
        node = zarr.core.group._build_node(store=store, path=path, metadata=nodes[path])
        if isinstance(node, AsyncGroup):
            await node._save_metadata(ensure_parents=True)
        else:
            await node._save_metadata(node.metadata, ensure_parents=True)
        return path, node

    def get_depth(path: str) -> int:
        return path.count("/") + bool(path)

    if not is_conditional(store):
        async for item in original(store=store, nodes=nodes):
            yield item
        return
    for _, paths in itertools.groupby(sorted(nodes, key=get_depth), get_depth):
        arguments = [(path,) for path in paths]
        for item in await concurrent_map(arguments, create_node, zarr.config.get("async.concurrency")):
            yield item


async def _open_or_create_array(original: Method, *arguments: Any, **options: Any) -> Any:
    with contextlib.suppress(_ConcurrentCreationError):
        return await original(*arguments, **options)
    return await original(*arguments, **options)


async def _create_array(original: Method, *arguments: Any, **options: Any) -> Any:
    """A process's first `open_array` of a URL imports this module, so it runs without `_open_or_create_array`."""
    # The frame in between is that of `wrap_method`.
    caller = sys._getframe(2)
    is_opening = caller.f_code is inspect.unwrap(zarr.api.asynchronous.open_array).__code__
    try:
        return await original(*arguments, **options)
    except ContainsArrayError:
        if not (is_opening and caller.f_locals["mode"] == "a" and is_conditional(options["store"])):
            raise
    return await AsyncArray.open(options["store"], caller.f_locals["zarr_format"])


async def _consolidate_metadata(
    original: Method, store: Any, path: str | None = None, *arguments: Any, **options: Any
) -> Any:
    async def run_attempt(reads_at_epoch: bool) -> Any:
        async with open_transaction(get_conditional_store(store)) as transaction:
            if reads_at_epoch and not transaction.store.read_only:
                transaction.read_epoch = await asyncio.to_thread(transaction.store._read_latest_epoch)
            # Zarr replaces this document of format 2 without reading it.
            await (await make_store_path(store, path=path) / ".zmetadata").get()
            return await original(store, path, *arguments, **options)

    if not is_conditional(store):
        return await original(store, path, *arguments, **options)
    # At one epoch the members are consistent, so their concurrent updates are no conflicts.
    with contextlib.suppress(EpochReclaimedError):
        return await retry_conflicts(functools.partial(run_attempt, reads_at_epoch=True))
    return await retry_conflicts(functools.partial(run_attempt, reads_at_epoch=False))


async def _list_stored_shards(original: Method, array: AsyncArray[Any]) -> tuple[str, ...]:
    """Zarr's version also lists the arrays whose names start with this one's."""
    prefix = f"{array.path}/" if array.path else ""
    keys = {key.removeprefix(prefix) async for key in array.store_path.store.list_prefix(prefix)}
    return tuple(key for key in array._iter_shard_keys() if key in keys)


def _change_attributes(attributes: Attributes, added: dict[str, Any], is_removed: Callable[[str], bool]) -> None:
    with set_context(_is_attribute_removed, is_removed):
        attributes._obj = attributes._obj.update_attributes(added)


def _set_attribute(original: Method, attributes: Attributes, key: str, value: Any) -> None:
    _change_attributes(attributes, {key: value}, lambda _: False)


def _delete_attribute(original: Method, attributes: Attributes, key: str) -> None:
    if key not in attributes:
        raise KeyError(key)
    _change_attributes(attributes, {}, lambda name: name == key)


def _replace_attributes(original: Method, attributes: Attributes, d: dict[str, Any]) -> None:
    _change_attributes(attributes, d, lambda _: True)


def _initialize_array(original: Method, array: AsyncArray[Any], *arguments: Any, **options: Any) -> None:
    """Give each handle its own Dask keys, because the values change. Dask derives them from its pickled fields."""
    original(array, *arguments, **options)
    if is_conditional(array.store_path):
        _renew_dask_token(array)


def _renew_dask_token(array: AsyncArray[Any]) -> None:
    vars(array.store_path)["_epochstore_token"] = uuid.uuid4().hex


def _wrap_node_method(owner: object, name: str, wrapper: Method) -> None:
    def dispatch_call(original: Method, target: Any, *arguments: Any, **options: Any) -> Any:
        node = target._obj if isinstance(target, Attributes) else target
        method = functools.partial(wrapper, original) if is_conditional(node.store_path) else original
        return method(target, *arguments, **options)

    wrap_method(owner, name, dispatch_call)


wrap_method(AsyncArray, "__init__", _initialize_array)
_wrap_node_method(AsyncArray, "_set_selection", _set_selection)
_wrap_node_method(AsyncArray, "setitem", _set_item)
_wrap_node_method(Group, "update_attributes_async", _replace_group_attributes)
_wrap_node_method(zarr.core.array, "_shards_initialized", _list_stored_shards)
wrap_method(zarr.api.asynchronous, "open_array", _open_or_create_array)
wrap_method(zarr.api.asynchronous, "create", _create_array)
wrap_method(zarr.core.group, "create_nodes", _create_nodes)
wrap_method(zarr.core.group, "create_hierarchy", _create_hierarchy)
wrap_method(zarr.api.asynchronous, "create_hierarchy", _create_hierarchy)
wrap_method(zarr.core.sync_group, "create_hierarchy_async", _create_hierarchy)
wrap_method(AsyncGroup, "require_array", _open_or_create_array)
_wrap_node_method(AsyncArray, "resize", _resize_array)
_wrap_node_method(AsyncArray, "append", _append_values)
_wrap_node_method(AsyncGroup, "delitem", _delete_member)
for _node_class in (AsyncArray, AsyncGroup):
    _wrap_node_method(_node_class, "update_attributes", _update_attributes)
    _wrap_node_method(_node_class, "_save_metadata", _save_metadata)
_wrap_node_method(Attributes, "__setitem__", _set_attribute)
_wrap_node_method(Attributes, "__delitem__", _delete_attribute)
_wrap_node_method(Attributes, "put", _replace_attributes)
wrap_method(zarr.api.asynchronous, "consolidate_metadata", _consolidate_metadata)
