"""fsspec's `mv` as a sequence of renames, which removes no file."""

from __future__ import annotations

import errno
import os
import posixpath
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import PurePosixPath
from typing import TYPE_CHECKING, Any

from epochstore.errors import InvalidArgumentError

if TYPE_CHECKING:
    from epochstore.files import FileSystem


def pair_paths(
    normalize: Callable[[Any], str], sources: Sequence[Any], targets: Sequence[Any]
) -> list[tuple[str, str]]:
    """Pair each normalized source with its target."""
    if len(sources) != len(targets):
        raise InvalidArgumentError(f"there are {len(sources)} sources, but {len(targets)} targets")
    return [(normalize(source), os.fspath(target)) for source, target in zip(sources, targets, strict=True)]


def move_paths(file_system: FileSystem, source: Any, target: Any, recursive: bool, maxdepth: int | None) -> None:
    """Check all renames of one `mv`, and then make them in order."""
    if isinstance(source, list) and isinstance(target, list):
        moves = pair_paths(file_system._strip_protocol, source, file_system._strip_protocol(target))
    else:
        moves = _select_moves(file_system, source, target, recursive, maxdepth)
    directories: list[tuple[str, str]] = []

    def split_move(source_path: str, target_path: str, depth: int | None) -> Iterator[tuple[str, str]]:
        """A directory moves entry by entry if it is merged with another, or if the depth is limited."""
        is_directory = file_system.info(source_path)["type"] == "directory"
        if source_path in _list_ancestors(target_path):
            raise InvalidArgumentError(f"cannot move {source_path!r} into itself, to {target_path!r}")
        if source_path == target_path or not is_directory or (depth is None and not file_system.isdir(target_path)):
            yield source_path, target_path
        elif depth != 0:
            directories.append((source_path, target_path))
            for path in file_system.ls(source_path, detail=False):
                yield from split_move(path, posixpath.join(target_path, posixpath.basename(path)), depth and depth - 1)

    is_single_path = not isinstance(source, list) and file_system.exists(source)
    if not is_single_path or maxdepth is not None:
        # fsspec counts the matches of a pattern as the first level.
        depth = maxdepth if is_single_path or isinstance(source, list) else maxdepth and maxdepth - 1
        moves = [rename for move in moves for rename in split_move(*move, depth)]
    _check_moves(moves)
    for source_path, target_path in moves:
        if source_path != target_path:
            file_system.makedirs(posixpath.dirname(target_path), exist_ok=True)
            file_system.replace(source_path, target_path)
    for source_path, target_path in reversed(directories):
        file_system.makedirs(target_path, exist_ok=True)
        if not file_system._get_native().list_names(os.fsencode(source_path)):
            file_system.rmdir(source_path)


def _select_moves(
    file_system: FileSystem, source: Any, target: Any, recursive: bool, maxdepth: int | None
) -> list[tuple[str, str]]:
    target_path = file_system._strip_protocol(target)
    if isinstance(source, list):
        selections = [_select_moves(file_system, entry, f"{target_path}/", recursive, maxdepth) for entry in source]
        return [*dict.fromkeys(move for selection in selections for move in selection)]
    source_path = file_system._strip_protocol(source)
    if file_system.exists(source_path):
        if source_path != target_path and (os.fspath(target).endswith("/") or file_system.isdir(target_path)):
            target_path = posixpath.join(target_path, posixpath.basename(source_path))
        return [(source_path, target_path)]
    matches = {
        path
        for path, entry in file_system.glob(source_path, maxdepth=maxdepth, detail=True).items()
        if entry["type"] != "directory" or (recursive and path not in (target_path, source_path.removesuffix("/**")))
    }
    if not matches:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), source_path)
    paths = sorted(path for path in matches if matches.isdisjoint(_list_ancestors(path)))
    parent = posixpath.commonpath([posixpath.dirname(path) for path in paths])
    return [(path, posixpath.join(target_path, posixpath.relpath(path, parent))) for path in paths]


def _check_moves(moves: list[tuple[str, str]]) -> None:
    """Refuse renames of which one would replace what another moves."""
    unmoved_sources, target_counts = {source for source, _ in moves}, Counter(target for _, target in moves)
    for source, target in moves:
        unmoved_sources.discard(source)
        is_shared = target_counts[target] > 1 or any(path in target_counts for path in _list_ancestors(target))
        if is_shared or not unmoved_sources.isdisjoint([target, *_list_ancestors(target)]):
            raise InvalidArgumentError(f"moving {source!r} to {target!r} conflicts with another move of the same call")


def _list_ancestors(path: str) -> list[str]:
    return [str(parent) for parent in PurePosixPath(path).parents]
