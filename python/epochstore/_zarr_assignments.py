"""Commits the small chunks of one assignment together. See journal/zarr-assignment-batches.md."""

from __future__ import annotations

import asyncio
import contextlib
from contextvars import ContextVar

import zarr
from zarr.core.common import concurrent_map

from epochstore._zarr_transactions import CommitSize
from epochstore._zarr_updates import Condition, ConditionalStore, Conditions, Updates
from epochstore.errors import ConditionFailedError

# The commit of a larger chunk costs little beside its bytes.
BATCHED_CHUNK_BYTES_MAX = 256 << 10
_BATCH_BYTES_MAX = 16 << 20


class _Batch:
    def __init__(self) -> None:
        self.updates: Updates = {}
        self.conditions: dict[str, Condition] = {}
        self.size = CommitSize(_BATCH_BYTES_MAX)
        self.commit_task: asyncio.Task[None] | None = None


class Assignment:
    """One attempt of an assignment. Its methods run in one event loop, with `current_assignment` set."""

    def __init__(self, store: ConditionalStore, conditions: Conditions) -> None:
        self.store = store
        # What each chunk write requires.
        self.conditions = conditions
        self._batch = _Batch()
        self._commit_lock = asyncio.Lock()

    async def add_update(self, key: str, value: memoryview | None, condition: Condition | None) -> None:
        """Buffer a write, or a deletion for `None`.

        With `condition`, wait for its commit: a delay would invite conflicts, and stall other updates of the chunk.
        """
        self._batch.updates[key] = value
        self._batch.size.add_update(key, 0 if value is None else value.nbytes)
        if condition is not None:
            self._batch.conditions[key] = condition
        if condition is not None or self._batch.size.is_full():
            await self.commit_updates()

    async def commit_updates(self) -> None:
        """Commit the buffered updates, together with those that arrive during the previous commit."""
        batch = self._batch
        async with self._commit_lock:
            if batch.commit_task is None:
                self._batch, batch.commit_task = _Batch(), asyncio.create_task(self._commit_batch(batch))
            await batch.commit_task

    async def _commit_batch(self, batch: _Batch) -> None:
        """After a conflict each chunk has its own commit, so that another writer cannot starve the batch."""

        async def commit_update(key: str) -> None:
            await asyncio.to_thread(self.store._update_blob, key, batch.updates[key], batch.conditions.get(key))

        if len(batch.updates) > 1:
            conditions = self.conditions | {key: item.expected_epoch for key, item in batch.conditions.items()}
            with contextlib.suppress(ConditionFailedError):
                await asyncio.to_thread(self.store._commit_blobs, conditions, batch.updates, False)
                return
        await concurrent_map([(key,) for key in batch.updates], commit_update, zarr.config.get("async.concurrency"))


current_assignment: ContextVar[Assignment | None] = ContextVar("current_assignment", default=None)
