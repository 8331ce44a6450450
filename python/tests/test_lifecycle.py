"""A paused job loses nothing, and a killed one or a closed reader leaves its space to the next job."""

from __future__ import annotations

import contextlib
import json
import select
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

import numpy as np
import pytest

import epochstore
from local_pool import BINARY_PATH, LocalPool, generate_incompressible, start_local_pool, wait_until

MIB = 1 << 20

# The overlapping puts lengthen the verification, during which the candidate exists.
COMMITTER_SOURCE = """
import itertools, sys, epochstore, numpy

values = numpy.frombuffer(numpy.random.default_rng(0).bytes(2 << 20), "u1")
run = epochstore.connect(sys.argv[1]).container(sys.argv[2])
for step in itertools.count(1):
    checkpoint = run.begin_checkpoint(step)
    variable = checkpoint.define("field", 2 << 20, "u1")
    for key in (slice(0, None, 2), slice(1, None, 2), slice(0, None, 3)):
        variable[key] = values[key]
    try:
        checkpoint.commit()
        print("committed", flush=True)
    except epochstore.Error as error:
        print(type(error).__name__, flush=True)
    input()
"""

WRITER_SOURCE = """
import sys, epochstore

epochstore.connect(sys.argv[1]).container("run").open_array("a", create=True).write(0, bytes(512 << 20))
"""


@pytest.fixture
def small_pool() -> Iterator[LocalPool]:
    """Holds three checkpoints of 56 MiB, but not four."""
    with start_local_pool(6, "--capacity", "64MiB") as pool:
        yield pool


def get_pool_bytes(local_pool: LocalPool, field_name: str) -> int:
    return json.loads(local_pool.run_command("status", "--json", check=False).stdout)[field_name]


def open_job(local_pool: LocalPool, name: str = "run") -> epochstore.Run:
    return epochstore.connect(local_pool.pool_path).container(name, create=True, history_window=0)


def write_checkpoint(run: epochstore.Run, step: int, byte_count: int = 8) -> None:
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("field", byte_count, "u1")[:] = generate_incompressible(step, byte_count)


def list_complete_steps(run: epochstore.Run) -> list[int]:
    return [info.step for info in run.list_checkpoints() if info.is_complete]


def has_candidate(run: epochstore.Run) -> bool:
    return any(snapshot.name.startswith("candidate-") for snapshot in run.list_snapshots())


@contextlib.contextmanager
def pause_commit(run: epochstore.Run) -> Iterator[subprocess.Popen[str]]:
    """Yield a job that is stopped while its commit has a candidate."""
    command = [sys.executable, "-c", COMMITTER_SOURCE, run.pool.path, run.name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            while True:
                while not (has_candidate(run) or select.select([process.stdout], [], [], 0)[0]):
                    pass
                process.send_signal(signal.SIGSTOP)
                # This lets a request in flight finish.
                time.sleep(1)
                if has_candidate(run):
                    break
                process.send_signal(signal.SIGCONT)
                assert process.stdout.readline() == "committed\n"
                print(file=process.stdin, flush=True)
            yield process
        finally:
            process.kill()


def test_commit_survives_a_pause(small_pool: LocalPool) -> None:
    run = open_job(small_pool)
    with pause_commit(run) as process:
        [candidate] = [snapshot for snapshot in run.list_snapshots() if snapshot.name.startswith("candidate-")]
        assert candidate.expiry_time is None
        small_pool.run_command("wait")
        process.send_signal(signal.SIGCONT)
        assert process.stdout.readline() == "committed\n"
    assert not has_candidate(run)
    assert np.array_equal(run.open_checkpoint()["field"][:], generate_incompressible(0, 2 * MIB))


@pytest.mark.parametrize("is_killed", [False, True])
def test_takeover_revokes_a_commit_and_frees_its_data(small_pool: LocalPool, is_killed: bool) -> None:
    run = open_job(small_pool)
    run.set_retention(1)
    with pause_commit(run) as process:
        wait_until(lambda: get_pool_bytes(small_pool, "live_bytes") >= 2 * MIB)
        if is_killed:
            process.kill()
        write_checkpoint(run, 1000)
        assert not has_candidate(run)
        process.send_signal(signal.SIGCONT)
        assert process.stdout.readline() == ("" if is_killed else "FencedError\n")
    assert list_complete_steps(run) == [1000]
    wait_until(lambda: get_pool_bytes(small_pool, "live_bytes") < MIB)


def test_beginning_frees_the_checkpoint_of_a_closed_reader(small_pool: LocalPool) -> None:
    run = open_job(small_pool)
    run.set_retention(2)
    write_checkpoint(run, 1, 56 * MIB)
    with open_job(small_pool).open_checkpoint():
        for step in (2, 3):
            write_checkpoint(run, step, 56 * MIB)
        wait_until(lambda: get_pool_bytes(small_pool, "live_bytes") >= 3 * 56 * MIB)
    write_checkpoint(run, 4, 56 * MIB)
    assert list_complete_steps(run) == [3, 4]


def test_beginning_counts_no_attempt_and_keeps_its_base(run: epochstore.Run) -> None:
    run.set_retention(1)
    write_checkpoint(run, 1)
    with run.open_checkpoint():
        write_checkpoint(run, 2)
    run.begin_checkpoint(3, base_step=1).abort()
    assert list_complete_steps(run) == [1, 2]
    # The abort leaves the position at step 1, so this base is unknown, and the beginning keeps the position.
    run.begin_checkpoint(3).abort()
    run.open_checkpoint(2).close()
    assert list_complete_steps(run) == [1, 2]
    for step in (3, 4):
        run.begin_checkpoint(step).abort()
        assert list_complete_steps(run) == [2]


def test_write_waits_for_the_space_of_a_killed_writer(small_pool: LocalPool) -> None:
    run = open_job(small_pool)
    # Its one write exceeds the capacity, so it fills the pool with fragments that no commit references.
    with subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, small_pool.pool_path]) as process:
        wait_until(lambda: get_pool_bytes(small_pool, "stored_bytes") > 250 * MIB)
        process.kill()
    write_checkpoint(run, 1, 112 * MIB)
    assert np.array_equal(run.open_checkpoint()["field"][:], generate_incompressible(1, 112 * MIB))
    wait_until(lambda: get_pool_bytes(small_pool, "live_bytes") >= 112 * MIB)


@pytest.mark.timeout(240)
def test_killed_put_is_listed_until_the_servers_free_it() -> None:
    # The put leaves so little space that its hidden array expires after one minute.
    with start_local_pool(6, "--capacity", "80MiB") as pool:
        open_job(pool)
        command = [BINARY_PATH, "--pool", pool.pool_path]
        with subprocess.Popen([*command, "put", "run/large", "-"], stdin=subprocess.PIPE) as process:
            process.stdin.write(bytes(193 * MIB))
            wait_until(lambda: get_pool_bytes(pool, "live_bytes") >= 192 * MIB)
            process.kill()
        assert b'"large"' in subprocess.run([*command, "array", "list", "run"], capture_output=True, check=True).stderr
        wait_until(lambda: get_pool_bytes(pool, "live_bytes") < MIB)
