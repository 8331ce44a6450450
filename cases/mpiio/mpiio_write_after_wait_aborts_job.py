"""A write that starts after a non-blocking collective write has completed must replace it, and must not fail the job.

Two ranks write 8 variables with MPI_File_iwrite_at_all. No byte is written twice, but the variables interleave.
Both call MPI_Waitall at once. Rank 1, which has less data, then replaces one byte of rank 0, and both enter a barrier.
Promises: IO1, IO4, and docs/use/mpi-io.md ("The request completes once every rank has committed its part, so later writes
follow it"). Kind: plain use. The control has another barrier after the wait.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, MIB, assert_equal, run_case

PROGRAM = """
import sys
from mpi4py import MPI

world, mebibyte = MPI.COMM_WORLD, 1 << 20
start, length = [(0, mebibyte), (8 * mebibyte, 8)][world.rank]
for _ in range(5):
    file = MPI.File.Open(world, "epochstore:run/data", MPI.MODE_WRONLY | MPI.MODE_CREATE)
    MPI.Request.Waitall([file.Iwrite_at_all(start + index * length, b"v" * length) for index in range(8)])
    if sys.argv[1] == "True":
        world.Barrier()
    if world.rank == 1:
        file.Write_at(8 * mebibyte - 1, b"!")
    world.Barrier()
    file.Close()
"""


def check_behaviour(pool):
    run_mpi_python(2, PROGRAM, IS_CONTROL)
    assert_equal(read_pool_file("data")[8 * MIB - 2 : 8 * MIB + 1], b"v!v", "the bytes around the later write")
    return "the later write replaced the completed one"


if __name__ == "__main__":
    run_case(check_behaviour)
