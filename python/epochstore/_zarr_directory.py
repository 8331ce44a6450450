"""The Zarr store of an `epochstore://` URL. Its keys are the files below a directory."""

from __future__ import annotations

import asyncio
import contextlib
import copy
import errno
import os
import posixpath
from collections.abc import AsyncIterator, Hashable, Iterator, Sequence
from typing import cast

from zarr.abc.store import Store
from zarr.core.sync import sync
from zarr.storage import FsspecStore

from epochstore._open_files import STAGED_NAME_PATTERN
from epochstore._zarr_calls import INTERNAL_KINDS
from epochstore._zarr_deletion import remove_deleted_keys
from epochstore._zarr_transactions import INTERNAL_PREFIX, decode_key, encode_key
from epochstore._zarr_updates import Blob, Conditions, Updates
from epochstore.errors import InvalidArgumentError
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore


class DirectoryStore(ZarrStore, FsspecStore):  # type: ignore[misc]
    """Has the conditional commits of a `ZarrStore`. Its internal keys are markers of the directories."""

    _file_system: FileSystem
    _root: bytes

    @classmethod
    def convert_store(cls, store: FsspecStore, file_system: FileSystem) -> None:
        """Change the class of a store that Zarr has created for `file_system`."""
        tree, root = file_system._tree, os.fsencode(file_system._strip_protocol(store.path))
        vars(store).update(container=tree.container, epoch=tree._epoch, _file_system=file_system, _root=root)
        store.__class__ = cls

    def __repr__(self) -> str:
        return f"DirectoryStore({self._file_system.unstrip_protocol(self.path)!r}, epoch={self.epoch})"

    async def clear(self) -> None:
        await self.delete_dir("")

    async def delete_dir(self, prefix: str) -> None:
        await super().delete_dir(prefix)
        if not prefix.strip("/"):
            await asyncio.to_thread(self._remove_root_file)

    def _remove_root_file(self) -> None:
        """Remove a regular file at the URL itself. One below it may be another node's chunk or document."""
        if self._root.strip(b"/") and self._read_epochs([""])[0] is not None:
            self._update_blob("", None, None)

    def _get_location(self) -> Hashable:
        return self.container._handle, self._root

    async def _iter_pages(self, prefix: bytes, skips_subdirectories: bool = False) -> AsyncIterator[Sequence[bytes]]:
        yield await asyncio.to_thread(lambda: [*self._iter_keys(prefix, skips_subdirectories)])

    def _iter_keys(self, prefix: bytes, skips_subdirectories: bool) -> Iterator[bytes]:
        """With `skips_subdirectories`, yield only the first key of each."""
        for key, is_directory in self._list_entries(posixpath.dirname(prefix)):
            if not key.startswith(prefix) or STAGED_NAME_PATTERN.fullmatch(posixpath.basename(key)):
                continue
            for descendant in self._iter_keys(key + b"/", skips_subdirectories) if is_directory else [key]:
                yield descendant
                if skips_subdirectories:
                    break

    def _list_entries(self, directory: bytes) -> Sequence[tuple[bytes, bool]]:
        """Return each entry's key and whether it is a directory. Files come first."""
        with self._report_deleted_container(), contextlib.suppress(FileNotFoundError, NotADirectoryError):
            entries = self._file_system._get_native().list_entries(self._format_path(directory), self._get_read_epoch())
            return sorted(
                ((posixpath.join(directory, name), kind == "directory") for name, kind in entries),
                key=lambda entry: entry[1],
            )
        return []

    def _remove_empty_directories(self, path: str) -> None:
        for key, is_directory in self._list_entries(encode_key(path)):
            if is_directory:
                self._remove_empty_directories(decode_key(key))
        if (directory := os.fsdecode(self._format_path(encode_key(path)))).strip("/"):
            try:
                self._file_system._remove_with_staged_files(directory)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ENOTEMPTY):
                    raise

    def _read_epochs(self, keys: Sequence[str]) -> Sequence[int | None]:
        with self._report_deleted_container():
            return self._file_system._get_native().read_versions([*map(self._locate_key, keys)])

    def _read_directory_epochs(self, paths: Sequence[str]) -> Sequence[int | None]:
        with self._report_deleted_container():
            return self._file_system._get_native().read_entry_epochs([*map(self._locate_key, paths)])

    def _list_outer_directories(self) -> Sequence[tuple[str, ZarrStore]]:
        names, directories = [name for name in self._root.split(b"/") if name], []
        for name_count in range(len(names)):
            store = copy.copy(self)
            store._root = b"/" + b"/".join(names[:name_count])
            directories.append(("../" * (len(names) - name_count), store))
        return directories

    def _format_outer_key(self, outer_store: DirectoryStore, key: str) -> str:
        return decode_key(self._format_path(encode_key(key)).removeprefix(outer_store._root).strip(b"/"))

    def _read_blob(self, key: str, start: int, stop: int | None) -> Blob | None:
        if not key:
            return None
        with self._report_deleted_container():
            native = self._file_system._get_native()
            fields = native.read_item(self._locate_key(key), start, stop, self._get_read_epoch())
        return None if fields is None else Blob(*fields)

    def _store_blobs(self, conditions: Conditions, updates: Updates) -> int:
        if self._file_system._intrans:
            raise InvalidArgumentError(f"an fsspec transaction cannot defer the writes of {self!r}")
        return self._file_system._get_native().replace_items(
            [(self._locate_key(key), epoch) for key, epoch in conditions.items()],
            [(self._locate_key(key), value) for key, value in updates.items()],
        )

    def _locate_key(self, key: str) -> tuple[bytes, int | None]:
        """Return the path of a file and `None`, or that of a directory and the index of its marker."""
        if key.startswith(INTERNAL_PREFIX):
            return posixpath.normpath(self._format_path(encode_key(key[2:]))), INTERNAL_KINDS.index(key[1])
        return self._format_path(encode_key(key)), None

    def _format_path(self, key: bytes) -> bytes:
        return self._root + b"/" + key


def remove_deleted_files(file_system: FileSystem, path: str) -> None:
    """Remove the files below the directory `path` that an unfinished deletion has left."""
    if file_system._intrans:
        # The copy has no transaction. The deletion has taken effect, whatever the transaction's outcome.
        file_system = copy.copy(file_system)
    store = FsspecStore.__new__(FsspecStore)
    Store.__init__(store)
    store.fs, store.path = file_system, path
    DirectoryStore.convert_store(store, file_system)
    sync(remove_deleted_keys(cast(DirectoryStore, store)))
