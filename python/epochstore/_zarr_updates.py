"""Connects the read and the write with which Zarr updates part of a chunk or shard.

Zarr creates a `StorePath` for each chunk of each operation, and both reads and writes through it. The `Store` interface
has no argument that connects the two calls, and they run in different tasks, so only the stack identifies that object.
See journal/zarr-conditional-writes.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import inspect
import weakref
from collections.abc import Hashable, Iterator
from concurrent.futures import Future
from types import FrameType
from typing import NamedTuple

from zarr.storage import StorePath

# Upper bound of the stack frames between Zarr's codecs and this module. Each wrapping store adds one or two.
_CALL_DEPTH_MAX = 24
_STORE_PATH_CODE_IDS = {id(method.__code__) for method in vars(StorePath).values() if inspect.isfunction(method)}
# Zarr's functions that read a key in order to write it back. Only the ordering depends on these, not the condition.
_UPDATE_FUNCTION_NAMES = {"_read_key", "_encode_partial_single"}
_QUEUE_TIMEOUT_SECONDS = 3.0
_CONDITION_ATTRIBUTE = "_epochstore_condition"
_COMPLETION_ATTRIBUTE = "_epochstore_complete_update"

# By store and key, the completion of this process's most recent update.
_last_updates: weakref.WeakValueDictionary[Hashable, Future[None]] = weakref.WeakValueDictionary()


class Condition(NamedTuple):
    """What a write requires of its key."""

    expected_epoch: int | None
    """The epoch of the key's last write, or `None` if the key must not exist."""


def find_calling_path(key: str) -> StorePath | None:
    """Return the `StorePath` through which Zarr accesses `key` in the current call."""
    for frame in _iter_frames():
        if id(frame.f_code) in _STORE_PATH_CODE_IDS:
            path = frame.f_locals.get("self")
            return path if isinstance(path, StorePath) and path.path == key else None
    return None


async def wait_for_earlier_updates(store_id: Hashable, path: StorePath) -> None:
    """If the current read begins an update, order it after this process's others, so that they do not conflict."""
    if not any(frame.f_code.co_name in _UPDATE_FUNCTION_NAMES for frame in _iter_frames()):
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
def finish_update(key: str) -> Iterator[Condition | None]:
    """Enclose a write. Yield its condition, if the calling operation has read `key`."""
    path = find_calling_path(key)
    attributes = {} if path is None else vars(path)
    try:
        yield attributes.pop(_CONDITION_ATTRIBUTE, None)
    finally:
        if complete_update := attributes.pop(_COMPLETION_ATTRIBUTE, None):
            complete_update()


def _iter_frames() -> Iterator[FrameType]:
    frame = inspect.currentframe()
    for _ in range(_CALL_DEPTH_MAX):
        if frame is None or (frame := frame.f_back) is None:
            return
        yield frame
