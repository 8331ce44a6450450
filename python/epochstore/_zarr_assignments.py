"""Commits the small chunks of one assignment together. See journal/zarr-assignment-batches.md."""

from __future__ import annotations

import asyncio
from contextvars import ContextVar

import zarr
from zarr.core.common import concurrent_map

from epochstore._zarr_transactions import CommitSize
from epochstore._zarr_updates import ConditionalStore, Conditions, Updates
from epochstore.errors import ConditionFailedError

# The commit of a larger chunk costs little beside its bytes.
BATCHED_CHUNK_BYTES_MAX = 256 << 10
_BATCH_BYTES_MAX = 16 << 20


class Assignment:
    """One attempt of an assignment. Its methods run in one event loop."""

    def __init__(self, store: ConditionalStore, conditions: Conditions) -> None:
        self.store = store
        # What each chunk write requires.
        self.conditions = conditions
        self._updates: Updates = {}
        self._size = CommitSize(_BATCH_BYTES_MAX)

    async def add_update(self, key: str, value: memoryview | None) -> None:
        """Buffer the replacement or, for `None`, the deletion of a whole chunk that the assignment has not read."""
        self._updates[key] = value
        self._size.add_update(key, 0 if value is None else value.nbytes)
        if self._size.is_full():
            await self.commit_updates()

    async def commit_updates(self) -> None:
        """Commit the buffered updates. After a conflict each has its own commit, so that no other writer starves it."""

        async def commit_update(key: str) -> None:
            await asyncio.to_thread(self.store._commit_blobs, self.conditions, {key: updates[key]})

        updates, self._updates, self._size = self._updates, {}, CommitSize(_BATCH_BYTES_MAX)
        if len(updates) > 1:
            try:
                await asyncio.to_thread(self.store._commit_blobs, self.conditions, updates, False)
                return
            except ConditionFailedError:
                pass
        await concurrent_map([(key,) for key in updates], commit_update, zarr.config.get("async.concurrency"))


current_assignment: ContextVar[Assignment | None] = ContextVar("current_assignment", default=None)
