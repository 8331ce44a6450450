"""Relates a chunk's key to the stored shape of its array. It does not import Zarr."""

from __future__ import annotations

import json
import posixpath
import re
from typing import Any, NamedTuple

METADATA_NAMES = ("zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata")
_STANDARD_CHUNK_NAME_PATTERN = re.compile(r"(c[/.])?[0-9]+([/.][0-9]+)*")


class ChunkBounds(NamedTuple):
    """The extent of a chunk or shard."""

    chunk_shape: tuple[int, ...]
    inner_shape: tuple[int, ...]
    """The part within the array's shape."""


def list_enclosing_paths(path: str) -> list[str]:
    """Return the ancestors of `path`, outermost first, and `path`."""
    names = path.split("/") if path else []
    return ["/".join(names[:count]) for count in range(len(names) + 1)]


def list_candidate_arrays(key: str) -> list[str]:
    """Return the paths of the arrays of which `key` may be a chunk."""
    directory, name = posixpath.split(key)
    return [] if name in METADATA_NAMES or not re.search("[0-9]", name) else list_enclosing_paths(directory)


def parse_array_document(data: bytes) -> dict[str, Any] | None:
    """Return the fields of `zarr.json` or `.zarray`, or `None` for a group's."""
    document: dict[str, Any] = json.loads(data)
    return document if "shape" in document else None


def find_exceeded_bounds(document: dict[str, Any], path: str, key: str) -> ChunkBounds | None:
    """Return the bounds of `key` if it is a chunk or shard of the array at `path` that extends beyond the shape."""
    name, encoding = key.removeprefix(path).lstrip("/"), document.get("chunk_key_encoding", "v2")
    is_standard = (encoding if isinstance(encoding, str) else encoding["name"]) in ("default", "v2")
    coordinates, shape = [*map(int, re.findall("[0-9]+", name))], document["shape"]
    if len(coordinates) != len(shape) or (is_standard and not _STANDARD_CHUNK_NAME_PATTERN.fullmatch(name)):
        return None
    chunk_shape = tuple(document.get("chunks") or document["chunk_grid"]["configuration"]["chunk_shape"])
    axes = zip(shape, coordinates, chunk_shape, strict=True)
    inner_shape = tuple(min(chunk, max(0, length - coordinate * chunk)) for length, coordinate, chunk in axes)
    return None if inner_shape == chunk_shape else ChunkBounds(chunk_shape, inner_shape)
