"""Refuses a file copy that could pair a Zarr array's document with the chunks of another shape.

It does not import Zarr. See journal/bugs/zarr/zarr-local-growth.md.
"""

from __future__ import annotations

import contextlib
import errno
import glob
import os
import posixpath
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from epochstore._zarr_bounds import list_candidate_arrays
from epochstore._zarr_calls import ARRAY_DOCUMENT_NAMES, CLEARED_GENERATION, INTERNAL_KINDS, SHAPE_FLAG_NAME
from epochstore.errors import InvalidArgumentError

if TYPE_CHECKING:
    from epochstore.files import FileSystem

_LOOKUP_DOCUMENT_COUNT_MAX = 256


class _ArrayVersions(NamedTuple):
    document: int | None
    generation: int | None
    has_unfinished_resize: bool


@contextlib.contextmanager
def check_copied_arrays(file_system: FileSystem, sources: Any, recursive: bool, maxdepth: int | None) -> Iterator[None]:
    """Enclose the listing and the copy of `sources`. An earlier listing would miss the chunks of an append."""
    paths = {*map(file_system._strip_protocol, [sources] if isinstance(sources, str | os.PathLike) else sources)}
    if recursive or any(map(glob.has_magic, paths)):
        # The copy reports a missing source.
        with contextlib.suppress(FileNotFoundError):
            paths = {*file_system.expand_path([*paths], recursive, maxdepth)}
    documents = _find_array_documents(paths)
    versions = [*_read_versions(file_system, documents, paths)]
    yield
    for path, old, new in zip(documents, versions, _read_versions(file_system, documents, paths), strict=True):
        if (
            old.document != new.document
            or new.has_unfinished_resize > old.has_unfinished_resize
            or (old.generation != new.generation and _has_cleared_chunks(file_system, path))
        ):
            message = "the Zarr array has changed during the copy, so the copied chunks may belong to another shape"
            raise OSError(errno.ESTALE, f"{message}; repeat the copy, or copy from a snapshot", path)


def _find_array_documents(paths: set[str]) -> list[str]:
    """Return the Zarr documents in `paths` for which `paths` has a possible chunk."""
    directories = {f"/{path}" for key in paths for path in list_candidate_arrays(key.lstrip("/"))}
    candidates = (posixpath.join(directory, name) for directory in directories for name in ARRAY_DOCUMENT_NAMES)
    return sorted(paths.intersection(candidates))


def _locate_generation(document_path: str) -> tuple[bytes, int]:
    return os.fsencode(posixpath.dirname(document_path)), INTERNAL_KINDS.index("g")


def _has_cleared_chunks(file_system: FileSystem, document_path: str) -> bool:
    """Return whether the array's generation is not one that an ordinary assignment has created."""
    blob = file_system._get_native().read_item(_locate_generation(document_path), 0, None, None, [])
    return blob is None or blob[2] == CLEARED_GENERATION


def _read_versions(file_system: FileSystem, documents: list[str], paths: set[str]) -> Iterator[_ArrayVersions]:
    """Yield each array's versions. Raise if the array has an unfinished resize, and `paths` lacks the flag."""
    for first in range(0, len(documents), _LOOKUP_DOCUMENT_COUNT_MAX):
        batch = documents[first : first + _LOOKUP_DOCUMENT_COUNT_MAX]
        items: list[tuple[bytes, int | None]] = []
        for path in batch:
            directory = os.fsencode(posixpath.dirname(path))
            # A copy within the container has only the flag, and releases up to 0.5.0 stored only the marker.
            flag_path = posixpath.join(directory, SHAPE_FLAG_NAME.encode())
            items += [(os.fsencode(path), None), (flag_path, None), (directory, INTERNAL_KINDS.index("s"))]
            items.append(_locate_generation(path))
        versions = file_system._get_native().read_versions(items)
        for index, path in enumerate(batch):
            document, flag, marker, generation = versions[4 * index : 4 * index + 4]
            if (flag or marker) and posixpath.join(posixpath.dirname(path), SHAPE_FLAG_NAME) not in paths:
                raise InvalidArgumentError(
                    f"{path!r} cannot be copied with chunks: its Zarr array has an unfinished append or resize, whose "
                    "values a growth would show; wait for it, or open the array at its epochstore:// URL and call "
                    "array.resize(array.shape)"
                )
            yield _ArrayVersions(document, generation, bool(flag or marker))
