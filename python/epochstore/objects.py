"""Byte arrays and single values: the store below checkpoints.

Every write is atomic, is durable when it returns, and returns its epoch. Every read is evaluated at one epoch and
returns it. A read sees the latest state, unless it is given an `epoch` or the name of a `snapshot`.
"""

from __future__ import annotations

import contextlib
import re
import sys
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, Generic, NamedTuple, TypeAlias, TypeVar

from numpy.typing import NDArray

from epochstore import _native
from epochstore._arguments import build_position, check_integer
from epochstore._conversion import has_masked_elements
from epochstore._process import Handle
from epochstore.errors import EpochReclaimedError, InvalidArgumentError

if TYPE_CHECKING:
    from epochstore.container import Container

ValueT = TypeVar("ValueT")
Buffer: TypeAlias = bytes | bytearray | memoryview | NDArray[Any]
Key: TypeAlias = str | bytes

_RESTART_COUNT_MAX = 10


class Versioned(NamedTuple, Generic[ValueT]):
    """A result with the epoch that it belongs to."""

    epoch: int
    value: ValueT


class ByteArray(Handle[_native.Array]):
    """A sparse array of bytes with 64-bit offsets. Unwritten bytes read as zero."""

    container: Container
    name: str

    def __init__(self, container: Container, name: str, native: _native.Array) -> None:
        self.container = container
        self.name = name
        self._handle = native.export_handle()
        self._set_native(native)

    def write(self, offset: int, data: Buffer) -> int:
        """Write the bytes of `data`, in row-major order, and return the epoch."""
        return self.write_many([(offset, data)])

    def write_many(self, extents: Iterable[tuple[int, Buffer]]) -> int:
        """Write `(offset, data)` pairs at one epoch. Where they overlap, the later one wins."""
        checked = [(check_integer("offset", offset), _make_contiguous(data)) for offset, data in extents]
        return self._get_native().write(checked)

    def punch(self, offset: int, length: int) -> int:
        """Make a range unwritten, and return the epoch."""
        return self._get_native().punch(check_integer("offset", offset), check_integer("length", length))

    def read(
        self, offset: int = 0, length: int | None = None, *, epoch: int | None = None, snapshot: str | None = None
    ) -> Versioned[bytes]:
        """Read `length` bytes, by default up to the array's size."""
        offset, position = check_integer("offset", offset), build_position(epoch, snapshot)
        if length is not None:
            length = check_integer("length", length, 0, sys.maxsize)
            return Versioned(*self._get_native().read(offset, length, position))
        # The latest state always exists, so its read restarts if aggregation reclaims the epoch of the size.
        for _ in range(_RESTART_COUNT_MAX if position is None else 0):
            with contextlib.suppress(EpochReclaimedError):
                return self._read_remainder(offset, None)
        return self._read_remainder(offset, position)

    def read_into(self, offset: int, output: Buffer, *, epoch: int | None = None, snapshot: str | None = None) -> int:
        """Fill `output`, which is writable and C-contiguous, and return the epoch."""
        view = _view_buffer("output", output)
        if view.readonly or not view.c_contiguous:
            raise InvalidArgumentError("output must be a writable, C-contiguous buffer")
        return self._get_native().read_into(check_integer("offset", offset), view, build_position(epoch, snapshot))

    def get_size(self, *, epoch: int | None = None, snapshot: str | None = None) -> Versioned[int]:
        """Return one more than the highest written offset."""
        return Versioned(*self._get_native().get_size(build_position(epoch, snapshot)))

    def __repr__(self) -> str:
        return f"<epochstore.ByteArray {self.container.name}/{self.name}>"

    def _read_remainder(self, offset: int, position: int | str | None) -> Versioned[bytes]:
        epoch, size = self._get_native().get_size(position)
        return self.read(offset, max(0, size - offset), epoch=epoch)

    def _attach_native(self) -> _native.Array:
        return self.container._get_native().attach_array(self._handle)


class Object(Handle[_native.Object]):
    """A map from (dkey, akey) to versioned values. A `str` key stands for its UTF-8 bytes."""

    container: Container
    id: int

    def __init__(self, container: Container, id: int) -> None:
        self.container = container
        self.id = check_integer("id", id, maximum=2**127 - 1)

    def put(self, dkey: Key, akey: Key, value: Buffer) -> int:
        """Set a value, and return the epoch."""
        return self._get_native().put(_encode_key(dkey), _encode_key(akey), _make_contiguous(value))

    def put_if(self, dkey: Key, akey: Key, value: Buffer, *, expected_epoch: int | None) -> int:
        """Set a value if the current one was written at `expected_epoch`, or, for `None`, if there is none.

        Otherwise raise `ConditionFailedError`.
        """
        epoch = None if expected_epoch is None else check_integer("expected_epoch", expected_epoch)
        return self._get_native().put_if(_encode_key(dkey), _encode_key(akey), _make_contiguous(value), epoch)

    def get(
        self, dkey: Key, akey: Key, *, epoch: int | None = None, snapshot: str | None = None
    ) -> Versioned[Versioned[bytes] | None]:
        """Read a value. The outer epoch is that of the read, and the inner one that of the value's write."""
        position = build_position(epoch, snapshot)
        read_epoch, stored = self._get_native().get(_encode_key(dkey), _encode_key(akey), position)
        return Versioned(read_epoch, None if stored is None else Versioned(*stored))

    def punch(self, dkey: Key, akey: Key | None = None) -> int:
        """Remove a value, or every value of `dkey`, and return the epoch."""
        return self._get_native().punch(_encode_key(dkey), None if akey is None else _encode_key(akey))

    def punch_all(self) -> int:
        """Remove every value, and return the epoch."""
        return self._get_native().punch(None, None)

    def list_keys(
        self,
        dkey: Key | None = None,
        *,
        prefix: Key = b"",
        after: Key | None = None,
        limit: int | None = None,
        epoch: int | None = None,
        snapshot: str | None = None,
    ) -> Versioned[list[bytes]]:
        """List the akeys of `dkey`, or without it the dkeys, in ascending order: the first `limit` above `after`."""
        page = self._get_native().list_keys(
            None if dkey is None else _encode_key(dkey),
            _encode_key(prefix),
            None if after is None else _encode_key(after),
            None if limit is None else check_integer("limit", limit),
            build_position(epoch, snapshot),
        )
        return Versioned(*page)

    def __repr__(self) -> str:
        return f"<epochstore.Object {self.id} in {self.container.name!r}>"

    def _attach_native(self) -> _native.Object:
        return self.container._get_native().open_object(self.id)


def _encode_key(key: Key) -> bytes:
    return key.encode() if isinstance(key, str) else key


def _view_buffer(name: str, buffer: Buffer) -> memoryview:
    """Return a view of `buffer`, if its bytes are all of its contents."""
    if has_masked_elements(buffer):
        raise InvalidArgumentError(f"{name} has masked elements, which bytes cannot represent; use its filled method")
    view = memoryview(buffer)  # type: ignore[arg-type]
    # The names of a structure's fields are between colons.
    if "O" in re.sub(":[^:]*:", "", view.format):
        raise InvalidArgumentError(f"{name} must be a buffer that holds no Python objects")
    return view


def _make_contiguous(data: Buffer) -> Buffer:
    view = _view_buffer("data", data)
    return view if view.c_contiguous and view.ndim else view.tobytes()
