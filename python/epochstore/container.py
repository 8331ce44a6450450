"""A container: snapshots, byte arrays and objects."""

from __future__ import annotations

import os
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

from epochstore import _native
from epochstore._arguments import build_position, check_integer, convert_seconds
from epochstore._process import Handle
from epochstore.backups import Backup
from epochstore.errors import InvalidArgumentError
from epochstore.objects import ByteArray, Object
from epochstore.transfer import convert_directory

if TYPE_CHECKING:
    from epochstore.pool import Pool


class Snapshot(NamedTuple):
    """A named, pinned epoch."""

    name: str
    epoch: int
    expiry_time: float | None
    """Seconds since 1970 after which the snapshot is deleted."""


@dataclass(frozen=True)
class ArrayCreated:
    """An array exists only in the newer state."""

    array: str


@dataclass(frozen=True)
class ArrayDeleted:
    """An array exists only in the older state."""

    array: str


@dataclass(frozen=True)
class RegionChanged:
    """A box of an array was written or punched."""

    array: str
    start: list[int]
    count: list[int]


@dataclass(frozen=True)
class ValueChanged:
    """A single value was put or punched."""

    object_id: int
    dkey: bytes
    akey: bytes


Difference: TypeAlias = ArrayCreated | ArrayDeleted | RegionChanged | ValueChanged
_DIFFERENCE_CLASSES: dict[str, Any] = {
    cls.__name__: cls for cls in (ArrayCreated, ArrayDeleted, RegionChanged, ValueChanged)
}


class Container(Handle[_native.Container]):
    """A namespace of arrays and objects with common snapshots."""

    pool: Pool
    name: str

    def __init__(self, pool: Pool, name: str, native: _native.Container) -> None:
        self.pool = pool
        self.name = name
        self._handle = native.export_handle()
        self._set_native(native)

    def create_snapshot(self, name: str, *, lifetime: float | None = None) -> Snapshot:
        """Pin every write that was acknowledged before the call, for `lifetime` seconds or until deletion."""
        duration = None if lifetime is None else convert_seconds("lifetime", lifetime)
        return Snapshot(*self._get_native().create_snapshot(name, duration))

    def renew_snapshot(self, name: str, lifetime: float) -> Snapshot:
        """Set the remaining seconds of an expiring snapshot."""
        return Snapshot(*self._get_native().renew_snapshot(name, convert_seconds("lifetime", lifetime)))

    def get_snapshot(self, name: str) -> Snapshot:
        """Find a snapshot by name."""
        return Snapshot(*self._get_native().get_snapshot(name))

    def list_snapshots(self) -> list[Snapshot]:
        """List the snapshots in creation order, including those that hold checkpoints."""
        return [Snapshot(*fields) for fields in self._get_native().list_snapshots()]

    def delete_snapshot(self, name: str) -> None:
        """Delete a snapshot."""
        self._get_native().delete_snapshot(name)

    def roll_back(self, snapshot: str) -> int:
        """Make a snapshot's state the latest state again, atomically and without copying data. Return the epoch."""
        return self._get_native().roll_back(snapshot)

    def diff(self, base: str | int, target: str | int | None = None) -> list[Difference]:
        """List what differs between two snapshots or epochs, from metadata alone. `target` defaults to the latest."""
        base_epoch = self.get_snapshot(base).epoch if isinstance(base, str) else check_integer("base", base)
        position = target if target is None or isinstance(target, str) else check_integer("target", target)
        return [_DIFFERENCE_CLASSES[kind](*fields) for kind, *fields in self._get_native().diff(base_epoch, position)]

    def create_backup(
        self, directory: str | os.PathLike[str], *, full: bool = False, show_progress: bool = False
    ) -> Backup:
        """Add a backup to `directory`. Unless `full`, it copies only what has changed since the last one there."""
        path = convert_directory(directory)
        return Backup(*_native.create_backup(self._get_native(), path, bool(full), bool(show_progress)))

    def open_array(
        self, name: str, *, create: bool = False, epoch: int | None = None, snapshot: str | None = None
    ) -> ByteArray:
        """Open the byte array that has this name now, or at `epoch` or `snapshot`. Reads choose their own epoch."""
        native, position = self._get_native(), build_position(epoch, snapshot)
        if create and position is not None:
            raise InvalidArgumentError("create=True cannot be combined with epoch or snapshot")
        return ByteArray(self, name, native.open_or_create_array(name) if create else native.open_array(name, position))

    def list_arrays(self, prefix: str = "", *, epoch: int | None = None, snapshot: str | None = None) -> list[str]:
        """List the names of the arrays in ascending order."""
        return self._get_native().list_arrays(prefix, build_position(epoch, snapshot))

    def delete_array(self, name: str) -> int:
        """Delete an array, and return the epoch. Snapshots keep their versions of it."""
        return self._get_native().delete_array(name)

    def open_object(self, id: int) -> Object:
        """Return an object, which starts empty. Checkpoints and the Zarr store use the ids 2**127 - 1 and - 2."""
        return Object(self, id)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Container) and self._handle == other._handle

    def __hash__(self) -> int:
        return hash(self._handle)

    def __repr__(self) -> str:
        return f"<epochstore.{type(self).__name__} {self.name!r}>"

    def _attach_native(self) -> _native.Container:
        return self.pool._get_native().attach_container(self._handle)
