"""A Zarr v3 store in a container.

Zarr reads a missing key as the fill value. So a key is missing here only if the pool says that it has no value, and
every failure, including the deletion of the container, raises an exception that Zarr does not take for a missing key.
"""

from __future__ import annotations

import asyncio
import contextlib
import copy
import sys
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from typing import Self

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype

from epochstore import _native
from epochstore._arguments import check_integer
from epochstore.container import Container
from epochstore.errors import ConditionFailedError, Error, InvalidArgumentError, NotFoundError

# The object whose dkeys are the store's keys. Its layout is in crates/python/src/blob.rs.
_OBJECT_ID = 2**127 - 2
_PAGE_KEY_COUNT = 1024
# Upper bound of the concurrent reads of one `get_partial_values`, and so of the tasks that it creates.
_READ_COUNT_MAX = 64


class ZarrStore(Store):
    """Each key is replaced atomically, and is durable when `set` returns.

    With `snapshot`, the store is read-only and shows the keys as that snapshot of the container has them.
    """

    supports_writes = True
    supports_deletes = True
    supports_listing = True

    container: Container
    epoch: int | None
    """The snapshot's epoch, or `None` for the latest state."""

    def __init__(self, container: Container, *, read_only: bool = False, snapshot: str | None = None) -> None:
        super().__init__(read_only=read_only or snapshot is not None)
        self.container = container
        self.epoch = None if snapshot is None else container.get_snapshot(snapshot).epoch

    def with_read_only(self, read_only: bool = False) -> Self:
        if self.epoch is not None and not read_only:
            raise InvalidArgumentError(f"{self!r} is at a snapshot, so it must be opened with mode='r'")
        store = copy.copy(self)
        store._read_only, store._is_open = read_only, False
        return store

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ZarrStore) and (self.container, self.epoch) == (other.container, other.epoch)

    def __repr__(self) -> str:
        return f"ZarrStore({self.container.name!r}, epoch={self.epoch})"

    def get_sync(
        self, key: str, *, prototype: BufferPrototype | None = None, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        """Like `get`, for synchronous callers."""
        blob = self._read_blob(key, *_convert_byte_range(byte_range))
        return None if blob is None else (prototype or default_buffer_prototype()).buffer.from_bytes(blob[1])

    def set_sync(self, key: str, value: Buffer) -> None:
        """Like `set`, for synchronous callers."""
        self._write_blob(key, value, is_exclusive=False)

    def delete_sync(self, key: str) -> None:
        """Like `delete`, for synchronous callers."""
        self._delete_blobs([key.encode()])

    async def get(self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None) -> Buffer | None:
        return await asyncio.to_thread(self.get_sync, key, prototype=prototype, byte_range=byte_range)

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        requests, values = [*key_ranges], []
        for first in range(0, len(requests), _READ_COUNT_MAX):
            batch = requests[first : first + _READ_COUNT_MAX]
            values += await asyncio.gather(*(self.get(key, prototype, byte_range) for key, byte_range in batch))
        return values

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(self._read_blob, key, 0, 0) is not None

    async def getsize(self, key: str) -> int:
        blob = await asyncio.to_thread(self._read_blob, key, 0, 0)
        if blob is None:
            raise FileNotFoundError(key)
        return blob[0]

    async def set(self, key: str, value: Buffer) -> None:
        await asyncio.to_thread(self.set_sync, key, value)

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        with contextlib.suppress(ConditionFailedError):
            await asyncio.to_thread(self._write_blob, key, value, is_exclusive=True)

    async def delete(self, key: str) -> None:
        await asyncio.to_thread(self.delete_sync, key)

    async def delete_dir(self, prefix: str) -> None:
        self._check_writable()
        async for keys in self._iter_pages(_format_directory(prefix)):
            await asyncio.to_thread(self._delete_blobs, keys)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        async for keys in self._iter_pages(prefix.encode()):
            for key in keys:
                yield key.decode()

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        directory, seen_names = _format_directory(prefix), set()
        async for keys in self._iter_pages(directory, skips_subdirectories=True):
            for key in keys:
                name = key.removeprefix(directory).partition(b"/")[0]
                if name not in seen_names:
                    seen_names.add(name)
                    yield name.decode()

    async def _iter_pages(self, prefix: bytes, skips_subdirectories: bool = False) -> AsyncIterator[Sequence[bytes]]:
        after = None
        while keys := await asyncio.to_thread(self._list_page, prefix, after):
            yield keys
            if len(keys) < _PAGE_KEY_COUNT:
                return
            name, separator, _ = keys[-1].removeprefix(prefix).partition(b"/")
            # UTF-8 never contains the byte 0xff, so this is above every key in the subdirectory.
            after = prefix + name + b"/\xff" if separator and skips_subdirectories else keys[-1]

    def _list_page(self, prefix: bytes, after: bytes | None) -> Sequence[bytes]:
        with self._report_deleted_container():
            stored = self.container.open_object(_OBJECT_ID)
            return stored.list_keys(prefix=prefix, after=after, limit=_PAGE_KEY_COUNT, epoch=self.epoch).value

    def _read_blob(self, key: str, start: int, stop: int | None) -> tuple[int, bytes] | None:
        with self._report_deleted_container():
            return self._open_blobs().get(key.encode(), start, stop, self.epoch)

    def _write_blob(self, key: str, value: Buffer, is_exclusive: bool) -> None:
        self._check_writable()
        with self._report_deleted_container():
            self._open_blobs().put(key.encode(), value.as_numpy_array().ravel(), is_exclusive)

    def _delete_blobs(self, keys: Sequence[bytes]) -> None:
        self._check_writable()
        with self._report_deleted_container():
            self._open_blobs().delete(keys)

    def _open_blobs(self) -> _native.BlobStore:
        return self.container._get_native().open_blob_store(_OBJECT_ID)

    @contextlib.contextmanager
    def _report_deleted_container(self) -> Iterator[None]:
        try:
            yield
        except NotFoundError as error:
            raise Error(f"{self!r} is no longer accessible: {error}") from error


def _format_directory(prefix: str) -> bytes:
    return f"{prefix.rstrip('/')}/".removeprefix("/").encode()


def _convert_byte_range(byte_range: ByteRequest | None) -> tuple[int, int | None]:
    """Return the bounds of the equivalent slice."""
    match byte_range:
        case None:
            return 0, None
        case RangeByteRequest(start, end):
            return check_integer("start", start, maximum=sys.maxsize), check_integer("end", end)
        case OffsetByteRequest(offset):
            return check_integer("offset", offset, maximum=sys.maxsize), None
        case SuffixByteRequest(suffix):
            return -check_integer("suffix", suffix, maximum=sys.maxsize), None if suffix else 0
    raise InvalidArgumentError(f"Unexpected byte_range, got {byte_range!r}")
