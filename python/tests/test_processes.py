"""Pickling, fork, threads, signals and exit."""

from __future__ import annotations

import concurrent.futures
import copy
import multiprocessing
import os
import pickle
import re
import subprocess
import sys
import textwrap
import tomllib
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import epochstore
from local_pool import generate_incompressible

# The tests fork a process that has threads on purpose.
pytestmark = pytest.mark.filterwarnings("ignore:This process .* is multi-threaded:DeprecationWarning")


def write_row(checkpoint: epochstore.CheckpointWriter, row: int) -> None:
    checkpoint["numbers"][row] = row
    checkpoint["texts"][row] = f"row {row}"


def write_row_in_block(variable: epochstore.VariableWriter, row: int) -> None:
    with variable.checkpoint:
        variable[row] = row


def die_in_block(variable: epochstore.VariableWriter) -> None:
    with variable.checkpoint:
        variable[0] = 1
        os._exit(0)


def die_before_put(variable: epochstore.VariableWriter) -> None:
    with variable.checkpoint:
        os._exit(0)


def die_in_conversion(variable: epochstore.VariableWriter) -> None:
    class LazyValues:
        def __array__(self) -> None:
            os._exit(0)

    variable[:] = LazyValues()


def read_row(variable: epochstore.Variable, row: int) -> list[int]:
    return np.unique(variable[row]).tolist()


def list_reader_snapshots(run: epochstore.Run) -> list[str]:
    return [snapshot.name for snapshot in run.list_snapshots() if snapshot.name.startswith("reader-")]


def run_script(run: epochstore.Run, script: str, stderr_pattern: str = "", expected_status: int = 0) -> None:
    prologue = "import os, sys, epochstore\nrun = epochstore.connect(sys.argv[1]).container(sys.argv[2])\n"
    command = [sys.executable, "-W", "ignore", "-c", prologue + textwrap.dedent(script), run.pool.path, run.name]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == expected_status, result.stderr
    assert re.fullmatch(stderr_pattern, result.stderr)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_workers_need_no_flush(run: epochstore.Run, start_method: str) -> None:
    with multiprocessing.get_context(start_method).Pool(3) as workers:
        with run.begin_checkpoint(0) as checkpoint:
            numbers = checkpoint.define("numbers", (8, 1 << 16), "i8")
            checkpoint.define("texts", 6, str)
            numbers[:] = -1
            workers.starmap(write_row, [(checkpoint, row) for row in range(6)])
            workers.starmap(write_row_in_block, [(numbers, 6), (numbers, 7)])
        latest = run.open_checkpoint()
        assert workers.starmap(read_row, [(latest["numbers"], row) for row in range(8)]) == [[row] for row in range(8)]
    assert latest["texts"][:6].tolist() == [f"row {row}" for row in range(6)]


def test_inherited_handles_write_after_the_parents_queued_puts(run: epochstore.Run) -> None:
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("texts", 4, str)[0] = "parent"
        checkpoint.define("numbers", (4, 1 << 21), "i8")[:] = generate_incompressible(1, 4 << 21, "i8").reshape(4, -1)
        context = multiprocessing.get_context("fork")
        workers = [context.Process(target=write_row, args=(checkpoint, row)) for row in range(4)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        assert [worker.exitcode for worker in workers] == [0] * 4
    assert [read_row(run.open_checkpoint()["numbers"], row) for row in range(4)] == [[0], [1], [2], [3]]


@pytest.mark.parametrize("target", [die_in_block, die_before_put, die_in_conversion])
def test_commit_fails_if_a_worker_dies_with_queued_puts(run: epochstore.Run, target: Callable[..., None]) -> None:
    with pytest.raises(epochstore.ConditionFailedError, match="1 ranks"), run.begin_checkpoint(0) as checkpoint:
        variable = checkpoint.define("v", 1, "i8")
        worker = multiprocessing.get_context("fork").Process(target=target, args=(variable,))
        worker.start()
        worker.join()


def test_pickles_keep_the_epoch_and_hold_no_secret(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    pool_path = Path(run.pool.path)
    monkeypatch.chdir(pool_path.parent)
    run = epochstore.connect(pool_path.name).container(run.name)
    monkeypatch.chdir("/")
    with run.begin_checkpoint(1) as writer:
        variable = writer.define("v", (), "i8")
        variable[()] = 1
        with pytest.raises(epochstore.InvalidArgumentError, match="only the process that began"):
            pickle.loads(pickle.dumps(writer)).commit()
    reader = run.open_checkpoint()
    data = pickle.dumps([run.pool, run, reader, reader["v"], writer, variable])
    secret = tomllib.loads(pool_path.read_text())["secret"]
    assert secret.encode() not in data
    assert bytes.fromhex(secret) not in data
    with run.begin_checkpoint(1) as writer:
        writer.define("v", (), "i8")[()] = 2
    pool_copy, run_copy, reader_copy, variable_copy, *_ = pickle.loads(data)
    assert (reader_copy.epoch, reader_copy["v"][()], variable_copy[()]) == (reader.epoch, 1, 1)
    assert run_copy.open_checkpoint()["v"][()] == 2
    assert pool_copy._get_native() is run.pool._get_native()


def test_threads_share_handles(run: epochstore.Run) -> None:
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        with run.begin_checkpoint(0) as checkpoint:
            variable = checkpoint.define("v", (64, 1000), "i8")
            list(threads.map(variable.put, range(64), range(64)))
        assert list(threads.map(read_row, [run.open_checkpoint()["v"]] * 64, range(64))) == [[n] for n in range(64)]


@pytest.mark.timeout(120)
def test_reader_is_released_when_closed_or_collected(run: epochstore.Run) -> None:
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("v", 1, "i8")
    with run.open_checkpoint() as reader:
        pickle.loads(pickle.dumps(reader)).close()
        assert len(list_reader_snapshots(run)) == 1
    assert list_reader_snapshots(run) == []
    variable = copy.deepcopy(run.open_checkpoint()["v"])
    assert len(list_reader_snapshots(run)) == 1
    del variable
    # The release runs in the background, so this polls until the test's timeout.
    while list_reader_snapshots(run):
        pass


def test_exit_finishes_commits_and_releases_readers(run: epochstore.Run) -> None:
    script = """
        import numpy
        checkpoint = run.begin_checkpoint(5)
        checkpoint.define("v", 1 << 22, "f8")[:] = numpy.frombuffer(numpy.random.default_rng(1).bytes(8 << 22), "f8")
        checkpoint.start_commit()
    """
    run_script(run, script)
    script = """
        import multiprocessing
        readers = [run.open_checkpoint(5)]
        worker = multiprocessing.get_context("fork").Process(target=lambda: readers.append(run.open_checkpoint()))
        worker.start()
        worker.join()
        assert worker.exitcode == 0
    """
    run_script(run, script)
    assert list_reader_snapshots(run) == []


def test_forked_children_exit_without_disturbing_the_parent(run: epochstore.Run) -> None:
    script = """
        import threading
        with run.begin_checkpoint(0) as checkpoint:
            checkpoint.define("v", 100_000, "f8")[:] = 1
        reader = run.open_checkpoint()
        variable = reader["v"]

        def read_forever():
            while True:
                variable[:]

        threading.Thread(target=read_forever, daemon=True).start()
        with run.begin_checkpoint(1, writer_count=1) as checkpoint:
            for index in range(10):
                if (child := os.fork()) == 0:
                    assert index % 2 or variable[:].sum() == 100_000
                    reader.close()
                    sys.exit(0)
                assert os.waitpid(child, 0)[1] == 0
        assert sum(snapshot.name.startswith("reader-") for snapshot in run.list_snapshots()) == 1
        assert run.open_checkpoint().step == 1
    """
    run_script(run, script)


def raise_in_block(variable: epochstore.VariableWriter) -> None:
    with variable.checkpoint:
        raise FloatingPointError("the solver diverged")


@pytest.mark.parametrize(
    "executor_class", [concurrent.futures.ThreadPoolExecutor, concurrent.futures.ProcessPoolExecutor]
)
def test_worker_exception_fails_the_commit(run: epochstore.Run, executor_class: type) -> None:
    checkpoint = run.begin_checkpoint(0)
    variable = checkpoint.define("v", 4, "i8")
    with executor_class(2) as workers:
        list(workers.map(write_row_in_block, [variable] * 3, range(3)))
        assert isinstance(workers.submit(raise_in_block, variable).exception(), FloatingPointError)
    with pytest.raises(epochstore.ConditionFailedError, match="the solver diverged"):
        checkpoint.commit()
    assert [info.is_complete for info in run.list_checkpoints()] == [False]


def test_background_failure_is_raised_once_by_the_next_call(run: epochstore.Run) -> None:
    checkpoint = run.begin_checkpoint(0)
    with pytest.raises(FloatingPointError):
        raise_in_block(checkpoint.define("v", 4, "i8"))
    assert checkpoint.start_commit().is_done(timeout=60)
    with pytest.raises(epochstore.ConditionFailedError, match="the solver diverged"):
        run.begin_checkpoint(1)
    assert run.begin_checkpoint(1).commit().is_complete


def test_worker_exit_waits_for_commits_and_prints_their_failures(run: epochstore.Run) -> None:
    script = """
        import contextlib, multiprocessing, numpy

        def start_commit(step):
            checkpoint = run.begin_checkpoint(step)
            variable = checkpoint.define("v", 1 << 20, "f8")
            variable[:] = numpy.frombuffer(numpy.random.default_rng(1).bytes(8 << 20), "f8")
            with contextlib.suppress(ZeroDivisionError), variable.checkpoint:
                variable[0] = 1 / step
            checkpoint.start_commit()

        for step in (0, 1):
            worker = multiprocessing.get_context("fork").Process(target=start_commit, args=(step,))
            worker.start()
            worker.join()
            assert worker.exitcode == 1 - step
    """
    run_script(run, script, stderr_pattern=r"epochstore: .*commit.*ZeroDivisionError.*\n")
    [info] = [info for info in run.list_checkpoints() if info.is_complete]
    assert info.step == 1 and (info.stored_bytes or 0) >= 8 << 20


@pytest.mark.parametrize(("ending", "expected_status"), [("", 1), ("sys.exit(0)", 1), ("sys.exit(99)", 99)])
def test_unreported_commit_failure_fails_the_exit(run: epochstore.Run, ending: str, expected_status: int) -> None:
    script = f"""
        checkpoint = run.begin_checkpoint(0)
        try:
            with checkpoint.define("v", 1, "f8").checkpoint:
                raise ZeroDivisionError
        except ZeroDivisionError:
            checkpoint.start_commit()
        {ending}
    """
    run_script(run, script, r"epochstore: .*commit.*ZeroDivisionError.*\n", expected_status)


def test_child_inherits_filled_outputs_and_no_held_lock(run: epochstore.Run) -> None:
    script = """
        import signal, threading, numpy
        with run.begin_checkpoint(0) as checkpoint:
            checkpoint.define("v", 1 << 18, "u8")[:] = 1

        def start_gets(reader):
            variable, outputs = reader["v"], numpy.zeros((256, 1 << 10), "u8")
            for index, output in enumerate(outputs):
                variable.start_get(slice(index << 10, (index + 1) << 10), output)
            return outputs

        def read_forever(reader):
            while True:
                start_gets(reader)
                reader.wait_for_gets()

        threading.Thread(target=read_forever, args=(run.open_checkpoint(),), daemon=True).start()
        reader = run.open_checkpoint()
        for _ in range(20):
            inherited = start_gets(reader)
            if (child := os.fork()) == 0:
                signal.alarm(50)
                outputs = start_gets(reader)
                reader.wait_for_gets()
                os._exit(0 if inherited.all() and outputs.all() else 1)
            assert os.waitpid(child, 0)[1] == 0
    """
    run_script(run, script)


def test_dead_attempt_is_deleted_by_id(run: epochstore.Run) -> None:
    run_script(run, "import pickle; pickle.dumps(run.begin_checkpoint(0).define('v', 1, 'f8')); os._exit(0)")
    attempt_id = run.list_checkpoints()[0].id
    attempt_object = run.open_object(2**127 - 2**65 + attempt_id)
    assert attempt_object.list_keys().value
    run.delete_checkpoint(id=attempt_id)
    assert attempt_object.list_keys().value == []
