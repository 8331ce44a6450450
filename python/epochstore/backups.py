"""The backups of whole containers. `Container.create_backup` and `Pool.restore_backup` write and read them."""

from __future__ import annotations

import os
from pathlib import Path
from typing import NamedTuple

from epochstore import _native
from epochstore._arguments import check_integer
from epochstore.transfer import convert_directory

_NUMBER_MAX = 2**32 - 1


class Backup(NamedTuple):
    """One backup in a directory."""

    number: int
    time: float
    """When its snapshot was taken, in seconds since 1970."""
    base_number: int | None
    """The backup whose state it changes, or `None` for a full backup."""
    state: str
    """`"complete"`, `"incomplete"`, `"pruned"` if its checkpoints were removed, or `"damaged"`."""
    byte_count: int | None
    """Its size without its checkpoints, or `None` while it is incomplete."""
    checkpoint_steps: list[int]
    transferred_bytes: int
    """The approximate count of the bytes that this call has read."""


def list_backups(directory: str | os.PathLike[str]) -> list[Backup]:
    """List the backups in `directory` in ascending order, without a pool."""
    return [Backup(*fields) for fields in _native.list_backups(convert_directory(directory))]


def verify_backup(
    directory: str | os.PathLike[str], number: int | None = None, *, show_progress: bool = False
) -> Backup:
    """Check every byte that the restore of a backup needs, by default of the last, without a pool."""
    return Backup(*_native.verify_backup(*select_backup(directory, number), bool(show_progress)))


def prune_backups(directory: str | os.PathLike[str], keep: int) -> list[Path]:
    """Delete what the last `keep` complete backups do not need, and return the deleted directories."""
    return _native.prune_backups(convert_directory(directory), check_integer("keep", keep, 1, _NUMBER_MAX))


def select_backup(directory: str | os.PathLike[str], number: int | None) -> tuple[str, int | None]:
    """Return the arguments in the form of the native module."""
    return convert_directory(directory), None if number is None else check_integer("number", number, 1, _NUMBER_MAX)
