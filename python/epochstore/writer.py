"""Checkpoints that are being written, and NumPy assignment to their variables.

The handle that began an attempt queues its puts. A copy of it, from `pickle` or `fork`, may end without a close, so
outside its thread's `with` block each call closes the copy again, without counting the process as a finished writer.
Queued puts are flushed before a copy is made, so that none of them can overwrite a later put through the copy.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import itertools
import math
import multiprocessing.util
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from types import CodeType
from typing import TYPE_CHECKING, Any, Concatenate, NamedTuple, ParamSpec, Self, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from epochstore import _native
from epochstore._arguments import check_integer, check_shape, convert_seconds
from epochstore._attachments import record_commit, record_commit_start
from epochstore._conversion import convert_values
from epochstore._indexing import (
    BoxSelection,
    broadcast_values,
    build_boxes,
    count_box_elements,
    iter_hyperslabs,
    parse_key,
)
from epochstore._process import Handle, get_process_state, is_refused_argument, wait_for_cleanup
from epochstore._types import (
    Definition,
    VariableProperties,
    encode_attribute,
    encode_fill_value,
    format_type_name,
    parse_type_name,
)
from epochstore.decomposition import Decomposition
from epochstore.errors import CommitPendingError, Error, InvalidArgumentError, OutcomeUnknownError, UnavailableError

if TYPE_CHECKING:
    from epochstore.pool import Pool

HandleT = TypeVar("HandleT", bound="CheckpointWriter | VariableWriter | AttributeWriter")
ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")

_BLOCK_POLL_INTERVAL_SECONDS = 0.005
_REPORT_RETRY_DELAY_SECONDS = 1.0
_OUTAGE_ERRORS = (UnavailableError, OutcomeUnknownError)


class CheckpointInfo(NamedTuple):
    """One entry of a run's listing."""

    id: int
    step: int
    epoch: int | None
    """`None` for an attempt that is in progress or was abandoned."""
    is_pinned: bool
    size_bytes: int | None
    """The bytes of all elements of its variables. `None` if it is incomplete, or was deleted during the listing."""
    duration_seconds: float | None
    """The time from its beginning until its commit took the snapshot. `None` if it is incomplete."""
    stored_bytes: int | None
    """Its bytes after compression and before parity. `None` if it is incomplete, or from release 0.5.0 or earlier."""

    @property
    def is_complete(self) -> bool:
        """Whether the attempt was committed."""
        return self.epoch is not None


class PendingCommit:
    """A commit that runs in the background. The interpreter's exit waits for it.

    A failure that `wait` has not raised is raised by the run's next checkpoint call, or else printed at exit, where
    the status 0 becomes 1.
    """

    def __init__(self, writer: _native.Writer, start_commit: Callable[[], None]) -> None:
        self._writer = writer
        self._process_id = os.getpid()
        get_process_state().register_exit_handler()
        start_commit()
        record_commit_start(writer.get_id())
        if multiprocessing.util.is_exiting():
            # The exit handler may already have run.
            get_process_state().finish_commits()

    def is_done(self, timeout: float = 0.0) -> bool:
        """Return whether the commit has ended, after waiting up to `timeout` seconds for that."""
        self._check_process()
        return self._writer.test_commit(convert_seconds("timeout", timeout))

    def wait(self, timeout: float | None = None) -> CheckpointInfo:
        """Return the complete checkpoint, or raise the commit's error.

        After `timeout` seconds it raises `CommitPendingError`, and the commit continues.
        """
        self._check_process()
        try:
            with _guard_zero_copy_buffers(self._writer):
                if timeout is not None and not self.is_done(timeout):
                    raise CommitPendingError(
                        f"the commit is still pending after {timeout=} s: data is in flight, or a writer has not called"
                        " start_shared_commit(); wait again, or abort it in the process that began it"
                    )
                info = CheckpointInfo(*self._writer.commit())
                record_commit(info.id)
                return info
        except KeyboardInterrupt:
            get_process_state().has_interrupted_commit = True
            raise

    def _check_process(self) -> None:
        if self._process_id != os.getpid():
            raise InvalidArgumentError(f"only process {self._process_id}, which started the commit, can wait for it")


def _record_failure(
    method: Callable[Concatenate[HandleT, ParametersT], ResultT],
) -> Callable[Concatenate[HandleT, ParametersT], ResultT]:
    """Wrap a method that adds to an attempt. Any exception other than a refused argument then fails the commit."""

    @functools.wraps(method)
    def run_method(handle: HandleT, /, *arguments: ParametersT.args, **keywords: ParametersT.kwargs) -> ResultT:
        try:
            return method(handle, *arguments, **keywords)
        except BaseException as error:
            if not is_refused_argument(error):
                handle._get_checkpoint()._fail_call(error)
            raise

    return run_method


class AttributeWriter:
    """Sets attributes. Any rank may repeat an identical value; another one raises `AlreadyExistsError`."""

    def __init__(self, checkpoint: CheckpointWriter, variable_name: str | None) -> None:
        self._checkpoint = checkpoint
        self._variable_name = variable_name

    @_record_failure
    def update(self, attributes: Mapping[str, Any]) -> None:
        """Set several attributes, or none if one is refused."""
        self._checkpoint._get_native().set_attributes(self._variable_name, attributes)

    def __setitem__(self, name: str, value: Any) -> None:
        self.update({name: value})

    def _get_checkpoint(self) -> CheckpointWriter:
        return self._checkpoint


@dataclasses.dataclass(eq=False)
class _Block:
    """An open `with` block."""

    handle_id: int
    caller_code: CodeType
    thread_id: int
    should_commit: bool
    is_released: bool = False


class _LocalWriter:
    """What a handle has in one process."""

    def __init__(self, native: _native.Writer, is_owner: bool, writer_id: int | None = None) -> None:
        self.native = native
        self.writer_id = writer_id
        self.is_owner = is_owner
        self.blocks: list[_Block] = []
        self.has_ended = False
        self.has_shared_commit = False
        self.process_id = os.getpid()
        _local_writers.add(weakref.ref(self, _local_writers.discard))

    @property
    def is_synchronous(self) -> bool:
        """Whether each call must be durable when it returns, because no flush or commit is certain to follow."""
        return not (self.is_owner or any(block.thread_id == threading.get_ident() for block in self.blocks.copy()))

    def find_block(self, handle_id: int, caller_code: CodeType) -> _Block | None:
        """Return the block that `caller_code` exits. Generators exit out of order, and in any thread."""
        return max(
            (block for block in self.blocks[::-1] if block.handle_id == handle_id),
            key=lambda block: (block.caller_code is caller_code, block.thread_id == threading.get_ident()),
            default=None,
        )

    def release_block(self, block: _Block) -> None:
        """Let the commit succeed without waiting for `block`."""
        if not block.is_released:
            block.is_released = True
            self.native.exit_block()

    def is_worker_block(self, block: _Block) -> bool:
        """Return whether `block` belongs to neither this thread nor the one whose block commits."""
        owner_thread_ids = [other.thread_id for other in self.blocks.copy() if other.should_commit]
        return block.thread_id not in (threading.get_ident(), *owner_thread_ids)

    def release_own_blocks(self) -> None:
        """Leave only the blocks of worker threads, for which a background commit waits."""
        for block in itertools.filterfalse(self.is_worker_block, self.blocks.copy()):
            self.release_block(block)

    def start_shared_commit(self) -> None:
        # A refused start must leave the blocks as they are.
        self.native.start_shared_commit(self.writer_id)
        self.has_shared_commit = True
        self.release_own_blocks()

    def wait_for_blocks(self) -> None:
        """Make the commit fail unless the worker threads leave their `with` blocks in time."""
        # Counting the delays excludes any time for which the process is suspended.
        for _ in range(math.ceil(self.native.get_timeout().total_seconds() / _BLOCK_POLL_INTERVAL_SECONDS)):
            if self.has_ended or not any(map(self.is_worker_block, self.blocks.copy())):
                return
            time.sleep(_BLOCK_POLL_INTERVAL_SECONDS)
        self.report_failure("a thread has not left its `with` block")

    def report_failure(self, reason: str) -> None:
        # The failure is recorded in this handle even if the pool does not store it.
        with contextlib.suppress(Error):
            self.native.start_failure_report(reason).get_result()

    def close_if_synchronous(self) -> None:
        if self.is_synchronous:
            self.native.close_as(None)

    def set_attributes(self, variable_name: str | None, attributes: Mapping[str, Any]) -> None:
        if encoded := _encode_attributes([variable_name], attributes):
            self.native.set_attributes(encoded)
            self.close_if_synchronous()

    def enter_block(self) -> None:
        """Make the commit fail until a close after `native.exit_block`, whichever thread closes meanwhile."""
        self.native.enter_block()
        try:
            self.native.announce_puts()
        except BaseException:
            self.native.exit_block()
            raise

    def run_put(self, queue_values: Callable[[], None]) -> None:
        """Call `queue_values`. A copy outside a `with` block then flushes, and fails the commit if it dies first."""
        if self.is_synchronous:
            self._run_synchronous_put(queue_values)
        else:
            queue_values()

    def _run_synchronous_put(self, queue_values: Callable[[], None]) -> None:
        self.enter_block()
        try:
            try:
                queue_values()
            finally:
                self.native.exit_block()
        except Exception as error:
            # A refused put has changed nothing, so the attempt can still commit.
            if is_refused_argument(error):
                self.native.close_as(None)
            raise
        with _guard_zero_copy_buffers(self.native):
            self.native.close_as(None)

    def prepare_copy(self) -> None:
        # The other writers of a shared commit may get their copies after the owner has started it.
        accepts_copies = not self.has_ended or (self.is_owner and self.has_shared_commit)
        if self.process_id == os.getpid() and accepts_copies and (self.is_owner or self.blocks):
            # If this fails, the flush makes the definitions visible.
            with contextlib.suppress(Error):
                self.native.publish_handle()
            # A failed put is permanent, so the next flush or commit reports it.
            with contextlib.suppress(Error):
                self.native.flush()


# A WeakSet cannot be iterated while another thread adds to it.
_local_writers: set[weakref.ref[_LocalWriter]] = set()


def _prepare_fork() -> None:
    for reference in _local_writers.copy():
        if writer := reference():
            writer.prepare_copy()


os.register_at_fork(before=_prepare_fork)


class CheckpointWriter(Handle[_LocalWriter]):
    """An attempt to write a checkpoint.

    As a context manager it commits on exit, and an exception aborts. A copy, or a variable's `checkpoint`,
    closes instead, and an exception makes the commit fail.
    """

    pool: Pool
    step: int

    def __init__(self, pool: Pool, step: int, native: _native.Writer) -> None:
        self.pool = pool
        self.step = step
        self._handle = native.prepare_handle()
        self._owner_id = get_process_state().writer_id
        get_process_state().select_attempt_group(self._handle, native.get_group())
        self._set_native(_LocalWriter(native, is_owner=True))

    @property
    def attrs(self) -> AttributeWriter:
        """The checkpoint's attributes, for assignment."""
        return AttributeWriter(self, None)

    def define(
        self,
        name: str,
        shape: int | Sequence[int],
        dtype: DTypeLike,
        *,
        dims: str | Sequence[str] | None = None,
        fill_value: Any = None,
        attrs: Mapping[str, Any] | None = None,
        incremental: bool = False,
        chunks: Sequence[int] | None = None,
        compression: str | None = None,
    ) -> VariableWriter:
        """Define a variable. Any rank may repeat an identical definition; another one raises `AlreadyExistsError`.

        `dtype=str` is text of up to 32 MiB. Unwritten elements read as `fill_value`, or, with `incremental`, keep the
        values of the checkpoint that this one continues. `chunks` overrides the shape of a stored chunk, and
        `compression` (`"auto"`, `"none"` or `"max"`) the container's setting.
        """
        return self.define_many(
            [name],
            shape,
            dtype,
            dims=dims,
            fill_value=fill_value,
            attrs=attrs,
            incremental=incremental,
            chunks=chunks,
            compression=compression,
        )[0]

    @_record_failure
    def define_many(
        self,
        names: Sequence[str],
        shape: int | Sequence[int],
        dtype: DTypeLike,
        *,
        dims: str | Sequence[str] | None = None,
        fill_value: Any = None,
        attrs: Mapping[str, Any] | None = None,
        incremental: bool = False,
        chunks: Sequence[int] | None = None,
        compression: str | None = None,
    ) -> list[VariableWriter]:
        """Like `define`, for variables that differ only in their names. If a definition is refused, none is made."""
        if isinstance(names, str):
            raise InvalidArgumentError(f"names={names!r} must be a sequence of names, not one name")
        type_name = format_type_name(dtype)
        definition = Definition(
            type_name,
            check_shape(shape),
            [dims] if isinstance(dims, str) else list(dims or ()),
            encode_fill_value(fill_value, parse_type_name(type_name)),
            bool(incremental),
            None if chunks is None else [check_integer("chunks", length, 1) for length in chunks],
            compression,
        )
        local = self._get_native()
        names = list(names)
        attributes = _encode_attributes(names, attrs or {})
        natives = local.native.define_variables([(name, definition) for name in names], attributes)
        local.close_if_synchronous()
        return [VariableWriter(self, name, native) for name, native in zip(names, natives, strict=True)]

    @_record_failure
    def __getitem__(self, name: str) -> VariableWriter:
        """Open a variable that any rank has defined. A copy that defines it in a `with` block must have flushed."""
        return VariableWriter(self, name, self._get_native().native.open_variable(name))

    def flush(self) -> None:
        """Return when every earlier put through this handle is durable, or raise the first failure."""
        local = self._get_native()
        with _guard_zero_copy_buffers(local.native):
            if local.is_synchronous:
                local.native.close_as(None)
            else:
                local.native.flush()

    def close(self) -> None:
        """Flush, and record that this process has finished its part, as the exit of a worker's `with` block does.

        With a `writer_count` above 1, a later put of this process fails any commit but a shared one. On the handle that
        began the attempt it only flushes.
        """
        local = self._get_native()
        with _guard_zero_copy_buffers(local.native):
            local.native.close_as(local.writer_id)

    def commit(self) -> CheckpointInfo:
        """Flush, then complete the checkpoint atomically. Call it once all other ranks have finished their puts."""
        local = self._get_native()
        with _guard_zero_copy_buffers(local.native):
            if local.is_owner:
                local.wait_for_blocks()
            return self.start_commit().wait()

    def start_commit(self) -> PendingCommit:
        """Commit in the background. The next checkpoint can begin meanwhile."""
        local = self._get_native()
        if local.is_owner:
            local.release_own_blocks()
        commit = PendingCommit(local.native, local.native.start_commit)
        local.has_ended = True
        return commit

    def start_shared_commit(self) -> PendingCommit:
        """End this process's part of a commit that completes in the background, once all have called this.

        It needs a `writer_count`, and waits for nothing. Every process gets the same result. A missing one leaves the
        commit pending until `abort`, and the job's next beginning waits while it is.
        """
        local = self._get_native()
        commit = PendingCommit(local.native, local.start_shared_commit)
        local.has_ended = True
        return commit

    def abort(self) -> None:
        """End the attempt, which stays listed as incomplete, and reclaim its data. After a commit it does nothing."""
        local = self._get_native()
        local.has_ended = local.is_owner
        wait_for_cleanup(get_process_state().track_cleanup(local.native.start_abort()))

    @_record_failure
    def __enter__(self) -> Self:
        local = self._get_native()
        if local.is_owner:
            local.native.enter_block()
        else:
            local.enter_block()
        has_committing_block = any(block.should_commit for block in local.blocks.copy())
        should_commit = local.is_owner and not has_committing_block and not isinstance(self, _WorkerView)
        # The frame between this one and the caller's is that of `_record_failure`.
        local.blocks.append(_Block(id(self), sys._getframe(2).f_code, threading.get_ident(), should_commit))
        return self

    def __exit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        local = self._find_native()
        block = local.find_block(id(self), sys._getframe(1).f_code) if local else None
        if local is None or block is None:
            # A forked child is leaving a block that its parent entered.
            if exception is not None and not (isinstance(exception, SystemExit) and not exception.code):
                self._fail_attempt(exception, should_abort=False)
            return
        blocks = local.blocks.copy()
        try:
            if exception is None:
                local.release_block(block)
            elif not local.has_ended or (block.should_commit and local.has_shared_commit):
                self._fail_attempt(exception, should_abort=block.should_commit)
            elif not block.is_released:
                local.native.fail_block(f"a thread entered a `with` block, and left it by an exception: {exception!a}")
        finally:
            # A commit that waits for this block must see its failure.
            local.blocks.remove(block)
        if exception is not None or local.has_ended:
            return
        if block.should_commit:
            try:
                if any(inner.thread_id == threading.get_ident() for inner in blocks[blocks.index(block) + 1 :]):
                    local.report_failure("a generator or coroutine is suspended inside its `with` block")
                self.commit()
            except BaseException as error:
                # A commit that has started aborts by itself if it fails.
                if not local.has_ended:
                    self._fail_attempt(error, should_abort=True)
                raise
        else:
            self.close()

    def _get_checkpoint(self) -> CheckpointWriter:
        return self

    def _get_group(self) -> _native.HandleGroup:
        return get_process_state().select_attempt_group(self._handle, _native.HandleGroup())

    def _fail_call(self, error: BaseException) -> None:
        message = f"step {self.step} cannot commit: a call of process {os.getpid()} has raised {error!a}"
        if (local := self._find_native()) is None:
            # The copy could not attach. The failure applies once any copy in this process has.
            self._get_group().record_failure(message)
        elif isinstance(error, Exception):
            local.native.fail_call(message)
        elif not local.has_ended:
            local.native.record_interruption()
        if isinstance(error, _OUTAGE_ERRORS) and self._owner_id != get_process_state().writer_id:
            get_process_state().start_failure_report(self._handle, lambda: self._report_after_outage(message))

    def _report_after_outage(self, reason: str) -> None:
        """Attach if necessary, and store the failure as soon as the pool answers."""
        with contextlib.suppress(Error):
            while True:
                with contextlib.suppress(*_OUTAGE_ERRORS):
                    self._get_native().native.start_failure_report(reason).get_result()
                    return
                time.sleep(_REPORT_RETRY_DELAY_SECONDS)

    def _fail_attempt(self, exception: BaseException, should_abort: bool) -> None:
        try:
            if should_abort:
                self.abort()
            else:
                reason = f"process {os.getpid()} left its `with` block by {exception!a}"
                task = self._get_native().native.start_failure_report(reason)
                wait_for_cleanup(get_process_state().track_cleanup(task))
        except Error as error:
            action = "aborting" if should_abort else "reporting this failure to"
            exception.add_note(f"{action} step {self.step} also failed: {error}")

    def __getstate__(self) -> dict[str, Any]:
        if local := self._find_native():
            local.prepare_copy()
        return super().__getstate__()

    def __repr__(self) -> str:
        return f"<epochstore.CheckpointWriter step={self.step}>"

    def _attach_native(self) -> _LocalWriter:
        connection = get_process_state().select_attempt_connection(self._handle, self.pool._get_native())
        native, writer_id = connection.attach_writer(self._handle, self._get_group()), get_process_state().writer_id
        # The commit counts the owner's process by itself.
        return _LocalWriter(native, is_owner=False, writer_id=None if writer_id == self._owner_id else writer_id)


class _WorkerView(CheckpointWriter):
    """A variable's `checkpoint`. Its `with` block requests no commit, also in a thread of the owner's process."""

    def __init__(self, original: CheckpointWriter) -> None:
        self.pool, self.step, self._original = original.pool, original.step, original

    def _find_native(self) -> _LocalWriter | None:
        return self._original._find_native()

    def _get_native(self) -> _LocalWriter:
        return self._original._get_native()

    def _fail_call(self, error: BaseException) -> None:
        self._original._fail_call(error)


class VariableWriter(VariableProperties, Handle[_native.VariableWriter]):
    """A variable of a checkpoint that is being written. Assigning to an index puts, as NumPy would into an array."""

    checkpoint: CheckpointWriter
    """The attempt, for a worker: its `with` block queues the puts, and closes on exit."""

    def __init__(self, checkpoint: CheckpointWriter, name: str, native: _native.VariableWriter) -> None:
        self._definition = Definition(*native.get_definition())
        super().__init__(name, self._definition)
        self.checkpoint = _WorkerView(checkpoint)
        self._set_native(native)

    @property
    def fill_value(self) -> Any:
        """What `define` or the attribute `_FillValue` has declared for unwritten and masked elements, or `None`."""
        if self._encoded_fill_value is None and not self.checkpoint._get_native().has_ended:
            self._encoded_fill_value = self._get_native().load_fill_value()
        return super().fill_value

    @property
    def attrs(self) -> AttributeWriter:
        """The variable's attributes, for assignment."""
        return AttributeWriter(self.checkpoint, self.name)

    def __setitem__(self, key: Any, values: ArrayLike) -> None:
        self.put(key, values)

    @_record_failure
    def put(self, key: Any, values: ArrayLike, *, zero_copy: bool = False) -> None:
        """Assign `values` to `self[key]`.

        Masked elements are stored as the fill value. Floats are rounded to the variable's dtype, and any other change
        of a value raises `InvalidArgumentError` before anything is written.

        With `zero_copy`, `values` must stay unchanged until the next flush or commit returns. The put makes no copy
        if `values` is an array of the variable's dtype, with any strides, and `key` has no index array.
        """
        self.checkpoint._get_native().run_put(lambda: self._write_selection(key, values, zero_copy))

    def _write_selection(self, key: Any, values: ArrayLike, zero_copy: bool) -> None:
        if isinstance(key, Decomposition):
            key._check_variable(self)
            elements = broadcast_values(self._convert_values(values), (key.size,)).ravel()
            self._write_boxes(key._boxes, elements, zero_copy and _is_shared(elements, values), key._get_native())
            return
        selection = parse_key(key, self.shape)
        array = broadcast_values(self._convert_values(values), selection.shape)
        if isinstance(selection, BoxSelection):
            self._write_boxes(selection.boxes, selection.view_boxes(array).ravel(), zero_copy=False)
            return
        target, view = self._get_native(), selection.view_hyperslab(array)
        if self.dtype.kind == "O":
            target.put_strings(selection.hyperslab, view.ravel().tolist())
        elif zero_copy and _is_shared(view, values):
            target.put_zero_copy(selection.hyperslab, view)
        else:
            target.put(selection.hyperslab, view)

    @_record_failure
    def put_many(self, starts: ArrayLike, counts: ArrayLike, values: ArrayLike, *, zero_copy: bool = False) -> None:
        """Put many boxes with one call. Where they overlap, the later one wins.

        `starts` has shape `(box_count, ndim)`, or `(box_count,)` for a 1-D variable, and `counts` is broadcast to it.
        `values` is the concatenation of the boxes' row-major elements. For `zero_copy`, see `put`.
        """

        def write_values() -> None:
            elements = self._convert_values(values).ravel()
            boxes = build_boxes(starts, counts, self.shape)
            self._write_boxes(boxes, elements, zero_copy and _is_shared(elements, values))

        self.checkpoint._get_native().run_put(write_values)

    def _get_checkpoint(self) -> CheckpointWriter:
        return self.checkpoint

    def _attach_native(self) -> _native.VariableWriter:
        return self.checkpoint._get_native().native.attach_variable(self.name, self._definition)

    def _convert_values(self, values: ArrayLike) -> NDArray[Any]:
        return convert_values(values, self.dtype, f"the values of variable {self.name!r}", lambda: self.fill_value)

    def _write_boxes(
        self,
        boxes: NDArray[np.uint64],
        elements: NDArray[Any],
        zero_copy: bool,
        prepared: _native.Decomposition | None = None,
    ) -> None:
        target = self._get_native()
        if self.dtype.kind != "O":
            (target.put_shared if zero_copy else target.put_many)(prepared or boxes, elements)
            return
        if (selected_count := count_box_elements(boxes)) != len(elements):
            raise InvalidArgumentError(f"{selected_count} elements are selected, but values has {len(elements)}")
        texts = iter(elements)
        has_written = False
        try:
            for hyperslab in iter_hyperslabs(boxes):
                target.put_strings(hyperslab, list(itertools.islice(texts, math.prod(hyperslab[1]))))
                has_written = True
        except Exception:
            if has_written:
                self.checkpoint._get_native().native.record_interruption()
            raise


@contextlib.contextmanager
def _guard_zero_copy_buffers(writer: _native.Writer) -> Iterator[None]:
    """Fail the attempt if a flush or commit is interrupted while it reads buffers that the caller may now reuse."""
    try:
        yield
    except BaseException as error:
        if not isinstance(error, Error) and writer.has_zero_copy_buffers():
            writer.record_interruption()
        raise


def _encode_attributes(
    variable_names: Sequence[str | None], attributes: Mapping[str, Any]
) -> list[tuple[str | None, str, Any]]:
    if not hasattr(attributes, "items"):
        raise InvalidArgumentError(f"the attributes must be a mapping, not a {type(attributes).__name__}")
    encoded = [(name, encode_attribute(name, value)) for name, value in attributes.items()]
    return [(owner, name, value) for owner in variable_names for name, value in encoded]


def _is_shared(converted: NDArray[Any], values: ArrayLike) -> bool:
    """Return whether the memory is the caller's. A temporary copy must count against the queue's memory bound."""
    return isinstance(values, np.ndarray) and np.may_share_memory(converted, values)
