"""Makes Zarr's updates of shapes, attributes and consolidated metadata atomic.

Zarr writes a node's whole metadata from the handle's own copy, which would undo what other handles have stored since.
The wrappers here reload that copy, make the write conditional on the reloaded version, and repeat both after a
conflict. They change nothing for other stores. See journal/zarr-conditional-writes.md.
"""

from __future__ import annotations

import asyncio
import copy
import functools
import json
import random
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np
import zarr.api.asynchronous
from zarr import AsyncArray, AsyncGroup
from zarr.core.attributes import Attributes
from zarr.core.buffer import default_buffer_prototype
from zarr.core.common import ShapeLike, parse_shapelike

from epochstore._zarr_updates import Condition, Method, is_conditional, set_context, wrap_method
from epochstore.errors import ConditionFailedError

Node: TypeAlias = "AsyncArray[Any] | AsyncGroup"

# Every conflict means that another writer has succeeded, so this bounds only starvation.
_ATTEMPT_COUNT_MAX = 200
_BACKOFF_SECONDS_PER_ATTEMPT = 0.005


@dataclass
class MetadataUpdate:
    """One attempt to update a node."""

    conditions: dict[str, Condition] = field(default_factory=dict)
    """By key, the version that the attempt read first."""
    unchanged_key: str | None = None
    """A key that must not be written. Format 2 has two documents, and only one can be replaced atomically."""


current_update: ContextVar[MetadataUpdate | None] = ContextVar("current_update", default=None)
# Zarr removes attributes from the handle before it calls `update_attributes`, whose reload would restore them.
_is_attribute_removed: ContextVar[Callable[[str], bool]] = ContextVar("is_attribute_removed", default=lambda _: False)


async def _retry_conflicts(run_attempt: Callable[[], Awaitable[Any]]) -> Any:
    for attempt_count in range(1, _ATTEMPT_COUNT_MAX):
        try:
            return await run_attempt()
        except _StaleHandleError:
            raise
        except ConditionFailedError:
            # The default generator belongs to the application, which may have seeded it.
            await asyncio.sleep(random.SystemRandom().uniform(0, attempt_count * _BACKOFF_SECONDS_PER_ATTEMPT))
    return await run_attempt()


class _StaleHandleError(ConditionFailedError):
    """Repeating the call through the same handle cannot succeed."""


async def _update_node(
    node: Node, apply_change: Callable[[], Awaitable[Any]], *, changes_shape: bool = False, checks_shape: bool = False
) -> Any:
    async def run_attempt() -> Any:
        update = MetadataUpdate(unchanged_key=_format_key(node, ".zattrs") if changes_shape else None)
        with set_context(current_update, update):
            await _reload_metadata(node, checks_shape)
            return await apply_change()

    return await _retry_conflicts(run_attempt)


async def _reload_metadata(node: Node, checks_shape: bool) -> None:
    stored: Node
    if isinstance(node, AsyncGroup):
        use_consolidated = False if node.metadata.consolidated_metadata is None else None
        stored = await AsyncGroup.open(node.store_path, node.metadata.zarr_format, use_consolidated)
        object.__setattr__(node.metadata, "consolidated_metadata", stored.metadata.consolidated_metadata)
    else:
        stored = await AsyncArray.open(node.store_path, node.metadata.zarr_format)
        if not _has_same_encoding(node, stored) or (checks_shape and stored.shape != node.shape):
            raise _StaleHandleError(
                f"another writer has resized or replaced Zarr array {node.name!r}: it has shape={stored.shape} and "
                f"dtype={stored.dtype}, and this handle has shape={node.shape} and dtype={node.dtype}; "
                "open it again, without consolidated metadata"
            )
        object.__setattr__(node.metadata, "shape", stored.shape)
    # The metadata is updated in place, because a consolidated parent shares it.
    node.metadata.attributes.clear()
    node.metadata.attributes.update(stored.metadata.attributes)


def _has_same_encoding(first: AsyncArray[Any], second: AsyncArray[Any]) -> bool:
    def describe_encoding(array: AsyncArray[Any]) -> str:
        documents = array.metadata.to_buffer_dict(default_buffer_prototype())
        document = json.loads(documents[_get_document_name(array)].to_bytes())
        return json.dumps(document | {"attributes": None, "shape": array.ndim}, sort_keys=True)

    return describe_encoding(first) == describe_encoding(second)


def _get_document_name(node: Node) -> str:
    return "zarr.json" if node.metadata.zarr_format == 3 else ".zgroup" if isinstance(node, AsyncGroup) else ".zarray"


def _format_key(node: Node, name: str) -> str:
    return (node.store_path / name).path


async def _clear_truncated_elements(array: AsyncArray[Any], shape: tuple[int, ...]) -> None:
    """Reset the elements beyond `shape` in the chunks that remain, because later writes to those chunks keep them."""
    chunk_shape = array.shards or array.chunks
    ends = [min(old, -(-new // chunk) * chunk) for old, new, chunk in zip(array.shape, shape, chunk_shape, strict=True)]
    fill_value = np.zeros((), array.dtype) if array.metadata.fill_value is None else array.metadata.fill_value
    # Each chunk has its own condition, and may be written once per axis.
    with set_context(current_update, None):
        for axis, length in enumerate(shape):
            if length < ends[axis]:
                region = tuple(slice(length if index == axis else 0, end) for index, end in enumerate(ends))
                await array.setitem(region, fill_value)


async def _resize_array(
    original: Method, array: AsyncArray[Any], new_shape: ShapeLike, delete_outside_chunks: bool = True
) -> None:
    async def apply_change() -> None:
        if delete_outside_chunks and array.size:
            await _clear_truncated_elements(array, parse_shapelike(new_shape))
        await original(array, new_shape, delete_outside_chunks)

    # The caller may have computed the new shape from the handle's, so a stale one would truncate an append.
    await _update_node(array, apply_change, changes_shape=True, checks_shape=True)


async def _append_values(original: Method, array: AsyncArray[Any], data: Any, axis: int = 0) -> Any:
    values = data if hasattr(data, "shape") else np.asanyarray(data)
    axis = range(array.ndim)[axis]

    async def reserve_region() -> tuple[int, ...]:
        shape = array.shape
        if len(values.shape) != len(shape) or values.shape != (*shape[:axis], values.shape[axis], *shape[axis + 1 :]):
            raise ValueError(f"data of shape={values.shape} cannot be appended to shape={shape} along axis={axis}")
        shape = (*shape[:axis], shape[axis] + values.shape[axis], *shape[axis + 1 :])
        await _resize_without_reload(array, shape)
        return shape

    # The two steps are retried separately, so that a conflict on a chunk does not grow the array again.
    shape = await _update_node(array, reserve_region, changes_shape=True)
    region = [slice(length - count, length) for length, count in zip(shape, values.shape, strict=True)]
    # Another thread's reload may give the shared handle an older shape meanwhile.
    resized = copy.copy(array)
    object.__setattr__(resized, "metadata", array.metadata.update_shape(shape))
    await _retry_conflicts(lambda: resized.setitem(tuple(region), values))
    return shape


async def _update_attributes(original: Method, node: Node, new_attributes: dict[str, Any]) -> Any:
    attributes = dict(new_attributes)

    async def apply_change() -> Any:
        for name in [*filter(_is_attribute_removed.get(), node.metadata.attributes)]:
            del node.metadata.attributes[name]
        return await original(node, attributes)

    return await _update_node(node, apply_change)


async def _delete_member(original: Method, group: AsyncGroup, key: str) -> None:
    delete_member = functools.partial(original, group, key)
    await (_update_node(group, delete_member) if group.metadata.consolidated_metadata else delete_member())


async def _save_metadata(original: Method, node: Node, *arguments: Any, ensure_parents: bool = False) -> None:
    """Zarr passes `ensure_parents` when it creates a node, after it has found that none exists."""
    if not ensure_parents:
        await original(node, *arguments)
        return
    attributes, attributes_key = dict(node.metadata.attributes), _format_key(node, ".zattrs")
    conditions = dict.fromkeys([_format_key(node, _get_document_name(node)), attributes_key], Condition(None))
    try:
        with set_context(current_update, MetadataUpdate(conditions, attributes_key)):
            await original(node, *arguments, ensure_parents=True)
    except ConditionFailedError:
        await _reload_metadata(node, checks_shape=True)
    else:
        if node.metadata.zarr_format == 3:
            return
    await node.update_attributes(attributes)


async def _consolidate_metadata(original: Method, store: object, *arguments: Any, **options: Any) -> Any:
    async def run_attempt() -> Any:
        with set_context(current_update, MetadataUpdate()):
            return await original(store, *arguments, **options)

    return await _retry_conflicts(run_attempt)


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


def _wrap_node_method(owner: type, name: str, wrapper: Method) -> None:
    def dispatch_call(original: Method, target: Any, *arguments: Any, **options: Any) -> Any:
        node = target._obj if isinstance(target, Attributes) else target
        method = functools.partial(wrapper, original) if is_conditional(node.store_path) else original
        return method(target, *arguments, **options)

    wrap_method(owner, name, dispatch_call)


_resize_without_reload = AsyncArray.resize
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
