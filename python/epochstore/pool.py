"""The connection to a pool."""

from __future__ import annotations

import os

from epochstore import _native
from epochstore._arguments import check_integer, convert_seconds
from epochstore._process import ConnectionOptions, Handle, get_process_state
from epochstore.backups import Backup, select_backup
from epochstore.errors import InvalidArgumentError
from epochstore.run import Run

POOL_VARIABLE = "EPOCHSTORE_POOL"
_TIMEOUT_VARIABLE = "EPOCHSTORE_TIMEOUT"


class Pool(Handle[_native.Pool]):
    """A pool. All handles of one process share one connection to it, and any number of threads can use them."""

    path: str
    """The absolute path of the pool file. Pickles contain this path, and not the file's secret."""

    def __init__(
        self,
        path: str | os.PathLike[str],
        timeout: float | None = None,
        put_buffer_bytes: int | None = None,
        get_buffer_bytes: int | None = None,
    ) -> None:
        self.path = os.path.abspath(path)
        self._options = ConnectionOptions(
            None if timeout is None else convert_seconds("timeout", timeout),
            None if put_buffer_bytes is None else check_integer("put_buffer_bytes", put_buffer_bytes),
            None if get_buffer_bytes is None else check_integer("get_buffer_bytes", get_buffer_bytes),
        )
        self._set_native(self._attach_native())

    def container(
        self,
        name: str,
        create: bool = False,
        *,
        redundancy: str | None = None,
        history_window: float | None = None,
        compression: str | None = None,
    ) -> Run:
        """Open a container. With `create`, which any number of ranks may pass at once, create it if it is missing.

        A new container takes `redundancy` (`"16+2"` by default, `"K+2"`, `"K+3"`, `"3x"` or `"4x"`),
        and `history_window`, the seconds
        for which overwritten versions stay readable by epoch unless the pool is short of space (10 by default).
        `compression` (`"auto"` by default, `"none"` or `"max"`) applies to the values of its checkpoints.
        """
        if not create:
            return Run(self, name, self._get_native().open_container(name))
        window = None if history_window is None else convert_seconds("history_window", history_window)
        return Run(self, name, self._get_native().open_or_create_container(name, redundancy, window, compression))

    def set_compression(self, name: str, compression: str) -> None:
        """Change a container's compression to `"auto"`, `"none"` or `"max"`, for handles that are opened afterwards."""
        self._get_native().set_compression(name, compression)

    def list_containers(self) -> list[str]:
        """List the names of the containers."""
        return self._get_native().list_containers()

    def delete_container(self, name: str) -> None:
        """Delete a container with all its data, checkpoints and snapshots."""
        self._get_native().delete_container(name)

    def restore_backup(
        self,
        directory: str | os.PathLike[str],
        name: str,
        *,
        number: int | None = None,
        redundancy: str | None = None,
        show_progress: bool = False,
    ) -> Backup:
        """Create the container `name` from a backup, by default the last. After a failure, a repetition resumes."""
        backup = select_backup(directory, number)
        return Backup(*_native.restore_backup(self._get_native(), *backup, name, redundancy, bool(show_progress)))

    def __repr__(self) -> str:
        return f"<epochstore.Pool {self.path!r}>"

    def _attach_native(self) -> _native.Pool:
        return get_process_state().get_connection(self.path, self._options)


def connect(
    path: str | os.PathLike[str] | None = None,
    *,
    timeout: float | None = None,
    put_buffer_bytes: int | None = None,
    get_buffer_bytes: int | None = None,
) -> Pool:
    """Connect to the pool of the pool file at `path`, by default `$EPOCHSTORE_POOL`.

    An operation fails after `timeout` seconds without progress (by default `$EPOCHSTORE_TIMEOUT`, or 30).

    `put_buffer_bytes` bounds the copies that the puts of one checkpoint hold (256 MiB by default, at least 8 MiB).
    `get_buffer_bytes` bounds what one checkpoint reads ahead, or has in flight for non-blocking gets (64 MiB by
    default).
    """
    path = os.environ.get(POOL_VARIABLE) if path is None else path
    if not path:
        raise InvalidArgumentError(f"give the path of a pool file, or set {POOL_VARIABLE}")
    if timeout is None and (text := os.environ.get(_TIMEOUT_VARIABLE)):
        try:
            timeout = float(text)
        except ValueError:
            raise InvalidArgumentError(f"{_TIMEOUT_VARIABLE}={text!r} is not a count of seconds") from None
    return Pool(path, timeout, put_buffer_bytes, get_buffer_bytes)


def set_thread_count(thread_count: int) -> None:
    """Set the count of background threads of this process and its forks. Call it before the first `connect`.

    The default is the count of available cores, up to 4.
    """
    _native.set_thread_count(check_integer("thread_count", thread_count, 1))
