"""Consecutive blocking collective writes must take effect in their order, also through different communicators.

Ranks 0 and 1 write `first` collectively to a file, all four ranks write collectively to a second file, and ranks 2 and 3 then
write `later` to the same bytes of the first file. In the control, a barrier replaces the call in the middle.
Promises: IO3, IO4; docs/use/mpi-io.md lists "blocking collective transfers on a writable handle" as ordering calls, and says
"Consecutive collective writes take effect in their order". Kind: plain use.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys, time
from mpi4py import MPI

world, mode = MPI.COMM_WORLD, MPI.MODE_CREATE | MPI.MODE_RDWR
shared_file = MPI.File.Open(world, "epochstore:run/shared", mode)
pair_file = MPI.File.Open(world.Split(world.rank // 2), "epochstore:run/output", mode)
world.Barrier()
if world.rank < 2:
    pair_file.Write_at_all(5 * world.rank, b"first")
if sys.argv[1] == "1":
    world.Barrier()
else:
    shared_file.Write_at_all(world.rank << 16, bytes(1 << 16))
if world.rank < 2:
    time.sleep(0.5)
else:
    pair_file.Write_at_all(5 * (world.rank - 2), b"later")
pair_file.Close()
shared_file.Close()
"""


def check_behaviour(pool):
    run_mpi_python(4, PROGRAM, int(IS_CONTROL))
    assert_equal(read_pool_file("output"), b"laterlater", "the file after all ranks have closed it")
    return "the later write wins"


if __name__ == "__main__":
    run_case(check_behaviour)
