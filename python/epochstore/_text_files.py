"""Lets threads share the reads of a file in text mode, and lets a program repeat a failed read."""

from __future__ import annotations

import codecs
import io
import os
from collections.abc import Callable
from typing import Any, TypeVar

from fsspec.core import PickleableTextIOWrapper

from epochstore import _open_files
from epochstore.errors import InvalidArgumentError

ResultT = TypeVar("ResultT")

# The position is saved after this many characters, which a read after a failure decodes again.
_REPLAYED_CHARACTER_COUNT = 16 << 10
# For other encodings, `tell` can omit the decoder's state. See journal/bugs/fsspec/fsspec-text-buffer.md.
_STATELESS_ENCODINGS = ("ascii", "iso8859-1", "utf-8")


class TextFile(io.TextIOWrapper):
    """Serializes reads, and restores the position after a failed one.

    A refill releases the GIL, and a concurrent one would replace the decoded characters. A failed refill discards the
    characters that the call has collected.
    """

    # A result of `tell`, and the results of the reads since, with their total length.
    _saved_position: int | None = None
    _results: list[str]
    _character_count = 0
    _has_failed_read = False

    def read(self, size: int | None = -1, /) -> str:
        return _call_under_lock(self.buffer, self._read_text, super().read, size)

    def readline(self, size: int = -1, /) -> str:  # type: ignore[override]
        return _call_under_lock(self.buffer, self._read_text, super().readline, size)

    def readlines(self, hint: int = -1, /) -> list[str]:  # type: ignore[override]
        """Count as one read, because a failed call discards all its lines."""
        read_line, lines = super().readline, []

        def read_lines(length_max: int | None) -> str:
            length = 0
            while line := read_line():
                lines.append(line)
                length += len(line)
                if 0 < (length_max or 0) < length:
                    break
            # `_read_text` discards a result of this length, so further lines need no copy.
            return "".join(lines[:_REPLAYED_CHARACTER_COUNT])

        _call_under_lock(self.buffer, self._read_text, read_lines, hint)
        return lines

    def __next__(self) -> str:  # type: ignore[override]
        # The inherited method disables `tell`.
        if line := self.readline():
            return line
        raise StopIteration

    def tell(self) -> int:
        self._restore_position()
        return super().tell()

    def seek(self, cookie: int, whence: int = os.SEEK_SET, /) -> int:
        try:
            position = super().seek(cookie, whence)
        except BaseException:
            # A seek reads the block that contains the position.
            self._has_failed_read |= self._saved_position is not None
            raise
        self._saved_position, self._has_failed_read = None, False
        return position

    def write(self, text: str, /) -> int:
        self._restore_position()
        self._saved_position = None
        return super().write(text)

    def _read_text(self, read_text: Callable[[Any], str], size: int | None) -> str:
        self._restore_position()
        if self._saved_position is None:
            is_stateless = codecs.lookup(self.encoding).name in _STATELESS_ENCODINGS
            self._saved_position, self._results, self._character_count = super().tell() if is_stateless else None, [], 0
        self._has_failed_read = True
        try:
            text = read_text(size)
        except (UnicodeError, TypeError):
            # As in a local file, the next read continues after an undecodable block.
            self._saved_position, self._has_failed_read = None, False
            raise
        self._character_count += len(text)
        if self._character_count >= _REPLAYED_CHARACTER_COUNT:
            self._saved_position, self._results = None, []
        elif text:
            self._results.append(text)
        self._has_failed_read = False
        return text

    def _restore_position(self) -> None:
        if self._has_failed_read:
            _call_under_lock(self.buffer, self._replay_reads)

    def _replay_reads(self) -> None:
        # The flag was also set if the lock has waited for another thread's read.
        if not self._has_failed_read:
            return
        if self._saved_position is None:
            cause = f"encoding={self.encoding!r} is none of {_STATELESS_ENCODINGS}"
        else:
            super().seek(self._saved_position)
            if super().read(self._character_count) == "".join(self._results):
                self._has_failed_read = False
                return
            cause = "the file has changed"
        raise InvalidArgumentError(
            f"a failed read has lost the position of this text file, and {cause}; call seek, or open the file again"
        )


def _call_under_lock(file: object, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
    if file is None:
        raise ValueError("underlying buffer has been detached")
    return _call_serialized(file, function, *arguments)


@_open_files._serialize_calls
def _call_serialized(file: object, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
    return function(*arguments)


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
