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
        self.exit_stack = contextlib.ExitStack()
        self.commit_task: asyncio.Task[None] | None = None


class Assignment:
    """One attempt of an assignment. Its methods run in one event loop, with `current_assignment` set."""

    def __init__(self, store: ConditionalStore, conditions: Conditions) -> None:
        self.store = store
        # What each chunk write requires.
        self.conditions = conditions
        self._batch = _Batch()
        self._last_task: asyncio.Task[None] | None = None

    async def add_update(
        self, key: str, value: memoryview | None, condition: Condition | None, exit_stack: contextlib.ExitStack
    ) -> None:
        """Buffer a write, or a deletion for `None`.

        With `condition`, its commit starts next, because a delay would invite conflicts. The callbacks of `exit_stack`,
        which admit the chunk's next update, then run after that commit.
        """
        while (batch := self._batch).size.is_full():
            await self.commit_updates()
        batch.updates[key] = value
        batch.size.add_update(key, 0 if value is None else value.nbytes)
        if condition is not None:
            batch.conditions[key] = condition
            batch.exit_stack.push(exit_stack.pop_all())
            self._start_commit()

    async def commit_updates(self) -> None:
        """Wait until all updates so far are committed, or raise the first failure."""
        await self._start_commit()

    def _start_commit(self) -> asyncio.Task[None]:
        """The current batch accepts further updates until the previous one is committed."""

        async def commit_after(previous_task: asyncio.Task[None] | None) -> None:
            with batch.exit_stack:
                try:
                    if previous_task is not None:
                        await previous_task
                finally:
                    self._batch = _Batch()
                await self._commit_batch(batch)

        if (batch := self._batch).commit_task is None:
            batch.commit_task = self._last_task = asyncio.create_task(commit_after(self._last_task))
            # An assignment that has raised another exception does not await it.
            batch.commit_task.add_done_callback(lambda task: task.cancelled() or task.exception())
        return batch.commit_task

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
