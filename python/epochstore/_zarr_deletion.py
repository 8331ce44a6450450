"""Deletes a directory of a `ZarrStore`, whose keys may exceed one commit. See journal/zarr-atomic-deletion.md.

One commit stores a marker. While it exists, all keys below it are garbage: reads and listings omit them, and a write
there first removes them and the marker.

An empty marker is from release 0.5.0 or earlier, which admitted writes below it. It hides no key, and refuses writes.
"""

from __future__ import annotations

import contextlib
import posixpath
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

from epochstore._zarr_bounds import list_enclosing_paths
from epochstore._zarr_calls import ABANDONED_DELETION_SECONDS, ARRAY_DOCUMENT_NAMES, build_legacy_deletion_error
from epochstore._zarr_transactions import (
    INTERNAL_PREFIX,
    CommitSize,
    format_deletion_marker_key,
    format_generation_key,
    format_shape_marker_key,
)
from epochstore._zarr_updates import Conditions, Updates
from epochstore.errors import ConditionFailedError, Error, OutcomeUnknownError

if TYPE_CHECKING:
    from epochstore.zarr_store import ZarrStore


def list_marker_keys(path: str) -> list[str]:
    """Return the keys of the markers that would delete the keys in the directory `path`."""
    return [*map(format_deletion_marker_key, list_enclosing_paths(path))]


def format_prefix(path: str) -> str:
    """Return the prefix of the keys below the directory `path`."""
    return f"{path}/" if path else ""


@contextlib.contextmanager
def report_unfreed_space(path: str) -> Iterator[None]:
    """Enclose what follows the commit that has deleted `path`."""
    try:
        yield
    except Error as error:
        raise OutcomeUnknownError(f"Zarr path {path!r} is deleted, but its space is not free yet: {error}") from error


def build_deletion(store: ZarrStore, path: str) -> Updates:
    """Return the commit that deletes `path`. It also removes the first keys, so that a full pool admits the marker."""
    keys, marker_key = next(_iter_batches(store, path), []), format_deletion_marker_key(path)
    if not keys and not any(path in list_enclosing_paths(other) for other in _list_marked_paths(store)):
        return {}
    return _build_removals(keys) | {marker_key: memoryview(int(time.time()).to_bytes(8))}


def delete_without_marker(store: ZarrStore, path: str) -> bool:
    """Delete `path` and return `True` if all its keys fit one commit."""
    batches = _iter_batches(store, path)
    keys = next(batches, [])
    if next(batches, None):
        return False
    commit_epoch = store._commit_blobs({}, _build_removals(keys))
    with report_unfreed_space(path):
        # Another writer may have stored a chunk between the listing and the commit.
        for keys in _iter_batches(store, path):
            for key, epoch in zip(keys, store._read_epochs(keys), strict=True):
                if epoch is not None and epoch < commit_epoch:
                    with contextlib.suppress(ConditionFailedError):
                        store._commit_blobs({key: epoch}, _build_removals([key]))
    return True


def read_deletion_times(store: ZarrStore) -> dict[str, int]:
    """Return the deleter's Unix time for each directory whose keys are garbage."""
    markers = {path: store._read_blob(format_deletion_marker_key(path), 0, None) for path in _list_marked_paths(store)}
    return {path: int.from_bytes(marker.data) for path, marker in markers.items() if marker and marker.data}


def free_deleted_keys(store: ZarrStore, path: str | None) -> None:
    """Implement `ConditionalStore._free_deleted_keys`."""
    if path is not None:
        _remove_garbage(store, path)
        return
    for deleted_path, deletion_time in read_deletion_times(store).items():
        if abs(time.time() - deletion_time) >= ABANDONED_DELETION_SECONDS:
            _remove_garbage(store, deleted_path)


def finish_deletions(store: ZarrStore, path: str) -> None:
    """Implement `ConditionalStore._finish_deletions`."""
    for directory, epoch in zip(list_enclosing_paths(path), store._read_epochs(list_marker_keys(path)), strict=True):
        if epoch is not None:
            _remove_garbage(store, directory)


def clear_markers(store: ZarrStore, marker_paths: dict[str, str], conditions: Conditions) -> bool:
    """Follow a failed commit that required the markers' absence. Return whether its other `conditions` still hold."""
    for path, epoch in zip(marker_paths.values(), store._read_epochs([*marker_paths]), strict=True):
        if epoch is not None:
            _remove_garbage(store, path)
    return not conditions or [*store._read_epochs([*conditions])] == [*conditions.values()]


def map_unguarded_markers(conditions: Conditions, updates: Updates) -> dict[str, str]:
    """Return the path for the key of each marker that would delete a key of `updates`, and that `conditions` ignore.

    A deletion removes a node's document and generation key, so a condition on either covers the markers above it.
    """
    directories = {
        posixpath.dirname(key)
        for key, value in updates.items()
        if value is not None and not key.startswith(INTERNAL_PREFIX)
    }
    node_paths = {_find_node_path(key) for key, epoch in conditions.items() if epoch is not None and key not in updates}
    paths = {path for directory in directories for path in list_enclosing_paths(directory)}
    paths -= {path for node_path in node_paths if node_path is not None for path in list_enclosing_paths(node_path)}
    return {key: path for path in sorted(paths) if (key := format_deletion_marker_key(path)) not in conditions}


def _find_node_path(key: str) -> str | None:
    """Return the path of the node whose document or generation key is `key`."""
    if key.startswith(generation_prefix := format_generation_key("")):
        return key.removeprefix(generation_prefix)
    path, name = posixpath.split(key)
    return path if name in ARRAY_DOCUMENT_NAMES else None


def _remove_garbage(store: ZarrStore, path: str) -> None:
    marker_key = format_deletion_marker_key(path)
    while marker := store._read_blob(marker_key, 0, None):
        if not marker.data:
            raise build_legacy_deletion_error(path)
        with contextlib.suppress(ConditionFailedError):
            # A call that has read a node before the deletion can write until that node's document is removed.
            is_empty = False
            while not is_empty:
                is_empty = True
                for keys in _iter_batches(store, path):
                    store._commit_blobs({marker_key: marker.epoch}, _build_removals(keys))
                    is_empty = False
            inner_markers = store._iter_stored_keys(format_deletion_marker_key(format_prefix(path)))
            store._commit_blobs({marker_key: marker.epoch}, dict.fromkeys([marker_key, *inner_markers]))
            return


def _list_marked_paths(store: ZarrStore) -> list[str]:
    prefix = format_deletion_marker_key("")
    return [key.removeprefix(prefix) for key in store._iter_stored_keys(prefix)]


def _iter_batches(store: ZarrStore, path: str) -> Iterator[list[str]]:
    """Yield the stored keys below `path`, as many at a time as one commit removes."""
    keys, size = [], CommitSize()
    for key in store._iter_stored_keys(format_prefix(path)):
        keys.append(key)
        size.add_update(key)
        if size.is_full():
            yield keys
            keys, size = [], CommitSize()
    if keys:
        yield keys


def _build_removals(keys: list[str]) -> Updates:
    paths = [posixpath.dirname(key) for key in keys if posixpath.basename(key) in ARRAY_DOCUMENT_NAMES]
    return dict.fromkeys([*keys, *map(format_generation_key, paths), *map(format_shape_marker_key, paths)])
