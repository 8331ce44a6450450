"""A rank's write must replace its own earlier non-blocking collective write, also after a collective header.

Two ranks write a header with MPI_File_write_at_all. Each starts MPI_File_iwrite_at_all with "old" for its own bytes, writes "new" to them with
MPI_File_write_at, and waits. On c6b619c the file contains "new". The control has no header. Promise: IO3 (program order). Kind: plain use.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys
from mpi4py import MPI

rank = MPI.COMM_WORLD.rank
file = MPI.File.Open(MPI.COMM_WORLD, "epochstore:run/data", MPI.MODE_WRONLY | MPI.MODE_CREATE)
if sys.argv[1] == "False":
    file.Write_at_all(rank, b"h")
request = file.Iwrite_at_all(2 + 3 * rank, b"old")
file.Write_at(2 + 3 * rank, b"new")
request.Wait()
file.Close()
"""


def check_behaviour(pool):
    run_mpi_python(2, PROGRAM, IS_CONTROL)
    assert_equal(read_pool_file("data")[2:], b"newnew", "contents after both writes")
    return "the writes took effect in program order"


if __name__ == "__main__":
    run_case(check_behaviour)
