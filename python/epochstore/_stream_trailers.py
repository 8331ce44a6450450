"""Recognizes the last write of a compressor, whose `close` neither flushes nor closes its file.

A false match costs one commit. See journal/bugs/fsspec/fsspec-compressed-close.md.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TypeAlias

TrailerTest: TypeAlias = Callable[[bytes], bool]
"""Receives each write, and returns whether it ends the stream."""

_BZIP2_END_MAGIC = 0x177245385090


def select_trailer_test(first_write: object) -> TrailerTest | None:
    """Return the test for the stream that begins with `first_write`, if a compressor has written it."""
    if not isinstance(first_write, bytes):
        return None
    # `GzipFile` writes each field of the header and the trailer separately.
    if first_write == b"\x1f\x8b":
        return _GzipTrailerTest()
    if first_write.startswith(b"\xfd7zXZ\0"):
        return lambda data: data.endswith(b"YZ")
    return _has_bzip2_trailer if first_write.startswith(b"BZh") else None


class _GzipTrailerTest:
    """The trailer is two writes of 4 bytes: the checksum and the length."""

    _previous_length = 0

    def __call__(self, data: bytes) -> bool:
        previous_length, self._previous_length = self._previous_length, len(data)
        return previous_length == len(data) == 4


def _has_bzip2_trailer(data: bytes) -> bool:
    """The magic number precedes a checksum of 32 bits, and up to 7 bits of padding."""
    tail = int.from_bytes(data[-11:])
    return any((tail >> shift) % 2**48 == _BZIP2_END_MAGIC for shift in range(32, 40))
