"""Parts of transfers as processes, and a second pool, for the cases in archives/."""

import contextlib
import subprocess
from pathlib import Path

import epochstore
import harness.pool
from support import assert_equal, assert_true


def start_transfer(pool, *arguments):
    command = ["epochstore", "--pool", pool.pool_path, "checkpoint", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish_transfers(processes):
    """Require that all succeed, and return their outputs."""
    outputs = [process.communicate() for process in processes]
    for process, (_, errors) in zip(processes, outputs, strict=True):
        assert_true(process.returncode == 0, f"{process.args[4:]} ended with {process.returncode}: {errors[-400:]}")
    return [output for output, _ in outputs]


@contextlib.contextmanager
def start_second_pool(server_count):
    """Yield the pool, and its empty run `run`."""
    with harness.pool.LocalPool(Path("second-pool").absolute(), server_count).run_cluster() as pool:
        yield pool, epochstore.connect(pool.pool_path).container("run", create=True)


def assert_only_checkpoints(run):
    """Require that no attempt and no candidate is left."""
    assert_equal([entry.step for entry in run.list_checkpoints() if not entry.is_complete], [], "incomplete attempts")
    assert_equal([item.name for item in run.list_snapshots() if "candidate" in item.name], [], "candidates")
