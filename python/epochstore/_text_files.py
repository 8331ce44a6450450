"""Lets threads share the reads of a file in text mode."""

from __future__ import annotations

import io
from collections.abc import Callable
from typing import Any

from fsspec.core import PickleableTextIOWrapper

from epochstore import _open_files


class TextFile(io.TextIOWrapper):
    """Serializes reads. A refill releases the GIL, and a concurrent one would replace the decoded characters."""

    def read(self, size: int | None = -1, /) -> str:
        return _read_under_lock(self.buffer, super().read, size)

    def readline(self, size: int = -1, /) -> str:  # type: ignore[override]
        # The inherited `__next__` calls this method.
        return _read_under_lock(self.buffer, super().readline, size)


@_open_files._serialize_calls
def _read_under_lock(file: object, read_text: Callable[[Any], str], size: int | None) -> str:
    return read_text(size)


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
