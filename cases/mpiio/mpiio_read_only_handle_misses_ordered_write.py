"""A read-only handle that has just read the adjacent bytes must see a write that an ordering call has preceded.

Promises: IO4, IO5. Kind: a cache outlives a call on another file, or a rename that the reader has waited for.
"""

import os
from unittest import mock

from file_job_support import run_mpi_python
from support import assert_equal, run_case

SOURCE = """
import os, sys, time
from mpi4py import MPI

WORLD, WRITE_MODE = MPI.COMM_WORLD, MPI.MODE_CREATE | MPI.MODE_RDWR
is_writer, value, stale_names = WORLD.rank == 0, bytearray(1), []

def wait_for_marker(name, is_creator):
    if is_creator:
        open(f"{name}.tmp", "w").close()
        os.rename(f"{name}.tmp", name)
    while not is_creator and not os.path.exists(name):
        time.sleep(0.001)
    if not is_creator:
        os.remove(name)

other_file = MPI.File.Open(WORLD, "epochstore:run/other", WRITE_MODE)
if is_writer:
    file = MPI.File.Open(MPI.COMM_SELF, "epochstore:run/file", WRITE_MODE)
    file.Write_at(0, bytes(1 << 20))
WORLD.Barrier()
if not is_writer:
    file = MPI.File.Open(MPI.COMM_SELF, "epochstore:run/file", MPI.MODE_RDONLY)
calls = {
    "write_at_all": lambda: other_file.Write_at_all(WORLD.rank, b"x"),
    "read_at_all": lambda: other_file.Read_at_all(0, bytearray(1)),
    "sync": other_file.Sync,
    "rename": lambda: wait_for_marker("written", is_writer),
}
for expected_value, name in enumerate(sys.argv[1:], 1):
    WORLD.Barrier()
    for offset in range(0 if is_writer else 3):
        file.Read_at(offset, value)
    wait_for_marker("cached", not is_writer)
    if is_writer:
        file.Write_at(5, bytes([expected_value]))
    calls[name]()
    file.Read_at(5, value)
    if value[0] != expected_value:
        stale_names.append(name)
if not is_writer:
    print(stale_names)
file.Close()
other_file.Close()
"""
FILE_CALL_NAMES = ["write_at_all", "read_at_all", "sync"]


def check_behaviour(pool):
    assert_equal(run_mpi_python(2, SOURCE, *FILE_CALL_NAMES, "rename"), "[]", "calls that a stale read follows")
    with mock.patch.dict(os.environ, EPOCHSTORE_MPIIO_READ_CACHE="1"):
        assert_equal(run_mpi_python(2, SOURCE, *FILE_CALL_NAMES), "[]", "calls that a stale cached read follows")
    return "each read follows the write"


if __name__ == "__main__":
    run_case(check_behaviour)
