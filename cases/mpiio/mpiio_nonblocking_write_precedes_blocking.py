"""A non-blocking collective write must replace an earlier blocking collective write through the same handle.

Two ranks call MPI_File_write_at_all, in which rank 0 writes "old", and then MPI_File_iwrite_at_all and MPI_Wait, in which rank 1
writes "new" to the same bytes. Rank 0 computes for 1 s between the calls. The closed file must contain "new". In the control both
calls block. Promise: IO3 ("Consecutive collective writes apply in order"). Kind: plain use.
Otherwise the close must fail on every rank.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys, time
from mpi4py import MPI

rank = MPI.COMM_WORLD.rank
file = MPI.File.Open(MPI.COMM_WORLD, "epochstore:run/data", MPI.MODE_WRONLY | MPI.MODE_CREATE)
file.Write_at_all(0, [b"old", b""][rank])
time.sleep(1 - rank)
data = [b"", b"new"][rank]
if sys.argv[1] == "True":
    file.Write_at_all(0, data)
else:
    file.Iwrite_at_all(0, data).Wait()
try:
    file.Close()
except MPI.Exception as error:
    print("refused" if error.Get_error_class() == MPI.ERR_IO else error)
"""


def check_behaviour(pool):
    output = run_mpi_python(2, PROGRAM, IS_CONTROL)
    if output.count("refused") == 2 and not IS_CONTROL:
        return "the close failed on both ranks"
    assert_equal(output, "", "errors of the close")
    assert_equal(read_pool_file("data"), b"new", "contents after both collective writes")
    return "the later write replaced the earlier one"


if __name__ == "__main__":
    run_case(check_behaviour)
