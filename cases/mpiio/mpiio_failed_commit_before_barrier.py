"""After a write and a barrier, another rank must read the written bytes, or one of these calls must fail.

The write exceeds the pool's capacity only in the second round. The first round is the control.
Kind: the MPI-IO library ignores the result of the commit that precedes a message.
"""

import contextlib
import sys
from pathlib import Path

import epochstore
from support import MIB, assert_true, describe_process, query_pkg_config, run_case, run_process

PROGRAM = """
import os, sys
from mpi4py import MPI

communicator, expected = MPI.COMM_WORLD, bytes([int(sys.argv[1])]) * (3 << 20)
file = MPI.File.Open(communicator, "epochstore:run/state", MPI.MODE_RDWR | MPI.MODE_CREATE)
try:
    if communicator.rank == 0:
        file.Write_at(0, expected)
    communicator.Barrier()
    if communicator.rank == 1:
        actual = bytearray(len(expected))
        file.Read_at(0, actual)
        print("current" if actual == expected else f"stale: expected {expected[0]}, got {actual[0]}", flush=True)
    file.Close()
except MPI.Exception as error:
    print(f"error on rank {communicator.rank}: {error}", flush=True)
    os._exit(1)
"""


def run_round(byte_value):
    library_path = Path(query_pkg_config("--variable=libdir")) / "libepochstore_mpiio.so"
    return run_process(
        "mpirun", "-n", 2, "env", f"LD_PRELOAD={library_path}", sys.executable, "-c", PROGRAM, byte_value
    )


def fill_pool(run):
    array = run.open_array("filler", create=True)
    with contextlib.suppress(epochstore.NoSpaceError):
        for index in range(1024):
            array.write(index * MIB, bytes(MIB))


def check_behaviour(pool):
    run = pool.open_run()
    control = run_round(1)
    assert_true(control.stdout.strip() == "current", f"unexpected failure of the control: {describe_process(control)}")
    fill_pool(run)
    output = " | ".join(run_round(2).stdout.splitlines())
    assert_true("stale" not in output, f"the control passed; the write, barrier and read succeeded: {output}")
    return f"no stale read: {output}"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--capacity", "32MiB"))
