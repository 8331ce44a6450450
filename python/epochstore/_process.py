"""The state that belongs to one process: its connections, its native objects and the work that its exit waits for.

A handle consists of picklable fields and a native object. After unpickling or `fork` the fields remain, and the first
use attaches a new native object to the process's own connection.
"""

from __future__ import annotations

import atexit
import contextlib
import copy
import multiprocessing.util
import os
import sys
import threading
import time
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from datetime import timedelta
from typing import Any, Generic, NamedTuple, Self, TypeVar

from epochstore import _native
from epochstore.errors import Error, NotFoundError, UnavailableError

NativeT = TypeVar("NativeT")
_exit_process = os._exit

# Upper bound of the wait for commits at exit.
_COMMIT_TIMEOUT_SECONDS = 600.0
# The exit waits until a cleanup is this old. A reader's snapshot then expires, and the run's next job ends an abort.
_CLEANUP_TIMEOUT_SECONDS = 3.0
# Upper bound of the waits while Ctrl-C or `sys.exit` unwinds the stack.
_INTERRUPT_TIMEOUT_SECONDS = 1.0
# A process remembers the connections and handles of this many attempts, the latest that it has joined.
_ATTEMPT_CONNECTION_COUNT_MAX = 64
# Marks the exception of a copy that could not attach, for example to a damaged pool file. No argument is its cause.
_ATTACH_FAILURE_KEY = "_is_attach_failure"


class ConnectionOptions(NamedTuple):
    """The checked options of `connect`. `None` stands for the default."""

    timeout: timedelta | None
    put_buffer_bytes: int | None
    get_buffer_bytes: int | None


class ProcessState:
    """A forked child replaces this object, so it inherits neither a held lock nor its parent's duties."""

    def __init__(self) -> None:
        # Identifies this process in the writer count of an attempt.
        self.writer_id = int.from_bytes(os.urandom(8))
        self.attach_lock = threading.RLock()
        # Reentrant, because a signal handler may connect while it interrupts another `connect`.
        self._connect_locks: dict[tuple[str, ConnectionOptions], threading.RLock] = {}
        # The start time and the error of the last failed attempt.
        self._connect_failures: dict[tuple[str, ConnectionOptions], tuple[float, Error]] = {}
        self._connections: dict[tuple[str, ConnectionOptions], tuple[object, _native.Pool]] = {}
        self._attempt_connections: dict[bytes, _native.Pool] = {}
        self._attempt_groups: dict[bytes, _native.HandleGroup] = {}
        self._report_threads: dict[bytes, threading.Thread] = {}
        self._open_readers: set[_native.Reader] = set()
        self._cleanup_deadlines: dict[_native.Task, float] = {}
        self._exit_finalizer: multiprocessing.util.Finalize[None] | None = None
        self.has_interrupted_commit = False

    def get_connection(self, path: str, options: ConnectionOptions) -> _native.Pool:
        """Return the shared connection for a pool file. A file that was replaced gets a new one."""
        try:
            status = os.stat(path)
            file_version = (status.st_ino, status.st_mtime_ns)
        except OSError:
            file_version = None
        key, call_time = (path, options), time.monotonic()
        with self._connect_locks.setdefault(key, threading.RLock()):
            entry = self._connections.get(key)
            if entry is None or entry[0] != file_version:
                # A failed attempt takes the timeout, so the threads that have waited for all of it share its error.
                failure, attempt_time = self._connect_failures.get(key), time.monotonic()
                if failure is not None and failure[0] > call_time:
                    raise copy.copy(failure[1])
                try:
                    entry = self._connections[key] = (file_version, _native.Pool(path, *options))
                except UnavailableError as error:
                    # The copy has no traceback, which would keep the caller's objects alive.
                    self._connect_failures[key] = (attempt_time, copy.copy(error))
                    raise
            return entry[1]

    def select_attempt_connection(self, handle: bytes, connection: _native.Pool) -> _native.Pool:
        """Return the first `connection` of the attempt `handle`. Servers refuse it if a restore has lost its writes."""
        return self._remember_first(self._attempt_connections, handle, connection)

    def select_attempt_group(self, handle: bytes, group: _native.HandleGroup) -> _native.HandleGroup:
        """Return the first `group` of the attempt `handle`, which joins this process's copies as one writer."""
        return self._remember_first(self._attempt_groups, handle, group)

    def _remember_first(self, natives: dict[bytes, NativeT], handle: bytes, native: NativeT) -> NativeT:
        with self.attach_lock:
            native = natives.setdefault(handle, native)
            if len(natives) > _ATTEMPT_CONNECTION_COUNT_MAX:
                del natives[next(iter(natives))]
            return native

    def track_reader(self, owner: object, reader: _native.Reader) -> None:
        """Release `reader` when `owner` is collected, or at exit."""
        self.register_exit_handler()
        self._open_readers.add(reader)
        weakref.finalize(owner, self.release_reader, reader).atexit = False

    def release_reader(self, reader: _native.Reader) -> _native.Task | None:
        """Start deleting the snapshot of `reader`, if this process opened it and has not released it."""
        if self is not _state or reader not in self._open_readers:
            return None
        self._open_readers.discard(reader)
        return self.track_cleanup(reader.start_close())

    def track_cleanup(self, task: _native.Task) -> _native.Task:
        """Make the exit wait briefly for `task`."""
        self.register_exit_handler()
        for finished in [earlier for earlier in self._cleanup_deadlines.copy() if earlier.is_done()]:
            self._cleanup_deadlines.pop(finished, None)
        self._cleanup_deadlines[task] = time.monotonic() + _CLEANUP_TIMEOUT_SECONDS
        return task

    def start_failure_report(self, handle: bytes, store_report: Callable[[], None]) -> None:
        """Call `store_report` in a thread, unless the attempt `handle` has one. The exit waits briefly for it."""

        def run_report() -> None:
            try:
                store_report()
            finally:
                self._report_threads.pop(handle, None)

        self.register_exit_handler()
        thread = threading.Thread(target=run_report, daemon=True)
        if self._report_threads.setdefault(handle, thread) is thread:
            # The caller's error must not be replaced if the process cannot start a thread.
            with contextlib.suppress(RuntimeError):
                thread.start()

    def register_exit_handler(self) -> None:
        """Make the exit release readers, and wait for commits and cleanups."""
        if self._exit_finalizer is None:
            atexit.register(self._finish_tasks)
        # A multiprocessing worker exits without running atexit's handlers, and clears the finalizers when it starts.
        if self._exit_finalizer is None or not self._exit_finalizer.still_active():
            self._exit_finalizer = multiprocessing.util.Finalize(None, self._finish_tasks, exitpriority=0)

    def finish_commits(self) -> None:
        """Wait for the background commits, and print the failures that no call has raised. They fail the exit."""
        is_interrupted = self.has_interrupted_commit and isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
        timeout_seconds = _CLEANUP_TIMEOUT_SECONDS if is_interrupted else _COMMIT_TIMEOUT_SECONDS
        if not _native.finish_commits(timedelta(seconds=timeout_seconds)):
            fail_exit()

    def _finish_tasks(self) -> None:
        if self is not _state:
            return
        for reader in self._open_readers.copy():
            self.release_reader(reader)
        deadlines, self._cleanup_deadlines = self._cleanup_deadlines, {}
        report_deadline = time.monotonic() + _CLEANUP_TIMEOUT_SECONDS
        self.finish_commits()
        for task, deadline in deadlines.items():
            _wait_until_deadline(task, deadline)
        for thread in filter(threading.Thread.is_alive, self._report_threads.copy().values()):
            thread.join(max(0.0, report_deadline - time.monotonic()))
        # Both exit handlers can run in one process.
        self._report_threads.clear()


def fail_exit() -> None:
    """Make an exit with the status 0 have the status 1."""
    _native.fail_exit()
    # A forked multiprocessing worker passes its status to `os._exit`.
    os._exit = lambda status: _exit_process(status or 1)


def wait_for_cleanup(task: _native.Task) -> None:
    """Wait for `task` and raise its error. All cleanups that one Ctrl-C or `sys.exit` causes share a short timeout."""
    deadline = _find_interrupt_deadline()
    if deadline is None or _wait_until_deadline(task, deadline):
        task.get_result()


def run_cleanup(cleanup: Callable[[], None]) -> None:
    """Call `cleanup`, with the timeout of `wait_for_cleanup`. After the timeout it continues in the background."""
    if (deadline := _find_interrupt_deadline()) is None:
        cleanup()
        return
    thread = threading.Thread(target=cleanup, daemon=True)
    thread.start()
    thread.join(max(0.0, deadline - time.monotonic()))


def _find_interrupt_deadline() -> float | None:
    exception = sys.exception()
    if exception is None or isinstance(exception, Exception):
        return None
    return float(vars(exception).setdefault("_epochstore_deadline", time.monotonic() + _INTERRUPT_TIMEOUT_SECONDS))


def _wait_until_deadline(task: _native.Task, deadline: float) -> bool:
    return task.wait(timedelta(seconds=max(0.0, deadline - time.monotonic())))


_state = ProcessState()


def get_process_state() -> ProcessState:
    """Return the state of the calling process."""
    return _state


def _reset_process_state() -> None:
    global _state
    _state = ProcessState()


os.register_at_fork(after_in_child=_reset_process_state)


def is_refused_argument(error: BaseException) -> bool:
    """Return whether a call that raised `error` was wrong, and changed nothing. NumPy raises built-in classes."""
    is_argument_class = isinstance(error, (ValueError, TypeError, IndexError, OverflowError, NotFoundError))
    return is_argument_class and _ATTACH_FAILURE_KEY not in vars(error)


@contextlib.contextmanager
def report_deleted_container(description: object) -> Iterator[None]:
    """Raise a plain `Error` for a `NotFoundError`, which callers would take for a missing key."""
    try:
        yield
    except NotFoundError as error:
        raise Error(f"{description} is no longer accessible: {error}") from error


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
            try:
                attached = self._attach_native()
            except NotFoundError as error:
                # A mapping would take this `KeyError` for the absence of the item that it looks up.
                raise Error(f"cannot attach a copied {type(self).__name__} in this process: {error}") from error
            except Exception as error:
                vars(error)[_ATTACH_FAILURE_KEY] = True
                raise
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
