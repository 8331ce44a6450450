"""An append whose values any number of processes write outside the arrays' shapes, before one commit of the shapes.

Its shape markers make other changes of the shapes wait, and make the next one clear the values after a failure. Each of
its writes requires the version of the array's generation key, which fencing a marker removes.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable, Sequence
from types import SimpleNamespace
from typing import NamedTuple

from epochstore._zarr_metadata import Resize, _prepare_resize, _reload_metadata, _update_node, check_generation
from epochstore._zarr_shapes import ShapeMarker
from epochstore._zarr_transactions import Transaction, format_generation_key, format_shape_marker_key, retry_conflicts
from epochstore._zarr_updates import ConditionalStore, Conditions, Updates, get_conditional_store
from epochstore.errors import Error

_RENEWAL_INTERVAL_SECONDS = 1.0


class AppendMarkers(NamedTuple):
    """The stored markers of one append. Its tasks have copies, so that only their progress renews the markers."""

    markers: dict[str, ShapeMarker]
    """By the array's path."""
    generations: dict[str, int]
    """By the array's path, the epoch of its generation key."""
    initial_epoch: int

    def renew_markers(self, store: ConditionalStore) -> None:
        """Restart the timeout of waiting writers, unless this process has just done so."""
        state = _get_renewal_state(self.initial_epoch)
        if (now := time.monotonic()) >= state.deadline:
            state.deadline = now + _RENEWAL_INTERVAL_SECONDS
            # A missed renewal only lets another writer fence the append, which `commit_shapes` reports.
            with contextlib.suppress(Error, OSError):
                self.replace_markers(store, ShapeMarker.build_update)

    def replace_markers(
        self, store: ConditionalStore, build_updates: Callable[[ShapeMarker, str], Updates]
    ) -> int | None:
        """Return the commit's epoch, or `None` if the append has been committed or fenced."""
        conditions: Conditions = {format_generation_key(path): epoch for path, epoch in self.generations.items()}
        keys = [*map(format_shape_marker_key, self.markers)]
        # The markers of one append share their epoch.
        blob = store._read_blob(keys[0], 0, None)
        path, marker = next(iter(self.markers.items()))
        if blob is None or memoryview(blob.data) != marker.build_update(path)[keys[0]]:
            return None
        conditions |= dict.fromkeys(keys, blob.epoch)
        if [*store._read_epochs([*conditions])] != [*conditions.values()]:
            return None
        updates: Updates = {}
        for path, marker in self.markers.items():
            updates |= build_updates(marker, path)
        return store._commit_blobs(conditions, updates)


@functools.lru_cache
def _get_renewal_state(initial_epoch: int) -> SimpleNamespace:
    """Return the state that this process's copies of one `AppendMarkers` share."""
    return SimpleNamespace(deadline=0.0)


class DistributedAppend:
    """Call `store_markers`, write with `append_generation` set, and call `commit_shapes` or `abort_writes`."""

    def __init__(self, resizes: Sequence[Resize]) -> None:
        self._resizes = resizes
        self._store = get_conditional_store(resizes[0].array.store_path)
        markers = {
            array.path: ShapeMarker(shape, is_appending=True, is_distributed=True) for array, shape, _ in resizes
        }
        self.state = AppendMarkers(markers, generations={}, initial_epoch=0)

    async def store_markers(self) -> None:
        """Store the shape markers, and complete `state`."""
        paths = [resize.array.path for resize in self._resizes]
        keys = [*map(format_generation_key, paths)]

        async def apply_change(transaction: Transaction) -> Sequence[int | None]:
            for resize in self._resizes:
                await _prepare_resize(transaction, resize.array, checks_shape=True)
            epochs = await asyncio.to_thread(self._store._read_epochs, keys)
            transaction.conditions.update(zip(keys, epochs, strict=True))
            transaction.updates |= {key: memoryview(b"") for key in keys if transaction.conditions[key] is None}
            for path, marker in self.state.markers.items():
                transaction.updates |= marker.build_update(path)
            return epochs

        epochs, commit_epoch = await _update_node(self._resizes[0].array, apply_change)
        generations = {path: epoch or commit_epoch for path, epoch in zip(paths, epochs, strict=True)}
        self.state = AppendMarkers(self.state.markers, generations, commit_epoch)

    async def commit_shapes(self, check_members: Callable[[], Awaitable[None]]) -> None:
        """Make the values visible unless `check_members` raises. Raise `StaleHandleError` after a fence."""

        async def apply_change(transaction: Transaction) -> None:
            keys = [format_generation_key(resize.array.path) for resize in self._resizes]
            epochs = await asyncio.to_thread(self._store._read_epochs, keys)
            transaction.conditions.update(zip(keys, epochs, strict=True))
            for (array, shape, _), epoch in zip(self._resizes, epochs, strict=True):
                check_generation(array, epoch, self.state.generations[array.path])
                await asyncio.to_thread(self.state.renew_markers, self._store)
                stored = await _reload_metadata(transaction, array, checks_shape=True)
                await stored._save_metadata(stored.metadata.update_shape(shape))
            transaction.updates |= dict.fromkeys(map(format_shape_marker_key, self.state.markers))
            await check_members()

        await _update_node(self._resizes[0].array, apply_change)

    async def abort_writes(self) -> None:
        """Refuse further writes and clear the values, unless the append has been committed or fenced."""
        store_fences = functools.partial(self.state.replace_markers, self._store, ShapeMarker.build_fence)
        if (epoch := await retry_conflicts(lambda: asyncio.to_thread(store_fences))) is not None:
            for resize in self._resizes:
                await _update_node(resize.array, functools.partial(_clear_fenced_values, resize, epoch))


async def _clear_fenced_values(resize: Resize, fence_epoch: int, transaction: Transaction) -> None:
    """Skip an array whose marker has changed, because `_prepare_resize` would wait for another writer's append."""
    (epoch,) = await asyncio.to_thread(transaction.store._read_epochs, [format_shape_marker_key(resize.array.path)])
    if epoch == fence_epoch:
        await _prepare_resize(transaction, resize.array)
