"""Complete checkpoints, and NumPy indexing of their variables."""

from __future__ import annotations

import copy
import functools
import math
import os
import weakref
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple, Self

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from epochstore import _native
from epochstore._attachments import record_attachment, record_open, record_read
from epochstore._indexing import (
    BoxSelection,
    Hyperslab,
    build_boxes,
    count_box_elements,
    has_ellipsis,
    iter_hyperslabs,
    parse_key,
)
from epochstore._process import (
    Handle,
    get_process_state,
    is_refused_argument,
    report_deleted_container,
    wait_for_cleanup,
)
from epochstore._types import Definition, VariableProperties, decode_attribute
from epochstore.decomposition import Decomposition
from epochstore.errors import Error, InvalidArgumentError, NotFoundError

if TYPE_CHECKING:
    from epochstore.pool import Pool

# An index array reads its bounding box if that has at most this many bytes per box, and no more than the limit.
_BOUNDING_BYTES_PER_BOX = 4096
_BOUNDING_BYTES_MAX = 256 << 20
# Upper bound of the variables that stay open for unpickled handles, of which Dask makes one per task.
_ATTACHED_VARIABLE_COUNT_MAX = 1024


class Coverage(NamedTuple):
    """How much of a variable was written."""

    element_count: int
    unwritten_count: int


class Checkpoint(Handle[_native.Reader], Mapping[str, "Variable"]):
    """A complete checkpoint: a mapping from names to variables, in the order of their definition.

    Retention keeps it until it is closed, or collected together with its variables. A copy in another process reads the
    same epoch, and relies on the original staying open unless it calls `protect`.
    """

    pool: Pool
    id: int
    """Unique in the run, also where steps repeat."""
    step: int
    epoch: int
    # The first failure of a `start_get`, or of the gets that were started before a fork.
    _get_error: Error | None = None
    # Another handle whose lease protects this checkpoint, and which must not be collected earlier.
    _shared_lease: Checkpoint | None = None
    # Whether this handle comes from a pickle or a fork, and not from a run of this process.
    _is_copy = False

    def __init__(self, pool: Pool, native: _native.Reader) -> None:
        self.pool = pool
        self.id, self.step, self.epoch = identity = native.get_identity()
        record_open(identity)
        self._handle = native.export_handle()
        self._variable_names: dict[str, None] | None = None
        self._attributes: dict[str | None, dict[str, Any]] | None = None
        self._set_native(native)
        get_process_state().track_reader(self, native)

    @property
    def attrs(self) -> dict[str, Any]:
        """The attributes, in the order in which they were set."""
        return self._get_attributes(None)

    def list_variables(self) -> list[Variable]:
        """Open every variable, with fewer requests than one lookup each."""
        return [Variable(self, native) for native in self._get_native().list_variables()]

    def protect(self) -> Checkpoint:
        """Return a handle that keeps this checkpoint from retention by itself, or raise `NoSpaceError`."""
        protected = Checkpoint(self.pool, self._get_native().protect())
        protected._is_copy = self._is_copy
        return protected

    def close(self) -> None:
        """Wait for the non-blocking gets, and end the protection from retention.

        Later reads succeed for as long as the checkpoint exists.
        """
        if native := self._find_native():
            if task := get_process_state().release_reader(native):
                wait_for_cleanup(task)
            wait_for_cleanup(native.start_wait_for_gets())
        self._raise_get_error()

    def load_stored_sizes(self) -> dict[str, int]:
        """Return each variable's bytes after compression and before parity. This reads a little of every writer's data.

        Incremental variables are absent, and so are all of a checkpoint of release 0.5.0 or earlier.
        """
        return self._get_native().load_stored_sizes()

    def wait_for_gets(self) -> None:
        """Return when every `start_get` of this process on this checkpoint's variables has filled its output.

        After a failure the outputs are undefined, and every later `start_get`, `wait_for_gets` and `close` raises it.
        """
        self._get_native().start_wait_for_gets().get_result()
        self._raise_get_error()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception_info: object) -> None:
        try:
            self.close()
        except Error as error:
            # It may only repeat the exception that ends the block, such as a `KeyboardInterrupt` in `start_get`.
            if exception_type is None or error is not self._get_error:
                raise

    def __getitem__(self, name: str) -> Variable:
        if not isinstance(name, str):
            raise NotFoundError(f"a variable's name is a str, not {name!r}")
        try:
            return Variable(self, self._get_native().open_variable(name))
        except NotFoundError:
            # The same error reports a deleted container, so only the list of names proves the variable's absence.
            with report_deleted_container(self):
                if name in self._load_variable_names():
                    raise
            raise

    def __iter__(self) -> Iterator[str]:
        return iter(self._load_variable_names())

    def __len__(self) -> int:
        return len(self._load_variable_names())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Checkpoint) and self.__dask_tokenize__() == other.__dask_tokenize__()

    def __hash__(self) -> int:
        return hash(self.__dask_tokenize__())

    def __dask_tokenize__(self) -> tuple[str, int, int]:
        return self.pool.path, self.id, self.epoch

    def __getstate__(self) -> dict[str, Any]:
        return super().__getstate__() | dict.fromkeys(["_variable_names", "_attributes", "_get_error", "_shared_lease"])

    def __repr__(self) -> str:
        return f"<epochstore.Checkpoint step={self.step} id={self.id} epoch={self.epoch}>"

    def _attach_native(self) -> _native.Reader:
        self._record_use()
        return self.pool._get_native().attach_reader(self._handle)

    def _record_use(self) -> None:
        self._is_copy = True
        record_attachment((self.id, self.step, self.epoch), self._handle)

    def _record_read(self) -> None:
        if self._is_copy:
            record_read((self.id, self.step, self.epoch))

    def _load_variable_names(self) -> dict[str, None]:
        if self._variable_names is None:
            self._variable_names = dict.fromkeys(variable.name for variable in self.list_variables())
        return self._variable_names

    def _raise_get_error(self) -> None:
        if self._get_error is not None:
            raise self._get_error

    def _get_attributes(self, variable_name: str | None) -> dict[str, Any]:
        self._record_read()
        if self._attributes is None:
            attributes: dict[str | None, dict[str, Any]] = {}
            for owner, name, value in self._get_native().list_attributes():
                attributes.setdefault(owner, {})[name] = value
            self._attributes = attributes
        return {name: decode_attribute(value) for name, value in self._attributes.get(variable_name, {}).items()}


# By `id`, because equal checkpoints have separate gets.
_checkpoints_with_gets: weakref.WeakValueDictionary[int, Checkpoint] = weakref.WeakValueDictionary()


def _finish_gets_before_fork() -> None:
    """Wait for the started gets, because no thread would fill a child's copy of their outputs."""
    for reference in _checkpoints_with_gets.valuerefs():
        if (checkpoint := reference()) is not None and checkpoint._find_native():
            try:
                checkpoint.wait_for_gets()
            except Error as error:
                checkpoint._get_error = error.with_traceback(None)


os.register_at_fork(before=_finish_gets_before_fork)


@functools.lru_cache(_ATTACHED_VARIABLE_COUNT_MAX)
def _attach_variable(pool: _native.Pool, handle: bytes, name: str) -> _native.VariableReader:
    return pool.attach_reader(handle).open_variable(name)


class Variable(VariableProperties, Handle[_native.VariableReader]):
    """A variable of a complete checkpoint. Indexing reads it, as NumPy would from an array."""

    checkpoint: Checkpoint
    chunks: tuple[int, ...]
    """The shape of a stored chunk, which suits parallel readers as a unit of work."""

    def __init__(self, checkpoint: Checkpoint, native: _native.VariableReader) -> None:
        super().__init__(native.get_name(), Definition(*native.get_definition()))
        self.checkpoint = checkpoint
        self._is_copy = False
        self.chunks = tuple(native.get_chunk_shape())
        self._set_native(native)

    @property
    def attrs(self) -> dict[str, Any]:
        """The attributes, in the order in which they were set."""
        return self.checkpoint._get_attributes(self.name)

    def __getitem__(self, key: Any) -> Any:
        if isinstance(key, Decomposition):
            self.get_into(key, elements := np.empty(key.size, self.dtype))
            return elements
        selection = parse_key(key, self.shape)
        if isinstance(selection, BoxSelection):
            return self._read_box_selection(selection)
        result = np.empty(selection.shape, self.dtype)
        self._read_hyperslab(selection.hyperslab, selection.view_hyperslab(result))
        return result if result.ndim or has_ellipsis(key) else result[()]

    def get_into(self, key: Any, output: NDArray[Any]) -> None:
        """Read `self[key]` into `output`, which has the result's shape and dtype, and any strides."""
        self._read_into(key, output, is_blocking=True)

    def start_get(self, key: Any, output: NDArray[Any]) -> None:
        """Start `get_into` in the background. Do not access `output` until `self.checkpoint.wait_for_gets` returns.

        Strings, index arrays, masks, and a `Decomposition` with a non-contiguous `output` are read within this call.
        """
        try:
            self._read_into(key, output, is_blocking=False)
        except BaseException as error:
            if not is_refused_argument(error) and self.checkpoint._get_error is None:
                # The copy has no traceback, which would keep `output` alive.
                self.checkpoint._get_error = (
                    copy.copy(error) if isinstance(error, Error) else Error(f"a start_get has raised {error!r}")
                )
            raise

    def get_many(self, starts: ArrayLike, counts: ArrayLike = 1) -> NDArray[Any]:
        """Read boxes, and return the concatenation of their row-major elements. See `VariableWriter.put_many`."""
        return self._read_boxes(build_boxes(starts, counts, self.shape))

    def check_coverage(self) -> Coverage:
        """Count the elements that no rank wrote, from metadata alone."""
        return Coverage(*self._get_native().check_coverage())

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise InvalidArgumentError("copy=False is impossible, because the elements are read from the pool")
        return np.asarray(self[...], dtype)

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError(f"variable {self.name!r} has no dimensions, so it has no length")
        return self.shape[0]

    def __dask_tokenize__(self) -> tuple[object, str]:
        return self.checkpoint.__dask_tokenize__(), self.name

    def _get_native(self) -> _native.VariableReader:
        self.checkpoint._record_read()
        return super()._get_native()

    def _attach_native(self) -> _native.VariableReader:
        self._is_copy = True
        self.checkpoint._record_use()
        return _attach_variable(self.checkpoint.pool._get_native(), self.checkpoint._handle, self.name)

    def _read_into(self, key: Any, output: NDArray[Any], is_blocking: bool) -> None:
        selection = key if isinstance(key, Decomposition) else parse_key(key, self.shape)
        shape = (selection.size,) if isinstance(selection, Decomposition) else selection.shape
        if (output.shape, output.dtype, output.flags.writeable) != (shape, self.dtype, True):
            raise InvalidArgumentError(
                f"output must be writable with shape={shape} and dtype={self.dtype}, "
                f"but has shape={output.shape}, dtype={output.dtype} and writeable={output.flags.writeable}"
            )
        native, array = self._get_native(), np.asarray(output)
        if not is_blocking:
            self.checkpoint._raise_get_error()
            _checkpoints_with_gets[id(self.checkpoint)] = self.checkpoint
        if self._is_copy and not is_blocking:
            # A copy is attached apart from its checkpoint, whose wait would miss its gets.
            native = self.checkpoint._get_native().open_variable(self.name)
        if isinstance(selection, BoxSelection):
            array[...] = self._read_box_selection(selection)
        elif isinstance(selection, Decomposition):
            selection._check_variable(self)
            if self.dtype.kind == "O" or not array.flags.c_contiguous:
                array[...] = self._read_boxes(selection._boxes)
            else:
                (native.get_many if is_blocking else native.start_get_many)(selection._get_native(), array)
        elif is_blocking or self.dtype.kind == "O":
            self._read_hyperslab(selection.hyperslab, selection.view_hyperslab(array))
        else:
            native.start_get(selection.hyperslab, selection.view_hyperslab(array))
        if array is not output and isinstance(mask := np.ma.getmask(output), np.ndarray):
            mask[...] = False

    def _read_hyperslab(self, hyperslab: Hyperslab, output: NDArray[Any]) -> None:
        if self.dtype.kind == "O":
            output[...] = np.array(self._get_native().get_strings(hyperslab), object).reshape(output.shape)
        else:
            self._get_native().get(hyperslab, output)

    def _read_box_selection(self, selection: BoxSelection) -> NDArray[Any]:
        boxes = selection.boxes
        if math.prod(selection.shape) == 0:
            return np.empty(selection.shape, self.dtype)
        starts, count = boxes[0], boxes[1, 0]
        bounds_start = starts.min(axis=0)
        bounds_count = (starts.max(axis=0) + count - bounds_start).tolist()
        bounds_bytes = math.prod(bounds_count) * self.dtype.itemsize
        if bounds_bytes > min(len(starts) * _BOUNDING_BYTES_PER_BOX, _BOUNDING_BYTES_MAX):
            return selection.view_result(self._read_boxes(boxes))
        bounds = np.empty(bounds_count, self.dtype)
        self._read_hyperslab((bounds_start.tolist(), bounds_count, [1] * self.ndim), bounds)
        windows = np.lib.stride_tricks.sliding_window_view(bounds, count.tolist())
        return selection.view_result(windows[tuple((starts - bounds_start).T)])

    def _read_boxes(self, boxes: NDArray[np.uint64]) -> NDArray[Any]:
        elements, native = np.empty(count_box_elements(boxes), self.dtype), self._get_native()
        if self.dtype.kind == "O":
            elements[:] = [text for hyperslab in iter_hyperslabs(boxes) for text in native.get_strings(hyperslab)]
        else:
            native.get_many(boxes, elements)
        return elements
