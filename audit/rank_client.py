"""The rank processes of one attempt.

Between two barriers the ranks' puts are disjoint, and each rank flushes before a barrier. So the start times of
overlapping puts give their promised order.
"""

from __future__ import annotations

import contextlib
import multiprocessing
import multiprocessing.connection
import os
import pickle
import random
import signal
import threading
from dataclasses import dataclass
from multiprocessing.synchronize import Barrier
from typing import Any

from numpy.typing import NDArray

import epochstore
from audit.history import CallLog
from audit.operator_client import roll_back_run
from audit.variables import (
    COMPRESSIBLE_TAG_BIT,
    DEFINITIONS,
    INCREMENTAL_VARIABLE,
    Box,
    build_key,
    build_whole_box,
    compute_shape,
    decompose_variable,
    draw_boxes,
    generate_elements,
    list_starts_and_counts,
)
from audit.workload import COMPRESSIBLE_FILE_NAME, INITIAL_SNAPSHOT, Client, draw_tag

FAILURES = ("death", "death-in-put", "exception", "rollback", "deletion", "gap", "definition", "attribute")
_STORE_ERROR_STATUS = 3
_SUCCESS_OR_KILLED_STATUSES = (0, -signal.SIGKILL, -signal.SIGALRM)
_OVERWRITTEN_VARIABLE_COUNT = 7


@dataclass(frozen=True)
class AttemptPlan:
    """What a job draws before it begins. `failure` is one of `FAILURES`, which rank 0 then causes."""

    seed: int
    rank_count: int
    variable_names: list[str]
    failure: str | None
    has_put_after_block: bool
    writer_count: int


@dataclass(frozen=True)
class Attempt(AttemptPlan):
    """What all ranks know."""

    run: epochstore.Run
    writer: epochstore.CheckpointWriter
    id: int


def run_ranks(client: Client, attempt: Attempt) -> bool:
    """Return whether no rank received an error. A planned failure is left for the commit to detect."""
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(attempt.rank_count)
    processes = [
        context.Process(target=_run_rank, args=(client, attempt, index, barrier)) for index in range(attempt.rank_count)
    ]
    for process in processes:
        process.start()
    # The first rank to end has either failed or passed the last barrier.
    multiprocessing.connection.wait([process.sentinel for process in processes])
    barrier.abort()
    for process in processes:
        process.join()
        if process.exitcode not in (*_SUCCESS_OR_KILLED_STATUSES, _STORE_ERROR_STATUS):
            with client.log.record_call("client_exit", client=process.name) as result:
                result["status"] = process.exitcode
    return all(process.exitcode in _SUCCESS_OR_KILLED_STATUSES for process in processes)


def put_boxes(
    log: CallLog, attempt_id: int, variable: epochstore.VariableWriter, boxes: list[Box], tag: int, mode: str
) -> NDArray[Any]:
    """Put with `mode` "copy", "zero-copy" or "synchronous", and return the buffer."""
    if (log.directory / COMPRESSIBLE_FILE_NAME).exists():
        tag |= COMPRESSIBLE_TAG_BIT
    elements, zero_copy = generate_elements(variable.name, tag, boxes), mode == "zero-copy"
    with log.record_call("put", id=attempt_id, variable=variable.name, boxes=boxes, tag=tag, mode=mode):
        if len(boxes) == 1:
            variable.put(build_key(boxes[0]), elements.reshape(compute_shape(boxes[0])), zero_copy=zero_copy)
        else:
            variable.put_many(*list_starts_and_counts(boxes), elements, zero_copy=zero_copy)
    if not zero_copy:
        elements.fill(0)
    return elements


def _run_rank(client: Client, attempt: Attempt, index: int, barrier: Barrier) -> None:
    log = CallLog(client.directory, f"{client.log.client}.{attempt.id}.{index}")
    try:
        _Rank(log, attempt, index, barrier).write_variables()
    except epochstore.Error:
        raise SystemExit(_STORE_ERROR_STATUS) from None


class _Rank:
    def __init__(self, log: CallLog, attempt: Attempt, index: int, barrier: Barrier) -> None:
        self.log, self.attempt, self.index, self.barrier = log, attempt, index, barrier
        self.generator = random.Random(f"{attempt.seed}/{index}")
        # Every rank draws the same numbers from this one.
        self.common_generator = random.Random(attempt.seed)
        self.failure = attempt.failure if index == 0 else None
        self.writer: epochstore.CheckpointWriter = attempt.writer
        if self.generator.random() < 0.5:
            self.writer = pickle.loads(pickle.dumps(self.writer))
        self.variables: dict[str, epochstore.VariableWriter] = {}
        self.unflushed_buffers: list[NDArray[Any]] = []

    def write_variables(self) -> None:
        with contextlib.ExitStack() as block:
            with self.log.record_call("attach", id=self.attempt.id):
                block.enter_context(self.writer)
            with contextlib.suppress(threading.BrokenBarrierError):
                self.define_variables()
                self.put_own_parts()
                self.flush_and_synchronize()
                with self.log.record_call("open_variable", id=self.attempt.id):
                    self.variables["sparse"] = self.writer["sparse"]
                for remaining_count in reversed(range(self.common_generator.randint(1, 3))):
                    self.overwrite_parts()
                    if remaining_count == 0:
                        self.cause_failure()
                    self.flush_and_synchronize()
            with self.log.record_call("flush", id=self.attempt.id, leaves_block=True):
                block.close()
        if "sparse" in self.variables:
            self.put_synchronously()

    def put_synchronously(self) -> None:
        if self.failure == "death-in-put":
            self.log.record_event("kill_client", client=self.log.client)
            signal.setitimer(signal.ITIMER_REAL, 10 ** self.generator.uniform(-3, -1.5))
            self.put_boxes("sparse", [build_whole_box("sparse")], "synchronous")
            signal.pause()
        elif self.index == 0 and self.attempt.has_put_after_block:
            self.put_boxes("sparse", draw_boxes(self.generator, build_whole_box("sparse")), "synchronous")

    def define_variables(self) -> None:
        """Only the last rank defines "sparse". The others open it after that rank's flush."""
        for name in self.attempt.variable_names + ["sparse"] * (self.index == self.attempt.rank_count - 1):
            shape, dtype, fill_value, chunks = DEFINITIONS[name]
            if self.failure == "definition" and name == "dense":
                fill_value = 1
            with self.log.record_call("define", id=self.attempt.id, name=name, value=fill_value):
                self.variables[name] = self.writer.define(
                    name,
                    shape,
                    str if dtype == "O" else dtype,
                    fill_value=fill_value,
                    incremental=name == INCREMENTAL_VARIABLE,
                    chunks=chunks,
                    attrs={"attempt": str(self.attempt.id)},
                )
        name, value = f"rank-{1 if self.failure == 'attribute' else self.index}", str(draw_tag(self.generator))
        with self.log.record_call("set_attribute", id=self.attempt.id, name=name, value=value):
            self.writer.attrs[name] = value

    def put_own_parts(self) -> None:
        names = [name for name in self.attempt.variable_names if name != INCREMENTAL_VARIABLE]
        seeds = [draw_tag(self.common_generator) for _ in range(self.common_generator.choice([1, 1, 3]))]
        selected_name = self.generator.choice(names)
        for name in names:
            parts = decompose_variable(name, self.common_generator.choice(seeds), self.attempt.rank_count)
            if (self.failure, name) != ("gap", selected_name):
                self.put_boxes(name, parts[self.index])
            if name == selected_name and self.generator.random() < 0.5:
                self.cause_failure()

    def overwrite_parts(self) -> None:
        """Put selections inside this rank's block of a new decomposition, and so over the puts of other ranks."""
        rank_count = self.attempt.rank_count
        for name in ["sparse", *self.attempt.variable_names][:_OVERWRITTEN_VARIABLE_COUNT]:
            parts = decompose_variable(name, draw_tag(self.common_generator), rank_count, is_block=True)
            [bounds] = self.common_generator.sample(parts, rank_count)[self.index]
            for _ in range(self.generator.randint(1, 3)):
                self.put_boxes(name, draw_boxes(self.generator, bounds))

    def put_boxes(self, name: str, boxes: list[Box], mode: str | None = None) -> None:
        mode, tag = mode or self.generator.choice(["copy", "zero-copy"]), draw_tag(self.generator)
        self.unflushed_buffers.append(put_boxes(self.log, self.attempt.id, self.variables[name], boxes, tag, mode))

    def flush_puts(self) -> None:
        with self.log.record_call("flush", id=self.attempt.id):
            self.writer.flush()
        while self.unflushed_buffers:
            self.unflushed_buffers.pop().fill(0)

    def flush_and_synchronize(self) -> None:
        self.flush_puts()
        self.barrier.wait()

    def cause_failure(self) -> None:
        if self.failure not in ("death", "exception", "rollback", "deletion"):
            return
        failure, self.failure = self.failure, None
        if failure == "death":
            self.log.record_event("kill_client", client=self.log.client)
            os.kill(os.getpid(), signal.SIGKILL)
        # Unflushed puts would fail the commit by themselves.
        if self.generator.random() < 0.7:
            self.flush_puts()
        if failure == "rollback":
            roll_back_run(self.log, self.attempt.run, INITIAL_SNAPSHOT)
        elif failure == "deletion":
            with self.log.record_call("delete_attempt", id=self.attempt.id):
                self.attempt.run.delete_checkpoint(id=self.attempt.id)
        else:
            error = ArithmeticError("planned failure of the rank")
            with self.log.record_call("raise_exception", id=self.attempt.id):
                self.writer.__exit__(type(error), error, None)
            # A note says that the failure could not be reported.
            os._exit(_STORE_ERROR_STATUS if hasattr(error, "__notes__") else 0)
