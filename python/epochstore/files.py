"""The directories and files of a container, as an fsspec file system with URLs `epochstore://CONTAINER/PATH`.

An error about a name is an `OSError`, such as `FileNotFoundError`. A failure of the pool is an `epochstore.Error`.
"""

from __future__ import annotations

import contextlib
import errno
import functools
import glob
import importlib
import io
import itertools
import os
import posixpath
import re
import shutil
import sys
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import PurePosixPath
from typing import Any

from fsspec import AbstractFileSystem, register_implementation
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.local import LocalFileSystem
from fsspec.spec import make_instance
from fsspec.utils import tokenize

from epochstore import _native
from epochstore._file_caches import InstanceCache, find_tree
from epochstore._file_mappers import is_mapper_call, refuse_outer_elements
from epochstore._file_moves import move_paths, pair_paths
from epochstore._open_files import STAGED_NAME_PATTERN, CachedFile, CompressedWriter, File, StagedFile, rename_path
from epochstore._process import Handle, report_deleted_container, run_cleanup
from epochstore._text_files import TextFile, is_readable_file
from epochstore._zarr_calls import (
    ABANDONED_DELETION_SECONDS,
    INTERNAL_KINDS,
    SHAPE_FLAG_NAME,
    build_legacy_deletion_error,
    guard_write,
    record_version,
)
from epochstore._zarr_copies import check_copied_arrays
from epochstore.container import Container
from epochstore.errors import (
    EpochReclaimedError,
    Error,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from epochstore.pool import connect

_URL_PREFIX = "epochstore://"
_COPY_BYTES = 4 << 20
# Upper bounds of the whole files that one commit writes or removes.
_BATCH_BYTES_MAX = 4 << 20
_BATCH_FILE_COUNT_MAX = 128
# Upper bound of the reads of one `cat_file`, which repeats when a writer replaces the file.
_READ_ATTEMPT_COUNT_MAX = 64


class _Tree(Handle[_native.FileSystem]):
    def __init__(self, container: Container, snapshot: str | None) -> None:
        self.container = container
        self.snapshot = snapshot
        self._set_native(native := _native.FileSystem(container._get_native(), snapshot))
        self._epoch = native.get_snapshot_epoch()

    def compute_identity(self) -> tuple[object, ...]:
        """Return what tells this tree from all others, also from one that is later created under its name."""
        return self.container._handle, self._epoch

    def is_current(self) -> bool:
        """Return whether the names of the container and the snapshot still denote this tree."""
        try:
            current = _Tree(self.container.pool.container(self.container.name), self.snapshot)
        except (NotFoundError, FileNotFoundError):
            return False
        return current.compute_identity() == self.compute_identity()

    def _attach_native(self) -> _native.FileSystem:
        native = _native.FileSystem(self.container._get_native(), self.snapshot)
        if native.get_snapshot_epoch() != self._epoch:
            raise EpochReclaimedError(
                f"this file system was opened at snapshot {self.snapshot!r} with epoch={self._epoch}, but that name "
                f"now has epoch={native.get_snapshot_epoch()}"
            )
        return native


class _UrlPath(str):
    """The path of a URL, with its container. fsspec opens a list of URLs with the first one's file system."""

    container_name: str

    def _derive_path(self, path: str) -> _UrlPath:
        derived = _UrlPath(path)
        derived.container_name = self.container_name
        return derived

    # fsspec applies these two to a path before it opens it.
    def replace(self, *arguments: Any, **options: Any) -> _UrlPath:
        return self._derive_path(super().replace(*arguments, **options))

    def rstrip(self, characters: str | None = None, /) -> _UrlPath:
        return self._derive_path(super().rstrip(characters))


def _parse_path(path: Any, container_name: str | None = None) -> Any:
    """Return the normalized path of a path or URL, or a list of them. Refuse a URL outside `container_name`."""
    if isinstance(path, list):
        return [_parse_path(element, container_name) for element in path]
    path = os.fspath(path)
    url_container = path.container_name if isinstance(path, _UrlPath) else None
    if path.startswith(_URL_PREFIX):
        url_container, _, path = path.removeprefix(_URL_PREFIX).partition("/")
    elif re.match(r"[a-zA-Z][\w+.:-]*://", path):
        raise InvalidArgumentError(f"{path!r} is a URL of another protocol than {_URL_PREFIX}")
    path = posixpath.normpath("/" + path.strip("/"))
    if url_container is None or url_container == container_name:
        return path
    if container_name is not None:
        raise InvalidArgumentError(
            f"{_URL_PREFIX}{url_container}{path} is not in this file system's container {container_name!r}"
        )
    url_path = _UrlPath(path)
    url_path.container_name = url_container
    return url_path


def _describe_entry(path: str, metadata: tuple[str, int, int, float]) -> dict[str, Any]:
    return dict(zip(("name", "type", "size", "mode", "mtime"), (path, *metadata), strict=True))


def _escape_existing_directory(file_system: AbstractFileSystem, pattern: str) -> str:
    """Make the longest existing directory of `pattern` literal, so that `a[1]/*` cannot match in `a1`."""
    directory = pattern
    while glob.has_magic(directory := posixpath.dirname(directory)):
        if file_system.isdir(directory):
            return glob.escape(directory) + pattern.removeprefix(directory)
    return pattern


def _collect_iterator(sources: Any) -> Any:
    return [*sources] if isinstance(sources, Iterator) else sources


def _expand_copies(
    source_system: AbstractFileSystem,
    sources: Any,
    target_system: AbstractFileSystem,
    targets: Any,
    recursive: bool,
    maxdepth: int | None,
) -> tuple[Any, Any]:
    """Return lists of all sources and targets for the arguments that fsspec mishandles, and any others unchanged.

    Of two lists, it skips the contents of directories and the longer list's remainder. It also takes an existing name
    such as `a[1]` for a pattern.
    """
    if isinstance(sources, list) and isinstance(targets, str | os.PathLike):
        paths = [source_system._strip_protocol(source) for source in sources]
        if literal_paths := {path for path in paths if glob.has_magic(path) and source_system.exists(path)}:
            expanded: set[str] = set()
            for path in paths:
                if path in literal_paths:
                    expanded.update(source_system.find(path, maxdepth, withdirs=True) if recursive else [path])
                else:
                    expanded.update(source_system.expand_path([path], recursive, maxdepth))
            # fsspec copies a list into one directory, without the sources' subdirectories.
            paths, directory = sorted(expanded), target_system._strip_protocol(targets)
            return paths, [posixpath.join(directory, posixpath.basename(path)) for path in paths]
    if isinstance(sources, str | os.PathLike) and isinstance(targets, str | os.PathLike):
        source, target = os.fspath(sources), os.fspath(targets)
        if not (glob.has_magic(source) and source_system.exists(source)):
            return sources, targets
        if not source.endswith("/") and (target.endswith("/") or target_system.isdir(target)):
            target = posixpath.join(target, posixpath.basename(source))
        sources, targets = [source], [target_system._strip_protocol(target)]
    if not (isinstance(sources, list) and isinstance(targets, list)):
        return sources, targets
    all_sources, all_targets = [], []
    for source, target in pair_paths(source_system._strip_protocol, sources, targets):
        is_expanded = recursive and source_system.isdir(source)
        for path in source_system.find(source, maxdepth, withdirs=True) if is_expanded else [source]:
            all_sources.append(path)
            all_targets.append(target if path == source else posixpath.join(target, posixpath.relpath(path, source)))
    return all_sources, all_targets


class FileSystem(AbstractFileSystem):  # type: ignore[misc]
    """The tree of `container`, or of its `snapshot`. A container's name is looked up in the pool file `pool`.

    `timeout` is that of `epochstore.connect`.
    Like fsspec's object stores, it creates missing parent directories when it creates a file.
    """

    protocol = "epochstore"
    root_marker = "/"
    # A cached instance would outlive a container or a snapshot that is created again under its name.
    cachable = False

    def __init__(
        self,
        container: Container | str,
        snapshot: str | None = None,
        pool: str | None = None,
        timeout: float | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        if isinstance(container, str):
            container = connect(pool, timeout=timeout).container(container)
        elif timeout is not None:
            raise InvalidArgumentError(f"timeout={timeout} cannot apply to the open {container!r}; pass it to connect")
        self._tree = _Tree(container, snapshot)
        _install_zarr_hooks()
        # fsspec also calls this method on the class, which has no container to compare with.
        self.__dict__["_strip_protocol"] = functools.partial(_parse_path, container_name=container.name)

    @property
    def _fs_token(self) -> str:
        """The identity for equality and Dask. The arguments alone do not tell equal names in two pools apart."""
        return str(tokenize(self._tree.container.pool.path, self._tree.compute_identity()))

    def __reduce__(self) -> tuple[Any, ...]:
        # Another process could resolve a name, a relative path or $EPOCHSTORE_POOL to another container.
        return make_instance, (type(self), (self._tree.container, self._tree.snapshot), {}), {"_tree": self._tree}

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        return _parse_path(path)

    @staticmethod
    def _get_kwargs_from_urls(url: str) -> dict[str, str]:
        return {"container": url.removeprefix(_URL_PREFIX).partition("/")[0]} if url.startswith(_URL_PREFIX) else {}

    def unstrip_protocol(self, name: str) -> str:
        return f"{_URL_PREFIX}{self._tree.container.name}{self._strip_protocol(name)}"

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        return _describe_entry(self._strip_protocol(path), self._get_native().get_metadata(self._encode_path(path)))

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        if not self.isdir(path):
            entry = self.info(path)
            return [entry if detail else path]
        if not detail:
            names = self._get_native().list_names(os.fsencode(path))
            return [
                posixpath.join(path, os.fsdecode(name)) for name in names if not STAGED_NAME_PATTERN.fullmatch(name)
            ]
        return [
            _describe_entry(posixpath.join(path, os.fsdecode(name)), metadata)
            for name, metadata in self._get_native().list_metadata(os.fsencode(path))
            if not STAGED_NAME_PATTERN.fullmatch(name)
        ]

    # fsspec's versions of these three return False for any exception, so an unavailable pool would look empty.
    def exists(self, path: str, **options: Any) -> bool:
        return self._find_kind(path) is not None

    def isdir(self, path: str) -> bool:
        return self._find_kind(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._find_kind(path) == "file"

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], UTC)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if create_parents:
            self.makedirs(self._parent(path), exist_ok=True)
        self._get_native().create_directory(self._encode_path(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok:
            self._get_native().create_directories(self._encode_path(path))
        else:
            self.mkdir(path)

    def rmdir(self, path: str) -> None:
        self._get_native().remove_path(self._encode_path(path), True)

    def _remove_with_staged_files(self, path: str) -> None:
        """Remove a directory that `ls` shows as empty."""
        native, directory = self._get_native(), self._encode_path(path)
        if all(map(STAGED_NAME_PATTERN.fullmatch, names := native.list_names(directory))):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    native.remove_path(posixpath.join(directory, name), False)
        native.remove_path(directory, True)

    def rm_file(self, path: str) -> None:
        with guard_write():
            self._get_native().remove_path(self._encode_path(path), False)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> Any:
        """Return the bytes `[start:end]` of one version of a file that writers may be replacing."""
        # Zarr reads an array's metadata before any chunk, and may be imported after this file system was created.
        _install_zarr_hooks()
        if options.get("compression"):
            return super().cat_file(path, start, end, **options)
        for attempts_left in reversed(range(_READ_ATTEMPT_COUNT_MAX)):
            try:
                data = self._read_slice(self._strip_protocol(path), start, end)
                break
            except OSError as error:
                if error.errno != errno.ESTALE or not attempts_left:
                    record_version(None)
                    raise
        refuse_outer_elements(self, [self._strip_protocol(path)])
        return data

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """Read the short files of a list concurrently."""
        if options or recursive or not isinstance(path, list):
            return super().cat(path, recursive, on_error, **options)
        _install_zarr_hooks()
        paths = self.expand_path(path)
        contents: list[bytes | None] = [None] * len(paths)
        try:
            with report_deleted_container(self._tree.container):
                short_files = self._get_native().read_short_files([*map(os.fsencode, paths)])
                refuse_outer_elements(self, [name for name, data in zip(paths, short_files, strict=True) if data])
                contents = short_files
        except Error:
            # Otherwise `cat_file` finds the result of each path.
            if on_error == "raise":
                raise
        results: dict[str, Any] = {}
        for file_path, data in zip(paths, contents, strict=True):
            try:
                results[file_path] = self.cat_file(file_path) if data is None else data
            except Exception as error:
                if on_error == "raise":
                    raise
                if on_error == "return":
                    results[file_path] = error
        return results

    def _read_slice(self, path: str, start: int | None, end: int | None) -> bytes:
        if not start and end is None:
            with report_deleted_container(self._tree.container):
                short_file = self._get_native().read_short_file(os.fsencode(path))
            if short_file is not None:
                record_version(short_file[0])
                return short_file[1]
        with report_deleted_container(self._tree.container), File(self, path, "rb") as file:
            start, end = (max(0, file.size + bound) if bound and bound < 0 else bound for bound in (start, end))
            position = file.seek(start or 0)
            data = file.read(None if end is None else max(0, end - position))
            record_version(file._inode_number)
            return data

    def glob(self, path: Any, *arguments: Any, **options: Any) -> Any:
        return super().glob(_escape_existing_directory(self, os.fspath(path)), *arguments, **options)

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, *arguments: Any, **options: Any
    ) -> Any:
        """A name that exists is not a pattern, so `rm("a[1]")` cannot remove `a1` instead."""
        paths = {self._strip_protocol(entry) for entry in ([path] if isinstance(path, str | os.PathLike) else path)}
        literal_paths = {
            entry for entry in paths if glob.has_magic(entry) and (is_mapper_call.get() or self.exists(entry))
        }
        includes_directories = options.get("withdirs", True)
        expanded: set[str] = set()
        for entry in literal_paths:
            expanded.update(self.find(entry, maxdepth, includes_directories) if recursive else [entry])
        try:
            expanded.update(super().expand_path([*paths - literal_paths], recursive, maxdepth, *arguments, **options))
        except FileNotFoundError:
            if not expanded:
                raise
        return sorted(expanded)

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        paths = self.expand_path(path, recursive=recursive, maxdepth=maxdepth)
        listed_files = self._list_contained_files(paths) if recursive else set()
        for is_listed_file, entry_paths in itertools.groupby(reversed(paths), listed_files.__contains__):
            if is_listed_file:
                while batch := list(itertools.islice(entry_paths, _BATCH_FILE_COUNT_MAX)):
                    self._remove_files(batch)
                continue
            for entry_path in entry_paths:
                if not recursive or not self.isdir(entry_path):
                    self.rm_file(entry_path)
                elif entry_path != self.root_marker and (maxdepth is None or not self.ls(entry_path, detail=False)):
                    self._remove_with_staged_files(entry_path)
        if recursive:
            self._free_deleted_trees(None)

    def _list_contained_files(self, paths: list[str]) -> set[str]:
        """Return the regular files of the directories in `paths` that have an entry in `paths`."""
        return {
            posixpath.join(directory, os.fsdecode(name))
            for directory in set(paths) & set(map(posixpath.dirname, paths))
            for name, kind in self._get_native().list_entries(os.fsencode(directory), None)
            if kind == "file"
        }

    def _remove_files(self, paths: list[str]) -> None:
        with guard_write():
            self._get_native().replace_items([], [((os.fsencode(path), None), None) for path in paths], [])

    def cp_file(self, path1: str, path2: str, _find_sources: Callable[[], set[str]] = set, **options: Any) -> None:
        if self.isdir(path1):
            self._refuse_legacy_deletion(path1)
            self._refuse_legacy_deletion(path2)
            self.makedirs(path2, exist_ok=True)
        elif all(posixpath.basename(self._strip_protocol(path)) == SHAPE_FLAG_NAME for path in (path1, path2)):
            self._get_native().replace_items([], [((self._encode_path(path2), None), memoryview(b""))], [])
        elif self._strip_protocol(path1) != self._strip_protocol(path2):
            source = self._open_copy_source(self._strip_protocol(path1), _find_sources)
            with source, self._open_replacement(path2, "overwrite") as target:
                shutil.copyfileobj(source, target, _COPY_BYTES)

    def _open_copy_source(self, path: str, find_sources: Callable[[], set[str]]) -> Any:
        """A Zarr chunk outside the shape cannot be opened, but may be copied together with its array's flag."""
        try:
            return self.open(path, "rb")
        except InvalidArgumentError:
            flag_paths = {str(directory / SHAPE_FLAG_NAME) for directory in PurePosixPath(path).parents}
            if path in flag_paths or flag_paths.isdisjoint(find_sources()):
                raise
        fields = self._get_native().read_item((os.fsencode(path), None), 0, None, None, [])
        if fields is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
        _, _, data, _ = fields
        return io.BytesIO(data)

    def replace(self, source: str, target: str) -> None:
        """Rename a file or a directory atomically, like `os.replace`."""
        rename_path(self, self._strip_protocol(source), self._strip_protocol(target))

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        """Move a path, a list or a pattern by atomic renames, which no transaction defers."""
        move_paths(self, path1, path2, recursive, maxdepth)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        path1 = _collect_iterator(path1)
        with check_copied_arrays(self, path1, recursive, maxdepth):
            paths = _expand_copies(self, path1, self, path2, recursive, maxdepth)
            options["_find_sources"] = functools.cache(lambda: set(self.expand_path(paths[0], recursive, maxdepth)))
            # By default, fsspec's recursive copy succeeds without the sources that are missing.
            super().copy(*paths, recursive, maxdepth, on_error or "raise", **options)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        rpath = _collect_iterator(rpath)
        with check_copied_arrays(self, rpath, recursive, maxdepth):
            paths = _expand_copies(self, rpath, LocalFileSystem(), lpath, recursive, maxdepth)
            super().get(*paths, recursive, callback, maxdepth, **options)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        local = LocalFileSystem()

        def escape_pattern(path: Any) -> Any:
            return path if local.exists(path) else _escape_existing_directory(local, os.fspath(path))

        lpath = [*map(escape_pattern, lpath)] if isinstance(lpath, list | tuple) else escape_pattern(lpath)
        paths = _expand_copies(local, lpath, self, rpath, recursive, maxdepth)
        super().put(*paths, recursive, callback, maxdepth, **options)

    # fsspec's versions of these three check for a file and then truncate, which would erase one created meanwhile.
    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **options: Any) -> None:
        if self._is_single_commit(value, mode=mode, **options):
            return self._write_files({path: value})
        data = value if memoryview(value).c_contiguous else memoryview(value).tobytes()
        with self._open_replacement(path, mode, **options) as file:
            file.write(data)

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        """Write the short values of a dictionary in batches, in its order."""
        if not isinstance(path, dict):
            super().pipe(path, value, **options)
            return
        batch: dict[str, Any] = {}
        batch_bytes = 0
        for file_path, data in path.items():
            is_batched, byte_count = self._is_single_commit(data, **options), memoryview(data).nbytes
            if not is_batched or len(batch) == _BATCH_FILE_COUNT_MAX or batch_bytes + byte_count > _BATCH_BYTES_MAX:
                self._write_files(batch)
                batch, batch_bytes = {}, 0
            if is_batched:
                batch[self._strip_protocol(file_path)] = data
                batch_bytes += byte_count
            else:
                self.pipe_file(file_path, data, **options)
        self._write_files(batch)

    def _is_single_commit(self, value: Any, mode: str = "overwrite", **options: Any) -> bool:
        """Return whether `value` needs no staged file."""
        return mode == "overwrite" and not (options or self._intrans) and memoryview(value).nbytes <= _BATCH_BYTES_MAX

    def _write_files(self, values: dict[str, Any]) -> None:
        if files := [(self._encode_path(path), memoryview(value).tobytes()) for path, value in values.items()]:
            with guard_write():
                self._get_native().write_files(files)

    def put_file(
        self, lpath: str, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any
    ) -> None:
        if os.path.isdir(lpath):
            self._refuse_legacy_deletion(rpath)
            self.makedirs(rpath, exist_ok=mode != "create")
            return
        with open(lpath, "rb") as source, self._open_replacement(rpath, mode, **options) as target:
            callback.set_size(os.fstat(source.fileno()).st_size)
            while data := source.read(_COPY_BYTES):
                callback.relative_update(target.write(data))

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        try:
            self.open(path, "wb" if truncate else "xb", **options).close()
        except FileExistsError:
            raise NotImplementedError(f"{path!r} exists, and touch cannot update its modification time") from None

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if compression is None or "b" not in mode or "r" in mode:
            file = super().open(path, mode, block_size, cache_options, compression, **options)
            if isinstance(file, io.TextIOWrapper) and is_readable_file(file.buffer):
                file = TextFile(file.detach(), options.get("encoding"), options.get("errors"), options.get("newline"))
            if isinstance(file, io.TextIOWrapper) and isinstance(file.buffer, File | CompressedWriter):
                file.buffer.set_wrapper(file)
            return file
        compress = compr[get_compression(self._strip_protocol(path), compression)]
        file = super().open(path, mode, block_size, cache_options, **options)
        compressor = compress(file, mode=mode[0])
        return file if compressor is file else CompressedWriter(compressor, file)

    @contextlib.contextmanager
    def _open_replacement(self, path: str, mode: str, **options: Any) -> Iterator[Any]:
        """Yield a file that appears at `path` only when it is complete."""
        path, open_mode = self._strip_protocol(path), "xb" if mode == "create" else "wb"
        if not options.get("autocommit", not self._intrans):
            with self.open(path, open_mode, **options) as file:
                yield file
            return
        compress = compr[get_compression(path, options.get("compression"))]
        self.makedirs(self._parent(path), exist_ok=True)
        staged = StagedFile(self, path, open_mode)
        file = staged

        def discard_file(error: BaseException) -> None:
            with contextlib.suppress(Error, OSError):
                file.close()
            # In an outage the removal would wait for another timeout.
            if not isinstance(error, UnavailableError | OutcomeUnknownError):
                with contextlib.suppress(Error, OSError):
                    staged.discard()

        try:
            if (compressor := compress(staged, mode="w")) is not staged:
                file = CompressedWriter(compressor, staged)
            yield file
            file.close()
            staged.commit()
        except BaseException as error:
            staged.disable_implicit_flush()
            run_cleanup(functools.partial(discard_file, error))
            raise

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> File | CachedFile:
        if "r" not in mode:
            self.makedirs(self._parent(path), exist_ok=True)
        if mode == "rb" and options.get("cache_type"):
            return CachedFile(File(self, path, mode), **options)
        return File(self, path, mode) if autocommit or mode == "rb" else StagedFile(self, path, mode)

    def _refuse_legacy_deletion(self, path: str) -> None:
        """Raise if the directory `path` or an ancestor has the marker of a Zarr deletion of 0.5.0 or earlier."""
        directories = [directory := PurePosixPath(self._strip_protocol(path)), *directory.parents]
        markers = [(os.fsencode(directory), INTERNAL_KINDS.index("d")) for directory in directories]
        for directory, epoch in zip(directories, self._get_native().read_versions(markers), strict=True):
            if epoch is not None:
                raise build_legacy_deletion_error(self.unstrip_protocol(str(directory)))

    def _free_deleted_trees(self, path: bytes | None) -> None:
        """Free the space of the Zarr deletions at, above or below `path`, and that of all abandoned ones."""
        self._get_native().free_detached_trees(path, ABANDONED_DELETION_SECONDS)

    def _find_kind(self, path: str) -> str | None:
        try:
            return self._get_native().get_kind(self._encode_path(path))
        except (FileNotFoundError, NotADirectoryError):
            return None

    def _encode_path(self, path: str) -> bytes:
        return os.fsencode(self._strip_protocol(path))

    def _get_native(self) -> _native.FileSystem:
        return self._tree._get_native()


def _install_zarr_hooks() -> None:
    if "zarr.codecs.sharding" in sys.modules:
        importlib.import_module("epochstore._zarr_urls")


class _AsyncImplementationFlag:
    """`AsyncFileSystemWrapper.async_impl`, which is read when Zarr builds a store.

    That precedes the store's first request, also for a file system that is older than the import of Zarr.
    """

    def __get__(self, wrapper: object, owner: type | None = None) -> bool:
        if find_tree(getattr(wrapper, "sync_fs", None))[0] is not None:
            _install_zarr_hooks()
        return True


def _set_cache_attribute(cache: CachingFileSystem | DirFileSystem, name: str, value: Any) -> None:
    """Move a cache of a tree into that tree's own subdirectory, because fsspec names its entries by path alone.

    This intercepts the constructor's assignment of `fs`. A wrapper of the constructor would miss the call that imports
    this module.
    """
    _set_original_attribute(cache, name, value)
    tree, prefixes = find_tree(value if name == "fs" else None)
    if tree is None:
        return
    if not isinstance(type(cache)._cache, InstanceCache):
        type(cache)._cache = InstanceCache(type(cache)._cache)
    if isinstance(cache, CachingFileSystem):
        directory_name = f"epochstore-{tokenize(tree.compute_identity(), prefixes)}"
        cache.storage = cache._metadata._storage = [os.path.join(path, directory_name) for path in cache.storage]
        cache.load_cache()


_set_original_attribute, CachingFileSystem.__setattr__ = CachingFileSystem.__setattr__, _set_cache_attribute
DirFileSystem.__setattr__ = _set_cache_attribute
AsyncFileSystemWrapper.async_impl = _AsyncImplementationFlag()
register_implementation(FileSystem.protocol, FileSystem, clobber=True)
