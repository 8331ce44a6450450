"""When a worker counts as finished."""

from __future__ import annotations

import concurrent.futures
import contextlib
import multiprocessing
import os
import pickle
import subprocess
import threading
import types
from collections.abc import Callable, Iterator

import numpy as np
import pytest
import xarray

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
    # The commit waits this long for the closes.
    run = epochstore.connect(run.pool.path, timeout=5).container(run.name)
    flush_causes = ["call", "pickle", "thread", "fork"]
    with run.begin_checkpoint(1, writer_count=5) as checkpoint:
        run_workers(checkpoint, flush_causes, should_die=False)
    with (
        pytest.raises(epochstore.ConditionFailedError, match="no close has followed 5 flushes"),
        run.begin_checkpoint(2) as failing,
    ):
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


def run_worker(function: Callable[..., object], *arguments: object) -> None:
    worker = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    worker.start()
    worker.join()
    assert worker.exitcode == 0


@pytest.mark.parametrize("is_same_copy", [False, True])
@pytest.mark.parametrize("has_second_block", [False, True])
@pytest.mark.parametrize("protection", [None, "outer block", "shared commit", "count of 1"])
def test_counted_worker_cannot_write_after_its_block(
    run: epochstore.Run, protection: str | None, has_second_block: bool, is_same_copy: bool
) -> None:
    def write_twice(message: bytes) -> None:
        first = pickle.loads(message)
        second = first if is_same_copy else pickle.loads(message)
        with pickle.loads(message).checkpoint if protection == "outer block" else contextlib.nullcontext():
            put_in_block(first)
            with second.checkpoint if has_second_block else contextlib.nullcontext():
                second[1] = 2
        if protection == "shared commit":
            second.checkpoint.start_shared_commit()

    checkpoint = run.begin_checkpoint(1, writer_count=1 if protection == "count of 1" else 2)
    run_worker(write_twice, pickle.dumps(checkpoint.define("v", 2, "i8")))
    commit = checkpoint.start_shared_commit() if protection == "shared commit" else checkpoint.start_commit()
    if protection:
        commit.wait()
        assert run.open_checkpoint()["v"][:].tolist() == [1, 2]
    else:
        with pytest.raises(epochstore.ConditionFailedError, match="1 writers have written again"):
            commit.wait()


def test_put_after_a_failed_shared_commit_names_the_cause(run: epochstore.Run) -> None:
    checkpoint = run.begin_checkpoint(1, writer_count=3)
    message = pickle.dumps(checkpoint.define("v", 2, "i8"))
    commit = checkpoint.start_shared_commit()
    with pytest.raises(FloatingPointError), pickle.loads(message).checkpoint:
        raise FloatingPointError("the solver diverged")
    for call in (commit.wait, lambda: put_in_block(pickle.loads(message))):
        with pytest.raises(epochstore.ConditionFailedError, match="the solver diverged"):
            call()


@pytest.mark.parametrize("is_in_worker", [False, True])
@pytest.mark.parametrize("key", [0, slice(None)])
@pytest.mark.parametrize("names", ["uu", "uv"])
def test_copies_in_one_process_do_not_hide_a_missing_worker(
    run: epochstore.Run, names: str, key: int | slice, is_in_worker: bool
) -> None:
    def write_copies(messages: list[bytes]) -> None:
        variables = [pickle.loads(message) for message in messages]
        for variable in variables:
            variable[key] = 1
        for variable in variables:
            variable.checkpoint.close()

    def write_checkpoint(writer_count: int) -> None:
        with run.begin_checkpoint(1, writer_count=writer_count) as checkpoint:
            messages = [pickle.dumps(checkpoint.define(name, 2, "i8")) for name in names]
            run_worker(write_copies, messages) if is_in_worker else write_copies(messages)

    process_count = 1 + is_in_worker
    with pytest.raises(epochstore.ConditionFailedError, match=f"only {process_count} writers have closed"):
        write_checkpoint(process_count + 1)
    write_checkpoint(process_count)


def test_put_or_flush_does_not_count_a_worker(run: epochstore.Run) -> None:
    def put_and_die(variable: epochstore.VariableWriter) -> None:
        variable[:] = 1
        variable.attrs["units"] = "K"
        variable.checkpoint.flush()
        os._exit(0)

    checkpoint = run.begin_checkpoint(1, writer_count=2)
    run_worker(put_and_die, checkpoint.define("v", 2, "i8"))
    with pytest.raises(epochstore.ConditionFailedError, match="only 1 writers have closed"):
        checkpoint.commit()


@pytest.mark.parametrize("writer_count", [None, 1])
def test_flush_outside_a_block_needs_no_close(run: epochstore.Run, writer_count: int | None) -> None:
    class FailingValue:
        def __array__(self) -> None:
            raise IndexError

    def flush_after_failed_conversion(variable: epochstore.VariableWriter) -> None:
        variable[:] = 1
        with pytest.raises(IndexError):
            variable[0] = FailingValue()  # type: ignore[assignment]
        variable.checkpoint.flush()

    with run.begin_checkpoint(1, writer_count=writer_count) as checkpoint:
        run_worker(checkpoint.flush)
        run_worker(flush_after_failed_conversion, checkpoint.define("v", 2, "i8"))
    assert run.open_checkpoint()["v"][:].tolist() == [1, 1]


@pytest.mark.parametrize("is_forked", [False, True])
def test_unstarted_worker_does_not_replace_a_complete_checkpoint(run: epochstore.Run, is_forked: bool) -> None:
    run.set_retention(1)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("v", 2, "i8", fill_value=-1)[:] = 1
    checkpoint = run.begin_checkpoint(2)
    checkpoint.define("v", 2, "i8", fill_value=-1)[0] = 2
    run_worker(os._exit, 0) if is_forked else pickle.dumps(checkpoint)
    with pytest.raises(epochstore.ConditionFailedError, match="without a writer_count"):
        checkpoint.commit()
    assert run.open_checkpoint()["v"][:].tolist() == [1, 1]


def test_unshared_attempt_commits_a_partial_variable(run: epochstore.Run) -> None:
    with run.begin_checkpoint(step=100) as checkpoint:
        temperature = checkpoint.define(
            "temperature", shape=(64, 128, 128), dtype="f4", dims=("z", "y", "x"), fill_value=float("nan")
        )
        temperature[0:8] = 288
        # A program that is executed inherits no handle.
        subprocess.run(["true"], check=True)
    latest = run.open_checkpoint()
    assert latest.step == 100
    np.testing.assert_array_equal(latest["temperature"][7:9, 0, 0], [288, np.nan])


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask_stores_every_element_without_a_writer_count(run: epochstore.Run, scheduler: str) -> None:
    values = np.arange(64).reshape(8, 8)
    with run.begin_checkpoint(1) as checkpoint:
        variable = checkpoint.define("v", values.shape, "i8", fill_value=-1)
        array = xarray.DataArray(values).chunk(3).data
        array.store(variable, lock=False, scheduler=scheduler, num_workers=2)
    np.testing.assert_array_equal(run.open_checkpoint()["v"][:], values)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_process_pool_writes_every_element_without_a_writer_count(run: epochstore.Run, start_method: str) -> None:
    with run.begin_checkpoint(1) as checkpoint, multiprocessing.get_context(start_method).Pool(2) as workers:
        workers.starmap(checkpoint.define("v", 3, "i8", fill_value=-1).put, enumerate([5, 6, 7]))
    assert run.open_checkpoint()["v"][:].tolist() == [5, 6, 7]


def test_process_pool_commits_partial_variables(run: epochstore.Run) -> None:
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        for step, (names, fill_value, length) in enumerate([("uv", -1, 2), ("uv", -1, 1), ("ww", None, 1)]):
            with run.begin_checkpoint(step, writer_count=2) as checkpoint:
                for name in names:
                    variable = checkpoint.define(name, 2, "i8", fill_value=fill_value)
                    executor.submit(variable.put, slice(length), 1).result()
                executor.submit(checkpoint.close).result()
        assert run.open_checkpoint()["w"][:].tolist() == [1, 0]
        with run.begin_checkpoint(3, writer_count=1) as checkpoint:
            executor.submit(checkpoint.define("w", 2, "i8").put, 1, 3).result()
    assert run.open_checkpoint()["w"][:].tolist() == [0, 3]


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


def test_block_that_ends_during_another_copys_put_counts_the_worker(run: epochstore.Run) -> None:
    def write_after_block(message: bytes) -> None:
        class ValueWithBlock:
            def __array__(self, dtype: object = None, copy: object = None) -> np.ndarray:
                put_in_block(pickle.loads(message))
                return np.array(2)

        variable = pickle.loads(message)
        variable[1] = ValueWithBlock()
        # The pool counts this process, and has no open stream of it.
        variable[2] = 3

    checkpoint = run.begin_checkpoint(1, writer_count=2)
    run_worker(write_after_block, pickle.dumps(checkpoint.define("v", 3, "i8")))
    with pytest.raises(epochstore.ConditionFailedError, match="1 writers have written again"):
        checkpoint.commit()
