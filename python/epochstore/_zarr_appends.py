"""An append whose values any number of processes write outside the arrays' shapes, before one commit of the shapes.

Its shape markers make other changes of the shapes wait, and make the next one clear the values after a failure. Each of
its writes requires the version of the array's generation key, which fencing a marker removes.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import threading
from collections.abc import Sequence

from epochstore._zarr_metadata import (
    Resize,
    ShapeCommit,
    _prepare_resize,
    _reload_metadata,
    _update_node,
    check_generation,
)
from epochstore._zarr_shapes import ShapeMarker, copy_with_shape
from epochstore._zarr_transactions import Transaction, format_generation_key, format_shape_marker_key
from epochstore._zarr_updates import Updates, get_conditional_store
from epochstore.errors import ConditionFailedError, Error

_RENEWAL_INTERVAL_SECONDS = 1.0


class DistributedAppend:
    """Call `store_markers`, write with `append_generation` set, and call `commit_shapes` or `abort_writes`."""

    def __init__(self, resizes: Sequence[Resize]) -> None:
        # By the array's path, the epoch of its generation key.
        self.generations: dict[str, int] = {}
        self._resizes = resizes
        self._store = get_conditional_store(resizes[0].array.store_path)
        self._markers: Updates = {}
        self._commit_markers: Updates = {}
        self._fences: Updates = {}
        for array, shape, _ in resizes:
            marker = ShapeMarker(shape, is_appending=True)
            self._markers |= marker._replace(is_distributed=True).build_update(array.path)
            self._commit_markers |= marker.build_update(array.path)
            self._fences |= marker.build_fence(array.path)
        self._marker_epoch = 0
        self._marker_lock = threading.Lock()
        self._stop_event = threading.Event()

    async def store_markers(self) -> None:
        """Store the shape markers, and renew them until `stop_renewal`."""
        paths = [resize.array.path for resize in self._resizes]
        keys = [*map(format_generation_key, paths)]

        async def apply_change(transaction: Transaction) -> Sequence[int | None]:
            for resize in self._resizes:
                await _prepare_resize(transaction, resize.array, checks_shape=True)
            epochs = await asyncio.to_thread(self._store._read_epochs, keys)
            transaction.conditions.update(zip(keys, epochs, strict=True))
            transaction.updates |= {key: memoryview(b"") for key in keys if transaction.conditions[key] is None}
            transaction.updates |= self._markers
            return epochs

        epochs, self._marker_epoch = await _update_node(self._resizes[0].array, apply_change)
        self.generations = {path: epoch or self._marker_epoch for path, epoch in zip(paths, epochs, strict=True)}
        threading.Thread(target=self._renew_markers, daemon=True).start()

    def stop_renewal(self) -> None:
        """Let other writers fence the markers that remain."""
        self._stop_event.set()

    async def commit_shapes(self, commit: ShapeCommit) -> None:
        """Make the values visible with `commit`. Raise `StaleHandleError` after a fence."""
        # Attribute changes must wait from now on, because the commit requires the versions of all documents.
        self._markers = self._commit_markers
        # `check_generation` reports a fence.
        with contextlib.suppress(ConditionFailedError):
            await asyncio.to_thread(self._replace_markers, self._markers)

        async def apply_change(transaction: Transaction) -> None:
            keys = [format_generation_key(resize.array.path) for resize in self._resizes]
            epochs = await asyncio.to_thread(self._store._read_epochs, keys)
            transaction.conditions.update(zip(keys, epochs, strict=True))
            arrays = []
            for (array, shape, _), epoch in zip(self._resizes, epochs, strict=True):
                check_generation(array, epoch, self.generations[array.path])
                resized = copy_with_shape(await _reload_metadata(transaction, array, checks_shape=True), shape)
                await resized._save_metadata(resized.metadata)
                arrays.append(resized)
            transaction.updates |= dict.fromkeys(self._markers)
            await commit(transaction, arrays)

        await _update_node(self._resizes[0].array, apply_change)

    async def abort_writes(self) -> None:
        """Refuse further writes and clear the values. Raise `ConditionFailedError` if a marker has changed."""
        await asyncio.to_thread(self._replace_markers, self._fences)
        for resize in self._resizes:
            await _update_node(resize.array, functools.partial(_clear_fenced_values, resize, self._marker_epoch))

    def _renew_markers(self) -> None:
        while not self._stop_event.wait(_RENEWAL_INTERVAL_SECONDS):
            try:
                self._replace_markers(self._markers)
            except ConditionFailedError:
                return
            except (Error, OSError):
                # A missed renewal only lets another writer fence the append, which `commit_shapes` reports.
                continue

    def _replace_markers(self, updates: Updates) -> None:
        with self._marker_lock:
            # A renewal must not follow the fences.
            if updates is self._fences or not self._stop_event.is_set():
                conditions = dict.fromkeys(self._markers, self._marker_epoch)
                self._marker_epoch = self._store._commit_blobs({**conditions}, updates)


async def _clear_fenced_values(resize: Resize, fence_epoch: int, transaction: Transaction) -> None:
    """Skip an array whose marker has changed, because `_prepare_resize` would wait for another writer's append."""
    (epoch,) = await asyncio.to_thread(transaction.store._read_epochs, [format_shape_marker_key(resize.array.path)])
    if epoch == fence_epoch:
        await _prepare_resize(transaction, resize.array)
