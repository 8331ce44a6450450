"""The state of one call of Zarr, which `ZarrStore` and the fsspec file system share. It does not import Zarr.

Zarr starts a task per chunk, and abandons them when one fails or the caller is interrupted. Their writes would
overwrite later ones. It also reads a shard by several requests, which could see different versions.
"""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Iterator
from concurrent.futures import Future, wait
from contextvars import ContextVar
from typing import TypeVar

from epochstore.errors import FencedError, InvalidArgumentError

ValueT = TypeVar("ValueT")

# The character after `INTERNAL_PREFIX`, in the order of the markers that store these keys in a directory.
INTERNAL_KINDS = "gsd"
# At a URL, the value of a generation key that was put with the clearing of boundary chunks. Others are empty.
CLEARED_GENERATION = b"cleared"
# Exists with a directory's shape marker. It cannot be opened, and has no contents, which a quota would refuse.
SHAPE_FLAG_NAME = "unfinished-zarr-resize"
ARRAY_DOCUMENT_NAMES = ("zarr.json", ".zarray")
# After this time, calls on other paths also free the space of a deletion. Doing so is safe while the deleter is alive.
ABANDONED_DELETION_SECONDS = 60

# The versions that the requests of the current shard read have seen. `None` stands for a missing shard.
read_versions: ContextVar[set[int | None] | None] = ContextVar("read_versions", default=None)
# Whether the call is a method of `zarr.Array`, which returns elements within its shape and no key's value.
is_array_call = ContextVar("is_array_call", default=False)
# One event per enclosing call, which is set when that call raises.
_failure_events: ContextVar[tuple[threading.Event, ...]] = ContextVar("failure_events", default=())
_running_writes: dict[Future[None], tuple[threading.Event, ...]] = {}
os.register_at_fork(after_in_child=_running_writes.clear)


@contextlib.contextmanager
def set_context(variable: ContextVar[ValueT], value: ValueT) -> Iterator[None]:
    """Set `variable` for the block and the tasks that it starts."""
    token = variable.set(value)
    try:
        yield
    finally:
        variable.reset(token)


def build_legacy_deletion_error(path: str) -> InvalidArgumentError:
    """Return the error for a write below a marker whose garbage cannot be told from later writes."""
    return InvalidArgumentError(
        f"epochstore 0.5.0 or earlier did not finish the deletion of Zarr path {path!r}, so it may contain deleted "
        "chunks; save any arrays that were stored there since, and then repeat the deletion through Zarr"
    )


def record_version(version: int | None) -> None:
    """Add `version` to those of the current shard read, if there is one."""
    if (versions := read_versions.get()) is not None:
        versions.add(version)


@contextlib.contextmanager
def cancel_writes_on_error(running_writes: list[Future[None]]) -> Iterator[None]:
    """If the block raises, refuse the further writes of its tasks, and add those in flight to `running_writes`."""
    event = threading.Event()
    try:
        with set_context(_failure_events, (*_failure_events.get(), event)):
            yield
    except BaseException:
        event.set()
        running_writes += [write for write, events in _running_writes.copy().items() if event in events]
        raise


@contextlib.contextmanager
def guard_write() -> Iterator[None]:
    """Enclose a commit. Refuse it if its call has raised, and order it after the commits of such calls."""
    wait([write for write, events in _running_writes.copy().items() if _has_failed(events)])
    completion = Future[None]()
    try:
        # The registration precedes the check, so a failing call either refuses this write or finds it.
        _running_writes[completion] = _failure_events.get()
        if _has_failed(_failure_events.get()):
            raise FencedError("the Zarr call that started this write has raised an exception")
        yield
    finally:
        _running_writes.pop(completion, None)
        completion.set_result(None)


def _has_failed(events: tuple[threading.Event, ...]) -> bool:
    return any(event.is_set() for event in events)
