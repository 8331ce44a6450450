"""The file objects that the fsspec file system opens."""

from __future__ import annotations

import atexit
import contextlib
import errno
import functools
import io
import itertools
import multiprocessing.util
import os
import posixpath
import re
import sys
import threading
import time
import uuid
import weakref
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, TypeVar, cast

from fsspec.spec import AbstractBufferedFile

from epochstore import _native
from epochstore._arguments import check_integer
from epochstore._process import fail_exit
from epochstore._stream_trailers import TrailerTest, select_trailer_test
from epochstore._zarr_calls import guard_write
from epochstore.errors import Error, InvalidArgumentError, OutcomeUnknownError

if TYPE_CHECKING:
    from epochstore.files import FileSystem

# Appends are collected up to this size, because each costs a conditional commit.
_APPEND_BUFFER_BYTES = 1 << 20
_LINE_READ_BYTES = 4 << 10
_LINE_BUFFER_BYTES = 64 << 10
_LINE_BUFFER_LIFETIME_SECONDS = 0.1
_LINE_GROWTH_FACTOR = 4
# A larger read first asks for the size, so that it allocates no more than the file has.
_UNCHECKED_READ_BYTES_MAX = 64 << 20
_ZIP_MEMBER_SIGNATURE = b"PK\x03\x04"
STAGED_NAME_PATTERN = re.compile(rb"\.staged-[0-9a-f]{32}")

MethodT = TypeVar("MethodT", bound=Callable[..., Any])


def _serialize_calls(method: MethodT) -> MethodT:
    """Run a method that uses the position under the file's lock, because native calls release the GIL."""

    @functools.wraps(method)
    def call_method(file: File, *arguments: Any, **options: Any) -> Any:
        # A forked child may have inherited the lock in the locked state. It can neither read nor write.
        if file._process_id != os.getpid():
            return method(file, *arguments, **options)
        with file._position_lock:
            return method(file, *arguments, **options)

    return cast(MethodT, call_method)


def _choose_staged_path(path: str) -> str:
    """Return a new path in the shard of `path`, so that a later replacement contends in only one group."""
    directory, name = posixpath.split(path)
    while True:
        staged_name = f".staged-{uuid.uuid4().hex}"
        if _native.FileSystem.is_same_shard(os.fsencode(name), os.fsencode(staged_name)):
            return posixpath.join(directory, staged_name)


class File(io.RawIOBase):
    """An open binary file. Writes are queued; `flush` and `close` make them durable, and raise any earlier failure."""

    _native_file: _native.File | None = None
    _process_id: int | None = None
    _wrapper: weakref.ref[io.IOBase] | None = None
    _write_error: Exception | None = None
    # Whether a write has returned whose result no later call has reported.
    _has_unreported_writes = False
    # Whether a flush has raised a failure, and no write has returned since.
    _has_failed_flush = False
    _last_write_end = 0
    _has_written_bytes = False
    _trailer_test: TrailerTest | None = None

    def __init__(
        self, file_system: FileSystem, path: str, mode: str, position: int = 0, inode_number: int | None = None
    ) -> None:
        access = mode.replace("b", "", 1).replace("+", "", 1)
        if access not in ("r", "w", "x", "a"):
            raise InvalidArgumentError(f"mode={mode!r} is not r, w, x or a, with optional b and +")
        self.fs, self.path, self.mode = file_system, path, mode
        self._renamed_path = path
        self._position_lock = threading.RLock()
        self._process_id = os.getpid()
        self._pending_appends = bytearray()
        self._line_buffer, self._line_buffer_offset, self._line_buffer_deadline = b"", 0, 0.0
        flags = (self.writable(), access != "r", access == "x", access == "w")
        self._native_file = file_system._get_native().open_file(os.fsencode(path), flags)
        self._inode_number = self._native_file.get_inode_number()
        self._check_inode_number(inode_number)
        self._position = position
        if access == "a":
            with _ignore_removal():
                self._position = self.size
        if self.writable():
            _writable_files[id(self)] = self
            _exit_handler.register_finalizer()

    @property
    def size(self) -> int:
        """The current size in bytes."""
        self._send_appends()
        return self._get_native().get_size()

    def set_wrapper(self, wrapper: io.IOBase) -> None:
        """Record the outermost object that buffers writes to this file."""
        self._wrapper = weakref.ref(wrapper)

    def readable(self) -> bool:
        return "r" in self.mode or "+" in self.mode

    def writable(self) -> bool:
        return "r" not in self.mode or "+" in self.mode

    def seekable(self) -> bool:
        return True

    @_serialize_calls
    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if whence not in (os.SEEK_SET, os.SEEK_CUR, os.SEEK_END):
            raise InvalidArgumentError(f"whence={whence} is not SEEK_SET, SEEK_CUR or SEEK_END")
        self._send_appends()
        if whence != os.SEEK_SET:
            offset += self._position if whence == os.SEEK_CUR else self.size
        self._position = check_integer("position", offset)
        return self._position

    @_serialize_calls
    def readinto(self, buffer: Any) -> int:
        byte_count = self._begin_read().read_at(self._position, buffer)
        self._position += byte_count
        # A line must not be older than bytes that were read before it.
        self._line_buffer = b""
        return byte_count

    @_serialize_calls
    def read(self, size: int | None = -1, /) -> bytes:
        if size is not None and size > _UNCHECKED_READ_BYTES_MAX:
            size = min(size, max(0, self.size - self._position))
        return super().read(-1 if size is None else size) or b""

    @_serialize_calls
    def readall(self) -> bytes:
        byte_count = max(0, self.size - self._position) + 1
        # One read that reaches the end of the file returns the bytes and the size of one epoch.
        while len(data := self._read_range(self._position, byte_count)) == byte_count:
            byte_count *= 2
        self._position += len(data)
        self._line_buffer = b""
        return data

    @_serialize_calls
    def readline(self, size: int | None = -1, /) -> bytes:
        self._line_buffer = b""
        return self._read_buffered_line(size, _LINE_READ_BYTES)

    @_serialize_calls
    def readlines(self, hint: int = -1, /) -> list[bytes]:
        """A failed call keeps the position, because it discards the lines that it has read."""
        self._send_appends()
        position = self._position
        try:
            return super().readlines(hint)
        except BaseException:
            self._position = position
            raise

    def __iter__(self) -> Iterator[bytes]:
        """A loop reads ahead, and sees every write that was confirmed before it began."""
        self._begin_read()
        with self._position_lock:
            self._line_buffer = b""
        # Unlike a generator, a map resumes after StopIteration, so it yields lines that are appended later.
        return map(File._read_next_line, itertools.repeat(self))

    def _read_next_line(self) -> bytes:
        if line := self._read_buffered_line():
            return line
        raise StopIteration

    @_serialize_calls
    def _read_buffered_line(self, size: int | None = None, read_bytes: int = _LINE_BUFFER_BYTES) -> bytes:
        self._begin_read()
        length_max, position = sys.maxsize if size is None or size < 0 else size, self._position
        start, is_at_end = position - self._line_buffer_offset, False
        if start < 0 or time.monotonic() > self._line_buffer_deadline:
            self._line_buffer = b""
        while True:
            end = self._line_buffer.find(b"\n", start) + 1 or len(self._line_buffer)
            line = self._line_buffer[start : min(end, start + length_max)]
            if line.endswith(b"\n") or len(line) == length_max or is_at_end:
                self._position = position + len(line)
                return line
            # An incomplete line is read again from its start, so that all its bytes have one epoch.
            read_bytes = max(read_bytes, min(length_max, _LINE_GROWTH_FACTOR * len(line)))
            self._line_buffer, self._line_buffer_offset, start = self._read_range(position, read_bytes), position, 0
            self._line_buffer_deadline = time.monotonic() + _LINE_BUFFER_LIFETIME_SECONDS
            is_at_end = len(self._line_buffer) < read_bytes

    @_serialize_calls
    def write(self, data: Any) -> int:
        is_rewrite = self._position < self._last_write_end
        if not self._has_written_bytes:
            self._trailer_test = select_trailer_test(data)
        try:
            byte_count = self._queue_write(data)
        except Error as error:
            self._has_unreported_writes &= isinstance(error, InvalidArgumentError)
            raise
        self._has_unreported_writes, self._has_failed_flush, self._last_write_end = True, False, self._position
        self._has_written_bytes |= byte_count > 0
        if _exit_handler.exiting_process_id == self._process_id:
            # Other threads and exit handlers can write after the exit has flushed this file.
            with self._fail_exit_on_lost_write():
                self.flush()
        elif is_rewrite and isinstance(data, bytes) and data.startswith(_ZIP_MEMBER_SIGNATURE):
            # Closing a zip member rewrites its header, and relies on a seek to flush. HDF5 seeks too often for that.
            self.flush()
        elif self._trailer_test and isinstance(data, bytes) and self._trailer_test(data):
            self.flush()
        return byte_count

    def _queue_write(self, data: Any) -> int:
        native, self._line_buffer = self._get_native(), b""
        if "a" not in self.mode:
            # The position advances first, because a signal handler may write during the native call.
            offset = self._position
            self._position = end = offset + (data.nbytes if hasattr(data, "nbytes") else memoryview(data).nbytes)
            try:
                return native.write_at(offset, data)
            except BaseException:
                if self._position == end:
                    self._position = offset
                raise
        with memoryview(data) as view:
            self._check_write_error()
            if len(self._pending_appends) + view.nbytes > _APPEND_BUFFER_BYTES:
                self._send_appends()
            if view.nbytes > _APPEND_BUFFER_BYTES:
                self._position = native.append(view)
            else:
                self._pending_appends += view
            return view.nbytes

    @_serialize_calls
    def truncate(self, size: int | None = None) -> int:
        self._send_appends()
        size = self._position if size is None else check_integer("size", size)
        self._line_buffer = b""
        self._get_native().set_size(size)
        return size

    def flush(self) -> None:
        # The queued writes of an inherited file are the parent's. Another thread may close the file during this call.
        if (native := self._native_file) is not None and self._process_id == os.getpid():
            self._line_buffer, self._has_unreported_writes = b"", False
            try:
                self._send_appends(native)
                native.sync_writes()
            except (Error, OSError):
                self._has_failed_flush = True
                raise

    @_serialize_calls
    def close(self) -> None:
        try:
            with self._record_write_error():
                super().close()
        finally:
            self._native_file = None

    def __del__(self) -> None:
        # The inherited finalizer discards a failure. Python prints the exception of this one.
        with self._fail_exit_on_lost_write():
            self.close()

    @contextlib.contextmanager
    def _fail_exit_on_lost_write(self) -> Iterator[None]:
        """Run a flush whose exception the program cannot catch."""
        has_unreported_writes = self._has_unreported_writes
        try:
            yield
        except Error:
            if has_unreported_writes:
                fail_exit()
            raise

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        if self.writable():
            raise InvalidArgumentError(f"{self.path!r} is open for writing, so it cannot be pickled")
        return File, (self.fs, self.path, self.mode, self._position, self._inode_number)

    def _check_inode_number(self, expected: int | None) -> None:
        if expected not in (None, self._inode_number):
            raise OSError(errno.ESTALE, f"{self.path!r} was replaced after the original of this copy had opened it")

    def _begin_read(self) -> _native.File:
        if not self.readable():
            raise io.UnsupportedOperation(f"{self.path!r} is not open for reading")
        self._send_appends()
        return self._get_native()

    def _read_range(self, offset: int, byte_count: int) -> bytes:
        native, buffer = self._begin_read(), bytearray(byte_count)
        return bytes(memoryview(buffer)[: native.read_at(offset, buffer)])

    def _send_appends(self, native: _native.File | None = None) -> None:
        if "a" not in self.mode:
            return
        # This refuses a forked child, which may have inherited the lock in the locked state.
        native = native or self._get_native()
        with self._position_lock:
            self._check_write_error()
            if self._pending_appends:
                with self._record_write_error():
                    data, self._pending_appends = self._pending_appends, bytearray()
                    self._position = native.append(data)

    @contextlib.contextmanager
    def _record_write_error(self) -> Iterator[None]:
        """Keep the failure of a block that may lose writes which have returned, so that no later call hides it."""
        try:
            yield
        except BaseException as error:
            interruption = OutcomeUnknownError(f"a write to {self.path!r} was interrupted by {error!r}")
            self._write_error = error if isinstance(error, Error | OSError) else interruption
            raise

    def _check_write_error(self) -> None:
        if self._write_error is not None:
            raise self._write_error

    def _get_native(self) -> _native.File:
        if self._native_file is None:
            raise InvalidArgumentError(f"{self.path!r} is closed")
        if self._process_id != os.getpid():
            raise InvalidArgumentError(f"{self.path!r} was opened by process {self._process_id}; open it again")
        return self._native_file


_writable_files: weakref.WeakValueDictionary[int, File] = weakref.WeakValueDictionary()


def _list_writable_files() -> list[File]:
    files = [reference() for reference in _writable_files.valuerefs()]
    return [file for file in files if file is not None and not file.closed]


@contextlib.contextmanager
def _ignore_removal() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise


class _ExitHandler:
    """Python does not finalize every object at exit, such as those that a daemon thread references."""

    exiting_process_id: int | None = None
    _finalizer: multiprocessing.util.Finalize[None] | None = None

    def register_finalizer(self) -> None:
        """A multiprocessing worker runs no `atexit` handler, and clears the finalizers when it starts."""
        if multiprocessing.util.is_exiting():
            self.exiting_process_id = os.getpid()
        elif self._finalizer is None or not self._finalizer.still_active():
            self._finalizer = multiprocessing.util.Finalize(None, self.flush_files, exitpriority=0)

    def flush_files(self) -> None:
        """Sync the open files, and make later writes sync themselves."""
        if self._finalizer is not None:
            self._finalizer.cancel()
        self.exiting_process_id = os.getpid()
        with contextlib.ExitStack() as stack:
            for file in _list_writable_files():
                stack.callback(file._fail_exit_on_lost_write()(_ignore_removal()(file.flush)))


_exit_handler = _ExitHandler()
atexit.register(_exit_handler.flush_files)


def rename_path(file_system: FileSystem, source: str, target: str) -> None:
    """Rename after this process's queued writes. Each `fsspec.open` has its own file system object."""
    files = [file for file in _list_writable_files() if file.fs == file_system]
    moved_files = [file for file in files if f"{file._renamed_path}/".startswith(f"{source}/")]
    for file in files:
        is_failure_reported = file._has_failed_flush or file._write_error is not None
        has_unreported_writes = file._has_unreported_writes
        try:
            with _ignore_removal():
                file.flush()
        except BaseException as error:
            # A failure persists until the file is closed. Once reported, it only prevents renames of that file.
            if is_failure_reported and file not in moved_files and isinstance(error, Error | OSError):
                file._has_unreported_writes |= has_unreported_writes
                continue
            # The caller may take the exception for a failure of the rename alone.
            file._has_unreported_writes = True
            raise
    file_system._get_native().rename_path(os.fsencode(source), os.fsencode(target))
    for file in moved_files:
        file._renamed_path = target + file._renamed_path.removeprefix(source)


class StagedFile(File):
    """A file that gets its name at the commit. Until then `FileSystem.ls` omits it."""

    def __init__(self, file_system: FileSystem, path: str, mode: str) -> None:
        if "w" not in mode and "x" not in mode:
            raise InvalidArgumentError(f"a transaction can only create or replace files, got mode={mode!r}")
        kind = file_system._find_kind(path)
        if "x" in mode and kind is not None:
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        if kind not in (None, "file"):
            error_number = errno.EISDIR if kind == "directory" else errno.ELOOP
            raise OSError(error_number, os.strerror(error_number), path)
        super().__init__(file_system, _choose_staged_path(path), mode)
        self._target_path = path
        if kind is not None:
            with contextlib.suppress(FileNotFoundError):
                file_system._get_native().copy_permissions(os.fsencode(path), self._get_native())

    def commit(self) -> None:
        # Closing this file would discard the buffer of a wrapper that the program or `fsspec.open` has added.
        with self._record_write_error():
            if wrapper := self._wrapper and self._wrapper():
                wrapper.close()
            elif not self.closed:
                self.flush()
        self._check_write_error()
        with guard_write():
            if "x" in self.mode:
                names = (*posixpath.split(self.path), posixpath.basename(self._target_path))
                self.fs._get_native().rename_exclusively(*map(os.fsencode, names))
            else:
                self.fs._get_native().rename_path(os.fsencode(self.path), os.fsencode(self._target_path))

    def disable_implicit_flush(self) -> None:
        """Keep the exit and renames from waiting for writes that will be discarded."""
        _writable_files.pop(id(self), None)

    def discard(self) -> None:
        with contextlib.suppress(Error, OSError):
            self.close()
        self.fs._get_native().remove_path(os.fsencode(self.path), False)


class CachedFile(AbstractBufferedFile):  # type: ignore[misc]
    """A file that is read through one of fsspec's caches, such as that of `blockcache::`."""

    def __init__(self, file: File, **options: Any) -> None:
        self._file = file
        super().__init__(file.fs, file.path, **(options | {"size": file.size}))

    def __setattr__(self, name: str, value: Any) -> None:
        # That function of `blockcache::` reads by path, which may name another file by then.
        if name == "cache" and hasattr(value, "multi_fetcher"):
            value.multi_fetcher = None
        super().__setattr__(name, value)

    def __reduce__(self) -> tuple[Any, ...]:
        return *super().__reduce__()[:2], {"inode_number": self._file._inode_number}

    def __setstate__(self, state: dict[str, int]) -> None:
        self._file._check_inode_number(state["inode_number"])

    def close(self) -> None:
        super().close()
        self._file.close()

    def _fetch_range(self, start: int, end: int) -> bytes:
        expected_count = max(0, min(end, self.size) - start)
        data = self._file._read_range(start, expected_count)
        if len(data) < expected_count:
            raise OSError(errno.ESTALE, f"{self.path!r} was truncated below size={self.size} while it was open")
        return data


class CompressedWriter(io.BufferedIOBase):
    """Closes the file with its compressor. Most compressors leave it open, so nothing would raise a failed write."""

    def __init__(self, compressor: Any, file: File) -> None:
        self._compressor, self._file = compressor, file
        file.set_wrapper(self)

    def set_wrapper(self, wrapper: io.IOBase) -> None:
        """Like `File.set_wrapper`."""
        self._file.set_wrapper(wrapper)

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self._compressor.write(data)
        return memoryview(data).nbytes

    def tell(self) -> int:
        return int(self._compressor.tell())

    def flush(self) -> None:
        if not self._file.closed:
            self._compressor.flush()
            self._file.flush()

    def close(self) -> None:
        if not self.closed:
            with contextlib.ExitStack() as stack:
                stack.callback(super().close)
                stack.callback(self._file.close)
                self._compressor.close()
