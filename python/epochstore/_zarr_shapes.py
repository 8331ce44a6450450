"""Keeps the elements outside a Zarr array's shape from appearing when it grows.

An append or a resize takes effect with the commit of the shape. A large append stores elements before that commit, and
a shrink clears elements after it. Meanwhile a marker records the outer shape that contains them. Whoever changes the
shape next clears what the marker covers. See journal/bugs/zarr/zarr-multi-key-updates.md.
"""

from __future__ import annotations

import asyncio
import copy
import itertools
import json
import re
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from zarr import AsyncArray

from epochstore._zarr_calls import CLEARED_GENERATION
from epochstore._zarr_deletion import format_prefix
from epochstore._zarr_transactions import Transaction, format_generation_key, format_shape_marker_key
from epochstore._zarr_updates import ConditionalStore, Updates

# An append that has committed nothing for this long is fenced, and starts again if its process is alive.
_APPEND_TIMEOUT_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.02


class ShapeMarker(NamedTuple):
    """The value of the key `format_shape_marker_key`."""

    outer_shape: tuple[int, ...]
    is_appending: bool
    is_distributed: bool = False
    """Whether the append reads the array's document only after its writes, so that attributes may change meanwhile."""

    def build_update(self, path: str) -> Updates:
        """Return the update that stores this marker for the array at `path`."""
        return {format_shape_marker_key(path): memoryview(json.dumps(self).encode())}

    def build_fence(self, path: str) -> Updates:
        """Return the updates that refuse the further writes of this marker's append to the array at `path`."""
        return self._replace(is_appending=False).build_update(path) | {format_generation_key(path): None}


def copy_with_shape(array: AsyncArray[Any], shape: tuple[int, ...]) -> AsyncArray[Any]:
    """Return another handle of `array`, which has `shape`."""
    resized = copy.copy(array)
    object.__setattr__(resized, "metadata", array.metadata.update_shape(shape))
    return resized


async def read_outer_shape(
    transaction: Transaction, array: AsyncArray[Any], changes_shape: bool = True
) -> tuple[int, ...] | None:
    """Wait for an append in progress, or fence it. Return the marker's shape, and require the marker's version."""
    store, path, key = transaction.store, array.path, format_shape_marker_key(array.path)
    epoch, deadline, may_have_marker = None, 0.0, await _restore_copied_marker(store, array)
    while may_have_marker and (blob := await asyncio.to_thread(store._read_blob, key, 0, None)):
        marker = ShapeMarker(*json.loads(blob.data))
        if marker.is_distributed and not changes_shape:
            return tuple(marker.outer_shape)
        if blob.epoch != epoch:
            epoch, deadline = blob.epoch, time.monotonic() + _APPEND_TIMEOUT_SECONDS
        if not marker.is_appending:
            transaction.conditions[key] = epoch
            return tuple(marker.outer_shape)
        if time.monotonic() < deadline and epoch != transaction.expired_marker_epoch:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        else:
            transaction.expired_marker_epoch = epoch
            await asyncio.to_thread(store._commit_blobs, {key: epoch}, marker.build_fence(path))
    transaction.conditions[key] = None
    return None


async def _restore_copied_marker(store: ConditionalStore, array: AsyncArray[Any]) -> bool:
    """Give a file copy, which has only the flag, a marker that covers all its chunks. Return whether one may exist."""
    key, flag_key = format_shape_marker_key(array.path), store._find_shape_flag_key(array.path)
    if flag_key is None:
        return True
    marker_epoch, flag_epoch = await asyncio.to_thread(store._read_epochs, [key, flag_key])
    if marker_epoch is not None or flag_epoch is None:
        return marker_epoch is not None
    stored = await AsyncArray.open(array.store_path, array.metadata.zarr_format)
    prefix, outer_shape = format_prefix(array.path), np.array(stored.shape, int)
    async for chunk_key in store.list_prefix(prefix):
        name = chunk_key.removeprefix(prefix)
        coordinates = tuple(map(int, re.findall("[0-9]+", name)))
        if len(coordinates) == stored.ndim and stored.metadata.encode_chunk_key(coordinates) == name:
            outer_shape = np.maximum(outer_shape, np.add(coordinates, 1) * (stored.shards or stored.chunks))
    update = ShapeMarker(tuple(outer_shape.tolist()), is_appending=False).build_update(array.path)
    await asyncio.to_thread(store._commit_blobs, {key: None, flag_key: flag_epoch}, update)
    return True


async def clear_outer_elements(transaction: Transaction, array: AsyncArray[Any], outer_shape: tuple[int, ...]) -> None:
    """Clear the elements between the shape of `array` and `outer_shape`, remove the marker, and commit."""
    outer, key = copy_with_shape(array, outer_shape), format_shape_marker_key(array.path)
    transaction.marker = {}
    # Every change of the shape also changes the marker. A condition on the document would fail for attribute changes.
    conditions, transaction.conditions = transaction.conditions, {key: transaction.conditions[key]}
    await delete_outer_chunks(outer, array.shape)
    # The deletions have their own commit, because a quota may refuse the writes that follow.
    await asyncio.to_thread(transaction.commit_updates)
    if await clear_truncated_elements(outer, array.shape) and transaction.store._find_shape_flag_key(array.path):
        # A file copy may have read those chunks, and a reverted append changes no document.
        transaction.updates[format_generation_key(array.path)] = memoryview(CLEARED_GENERATION)
    transaction.marker = transaction.updates[key] = None
    await asyncio.to_thread(transaction.commit_updates)
    transaction.conditions = conditions | {key: None}


async def delete_outer_chunks(array: AsyncArray[Any], shape: tuple[int, ...], count_max: int | None = None) -> None:
    """Delete up to `count_max` of the chunks or shards of `array` that have no element within `shape`."""
    for coordinates in itertools.islice(_iter_outer_chunks(array, shape), count_max):
        await (array.store_path / array.metadata.encode_chunk_key(coordinates)).delete()


def _iter_outer_chunks(array: AsyncArray[Any], shape: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
    """Yield the coordinates of the chunks or shards of `array` that have no element within `shape`."""
    chunk_shape = [max(1, length) for length in array.shards or array.chunks]
    outer = [range(-(-length // chunk)) for length, chunk in zip(array.shape, chunk_shape, strict=True)]
    inner = [indexes[: -(-length // chunk)] for indexes, length, chunk in zip(outer, shape, chunk_shape, strict=True)]
    for axis in range(array.ndim):
        yield from itertools.product(*inner[:axis], outer[axis][len(inner[axis]) :], *outer[axis + 1 :])


async def clear_truncated_elements(array: AsyncArray[Any], shape: tuple[int, ...]) -> bool:
    """Reset the elements beyond `shape` in the chunks that remain, because later writes to those chunks keep them.

    Return whether those chunks have room for any.
    """
    if not array.size:
        return False
    chunk_shape = array.shards or array.chunks
    ends = [min(old, -(-new // chunk) * chunk) for old, new, chunk in zip(array.shape, shape, chunk_shape, strict=True)]
    fill_value = np.zeros((), array.dtype) if array.metadata.fill_value is None else array.metadata.fill_value
    for axis, length in enumerate(shape):
        if length < ends[axis]:
            region = tuple(slice(length if index == axis else 0, end) for index, end in enumerate(ends))
            await array.setitem(region, fill_value)
    return ends != [*shape]
