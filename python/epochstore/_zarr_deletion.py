"""Deletes a directory of a Zarr store, whose keys may exceed one commit.

The first commit removes the metadata documents, so that the nodes vanish at once, and stores a marker. The keys that
are older than the marker are garbage. The deleter removes them, or else the next creation of a node in the directory.

A rollback gives the marker and all keys one epoch. Then only the Zarr keys that belong to no node are garbage.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import json
import posixpath
import re
from collections.abc import Iterator

from epochstore._zarr_calls import ARRAY_DOCUMENT_NAMES, NODE_DOCUMENT_NAMES
from epochstore._zarr_transactions import (
    CommitSize,
    Transaction,
    format_deletion_marker_key,
    format_generation_key,
    format_shape_marker_key,
    open_transaction,
    retry_conflicts,
)
from epochstore._zarr_updates import ConditionalStore, Conditions, Updates
from epochstore.errors import Error, NoSpaceError, OutcomeUnknownError

_DOCUMENT_NAMES = (*NODE_DOCUMENT_NAMES, ".zattrs", ".zmetadata")
_CHUNK_NAME_PATTERN = re.compile(r"(c|[0-9]+)(\.[0-9]+)*")


async def delete_directory(store: ConditionalStore, path: str) -> None:
    """Delete `path`. If the pool has no space for the marker, all keys must fit one commit."""
    try:
        async with open_transaction(store) as transaction:
            await begin_deletion(transaction, path)
    except NoSpaceError:
        if not transaction.updates.keys() >= {*await _list_keys(store, path)}:
            raise
        transaction.updates.pop(format_deletion_marker_key(path), None)
        await asyncio.to_thread(transaction.commit_updates)
        with _report_remaining_keys(path):
            await retry_conflicts(lambda: _remove_older_keys(store, path, transaction.commit_epoch, {}))
            await asyncio.to_thread(store._remove_empty_directories, path)
    else:
        await finish_deletions(transaction)


async def begin_deletion(transaction: Transaction, path: str) -> None:
    """Add the first commit of the deletion of `path` to `transaction`."""
    if keys := await _list_keys(transaction.store, path):
        transaction.updates |= _build_removals(next(_split_keys(keys)))
        transaction.updates[format_deletion_marker_key(path)] = memoryview(b"")
        transaction.deleted_directories.append(path)


async def finish_deletions(transaction: Transaction) -> None:
    """Remove the remaining keys of the directories that the committed `transaction` has deleted."""
    for path in transaction.deleted_directories:
        with _report_remaining_keys(path):
            await _remove_garbage(transaction.store, path)


@contextlib.contextmanager
def _report_remaining_keys(path: str) -> Iterator[None]:
    try:
        yield
    except Error as error:
        raise OutcomeUnknownError(f"Zarr path {path!r} is deleted, but chunks may remain: {error}") from error


async def require_finished_deletions(transaction: Transaction, path: str) -> None:
    """Finish the deletions of `path` and its ancestors, and make `transaction` fail during another one."""
    await finish_enclosing_deletions(transaction.store, path)
    transaction.conditions.update(dict.fromkeys(_map_marker_keys(transaction.store, path)))


def _map_marker_keys(store: ConditionalStore, path: str) -> dict[str, tuple[ConditionalStore, str]]:
    """Return `path` and its ancestors, each as a store and a path in it, by the marker's key in `store`."""
    names = path.split("/") if path else []
    paths = ["/".join(names[:count]) for count in range(len(names) + 1)]
    directories = {outer_path: (outer_store, "") for outer_path, outer_store in store._list_outer_directories()}
    directories |= {inner_path: (store, inner_path) for inner_path in paths}
    return {format_deletion_marker_key(directory): location for directory, location in directories.items()}


def _find_enclosing_deletions(store: ConditionalStore, path: str) -> list[tuple[ConditionalStore, str, int]]:
    """Return the store, the path in it and the marker's epoch of each unfinished deletion of `path` or an ancestor."""
    locations = _map_marker_keys(store, path)
    epochs = zip(locations.values(), store._read_epochs([*locations]), strict=True)
    return [(*location, epoch) for location, epoch in epochs if epoch is not None]


async def finish_enclosing_deletions(store: ConditionalStore, path: str) -> bool:
    """Finish the deletions of `path` and its ancestors, and return whether there was one."""
    deletions = await asyncio.to_thread(_find_enclosing_deletions, store, path)
    for outer_store, deleted_path, _ in deletions:
        await _remove_garbage(outer_store, deleted_path)
    return bool(deletions)


async def remove_deleted_keys(store: ConditionalStore) -> None:
    """Remove the garbage of the unfinished deletions that enclose `store`, but none outside it."""
    for outer_store, path, epoch in await asyncio.to_thread(_find_enclosing_deletions, store, ""):
        directory = store._format_outer_key(outer_store, "")
        await retry_conflicts(functools.partial(_remove_older_keys, outer_store, path, epoch, {}, directory))


def is_deleted_document(store: ConditionalStore, key: str, epoch: int) -> bool:
    """Return whether `key`, last written at `epoch`, is a document that has exceeded the first commit of a deletion."""
    if posixpath.basename(key) not in _DOCUMENT_NAMES:
        return False
    for outer_store, path, marker_epoch in _find_enclosing_deletions(store, posixpath.dirname(key)):
        outer_key = store._format_outer_key(outer_store, key)
        keys = [*{outer_key, *_list_enclosing_documents(path, posixpath.dirname(outer_key))}]
        if (
            epoch <= marker_epoch
            and outer_key in _exclude_restored_keys(outer_store, marker_epoch, keys)
            and _exclude_moved_keys(outer_store, path, marker_epoch, {outer_key: epoch})
        ):
            return True
    return False


def _list_enclosing_documents(deleted_path: str, directory: str) -> list[str]:
    """Return the possible keys of the documents of `directory`, and of its ancestors up to `deleted_path`."""
    paths = [path for path in _list_directories(f"{directory}/") if len(path) >= len(deleted_path)]
    return [posixpath.join(path, name) for path in paths for name in NODE_DOCUMENT_NAMES]


def _list_directories(key: str) -> list[str]:
    return ["", *(key[:index] for index, character in enumerate(key) if character == "/")]


async def _remove_garbage(store: ConditionalStore, path: str) -> None:
    marker_key = format_deletion_marker_key(path)

    async def run_attempt() -> None:
        (marker_epoch,) = await asyncio.to_thread(store._read_epochs, [marker_key])
        if marker_epoch is not None:
            await _remove_older_keys(store, path, marker_epoch, {marker_key: marker_epoch})
            await asyncio.to_thread(store._commit_blobs, {marker_key: marker_epoch}, {marker_key: None})

    await retry_conflicts(run_attempt)
    await asyncio.to_thread(store._remove_empty_directories, path)


async def _remove_older_keys(
    store: ConditionalStore, path: str, epoch_max: int, conditions: Conditions, subdirectory: str = ""
) -> None:
    """Remove the garbage below the deleted `path`, or only that below `subdirectory`."""

    def remove_keys(keys: list[str]) -> None:
        outer_documents = {*_list_enclosing_documents(path, subdirectory)}.difference(keys) if subdirectory else set()
        keys = _exclude_restored_keys(store, epoch_max, [*outer_documents, *keys])
        for batch in _split_keys([key for key in keys if key not in outer_documents]):
            epochs = zip(batch, store._read_epochs(batch), strict=True)
            garbage: Conditions = {key: epoch for key, epoch in epochs if _may_precede_deletion(key, epoch, epoch_max)}
            if garbage := _exclude_moved_keys(store, path, epoch_max, garbage):
                store._commit_blobs(conditions | garbage, _build_removals([*garbage]))

    await asyncio.to_thread(remove_keys, await _list_keys(store, subdirectory or path))


def _may_precede_deletion(key: str, epoch: int | None, deletion_epoch: int) -> bool:
    if epoch == deletion_epoch:
        name = posixpath.basename(key)
        return name in _DOCUMENT_NAMES or _CHUNK_NAME_PATTERN.fullmatch(name) is not None
    return epoch is not None and epoch < deletion_epoch


def _exclude_restored_keys(store: ConditionalStore, epoch_max: int, keys: list[str]) -> list[str]:
    """Omit the keys of each node whose document, or that of an ancestor, is not older than `epoch_max`.

    Creating a node finishes the deletion first, so such a document is from a file copy, which may skip existing files.
    """
    documents = [key for key in keys if posixpath.basename(key) in NODE_DOCUMENT_NAMES]
    restored_paths = {
        posixpath.dirname(key)
        for batch in _split_keys(documents)
        for key, epoch in zip(batch, store._read_epochs(batch), strict=True)
        if epoch is not None and epoch >= epoch_max
    }
    if not restored_paths:
        return keys
    documents = [key for key in documents if not restored_paths.isdisjoint(_list_directories(key))]
    node_paths = {*map(posixpath.dirname, documents)}
    array_paths = {posixpath.dirname(key) for key in documents if _is_array_document(store, key)}
    return [
        key
        for key in keys
        if posixpath.dirname(key) not in node_paths and array_paths.isdisjoint(_list_directories(key))
    ]


def _is_array_document(store: ConditionalStore, key: str) -> bool:
    if posixpath.basename(key) not in ARRAY_DOCUMENT_NAMES or (blob := store._read_blob(key, 0, None)) is None:
        return False
    try:
        document = json.loads(blob.data)
    except ValueError:
        # The copy of the document may be in progress.
        return True
    return not (isinstance(document, dict) and document.get("node_type") == "group")


def _exclude_moved_keys(store: ConditionalStore, path: str, epoch_max: int, keys: Conditions) -> Conditions:
    """Omit the keys in directories that were moved below `path` after `epoch_max`. A move keeps the keys' epochs."""

    def list_directories(key: str) -> list[str]:
        return [key[:index] for index in range(len(path) + 1, len(key)) if key[index] == "/"]

    directories = [*{directory for key in keys for directory in list_directories(key)}]
    epochs = zip(directories, store._read_directory_epochs(directories) if directories else [], strict=True)
    moved_directories = {directory for directory, epoch in epochs if epoch is not None and epoch > epoch_max}
    return {key: epoch for key, epoch in keys.items() if moved_directories.isdisjoint(list_directories(key))}


async def _list_keys(store: ConditionalStore, path: str) -> list[str]:
    """Documents come first, so that no array outlives one of its chunks."""
    keys = [key async for key in store.list_prefix(f"{path}/" if path else "")]
    return sorted(keys, key=lambda key: (posixpath.basename(key) not in _DOCUMENT_NAMES, key.count("/")))


def _split_keys(keys: list[str]) -> Iterator[list[str]]:
    start, size = 0, CommitSize()
    for end, key in enumerate(keys, 1):
        size.add_update(key)
        if size.is_full() or end == len(keys):
            yield keys[start:end]
            start, size = end, CommitSize()


def _build_removals(keys: list[str]) -> Updates:
    paths = [posixpath.dirname(key) for key in keys if posixpath.basename(key) in ARRAY_DOCUMENT_NAMES]
    return dict.fromkeys([*keys, *map(format_generation_key, paths), *map(format_shape_marker_key, paths)])
