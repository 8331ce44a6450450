"""Marks the calls of fsspec's mappers, which pass their keys to `cat` and `rm`, although those expand patterns.

A mapper is also a store of Zarr keys, so it refuses the chunks that `_zarr_visibility` hides or trims.
"""

from __future__ import annotations

import contextlib
import os
import posixpath
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from typing import TYPE_CHECKING

from fsspec import FSMap

from epochstore._process import report_deleted_container
from epochstore._zarr_bounds import find_exceeded_bounds, list_candidate_arrays, parse_array_document
from epochstore._zarr_calls import ARRAY_DOCUMENT_NAMES, INTERNAL_KINDS, SHAPE_FLAG_NAME
from epochstore.errors import InvalidArgumentError

if TYPE_CHECKING:
    from epochstore.files import FileSystem

is_mapper_call: ContextVar[bool] = ContextVar("is_mapper_call", default=False)


def refuse_outer_elements(file_system: FileSystem, paths: Sequence[str]) -> None:
    """Raise if a mapper has read a chunk that extends beyond the shape of an array with an unfinished resize."""
    if not is_mapper_call.get():
        return
    directories = [*{directory for path in paths for directory in list_candidate_arrays(path)}]
    items = [
        item
        for directory in map(os.fsencode, directories)
        for item in ((directory, INTERNAL_KINDS.index("s")), (b"%s/%s" % (directory, SHAPE_FLAG_NAME.encode()), None))
    ]
    epochs = file_system._get_native().read_versions(items) if items else []
    for directory in {directories[index // 2] for index, epoch in enumerate(epochs) if epoch}:
        document_paths = filter(file_system.isfile, (posixpath.join(directory, name) for name in ARRAY_DOCUMENT_NAMES))
        for document in filter(None, map(parse_array_document, map(file_system.cat_file, document_paths))):
            for path in paths:
                if directory in list_candidate_arrays(path) and find_exceeded_bounds(document, directory, path):
                    raise InvalidArgumentError(
                        f"chunk {path!r} extends beyond shape={document['shape']} of a Zarr array with an unfinished "
                        "append or resize, whose values a copy's growth would show; wait for it, or open the array "
                        "at its epochstore:// URL and call array.resize(array.shape)"
                    )


@contextlib.contextmanager
def _mark_mapper_call() -> Iterator[None]:
    token = is_mapper_call.set(True)
    try:
        with report_deleted_container("a mapper's container"):
            yield
    finally:
        is_mapper_call.reset(token)


# A subclass would not reach the mappers that users construct, or those of caching and directory wrappers.
for _name in ("__getitem__", "__delitem__", "getitems", "delitems", "clear"):
    setattr(FSMap, _name, _mark_mapper_call()(getattr(FSMap, _name)))
