"""Connects the read and the write with which Zarr updates part of a chunk or shard.

Zarr creates a `StorePath` for each chunk of each operation, and both reads and writes through it. The `Store` interface
has no argument that connects the two calls, so this module wraps Zarr's methods. The wrappers change nothing for other
stores. See journal/zarr-conditional-writes.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import weakref
from abc import abstractmethod
from collections.abc import Hashable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeAlias, cast

from zarr.abc.store import Store
from zarr.core.codec_pipeline import BatchedCodecPipeline
from zarr.storage import StorePath, WrapperStore

from epochstore._zarr_calls import set_context
from epochstore._zarr_hooks import Method, wrap_method

# By key, the epoch of its last write, or `None` if it must not exist.
Conditions: TypeAlias = dict[str, int | None]
# By key, its new value, or `None` for a deletion.
Updates: TypeAlias = dict[str, memoryview | None]

_QUEUE_TIMEOUT_SECONDS = 3.0
_CONDITION_ATTRIBUTE = "_epochstore_condition"
_COMPLETION_ATTRIBUTE = "_epochstore_complete_update"

_calling_path: ContextVar[StorePath | None] = ContextVar("calling_path", default=None)
# Whether a read begins an update. Only the ordering depends on this, not the condition.
_is_writing_chunks = ContextVar("is_writing_chunks", default=False)
# By store and key, the completion of this process's most recent update.
_last_updates: weakref.WeakValueDictionary[Hashable, Future[None]] = weakref.WeakValueDictionary()
os.register_at_fork(after_in_child=_last_updates.clear)


class Blob(NamedTuple):
    """The result of a read of one key."""

    epoch: int
    byte_count: int
    data: bytes
    """The requested range."""
    probed_epochs: Sequence[int | None] = ()
    """The epoch of the last write of each probed key, at the time of the read."""


class ConditionalStore(Store):
    """A store to which the wrappers apply."""

    @abstractmethod
    def _read_blob(self, key: str, start: int, stop: int | None, probed_keys: Sequence[str] = ()) -> Blob | None:
        """Return the bytes `[start:stop]` of `key`, and look up `probed_keys` in the same request."""

    @abstractmethod
    def _read_epochs(self, keys: Sequence[str]) -> Sequence[int | None]:
        """Return the epoch of each key's last write."""

    @abstractmethod
    def _read_latest_epoch(self) -> int:
        """Return an epoch that includes every acknowledged write."""

    @abstractmethod
    def _commit_blobs(self, conditions: Conditions, updates: Updates, retries_conflicts: bool = True) -> int:
        """Apply `updates` atomically if `conditions` hold, and return the epoch.

        Without `retries_conflicts`, a concurrent write to one of the keys may also raise `ConditionFailedError`.
        """

    @abstractmethod
    def _update_blob(self, key: str, data: memoryview | None, condition: Condition | None) -> None:
        """Set `key` to `data`, or delete it for `None`, as part of the current transaction or assignment."""

    @abstractmethod
    def _finish_deletions(self, path: str) -> None:
        """Prepare a write in the directory `path`: remove each deletion marker that encloses it, or raise."""

    @abstractmethod
    def _free_deleted_keys(self, path: str | None) -> None:
        """Free the space of the deleted directory `path` or, for `None`, that of all abandoned deletions."""

    def _find_shape_flag_key(self, path: str) -> str | None:
        """Return the key that exists with the shape marker of `path` and is part of a file copy, if there is one."""
        return None


class Condition(NamedTuple):
    """What a write requires of its key."""

    expected_epoch: int | None
    """The epoch of the key's last write, or `None` if the key must not exist."""


def is_conditional(target: object) -> bool:
    """Return whether `target` is a `ConditionalStore`, a wrapper of one, or a path in either."""
    return isinstance(_unwrap_store(target), ConditionalStore)


def get_conditional_store(target: object) -> ConditionalStore:
    """Return the innermost store of a `target` for which `is_conditional` holds."""
    return cast(ConditionalStore, _unwrap_store(target))


def _unwrap_store(target: object) -> object:
    store = target.store if isinstance(target, StorePath) else target
    while isinstance(store, WrapperStore):
        store = store._store
    return store


def find_calling_path(key: str) -> StorePath | None:
    """Return the `StorePath` through which Zarr accesses `key` in the current call."""
    path = _calling_path.get()
    return path if path is not None and path.path == key else None


def is_direct_access(store: ConditionalStore, key: str) -> bool:
    """Return whether Zarr accesses `key` in the current call without a wrapper around `store`."""
    path = find_calling_path(key)
    return path is not None and path.store is store


async def wait_for_earlier_updates(store_id: Hashable, path: StorePath) -> None:
    """If the current read begins an update, order it after this process's others, so that they do not conflict."""
    if not _is_writing_chunks.get():
        return
    earlier, completion = _last_updates.get((store_id, path.path)), Future[None]()
    _last_updates[store_id, path.path] = completion
    # An update that fails before its write completes when its path is collected.
    vars(path)[_COMPLETION_ATTRIBUTE] = weakref.finalize(path, completion.set_result, None)
    if earlier is not None:
        await asyncio.wait([asyncio.wrap_future(earlier)], timeout=_QUEUE_TIMEOUT_SECONDS)


def record_read(path: StorePath, write_epoch: int | None) -> None:
    """Make the next write through `path` conditional on the version that was read."""
    vars(path)[_CONDITION_ATTRIBUTE] = Condition(write_epoch)


@contextlib.contextmanager
def finish_update(key: str, exit_stack: contextlib.ExitStack | None) -> Iterator[Condition | None]:
    """Enclose a write. Yield its condition, if the calling operation has read `key`.

    The next update of `key` may begin after the block, or, for a buffered write, when `exit_stack` is closed.
    """
    path = find_calling_path(key)
    attributes = {} if path is None else vars(path)
    with contextlib.ExitStack() as block_stack:
        if complete_update := attributes.pop(_COMPLETION_ATTRIBUTE, None):
            (exit_stack or block_stack).callback(complete_update)
        yield attributes.pop(_CONDITION_ATTRIBUTE, None)


async def _access_path(original: Method, path: StorePath, *arguments: Any, **options: Any) -> Any:
    with set_context(_calling_path, path):
        return await original(path, *arguments, **options)


def _access_path_sync(original: Method, path: StorePath, *arguments: Any, **options: Any) -> Any:
    with set_context(_calling_path, path):
        return original(path, *arguments, **options)


async def _write_chunks(
    original: Method, pipeline: object, batch_info: Iterable[tuple[Any, ...]], *arguments: Any, **options: Any
) -> None:
    chunks = []
    for path, spec, selection, value_selection, is_complete in batch_info:
        # Zarr replaces a chunk at the edge of its handle's shape, although another writer may have appended to it.
        is_edge = is_complete and is_conditional(path) and not _covers_chunk(selection, spec.shape)
        chunks.append((path, spec, selection, value_selection, is_complete and not is_edge))
    with set_context(_is_writing_chunks, True):
        await original(pipeline, chunks, *arguments, **options)


def _covers_chunk(selection: tuple[Any, ...], chunk_shape: tuple[int, ...]) -> bool:
    return all(
        (len(range(length)[index]) if isinstance(index, slice) else 1) == length
        for index, length in zip(selection, chunk_shape, strict=True)
    )


for _name in ("get", "set", "delete"):
    wrap_method(StorePath, _name, _access_path)
    if hasattr(StorePath, f"{_name}_sync"):
        wrap_method(StorePath, f"{_name}_sync", _access_path_sync)
wrap_method(BatchedCodecPipeline, "write", _write_chunks)
