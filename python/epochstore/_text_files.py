"""Limits the age of the characters that a file in text mode has read ahead."""

from __future__ import annotations

import io
import threading
import time
from typing import Any

from fsspec.core import PickleableTextIOWrapper

from epochstore import _open_files


class TextFile(io.TextIOWrapper):
    """A read first discards a buffer that is older than that of a binary file's loop can be."""

    _buffer_deadline = 0.0
    _discarding_thread_id: int | None = None

    def read(self, size: int | None = -1, /) -> str:
        self._discard_expired_buffer()
        return super().read(size)

    def readline(self, size: int = -1, /) -> str:  # type: ignore[override]
        self._discard_expired_buffer()
        return super().readline(size)

    def __next__(self) -> str:  # type: ignore[override]
        # The inherited method disables `tell`.
        if line := self.readline():
            return line
        raise StopIteration

    def flush(self) -> None:
        # `tell` and `seek` call this method. A sync would also discard the file system's read-ahead.
        if self._discarding_thread_id != threading.get_ident():
            super().flush()

    def _discard_expired_buffer(self) -> None:
        if (now := time.monotonic()) >= self._buffer_deadline:
            try:
                self._discarding_thread_id = threading.get_ident()
                self.seek(self.tell())
            finally:
                self._discarding_thread_id = None
            self._buffer_deadline = now + _open_files._LINE_BUFFER_LIFETIME_SECONDS


class _PickleableTextFile(TextFile, PickleableTextIOWrapper):  # type: ignore[misc]
    """The text file of `fsspec.open`."""


def is_readable_file(buffer: object) -> bool:
    """Return whether `buffer` reads the pool without a cache or a decompressor."""
    return isinstance(buffer, _open_files.File) and buffer.readable()


def _initialize_wrapper(wrapper: Any, *arguments: Any, **options: Any) -> None:
    """`fsspec.open` creates its wrapper without a call of the file system."""
    _initialize_original(wrapper, *arguments, **options)
    if type(wrapper) is PickleableTextIOWrapper and is_readable_file(wrapper.buffer):
        wrapper.__class__ = _PickleableTextFile


_initialize_original, PickleableTextIOWrapper.__init__ = PickleableTextIOWrapper.__init__, _initialize_wrapper
