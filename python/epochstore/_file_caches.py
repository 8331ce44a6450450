"""Corrects fsspec's wrappers, such as `simplecache::` and `dir::`, for a file system of this package."""

from __future__ import annotations

import contextlib
import functools
import os
import shutil
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)
from fsspec.utils import tokenize

from epochstore._open_files import CachedFile
from epochstore.errors import InvalidArgumentError

_VERSION_SEPARATOR = "@"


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


def _check_mode(cache: WholeFileCacheFileSystem, mode: str) -> None:
    """Refuse modes "a" and "r+". fsspec applies them to the local copy, whose upload erases other writers' changes."""
    if ("a" in mode or ("r" in mode and "+" in mode)) and find_tree(cache)[0] is not None:
        raise InvalidArgumentError(
            f"simplecache:: and filecache:: do not support mode={mode!r}; use the plain epochstore:// URL"
        )


class _StagedCacheFile(LocalTempFile):  # type: ignore[misc]
    """Replaces the local copy only after its upload. fsspec writes that copy, which a read's download overwrites."""

    fn: str
    autocommit: bool
    cached_path: str
    _is_pickled = False

    def __reduce__(self) -> tuple[Any, ...]:
        self._is_pickled = True
        return type(self), super().__reduce__()[1], {"cached_path": self.cached_path, "_is_pickled": True}

    def commit(self) -> None:
        if not self.fh.closed:
            self.fh.flush()
            # A wrapper may still buffer data, so the close uploads the file again.
            self.autocommit = True
        super().commit()
        if self.fh.closed and not self._is_pickled:
            os.replace(self.fn, self.cached_path)
            self.fn = self.cached_path
        else:
            # Further writes and another upload need the private file.
            os.replace(shutil.copyfile(self.fn, _choose_staged_path(self.cached_path)), self.cached_path)


def _choose_staged_path(cached_path: str) -> str:
    return os.path.join(os.path.dirname(cached_path), f".epochstore-staged-{uuid.uuid4().hex}")


def _needs_staging(cache: WholeFileCacheFileSystem, mode: str) -> bool:
    """`simplecache::` downloads no file that has a local copy."""
    return "w" in mode and not isinstance(cache, SimpleCacheFileSystem) and find_tree(cache)[0] is not None


def _open_staged_file(cache: WholeFileCacheFileSystem, path: str, mode: str, options: dict[str, Any]) -> Any:
    cache._mkcache()
    cached_path, autocommit = os.path.join(cache.storage[-1], cache._mapper(path)), options.get("autocommit", True)
    # `AbstractFileSystem.open` adds these, and the upload receives the others.
    upload_options = {name: options[name] for name in options.keys() - {"autocommit", "block_size", "cache_options"}}
    file = _StagedCacheFile(cache.fs, path, _choose_staged_path(cached_path), mode, autocommit, **upload_options)
    file.cached_path = cached_path
    return file


def _wrap_exclusive_open(owner: type[WholeFileCacheFileSystem]) -> None:
    """Make mode "x" bypass the cache. fsspec creates only the local copy exclusively, and its upload overwrites."""
    original = owner._open

    def open_file(cache: WholeFileCacheFileSystem, path: str, mode: str = "rb", **options: Any) -> Any:
        _check_mode(cache, mode)
        if _needs_staging(cache, mode):
            return _open_staged_file(cache, cache._strip_protocol(path), mode, options)
        if "x" not in mode or find_tree(cache)[0] is None:
            return original(cache, path, mode, **options)
        if cache._intrans:
            raise InvalidArgumentError(f"a transaction of an fsspec cache cannot create {path!r} with mode={mode!r}")
        file = cache.fs.open(cache._strip_protocol(path), mode)
        # A local copy is that of a removed file.
        Path(cache.storage[-1], cache._mapper(cache._strip_protocol(path))).unlink(missing_ok=True)
        return file

    owner._open = open_file


def _open_many(cache: WholeFileCacheFileSystem, open_files: Any, **options: Any) -> Any:
    _check_mode(cache, open_files.mode)
    if _needs_staging(cache, open_files.mode):
        return [_open_staged_file(cache, file.path, open_files.mode, options) for file in open_files]
    if "x" not in open_files.mode or find_tree(cache)[0] is None:
        return _open_many_original(cache, open_files, **options)
    raise InvalidArgumentError(f"open_files through a cache does not support mode={open_files.mode!r}; use fsspec.open")


class _Proxy:
    """Has `attributes`, and delegates all others to `target`."""

    def __init__(self, target: object, **attributes: object) -> None:
        self._target = target
        vars(self).update(attributes)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._target, name)


def _open_version(cache: CachingFileSystem, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
    """Give each version of a file its own entry in `blockcache::`. fsspec maps one local file per path."""
    if "r" not in mode or find_tree(cache)[0] is None:
        return _open_original(cache, path, mode, *arguments, **options)
    path = cache._strip_protocol(path)
    if "+" in mode:
        # fsspec would take this mode for a read, or write only the local copy.
        return cache.fs._open(path, mode, **options)
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(cache.fs.open(path, mode, **(options | {"cache_type": "none"})))
        if not isinstance(file, CachedFile):
            stack.pop_all()
            return file
        version = tokenize(file._file._inode_number, file.size, cache.fs.ukey(path))
        key = f"{path}{_VERSION_SEPARATOR}{version}"

        def take_file(*_: object, **__: object) -> Any:
            stack.pop_all()
            return file

        target = _Proxy(cache.fs, _open=take_file, ukey=lambda _: version, _strip_protocol=lambda _: key)
        proxy = _Proxy(cache, fs=target, _strip_protocol=lambda _: key)
        vars(proxy)["close_and_update"] = functools.partial(CachingFileSystem.close_and_update, proxy)
        vars(proxy)["_check_file"] = functools.partial(CachingFileSystem._check_file, proxy)
        return _open_original(proxy, key, mode, **options)


def _remove_versions(cache: CachingFileSystem, path: str) -> None:
    _remove_original(cache, path)
    if type(cache) is CachingFileSystem and find_tree(cache)[0] is not None:
        for key in [*cache._metadata.cached_files[-1]]:
            if key.rpartition(_VERSION_SEPARATOR)[0] == cache._strip_protocol(path):
                _remove_original(cache, key)


_open_original, CachingFileSystem._open = CachingFileSystem._open, _open_version
_remove_original, CachingFileSystem.pop_from_cache = CachingFileSystem.pop_from_cache, _remove_versions
_open_many_original, WholeFileCacheFileSystem.open_many = WholeFileCacheFileSystem.open_many, _open_many
_wrap_exclusive_open(WholeFileCacheFileSystem)
_wrap_exclusive_open(SimpleCacheFileSystem)
_wrap_predicate("exists", ("file", "directory", "link"))
_wrap_predicate("isfile", ("file",))
