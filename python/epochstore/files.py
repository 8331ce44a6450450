"""The directories and files of a container, as an fsspec file system with URLs `epochstore://CONTAINER/PATH`.

An error about a name is an `OSError`, such as `FileNotFoundError`. A failure of the pool is an `epochstore.Error`.
"""

from __future__ import annotations

import contextlib
import io
import os
import posixpath
import shutil
import uuid
from datetime import UTC, datetime
from typing import Any

from fsspec import AbstractFileSystem, register_implementation

from epochstore import _native
from epochstore._arguments import check_integer
from epochstore._process import Handle
from epochstore.container import Container
from epochstore.errors import InvalidArgumentError
from epochstore.pool import connect

_URL_PREFIX = "epochstore://"
_COPY_BYTES = 4 << 20


class _Tree(Handle[_native.FileSystem]):
    def __init__(self, container: Container, snapshot: str | None) -> None:
        self.container = container
        self.snapshot = snapshot
        self._get_native()

    def _attach_native(self) -> _native.FileSystem:
        return _native.FileSystem(self.container._get_native(), self.snapshot)


class File(io.RawIOBase):
    """An open binary file. Writes are queued; `flush` and `close` make them durable, and raise any earlier failure."""

    _native_file: _native.File | None = None

    def __init__(self, file_system: FileSystem, path: str, mode: str, position: int = 0) -> None:
        access = mode.replace("b", "", 1).replace("+", "", 1)
        if access not in ("r", "w", "x", "a"):
            raise InvalidArgumentError(f"mode={mode!r} is not r, w, x or a, with optional b and +")
        self.fs, self.path, self.mode = file_system, path, mode
        self._process_id = os.getpid()
        flags = (self.writable(), access != "r", access == "x", access == "w")
        self._native_file = file_system._get_native().open_file(os.fsencode(path), flags)
        self._position = self.size if access == "a" else position
        # In append mode every write goes here, wherever the position is.
        self._append_offset = self._position if access == "a" else None

    @property
    def size(self) -> int:
        """The current size in bytes."""
        return self._get_native().get_size()

    def readable(self) -> bool:
        return "r" in self.mode or "+" in self.mode

    def writable(self) -> bool:
        return "r" not in self.mode or "+" in self.mode

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if whence not in (os.SEEK_SET, os.SEEK_CUR, os.SEEK_END):
            raise InvalidArgumentError(f"whence={whence} is not SEEK_SET, SEEK_CUR or SEEK_END")
        if whence != os.SEEK_SET:
            offset += self._position if whence == os.SEEK_CUR else self.size
        self._position = check_integer("position", offset)
        return self._position

    def readinto(self, buffer: Any) -> int:
        if not self.readable():
            raise io.UnsupportedOperation(f"{self.path!r} is not open for reading")
        byte_count = self._get_native().read_at(self._position, buffer)
        self._position += byte_count
        return byte_count

    def readall(self) -> bytes:
        return self.read(max(0, self.size - self._position)) or b""

    def write(self, data: Any) -> int:
        offset = self._position if self._append_offset is None else self._append_offset
        byte_count = self._get_native().write_at(offset, data)
        self._position = offset + byte_count
        if self._append_offset is not None:
            self._append_offset = self._position
        return byte_count

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else check_integer("size", size)
        self._get_native().set_size(size)
        if self._append_offset is not None:
            self._append_offset = size
        return size

    def flush(self) -> None:
        # The queued writes of an inherited file are the parent's.
        if self._native_file is not None and self._process_id == os.getpid():
            self._native_file.sync_writes()

    def close(self) -> None:
        try:
            super().close()
        finally:
            self._native_file = None

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        if self.writable():
            raise InvalidArgumentError(f"{self.path!r} is open for writing, so it cannot be pickled")
        return File, (self.fs, self.path, self.mode, self._position)

    def _get_native(self) -> _native.File:
        if self._native_file is None:
            raise InvalidArgumentError(f"{self.path!r} is closed")
        if self._process_id != os.getpid():
            raise InvalidArgumentError(f"{self.path!r} was opened by process {self._process_id}; open it again")
        return self._native_file


class _StagedFile(File):
    """A file of an fsspec transaction, which gets its name at the commit."""

    def __init__(self, file_system: FileSystem, path: str, mode: str) -> None:
        if "w" not in mode:
            raise InvalidArgumentError(f"a transaction can only replace files, got mode={mode!r}")
        super().__init__(file_system, posixpath.join(posixpath.dirname(path), f".staged-{uuid.uuid4().hex}"), mode)
        self._target_path = path

    def commit(self) -> None:
        self.close()
        self.fs.replace(self.path, self._target_path)

    def discard(self) -> None:
        self.close()
        self.fs.rm_file(self.path)


class FileSystem(AbstractFileSystem):  # type: ignore[misc]
    """The tree of `container`, or of its `snapshot`. A container's name is looked up in the pool file `pool`.

    Like fsspec's object stores, it creates missing parent directories when it creates a file.
    """

    protocol = "epochstore"
    root_marker = "/"
    # A cached instance would outlive a container or a snapshot that is created again under its name.
    cachable = False

    def __init__(
        self, container: Container | str, snapshot: str | None = None, pool: str | None = None, **options: Any
    ) -> None:
        super().__init__(**options)
        self._tree = _Tree(connect(pool).container(container) if isinstance(container, str) else container, snapshot)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        path = os.fspath(path)
        if path.startswith(_URL_PREFIX):
            path = path.removeprefix(_URL_PREFIX).partition("/")[2]
        return "/" + path.strip("/")

    @staticmethod
    def _get_kwargs_from_urls(url: str) -> dict[str, str]:
        return {"container": url.removeprefix(_URL_PREFIX).partition("/")[0]} if url.startswith(_URL_PREFIX) else {}

    def unstrip_protocol(self, name: str) -> str:
        return f"{_URL_PREFIX}{self._tree.container.name}{self._strip_protocol(name)}"

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        kind, size, mode, modification_time = self._get_native().get_metadata(self._encode_path(path))
        return {
            "name": self._strip_protocol(path),
            "type": kind,
            "size": size,
            "mode": mode,
            "mtime": modification_time,
        }

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        if not self.isdir(path):
            entry = self.info(path)
            return [entry if detail else path]
        names = self._get_native().list_names(os.fsencode(path))
        paths = [posixpath.join(path, os.fsdecode(name)) for name in names]
        if not detail:
            return paths
        entries = []
        for entry_path in paths:
            with contextlib.suppress(FileNotFoundError):
                entries.append(self.info(entry_path))
        return entries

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

    def rm_file(self, path: str) -> None:
        self._get_native().remove_path(self._encode_path(path), False)

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        for entry_path in reversed(self.expand_path(path, recursive=recursive, maxdepth=maxdepth)):
            if not recursive or not self.isdir(entry_path):
                self.rm_file(entry_path)
            elif entry_path != self.root_marker and (maxdepth is None or not self.ls(entry_path, detail=False)):
                self.rmdir(entry_path)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
        elif posixpath.normpath(self._strip_protocol(path1)) != posixpath.normpath(self._strip_protocol(path2)):
            with self.open(path1, "rb") as source, self.open(path2, "wb") as target:
                shutil.copyfileobj(source, target, _COPY_BYTES)

    def replace(self, source: str, target: str) -> None:
        """Rename a file or a directory atomically, like `os.replace`."""
        self._get_native().rename_path(self._encode_path(source), self._encode_path(target))

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        """Rename one path atomically. Lists and patterns are copied and then removed."""
        if isinstance(path1, list) or maxdepth is not None or not self.exists(path1):
            super().mv(path1, path2, recursive=recursive, maxdepth=maxdepth, **options)
        elif self._strip_protocol(path1) != self._strip_protocol(path2):
            if os.fspath(path2).endswith("/") or self.isdir(path2):
                path2 = posixpath.join(path2, posixpath.basename(self._strip_protocol(path1)))
            self.makedirs(self._parent(path2), exist_ok=True)
            self.replace(path1, path2)

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> File:
        if "r" not in mode:
            self.makedirs(self._parent(path), exist_ok=True)
        return File(self, path, mode) if autocommit or mode == "rb" else _StagedFile(self, path, mode)

    def _find_kind(self, path: str) -> str | None:
        try:
            return self._get_native().get_kind(self._encode_path(path))
        except (FileNotFoundError, NotADirectoryError):
            return None

    def _encode_path(self, path: str) -> bytes:
        return os.fsencode(self._strip_protocol(path))

    def _get_native(self) -> _native.FileSystem:
        return self._tree._get_native()


register_implementation(FileSystem.protocol, FileSystem, clobber=True)
