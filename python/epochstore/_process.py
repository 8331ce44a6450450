"""The state that belongs to one process: its connections, its native objects and the work that its exit waits for.

A handle consists of picklable fields and a native object. After unpickling or `fork` the fields remain, and the first
use attaches a new native object to the process's own connection.
"""

from __future__ import annotations

import atexit
import multiprocessing.util
import os
import threading
import time
import weakref
from abc import ABC, abstractmethod
from datetime import timedelta
from typing import Any, Generic, Self, TypeVar

from epochstore import _native

NativeT = TypeVar("NativeT")

# Upper bounds of the waits at exit. A reader's snapshot that is not deleted in time expires.
_COMMIT_TIMEOUT_SECONDS = 600.0
_RELEASE_TIMEOUT_SECONDS = 3.0


class ProcessState:
    """A forked child replaces this object, so it inherits neither a held lock nor its parent's duties."""

    def __init__(self) -> None:
        self.attach_lock = threading.RLock()
        # Reentrant, because a signal handler may connect while it interrupts another `connect`.
        self._connect_lock = threading.RLock()
        self._connections: dict[tuple[str, timedelta | None], tuple[object, _native.Pool]] = {}
        self._open_readers: set[_native.Reader] = set()
        self._task_timeouts: dict[_native.Task, float] = {}
        self._has_exit_handler = False

    def get_connection(self, path: str, timeout: timedelta | None) -> _native.Pool:
        """Return the shared connection for a pool file. A file that was replaced gets a new one."""
        try:
            status = os.stat(path)
            file_version = (status.st_ino, status.st_mtime_ns)
        except OSError:
            file_version = None
        with self._connect_lock:
            entry = self._connections.get((path, timeout))
            if entry is None or entry[0] != file_version:
                entry = self._connections[path, timeout] = (file_version, _native.Pool(path, timeout))
            return entry[1]

    def track_reader(self, owner: object, reader: _native.Reader) -> None:
        """Release `reader` when `owner` is collected, or at exit."""
        self._register_exit_handler()
        self._open_readers.add(reader)
        weakref.finalize(owner, self.release_reader, reader).atexit = False

    def release_reader(self, reader: _native.Reader) -> _native.Task | None:
        """Start deleting the snapshot of `reader`, if this process opened it and has not released it."""
        if self is not _state or reader not in self._open_readers:
            return None
        self._open_readers.discard(reader)
        return self.track_task(reader.start_close(), _RELEASE_TIMEOUT_SECONDS)

    def track_task(self, task: _native.Task, timeout_seconds: float = _COMMIT_TIMEOUT_SECONDS) -> _native.Task:
        """Make the exit wait up to `timeout_seconds` for `task`."""
        self._register_exit_handler()
        for finished in [earlier for earlier in self._task_timeouts.copy() if earlier.is_done()]:
            self._task_timeouts.pop(finished, None)
        self._task_timeouts[task] = timeout_seconds
        return task

    def _register_exit_handler(self) -> None:
        if not self._has_exit_handler:
            self._has_exit_handler = True
            atexit.register(self._finish_tasks)
            # A multiprocessing worker exits without running atexit's handlers.
            multiprocessing.util.Finalize(None, self._finish_tasks, exitpriority=0)

    def _finish_tasks(self) -> None:
        if self is not _state:
            return
        for reader in self._open_readers.copy():
            self.release_reader(reader)
        start_time = time.monotonic()
        task_timeouts, self._task_timeouts = self._task_timeouts, {}
        for task, timeout_seconds in task_timeouts.items():
            task.wait(timedelta(seconds=max(0.0, start_time + timeout_seconds - time.monotonic())))


_state = ProcessState()


def get_process_state() -> ProcessState:
    """Return the state of the calling process."""
    return _state


def _reset_process_state() -> None:
    global _state
    _state = ProcessState()


os.register_at_fork(after_in_child=_reset_process_state)


class Handle(ABC, Generic[NativeT]):
    """An object that can be pickled, or inherited through `fork`, and then attaches on its first use."""

    _attachment: tuple[ProcessState, NativeT] | None = None

    @abstractmethod
    def _attach_native(self) -> NativeT:
        """Create the native object from the picklable fields."""

    def _set_native(self, native: NativeT) -> None:
        self._attachment = (_state, native)

    def _find_native(self) -> NativeT | None:
        attachment = self._attachment
        return attachment[1] if attachment is not None and attachment[0] is _state else None

    def _get_native(self) -> NativeT:
        while (native := self._find_native()) is None:
            attached = self._attach_native()
            # Threads that race here must end up with the same object, since a writer's object holds its queue.
            with _state.attach_lock:
                if self._find_native() is None:
                    self._set_native(attached)
        return native

    def __deepcopy__(self, memo: object) -> Self:
        # A real copy would not keep a reader's checkpoint from retention.
        return self

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_attachment"}
