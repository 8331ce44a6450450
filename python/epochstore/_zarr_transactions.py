"""Collects the writes of one Zarr operation, and commits them on the condition that what it has read is unchanged."""

from __future__ import annotations

import asyncio
import contextlib
import random
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Future
from contextvars import ContextVar
from typing import Any

from epochstore._zarr_calls import cancel_writes_on_error, set_context
from epochstore._zarr_updates import ConditionalStore, Conditions, Updates
from epochstore.errors import ConditionFailedError

# A Unicode noncharacter that sorts last. Listings omit the keys that start with it.
INTERNAL_PREFIX = "\U0010ffff"

# Every conflict means that another writer has succeeded, so this bounds only starvation.
_ATTEMPT_COUNT_MAX = 200
_BACKOFF_SECONDS_PER_ATTEMPT = 0.005
# A commit holds 16 MiB of metadata, which includes the keys and the values of up to `_INLINE_BYTES_MAX`.
_METADATA_BYTES_MAX = 2 << 20
_INLINE_BYTES_MAX = 2 << 10
_ENTRY_BYTES = 128
_PART_BYTES = 256 << 10
_BUFFER_BYTES_MAX = 128 << 20
# Other writers take a commit for the sign that the operation is alive.
_BUFFER_SECONDS_MAX = 1.0


class StaleHandleError(ConditionFailedError):
    """Repeating the call through the same handle cannot succeed."""


class CommitSize:
    """An upper estimate of the size of a commit."""

    def __init__(self, data_bytes_max: int | None = None) -> None:
        self._data_bytes_max = data_bytes_max or _BUFFER_BYTES_MAX
        self._metadata_bytes = self._data_bytes = 0

    def add_update(self, key: str, byte_count: int = 0) -> None:
        """Count the condition, the removal, the header and the parts of a value of `byte_count` bytes."""
        entry_count = 4 + byte_count // _PART_BYTES
        self._metadata_bytes += entry_count * (len(encode_key(key)) + _ENTRY_BYTES) + min(byte_count, _INLINE_BYTES_MAX)
        self._data_bytes += byte_count

    def is_full(self) -> bool:
        """Return whether further updates belong in another commit."""
        return self._metadata_bytes > _METADATA_BYTES_MAX or self._data_bytes > self._data_bytes_max


class Transaction:
    """One attempt of an operation."""

    def __init__(self, store: ConditionalStore) -> None:
        self.store = store
        # By key, the version that the attempt read first.
        self.conditions: Conditions = {}
        self.updates: Updates = {}
        # If set, reads are at this epoch, and only the written keys need to be unchanged.
        self.read_epoch: int | None = None
        self.commit_epoch = 0
        # If set, the updates are invisible to readers. They may then be committed early, together with this marker.
        self.marker: Updates | None = None
        # If set, an update under `marker` that has a condition is not buffered, which shortens its conflict window.
        self.flushes_conditional_updates = False
        # The epoch of the last shape marker that has timed out. The markers of one append share their epoch.
        self.expired_marker_epoch: int | None = None
        self.deleted_directories: list[str] = []
        self.exit_stack = contextlib.AsyncExitStack()
        # Closed by each commit, and at the end.
        self.commit_stack = self.exit_stack.enter_context(contextlib.ExitStack())
        self._lock = threading.RLock()
        self._size, self._commit_time = CommitSize(), time.monotonic()

    def add_update(self, key: str, value: memoryview | None) -> None:
        """Buffer a write, or a deletion for `None`."""
        with self._lock:
            self.updates[key] = value
            self._size.add_update(key, 0 if value is None else value.nbytes)
            is_due = self._size.is_full() or time.monotonic() > self._commit_time + _BUFFER_SECONDS_MAX
            is_due |= self.flushes_conditional_updates and key in self.conditions
            if is_due and self.marker is not None:
                self.commit_updates()

    def prepare_read(self, key: str) -> None:
        """Commit a buffered chunk `key`, so that the read sees it. Clearing updates a chunk once per axis."""
        with self._lock:
            if key in self.updates and self.marker is not None:
                self.commit_updates()

    def commit_updates(self) -> None:
        """Commit the buffered updates and `marker` atomically."""
        with self._lock:
            marker = self.marker or {}
            if not (updates := self.updates | marker):
                return
            conditions = self.conditions.copy()
            if self.read_epoch is not None:
                conditions = {key: epoch for key, epoch in conditions.items() if key in updates}
            self.commit_epoch = self.store._commit_blobs(conditions, updates)
            for key in self.updates:
                self.conditions.pop(key, None)
            self.conditions.update(dict.fromkeys(marker, self.commit_epoch))
            self.updates, self._size, self._commit_time = {}, CommitSize(), time.monotonic()
            self.commit_stack.close()


_current_transaction: ContextVar[Transaction | None] = ContextVar("current_transaction", default=None)


def find_transaction(store: ConditionalStore) -> Transaction | None:
    """Return the transaction in which the caller accesses `store`."""
    transaction = _current_transaction.get()
    return transaction if transaction is not None and transaction.store == store else None


@contextlib.asynccontextmanager
async def finish_writes_on_error() -> AsyncIterator[None]:
    """Let an exception leave the block only when none of its tasks can write any more."""
    running_writes: list[Future[None]] = []
    try:
        with cancel_writes_on_error(running_writes):
            yield
    finally:
        if running_writes:
            await asyncio.wait([asyncio.wrap_future(write) for write in running_writes])


@contextlib.asynccontextmanager
async def open_transaction(store: ConditionalStore) -> AsyncIterator[Transaction]:
    """Buffer the block's writes to `store`, and commit them unless it raises."""
    transaction = Transaction(store)
    async with transaction.exit_stack, finish_writes_on_error():
        with set_context(_current_transaction, transaction):
            yield transaction
        if transaction.updates:
            await asyncio.to_thread(transaction.commit_updates)


async def retry_conflicts(run_attempt: Callable[[], Awaitable[Any]]) -> Any:
    """Repeat `run_attempt` while its conditions fail."""
    for attempt_count in range(1, _ATTEMPT_COUNT_MAX):
        try:
            return await run_attempt()
        except StaleHandleError:
            raise
        except ConditionFailedError:
            pass
        # The default generator belongs to the application, which may have seeded it.
        await asyncio.sleep(random.SystemRandom().uniform(0, attempt_count * _BACKOFF_SECONDS_PER_ATTEMPT))
    return await run_attempt()


def encode_key(key: str) -> bytes:
    """Reverse `decode_key`."""
    return key.encode(errors="surrogateescape")


def decode_key(key: bytes) -> str:
    """Decode UTF-8. The other bytes of a file name become surrogates."""
    return key.decode(errors="surrogateescape")


def format_generation_key(path: str) -> str:
    """Return the key whose version every assignment to an array requires.

    Shrinking or deleting the array removes the key, and so does fencing an append.
    For a group's key, see `_zarr_groups`.
    """
    return f"{INTERNAL_PREFIX}g{path}"


def format_shape_marker_key(path: str) -> str:
    """Return the key that exists while an array may have elements outside its shape."""
    return f"{INTERNAL_PREFIX}s{path}"


def format_deletion_marker_key(path: str) -> str:
    """Return the key that exists while a deleted directory may have keys."""
    return f"{INTERNAL_PREFIX}d{path}"
