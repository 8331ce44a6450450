"""The Zarr store of an `epochstore://` URL. Its keys are the files below a directory."""

from __future__ import annotations

import asyncio
import contextlib
import os
import posixpath
from collections.abc import AsyncIterator, Hashable, Iterator, Sequence

from zarr.storage import FsspecStore

from epochstore._open_files import STAGED_NAME_PATTERN
from epochstore._zarr_calls import INTERNAL_KINDS, SHAPE_FLAG_NAME
from epochstore._zarr_transactions import INTERNAL_PREFIX, encode_key, format_shape_marker_key
from epochstore._zarr_updates import Blob, Conditions, Updates
from epochstore.errors import InvalidArgumentError
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore

# Removing this prefix and a path deletes that directory with all its descendants.
_TREE_PREFIX = f"{INTERNAL_PREFIX}t"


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
            name = posixpath.basename(key)
            if not key.startswith(prefix) or STAGED_NAME_PATTERN.fullmatch(name) or name == SHAPE_FLAG_NAME.encode():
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

    def _build_deletion(self, path: str) -> Updates:
        return {_TREE_PREFIX + path: None}

    def _delete_without_marker(self, path: str) -> bool:
        return False

    def _finish_deletions(self, path: str) -> None:
        with self._report_deleted_container():
            self._file_system._refuse_legacy_deletion(os.fsdecode(self._format_path(encode_key(path))))

    def _free_deleted_keys(self, path: str | None) -> None:
        with self._report_deleted_container():
            self._file_system._free_deleted_trees(None if path is None else self._format_path(encode_key(path)))

    def _find_shape_flag_key(self, path: str) -> str:
        return posixpath.join(path, SHAPE_FLAG_NAME)

    def _map_unguarded_markers(self, conditions: Conditions, updates: Updates) -> dict[str, str]:
        return {}

    def _read_epochs(self, keys: Sequence[str]) -> Sequence[int | None]:
        with self._report_deleted_container():
            return self._file_system._get_native().read_versions([*map(self._locate_key, keys)])

    def _read_blob(self, key: str, start: int, stop: int | None, probed_keys: Sequence[str] = ()) -> Blob | None:
        if not key:
            return None
        with self._report_deleted_container():
            native, probed_items = self._file_system._get_native(), [*map(self._locate_key, probed_keys)]
            fields = native.read_item(self._locate_key(key), start, stop, self._get_read_epoch(), probed_items)
        return None if fields is None else Blob(*fields)

    def _store_blobs(self, conditions: Conditions, updates: Updates, retries_conflicts: bool) -> int:
        if self._file_system._intrans:
            raise InvalidArgumentError(f"an fsspec transaction cannot defer the writes of {self!r}")
        updates = updates | self._build_flag_updates(conditions, updates)
        tree_keys = {key for key in updates if key.startswith(_TREE_PREFIX)}
        return self._file_system._get_native().replace_items(
            [(self._locate_key(key), epoch) for key, epoch in conditions.items()],
            [(self._locate_key(key), value) for key, value in updates.items() if key not in tree_keys],
            [self._format_path(encode_key(key.removeprefix(_TREE_PREFIX))) for key in tree_keys],
            retries_conflicts,
        )

    def _build_flag_updates(self, conditions: Conditions, updates: Updates) -> Updates:
        """Return the update of the flag of each shape marker that `updates` may create or remove."""
        prefix = format_shape_marker_key("")
        return {
            self._find_shape_flag_key(key.removeprefix(prefix)): None if value is None else memoryview(b"")
            for key, value in updates.items()
            if key.startswith(prefix) and (key not in conditions or (conditions[key] is None) != (value is None))
        }

    def _locate_key(self, key: str) -> tuple[bytes, int | None]:
        """Return the path of a file and `None`, or that of a directory and the index of its marker."""
        if key.startswith(INTERNAL_PREFIX):
            return posixpath.normpath(self._format_path(encode_key(key[2:]))), INTERNAL_KINDS.index(key[1])
        return self._format_path(encode_key(key)), None

    def _format_path(self, key: bytes) -> bytes:
        return self._root + b"/" + key
