"""When a worker counts as finished."""

from __future__ import annotations

import concurrent.futures
import contextlib
import multiprocessing
import os
import pickle
import threading
import types
from collections.abc import Iterator

import pytest

import epochstore

# The tests fork a process that has threads on purpose.
pytestmark = pytest.mark.filterwarnings("ignore:This process .* is multi-threaded:DeprecationWarning")


def put_in_block(variable: epochstore.VariableWriter) -> None:
    with variable.checkpoint:
        variable[0] = 1


def put_in_thread(variable: epochstore.VariableWriter) -> None:
    with concurrent.futures.ThreadPoolExecutor(1) as threads:
        threads.submit(put_in_block, variable).result()


def flush_in_block(variable: epochstore.VariableWriter, flush_cause: str, should_die: bool) -> None:
    class LazyValue:
        def __array__(self) -> None:
            put_in_thread(variable)
            os._exit(0)

    if flush_cause == "thread_during_conversion":
        variable[0] = LazyValue()  # type: ignore[assignment]
    with variable.checkpoint:
        variable[0] = 1
        if flush_cause == "call":
            variable.checkpoint.flush()
        elif flush_cause == "pickle":
            pickle.dumps(variable)
        elif flush_cause == "thread":
            put_in_thread(variable)
        elif os.fork() == 0:
            os._exit(0)
        if should_die:
            os._exit(0)


def run_workers(checkpoint: epochstore.CheckpointWriter, flush_causes: list[str], should_die: bool) -> None:
    variable = checkpoint.define("v", 2, "i8", fill_value=-1)
    for cause in flush_causes:
        worker = multiprocessing.get_context("fork").Process(target=flush_in_block, args=(variable, cause, should_die))
        worker.start()
        worker.join()
        assert worker.exitcode == 0


def test_flush_inside_a_block_does_not_finish_the_worker(run: epochstore.Run) -> None:
    flush_causes = ["call", "pickle", "thread", "fork"]
    with run.begin_checkpoint(1, writer_count=5) as checkpoint:
        run_workers(checkpoint, flush_causes, should_die=False)
    with pytest.raises(epochstore.ConditionFailedError, match="5 ranks have died"), run.begin_checkpoint(2) as failing:
        run_workers(failing, [*flush_causes, "thread_during_conversion"], should_die=True)
    assert run.open_checkpoint().step == 1


def test_commit_requires_the_writer_count(run: epochstore.Run) -> None:
    with pytest.raises(epochstore.InvalidArgumentError, match="writer_count"):
        run.begin_checkpoint(1, writer_count=0)
    assert run.list_checkpoints() == []
    checkpoint = run.begin_checkpoint(1, writer_count=3)
    run_workers(checkpoint, ["thread"], should_die=False)
    with pytest.raises(epochstore.ConditionFailedError, match="writer_count=3, but only 2 writers"):
        checkpoint.commit()


@pytest.mark.parametrize("fill_value", [None, -1])
def test_copies_in_one_process_do_not_hide_a_missing_worker(run: epochstore.Run, fill_value: int | None) -> None:
    def write_elements(step: int, indexes: list[int]) -> None:
        with run.begin_checkpoint(step, writer_count=3) as checkpoint:
            message = pickle.dumps(checkpoint.define("v", 2, "i8", fill_value=fill_value))
            for index in indexes:
                pickle.loads(message)[index] = step

    for step in (1, 2):
        with pytest.raises(epochstore.ConditionFailedError, match="fewer processes than writer_count"):
            write_elements(step, [0, 0])
        write_elements(step, [0, 1])


def test_copies_of_different_variables_do_not_hide_a_missing_worker(run: epochstore.Run) -> None:
    checkpoint = run.begin_checkpoint(1, writer_count=3)
    for variable in checkpoint.define_many(["u", "v"], 2, "i8"):
        pickle.loads(pickle.dumps(variable))[0] = 1
    with pytest.raises(epochstore.ConditionFailedError, match="fewer processes than writer_count"):
        checkpoint.commit()


def test_process_pool_commits_partial_variables(run: epochstore.Run) -> None:
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        for step, (names, fill_value, length) in enumerate([("uv", -1, 2), ("uv", -1, 1), ("ww", None, 1)]):
            with run.begin_checkpoint(step, writer_count=2) as checkpoint:
                for name in names:
                    variable = checkpoint.define(name, 2, "i8", fill_value=fill_value)
                    executor.submit(variable.put, slice(length), 1).result()
    assert run.open_checkpoint()["w"][:].tolist() == [1, 0]


@pytest.mark.parametrize("is_worker_view", [False, True])
def test_owner_block_raises_beside_a_suspended_generator(run: epochstore.Run, is_worker_view: bool) -> None:
    def suspend_in_block(writer: epochstore.CheckpointWriter) -> Iterator[None]:
        with writer:
            yield

    checkpoint = run.begin_checkpoint(1)
    generator = suspend_in_block(checkpoint.define("v", 1, "i8").checkpoint if is_worker_view else checkpoint)
    with pytest.raises(epochstore.ConditionFailedError, match="generator or coroutine is suspended"), checkpoint:
        next(generator)


@pytest.mark.parametrize("should_fail", [False, True])
def test_background_commit_waits_for_the_block_of_a_thread(run: epochstore.Run, should_fail: bool) -> None:
    checkpoint = run.begin_checkpoint(1)
    view = checkpoint.define("v", 1, "i8").checkpoint
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(view.__enter__).result()
        commit = checkpoint.start_commit()
        run.begin_checkpoint(2)
        assert not commit.is_done()
        executor.submit(view.__exit__, None, RuntimeError() if should_fail else None, None).result()
    refusal = pytest.raises(epochstore.ConditionFailedError, match="left it by an exception")
    with refusal if should_fail else contextlib.nullcontext():
        assert commit.wait().is_complete


@pytest.mark.parametrize("should_fail", [False, True])
def test_commit_waits_for_the_block_of_a_thread(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, should_fail: bool
) -> None:
    has_entered, is_commit_waiting = threading.Event(), threading.Event()

    def write_part(variable: epochstore.VariableWriter) -> None:
        with contextlib.suppress(RuntimeError), variable.checkpoint:
            has_entered.set()
            is_commit_waiting.wait(30)
            variable[0] = 1
            if should_fail:
                raise RuntimeError("the solver diverged")

    def finish_worker(_seconds: float) -> None:
        is_commit_waiting.set()
        worker.join()

    monkeypatch.setattr("epochstore.writer.time", types.SimpleNamespace(sleep=finish_worker))
    refusal = pytest.raises(epochstore.ConditionFailedError, match="the solver diverged")
    with refusal if should_fail else contextlib.nullcontext(), run.begin_checkpoint(1) as checkpoint:
        worker = threading.Thread(target=write_part, args=[checkpoint.define("v", 1, "i8")])
        worker.start()
        has_entered.wait()
    if not should_fail:
        assert run.open_checkpoint()["v"][0] == 1
