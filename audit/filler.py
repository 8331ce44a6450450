"""An array of many small extents, which makes every group's index large enough for linked failovers."""

from __future__ import annotations

from collections.abc import Iterator

import epochstore
from audit.payload import generate_bytes
from audit.workload import CHUNK_BYTES, Client

_ARRAY_NAME = "filler"
_EXTENTS_PER_CHUNK = 20_000
_CHUNKS_PER_GROUP = 6


def _iter_chunks(group_count: int) -> Iterator[tuple[int, bytes]]:
    """Yield each chunk's offset and one byte per extent. Consecutive chunks belong to consecutive groups."""
    for index in range(group_count * _CHUNKS_PER_GROUP):
        yield index * CHUNK_BYTES, generate_bytes(index + 1, 0, _EXTENTS_PER_CHUNK)


def _open_array(client: Client) -> epochstore.ByteArray:
    return client.open_container("objects").open_array(_ARRAY_NAME, create=True)


def write_filler(client: Client, group_count: int) -> None:
    """Write every second byte, so that aggregation cannot merge the extents."""
    array = _open_array(client)
    for offset, data in _iter_chunks(group_count):
        with client.log.record_call("write_filler", offset=offset):
            array.write_many((offset + 2 * index, data[index : index + 1]) for index in range(len(data)))


def verify_filler(client: Client, group_count: int) -> None:
    """Raise `ValueError` on a difference, which the checks report as an error without a documented cause."""
    array = _open_array(client)
    for offset, expected in _iter_chunks(group_count):
        with client.log.record_call("verify_filler", offset=offset):
            _, actual = array.read(offset, 2 * len(expected))
            if actual[::2] != expected or any(actual[1::2]):
                raise ValueError(f"the filler at offset={offset} differs from what was written")
