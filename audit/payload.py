"""Payloads that can be logged compactly without loss.

A write has a random 64-bit tag, and the 8-byte cell at each absolute position holds the tag XOR a hash of the position.
Removing the hash turns received bytes into a few runs of equal tags, and misplaced or corrupt bytes into other tags.
"""

from __future__ import annotations

import bisect
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

CELL_BYTES = 8
ZERO_TAG = 0
"""The tag of unwritten and punched bytes."""

Runs: TypeAlias = list[list[int]]
"""`[offset, tag]` pairs in ascending order. Each run extends to the next one."""


def generate_cells(tag: int, first_index: int, count: int) -> NDArray[np.uint64]:
    """Return the cells of a write with a nonzero `tag`."""
    hashes = (np.arange(count, dtype=np.uint64) + np.uint64(first_index + 1)) * np.uint64(0x9E3779B97F4A7C15)
    hashes ^= (hashes >> np.uint64(29)) ^ np.uint64(tag)
    return hashes


def generate_bytes(tag: int, offset: int, length: int) -> bytes:
    if tag == ZERO_TAG:
        return bytes(length)
    first_index, skipped_count = divmod(offset, CELL_BYTES)
    cells = generate_cells(tag, first_index, (skipped_count + length) // CELL_BYTES + 1)
    return cells.tobytes()[skipped_count : skipped_count + length]


def encode_runs(offset: int, data: bytes) -> Runs:
    """Describe the bytes that were received from `offset`."""
    first_index, skipped_count = divmod(offset, CELL_BYTES)
    cells = np.frombuffer(bytes(skipped_count) + data + bytes(-(offset + len(data)) % CELL_BYTES), np.uint64)
    tags = np.where(cells == 0, cells, cells ^ generate_cells(0, first_index, len(cells)))
    indexes = [0, *(np.flatnonzero(tags[1:] != tags[:-1]) + 1).tolist()] if data else []
    return [[(first_index + index) * CELL_BYTES, int(tags[index])] for index in indexes]


def matches_tag(runs: Runs, start: int, end: int, tag: int) -> bool:
    """Return whether the received bytes from `start` to `end` are those of `tag`."""
    index = bisect.bisect_right(runs, start, key=lambda run: run[0]) - 1
    while start < end:
        run_end = min(end, runs[index + 1][0]) if index + 1 < len(runs) else end
        # Different tags can agree only in a part of a cell.
        run_tag, length = runs[index][1], min(run_end - start, 2 * CELL_BYTES)
        if run_tag != tag and generate_bytes(run_tag, start, length) != generate_bytes(tag, start, length):
            return False
        start, index = run_end, index + 1
    return True
