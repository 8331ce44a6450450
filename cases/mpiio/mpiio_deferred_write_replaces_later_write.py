"""A write that starts after MPI_Wait of a non-blocking collective write must replace it, also after a collective header.

Two ranks write a header with MPI_File_write_at_all. Rank 0 writes "old" in MPI_File_iwrite_at_all. Both call MPI_Barrier and MPI_Wait,
rank 0 after computing for 2 s. Rank 1 then writes "new" to the same bytes. On c6b619c the file contains "new". The control has no header.
Promise: IO4. Kind: plain use.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys, time
from mpi4py import MPI

rank = MPI.COMM_WORLD.rank
file = MPI.File.Open(MPI.COMM_WORLD, "epochstore:run/data", MPI.MODE_WRONLY | MPI.MODE_CREATE)
if sys.argv[1] == "False":
    file.Write_at_all(rank, b"h")
request = file.Iwrite_at_all(2, [b"old", b""][rank])
MPI.COMM_WORLD.Barrier()
time.sleep([2, 0][rank])
request.Wait()
if rank == 1:
    file.Write_at(2, b"new")
file.Close()
"""


def check_behaviour(pool):
    run_mpi_python(2, PROGRAM, IS_CONTROL)
    assert_equal(read_pool_file("data")[2:], b"new", "contents after both writes")
    return "the later write replaced the earlier one"


if __name__ == "__main__":
    run_case(check_behaviour)
