"""Shows the keys of an array with an unfinished append or shrink as they will be after its outer elements are cleared.

A copy of the keys has no shape marker, so its growth would show those elements. While the marker exists, chunks outside
the stored shape are therefore missing, and those across its boundary are encoded again without their outer elements.
See journal/bugs/zarr/zarr-local-growth.md.
"""

from __future__ import annotations

import asyncio
import posixpath
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from zarr import AsyncArray
from zarr.core.buffer import default_buffer_prototype
from zarr.storage import MemoryStore, StorePath

from epochstore._zarr_assignments import current_assignment
from epochstore._zarr_bounds import ChunkBounds, find_exceeded_bounds, list_candidate_arrays, parse_array_document
from epochstore._zarr_calls import ARRAY_DOCUMENT_NAMES, is_array_call, read_versions
from epochstore._zarr_shapes import clear_truncated_elements
from epochstore._zarr_transactions import find_transaction, format_shape_marker_key
from epochstore._zarr_updates import Blob, ConditionalStore, is_direct_access
from epochstore.errors import InvalidArgumentError

# No write has this epoch, so a write that is derived from a trimmed chunk cannot erase the values of a live append.
_TRIMMED_CHUNK_EPOCH = 0
_LOOKUP_KEY_COUNT_MAX = 1024


def read_visible_blob(store: ConditionalStore, key: str, start: int, stop: int | None) -> Blob | None:
    """Like `store._read_blob`, without the elements outside the shape of an array that has a marker."""
    # A wrapper, such as a cache, could pass the value of an array's read on to a copy.
    if _is_array_access(store) or (is_array_call.get() and is_direct_access(store, key)):
        return store._read_blob(key, start, stop)
    marker_paths, document_epoch = _map_marker_keys(store, list_candidate_arrays(key)), 0
    while blob := store._read_blob(key, start, stop, [*marker_paths]):
        markers = {path: epoch for path, epoch in zip(marker_paths.values(), blob.probed_epochs, strict=True) if epoch}
        arrays = [(path, stored) for path in markers if (stored := _read_document(store, path))]
        if not arrays:
            return blob
        previous_epoch, (path, (document_epoch, document)) = document_epoch, arrays[-1]
        # Otherwise the array may have been cleared and grown since the chunk was read.
        if document_epoch <= markers[path] or document_epoch == previous_epoch:
            bounds = find_exceeded_bounds(document, path, key)
            return blob if bounds is None else _read_trimmed_chunk(store, key, document, bounds, slice(start, stop))
    return None


def find_hidden_keys(store: ConditionalStore, keys: Sequence[str]) -> set[str]:
    """Return those of the listed `keys` that `read_visible_blob` reports as missing."""
    if _is_array_access(store):
        return set()
    marker_paths = _map_marker_keys(store, {path for key in keys for path in list_candidate_arrays(key)})
    marker_keys, marked_paths = [*marker_paths], set()
    for first in range(0, len(marker_keys), _LOOKUP_KEY_COUNT_MAX):
        batch = marker_keys[first : first + _LOOKUP_KEY_COUNT_MAX]
        marked_paths |= {
            marker_paths[key] for key, epoch in zip(batch, store._read_epochs(batch), strict=True) if epoch
        }
    documents = {path: stored[1] for path in marked_paths if (stored := _read_document(store, path))}
    return {
        key
        for key in (keys if documents else ())
        for path in documents.keys() & list_candidate_arrays(key)
        if (bounds := find_exceeded_bounds(documents[path], path, key)) and not all(bounds.inner_shape)
    }


def check_document_update(store: ConditionalStore, key: str) -> None:
    """Refuse to replace or delete the document that hides an array's outer elements, which would then reappear."""
    path, name = posixpath.split(key)
    if name in ARRAY_DOCUMENT_NAMES:
        document_epoch, *marker_epochs = store._read_epochs([key, *_map_marker_keys(store, [path])])
        if document_epoch and any(marker_epochs) and _read_document(store, path):
            raise InvalidArgumentError(
                f"Zarr key {key!r} cannot be changed: its array has an unfinished append or resize, whose hidden "
                "chunks would reappear; wait for it, call array.resize(array.shape), or call the store's delete_dir"
            )


def _is_array_access(store: ConditionalStore) -> bool:
    """Return whether the caller is an update, which must keep a live append's values, or decodes part of a shard."""
    assignment = current_assignment.get()
    return (
        bool(find_transaction(store) or (assignment and assignment.store == store)) or read_versions.get() is not None
    )


def _map_marker_keys(store: ConditionalStore, paths: Iterable[str]) -> dict[str, str]:
    """Return the path for the key of each marker and flag. A file copy has no marker, and data of 0.5.0 has no flag."""
    return {
        key: path for path in paths for key in (store._find_shape_flag_key(path), format_shape_marker_key(path)) if key
    }


def _read_document(store: ConditionalStore, path: str) -> tuple[int, dict[str, Any]] | None:
    """Return the epoch and the fields of the document of the array at `path`."""
    for name in ARRAY_DOCUMENT_NAMES:
        blob = store._read_blob(posixpath.join(path, name), 0, None)
        if blob and (document := parse_array_document(blob.data)):
            return blob.epoch, document
    return None


def _read_trimmed_chunk(
    store: ConditionalStore, key: str, document: dict[str, Any], bounds: ChunkBounds, byte_range: slice
) -> Blob | None:
    if not all(bounds.inner_shape) or (blob := store._read_blob(key, 0, None)) is None:
        return None
    # The calling thread may be running an event loop, or be one of the workers for which Zarr's loop waits.
    with ThreadPoolExecutor(1) as executor:
        data = executor.submit(asyncio.run, _trim_chunk(document, bounds, blob.data)).result()
    return Blob(_TRIMMED_CHUNK_EPOCH, len(data), data[byte_range])


async def _trim_chunk(document: dict[str, Any], bounds: ChunkBounds, data: bytes) -> bytes:
    values: dict[str, Any] = {}
    metadata: Any = document | {"shape": bounds.chunk_shape}
    array = AsyncArray(metadata, StorePath(MemoryStore(values)), {"write_empty_chunks": True})
    key = array.metadata.encode_chunk_key((0,) * array.ndim)
    values[key] = default_buffer_prototype().buffer.from_bytes(data)
    await clear_truncated_elements(array, bounds.inner_shape)
    return bytes(values[key].to_bytes())
