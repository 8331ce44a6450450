"""Makes Zarr's writes through the fsspec file system conditional, and refuses those that cannot be."""

from __future__ import annotations

import importlib
from typing import Any

from zarr.storage import FsspecStore, StorePath, WrapperStore

from epochstore._file_caches import find_tree
from epochstore._zarr_hooks import Method, wrap_method
from epochstore._zarr_version import check_zarr_version, is_zarr_supported
from epochstore.errors import InvalidArgumentError


def _get_file_system(store: FsspecStore) -> Any:
    return getattr(store.fs, "sync_fs", store.fs)


def _convert_store(store: object) -> None:
    while isinstance(store, WrapperStore):
        store = store._store
    if type(store) is FsspecStore and type(_get_file_system(store)).protocol == "epochstore" and is_zarr_supported():
        module = importlib.import_module("epochstore._zarr_directory")
        module.DirectoryStore.convert_store(store, _get_file_system(store))


def _create_store(original: Method, store: FsspecStore, *arguments: Any, **options: Any) -> None:
    original(store, *arguments, **options)
    _convert_store(store)


def _create_path(original: Method, store_path: StorePath, *arguments: Any, **options: Any) -> None:
    """The store is older than this module if its file system is older than the import of Zarr."""
    original(store_path, *arguments, **options)
    _convert_store(store_path.store)


def _check_writable(original: Method, store: FsspecStore) -> None:
    original(store)
    file_system = _get_file_system(store)
    if find_tree(file_system)[0] is not None:
        check_zarr_version("writing to an epochstore:// URL")
        if type(file_system).protocol != "epochstore":
            raise InvalidArgumentError(
                f"a Zarr write through {type(file_system).__name__} could undo another writer's; "
                "use the plain epochstore:// URL"
            )


wrap_method(FsspecStore, "__init__", _create_store)
wrap_method(FsspecStore, "_check_writable", _check_writable)
wrap_method(StorePath, "__init__", _create_path)
