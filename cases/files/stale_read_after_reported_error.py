"""After a successful write and a barrier, another rank must read the written bytes, get an error, or be aborted.

Rank 0's write succeeds, and its commit fails in a full pool. Rank 0 receives that error from a call that is not about
the write: MPI_File_get_size, a read, or a read through a second handle. It then continues to the barrier. An abort must
name its cause; a crash is not one. The control omits that call, so the job aborts.
Promise: IO4. Kind: one ordinary fault, a full pool. Once any file call has returned the error, no ordering call aborts.
"""

import contextlib
import re
import sys
from pathlib import Path

import epochstore
from file_job_support import run_mpi
from support import IS_CONTROL, MIB, assert_equal, assert_true, describe_process, run_case

PROGRAM = """
import contextlib, os, sys
from mpi4py import MPI

world, expected = MPI.COMM_WORLD, bytes([int(sys.argv[1])]) * (3 << 20)
file = MPI.File.Open(world, "epochstore:run/state", MPI.MODE_RDWR | MPI.MODE_CREATE)
second_file = MPI.File.Open(world, "epochstore:run/state", MPI.MODE_RDWR) if sys.argv[2] == "second_handle" else None
try:
    if world.rank == 0:
        file.Write_at(0, expected)
        if sys.argv[3] == "1":
            with contextlib.suppress(MPI.Exception):
                file.Get_size() if sys.argv[2] == "get_size" else (second_file or file).Read_at(0, bytearray(8))
    world.Barrier()
    if world.rank == 1:
        actual = bytearray(len(expected))
        file.Read_at(0, actual)
        print("current" if actual == expected else f"stale: expected {expected[0]}, got {actual[0]}", flush=True)
    file.Close()
    if second_file:
        second_file.Close()
except MPI.Exception as error:
    print(f"error on rank {world.rank}: {error}", flush=True)
    os._exit(1)
"""
VARIANTS = ["get_size", "read", "second_handle"]


def run_job(value, variant, makes_call):
    """Return "current", "error", "aborted", or a description of any other outcome."""
    result = run_mpi(2, sys.executable, "-m", "mpi4py", "main.py", value, variant, int(makes_call), check=False)
    if stale_lines := [line for line in result.stdout.splitlines() if "stale" in line]:
        return stale_lines[0]
    if not re.search(r"panicked|Traceback|Segmentation fault|on signal", result.stdout + result.stderr):
        if "error on rank" in result.stdout:
            return "error"
        if result.returncode == 0 and result.stdout.strip() == "current":
            return "current"
        if result.returncode != 0 and re.search(r"epochstore.*abort", result.stderr) and "space" in result.stderr:
            return "aborted"
    return f"stdout {result.stdout!r}, {describe_process(result)}"


def check_behaviour(pool):
    run = pool.open_run()
    Path("main.py").write_text(PROGRAM)
    for variant in VARIANTS:
        assert_equal(run_job(1, variant, True), "current", f"unexpected result of {variant} before the pool is full")
    filler = run.open_array("filler", create=True)
    with contextlib.suppress(epochstore.NoSpaceError):
        for index in range(1024):
            filler.write(index * MIB, bytes(MIB))
    outcomes = {variant: run_job(2 + index, variant, not IS_CONTROL) for index, variant in enumerate(VARIANTS)}
    description = f"outcomes of the write, barrier and read: {outcomes}"
    assert_true(set(outcomes.values()) <= {"current", "error", "aborted"}, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--capacity", "32MiB"))
