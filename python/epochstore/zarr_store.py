"""A Zarr v3 store in a container.

Zarr reads a missing key as the fill value. So a key is missing here only if the pool says that it has no value, and
every failure, including the deletion of the container, raises an exception that Zarr does not take for a missing key.

Zarr writes part of a chunk or shard by reading it, merging and writing it back. That write is conditional on the
version that was read, so it cannot undo a concurrent one. See journal/zarr-conditional-writes.md.
"""

# ruff: noqa: E402
from __future__ import annotations

import asyncio
import contextlib
import copy
import functools
import importlib.util
import sys
import uuid
from collections.abc import AsyncIterator, Hashable, Iterable, Iterator, Sequence
from typing import Self

from epochstore._zarr_version import check_zarr_version

# The other imports could fail with a less clear error.
check_zarr_version("ZarrStore")

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, SuffixByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.storage import StorePath

from epochstore import _native, _zarr_deletion, _zarr_metadata  # noqa: F401
from epochstore._arguments import check_integer
from epochstore._process import report_deleted_container
from epochstore._zarr_assignments import BATCHED_CHUNK_BYTES_MAX, current_assignment
from epochstore._zarr_calls import guard_write, record_version
from epochstore._zarr_transactions import (
    INTERNAL_PREFIX,
    decode_key,
    encode_key,
    find_transaction,
    finish_writes_on_error,
)
from epochstore._zarr_updates import (
    Blob,
    Condition,
    ConditionalStore,
    Conditions,
    Updates,
    find_calling_path,
    finish_update,
    is_direct_access,
    record_read,
    wait_for_earlier_updates,
)
from epochstore._zarr_visibility import check_document_update, find_hidden_keys, read_visible_blob
from epochstore.container import Container, Snapshot
from epochstore.errors import (
    ConditionFailedError,
    EpochReclaimedError,
    InvalidArgumentError,
    NoSpaceError,
    PermissionDeniedError,
)

# The object whose dkeys are the store's keys. Its layout is in crates/python/src/blob.rs.
_OBJECT_ID = 2**127 - 2
_PAGE_KEY_COUNT = 1024
# Upper bound of the concurrent reads of one `get_partial_values`, and so of the tasks that it creates.
_READ_COUNT_MAX = 64
_VERIFIED_SNAPSHOT_COUNT_MAX = 1024

if importlib.util.find_spec("zarr.experimental") is not None:
    importlib.import_module("epochstore._zarr_cache")


class ZarrStore(ConditionalStore):
    """Each key is replaced atomically, and is durable when `set` returns.

    A write to part of a chunk or shard raises `ConditionFailedError` if another writer changes that chunk or shard
    meanwhile. Repeat it, or align the writers' regions.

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
        return isinstance(other, ZarrStore) and (self._get_location(), self.epoch) == (
            other._get_location(),
            other.epoch,
        )

    def __repr__(self) -> str:
        return f"ZarrStore({self.container.name!r}, epoch={self.epoch})"

    def __dask_tokenize__(self) -> object:
        # The latest state changes, so two datasets that are opened from it must not share their tasks.
        return uuid.uuid4().hex if self.epoch is None else (self._get_location(), self.epoch)

    def _get_location(self) -> Hashable:
        return self.container._handle

    async def _ensure_open(self) -> None:
        # xarray opens a group before it writes, and may be imported after this module.
        if "xarray.backends.zarr" in sys.modules:
            importlib.import_module("epochstore._zarr_xarray")
        await super()._ensure_open()

    async def _open(self) -> None:
        await super()._open()
        if not self.read_only:
            # The credential may be read-only.
            with contextlib.suppress(PermissionDeniedError, NoSpaceError):
                await asyncio.to_thread(self._free_deleted_keys, None)

    def get_sync(
        self, key: str, *, prototype: BufferPrototype | None = None, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        """Like `get`, for synchronous callers."""
        return self._read_buffer(key, prototype, byte_range, find_calling_path(key))

    def set_sync(self, key: str, value: Buffer) -> None:
        """Like `set`, for synchronous callers."""
        with self._finish_update(key) as condition:
            self._update_blob(key, _view_bytes(value), condition)

    def delete_sync(self, key: str) -> None:
        """Like `delete`, for synchronous callers."""
        with self._finish_update(key) as condition:
            self._update_blob(key, None, condition)

    async def get(self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None) -> Buffer | None:
        if (transaction := find_transaction(self)) and key in transaction.updates:
            await asyncio.to_thread(transaction.prepare_read, key)
        if (path := find_calling_path(key)) is not None:
            await wait_for_earlier_updates(self._get_location(), path)
        return await asyncio.to_thread(self._read_buffer, key, prototype, byte_range, path)

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        requests, values = [*key_ranges], []
        for first in range(0, len(requests), _READ_COUNT_MAX):
            batch = requests[first : first + _READ_COUNT_MAX]
            values += await asyncio.gather(*(self.get(key, prototype, byte_range) for key, byte_range in batch))
        return values

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(read_visible_blob, self, key, 0, 0) is not None

    async def getsize(self, key: str) -> int:
        blob = await asyncio.to_thread(read_visible_blob, self, key, 0, 0)
        if blob is None:
            raise FileNotFoundError(key)
        return blob.byte_count

    async def set(self, key: str, value: Buffer) -> None:
        await self._update_key(key, value)

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        if find_transaction(self) is None or not await self.exists(key):
            with contextlib.suppress(ConditionFailedError):
                await asyncio.to_thread(self._update_blob, key, _view_bytes(value), Condition(expected_epoch=None))

    async def delete(self, key: str) -> None:
        await self._update_key(key, None)

    async def delete_dir(self, prefix: str) -> None:
        self._check_writable()
        path = prefix.strip("/")
        if not (updates := await asyncio.to_thread(self._build_deletion, path)):
            return
        if transaction := find_transaction(self):
            transaction.updates |= updates
            transaction.deleted_directories.append(path)
        else:
            async with finish_writes_on_error():
                await asyncio.to_thread(self._commit_deletion, path, updates)

    def _commit_deletion(self, path: str, updates: Updates) -> None:
        try:
            self._commit_blobs({}, updates)
        except NoSpaceError:
            if not self._delete_without_marker(path):
                raise
        else:
            with _zarr_deletion.report_unfreed_space(path):
                self._free_deleted_keys(path)

    def _build_deletion(self, path: str) -> Updates:
        return _zarr_deletion.build_deletion(self, path)

    def _delete_without_marker(self, path: str) -> bool:
        return _zarr_deletion.delete_without_marker(self, path)

    def _finish_deletions(self, path: str) -> None:
        _zarr_deletion.finish_deletions(self, path)

    def _free_deleted_keys(self, path: str | None) -> None:
        _zarr_deletion.free_deleted_keys(self, path)

    async def getsize_prefix(self, prefix: str) -> int:
        # Zarr passes an array's path, which is also a prefix of other arrays' names.
        return await super().getsize_prefix(decode_key(_format_directory(prefix)))

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        async for page in self._iter_pages(encode_key(prefix)):
            keys = [*map(decode_key, page)]
            hidden_keys = await asyncio.to_thread(find_hidden_keys, self, keys)
            for key in keys:
                if key not in hidden_keys:
                    yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        directory, seen_names = decode_key(_format_directory(prefix)), set()
        async for page in self._iter_pages(encode_key(directory), skips_subdirectories=True):
            first_keys: dict[str, str] = {}
            for key in map(decode_key, page):
                if (name := key.removeprefix(directory).partition("/")[0]) not in seen_names:
                    seen_names.add(name)
                    first_keys[name] = key
            hidden_keys = await asyncio.to_thread(find_hidden_keys, self, [*first_keys.values()])
            for name, key in first_keys.items():
                if key not in hidden_keys or await anext(self.list_prefix(f"{directory}{name}/"), "") != "":
                    yield name

    async def _iter_pages(self, prefix: bytes, skips_subdirectories: bool = False) -> AsyncIterator[Sequence[bytes]]:
        deleted_paths = await asyncio.to_thread(_zarr_deletion.read_deletion_times, self)
        after, deleted_prefixes = None, tuple(map(_format_directory, deleted_paths))
        while keys := await asyncio.to_thread(self._list_page, prefix, after):
            yield [key for key in keys if not key.startswith(deleted_prefixes)]
            if len(keys) < _PAGE_KEY_COUNT:
                return
            name, separator, _ = keys[-1].removeprefix(prefix).partition(b"/")
            skipped_prefixes = [*filter(keys[-1].startswith, deleted_prefixes)]
            if separator and skips_subdirectories:
                skipped_prefixes.append(prefix + name + b"/")
            # UTF-8 never contains the byte 0xff, so this is above every key with the prefix.
            after = skipped_prefixes[0] + b"\xff" if skipped_prefixes else keys[-1]

    def _iter_stored_keys(self, prefix: str) -> Iterator[str]:
        """Unlike `list_prefix`, also yield the keys below a deletion marker."""
        after = None
        while keys := self._list_page(encode_key(prefix), after):
            yield from map(decode_key, keys)
            if len(keys) < _PAGE_KEY_COUNT:
                return
            after = keys[-1]

    def _list_page(self, prefix: bytes, after: bytes | None) -> Sequence[bytes]:
        """Return internal keys only for an internal `prefix`."""
        with self._report_deleted_container():
            stored = self.container.open_object(_OBJECT_ID)
            page = stored.list_keys(prefix=prefix, after=after, limit=_PAGE_KEY_COUNT, epoch=self._get_read_epoch())
        internal_prefix = INTERNAL_PREFIX.encode()
        return [key for key in page.value if key.startswith(internal_prefix) == prefix.startswith(internal_prefix)]

    def _get_read_epoch(self) -> int | None:
        if self.epoch is not None:
            _verify_snapshot(self.container.pool._get_native(), self.container._handle, self.epoch)
        transaction = find_transaction(self)
        return self.epoch if transaction is None or transaction.read_epoch is None else transaction.read_epoch

    def _read_latest_epoch(self) -> int:
        with self._report_deleted_container():
            return self.container.open_object(_OBJECT_ID).list_keys(limit=1).epoch

    def _read_epochs(self, keys: Sequence[str]) -> Sequence[int | None]:
        with self._report_deleted_container():
            return self._open_blobs().get_epochs(keys, self.epoch)

    def _read_buffer(
        self, key: str, prototype: BufferPrototype | None, byte_range: ByteRequest | None, path: StorePath | None
    ) -> Buffer | None:
        blob = read_visible_blob(self, key, *_convert_byte_range(byte_range))
        write_epoch = None if blob is None else blob.epoch
        if path is not None:
            record_read(path, write_epoch)
        record_version(write_epoch)
        if transaction := find_transaction(self):
            transaction.conditions.setdefault(key, write_epoch)
        if blob is None:
            return None
        return (prototype or default_buffer_prototype()).buffer.from_bytes(blob.data)

    def _read_blob(self, key: str, start: int, stop: int | None, probed_keys: Sequence[str] = ()) -> Blob | None:
        marker_keys = [] if key.startswith(INTERNAL_PREFIX) else _zarr_deletion.list_marker_keys(key.rpartition("/")[0])
        with self._report_deleted_container():
            fields = self._open_blobs().get(
                key.encode(), (start, stop), self._get_read_epoch(), marker_keys, probed_keys
            )
        return None if fields is None else Blob(*fields)

    def _finish_update(self, key: str) -> contextlib.AbstractContextManager[Condition | None]:
        transaction = find_transaction(self)
        return finish_update(key, None if transaction is None else transaction.commit_stack)

    async def _update_key(self, key: str, value: Buffer | None) -> None:
        with contextlib.ExitStack() as stack:
            assignment, condition = current_assignment.get(), stack.enter_context(self._finish_update(key))
            is_small = value is None or len(value) <= BATCHED_CHUNK_BYTES_MAX
            # A wrapper, such as a cache, would take the return for a commit.
            if assignment and assignment.store is self and is_small and is_direct_access(self, key):
                await assignment.add_update(key, _view_bytes(value), condition, stack)
            else:
                await asyncio.to_thread(self._update_blob, key, _view_bytes(value), condition)

    def _update_blob(self, key: str, data: memoryview | None, condition: Condition | None) -> None:
        self._check_writable()
        conditions = {} if condition is None else {key: condition.expected_epoch}
        if transaction := find_transaction(self):
            if condition is not None:
                transaction.conditions.setdefault(key, condition.expected_epoch)
            transaction.add_update(key, data)
            return
        try:
            if (assignment := current_assignment.get()) and assignment.store == self:
                self._commit_blobs(conditions | assignment.conditions, {key: data})
            else:
                if condition != Condition(expected_epoch=None):
                    check_document_update(self, key)
                self._commit_blobs(conditions, {key: data})
        except ConditionFailedError as error:
            raise ConditionFailedError(
                f"a concurrent writer changed Zarr key {key!r} after this write had read it, so this write to it was "
                "not stored; repeat the write, or align the writers' regions to whole chunks or shards"
            ) from error

    def _commit_blobs(self, conditions: Conditions, updates: Updates, retries_conflicts: bool = True) -> int:
        self._check_writable()
        marker_paths = self._map_unguarded_markers(conditions, updates)
        while True:
            try:
                with guard_write(), self._report_deleted_container():
                    return self._store_blobs(conditions | dict.fromkeys(marker_paths), updates, retries_conflicts)
            except ConditionFailedError:
                if not (marker_paths and _zarr_deletion.clear_markers(self, marker_paths, conditions)):
                    raise

    def _map_unguarded_markers(self, conditions: Conditions, updates: Updates) -> dict[str, str]:
        return _zarr_deletion.map_unguarded_markers(conditions, updates)

    def _store_blobs(self, conditions: Conditions, updates: Updates, retries_conflicts: bool) -> int:
        return self._open_blobs().commit_updates([*conditions.items()], [*updates.items()])

    def _open_blobs(self) -> _native.BlobStore:
        return self.container._get_native().open_blob_store(_OBJECT_ID)

    def _report_deleted_container(self) -> contextlib.AbstractContextManager[None]:
        return report_deleted_container(self)


@functools.lru_cache(_VERIFIED_SNAPSHOT_COUNT_MAX)
def _verify_snapshot(pool: _native.Pool, container_handle: bytes, epoch: int) -> None:
    """Fail unless a snapshot has `epoch`. A restored pool would answer with the backup's state at a discarded epoch.

    One check per connection suffices, because a restored pool refuses one that has seen the discarded snapshot.
    """
    if all(Snapshot(*fields).epoch != epoch for fields in pool.attach_container(container_handle).list_snapshots()):
        raise EpochReclaimedError(f"this store's snapshot with epoch={epoch} was deleted, or discarded by a restore")


def _view_bytes(value: Buffer | None) -> memoryview | None:
    return None if value is None else value.as_numpy_array().ravel().data


def _format_directory(prefix: str) -> bytes:
    return encode_key(f"{prefix.rstrip('/')}/".removeprefix("/"))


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
