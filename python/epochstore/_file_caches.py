"""Corrects fsspec's wrappers, such as `simplecache::` and `dir::`, for a file system of this package."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem


def find_tree(file_system: object) -> tuple[Any, list[object]]:
    """Return the tree below `file_system` or `None`, and the directories of the wrappers in between."""
    prefixes: list[object] = []
    while isinstance(file_system, AbstractFileSystem):
        attributes = object.__getattribute__(file_system, "__dict__")
        if type(file_system).protocol == "epochstore":
            return attributes["_tree"], prefixes
        prefixes.append(attributes.get("path"))
        file_system = attributes.get("fs")
    return None, prefixes


class InstanceCache(dict[str, Any]):
    """fsspec's instances of a wrapper class, without those whose container or snapshot has lost its name."""

    def __contains__(self, token: Any) -> bool:
        tree, _ = find_tree(super().get(token))
        if tree is not None and not tree.is_current():
            self.pop(token, None)
        return super().__contains__(token)

    def get(self, token: str, default: Any = None) -> Any:
        return super().get(token, default) if token in self else default


def _wrap_predicate(name: str, kinds: tuple[str, ...]) -> None:
    """fsspec's version returns False for any exception, so an unavailable pool would look empty."""
    original: Callable[..., bool] = getattr(CachingFileSystem, name)

    def check_kind(cache: CachingFileSystem, path: str, **options: Any) -> bool:
        if find_tree(cache)[0] is None:
            return original(cache, path, **options)
        try:
            return cache.info(path, **options)["type"] in kinds
        except (FileNotFoundError, NotADirectoryError):
            return False

    setattr(CachingFileSystem, name, check_kind)


_wrap_predicate("exists", ("file", "directory", "link"))
_wrap_predicate("isfile", ("file",))
