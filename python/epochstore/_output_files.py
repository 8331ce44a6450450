"""Gives a complete file its name, durably."""

from __future__ import annotations

import ctypes
import errno
import os
from pathlib import Path

_AT_FDCWD = -100
_RENAME_NOREPLACE = 1


def check_output_path(path: Path, overwrite: bool) -> None:
    """Raise the error that `publish_file` would."""
    if not path.parent.is_dir():
        raise FileNotFoundError(errno.ENOENT, "the output directory does not exist", str(path.parent))
    if not overwrite and path.exists():
        raise FileExistsError(errno.EEXIST, "the output exists, and overwrite is not set", str(path))
    if path.is_dir():
        raise IsADirectoryError(errno.EISDIR, "the output is a directory", str(path))


def publish_file(source: str | Path, target: Path, overwrite: bool) -> None:
    """Sync `source`, and give it the name `target` atomically. It may also keep its own name."""
    sync_path(source)
    if overwrite:
        os.replace(source, target)
    else:
        _rename_exclusively(source, target)
    sync_path(target.parent)


def sync_path(path: str | Path) -> None:
    """Make a file's contents or a directory's names durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _rename_exclusively(source: str | Path, target: Path) -> None:
    """Give `source` the name `target` atomically, unless that exists. NFS lacks the flag, and a mount lacks links."""
    rename = getattr(ctypes.CDLL(None), "renameat2", None)
    if rename and rename(_AT_FDCWD, os.fsencode(source), _AT_FDCWD, os.fsencode(target), _RENAME_NOREPLACE) == 0:
        return
    check_output_path(target, overwrite=False)
    try:
        os.link(source, target)
    except OSError as error:
        error.add_note("without overwrite, the output's file system must support RENAME_NOREPLACE or hard links")
        raise
