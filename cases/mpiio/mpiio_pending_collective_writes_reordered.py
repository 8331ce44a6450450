"""Two consecutive non-blocking collective writes through one handle must take effect in their order.

Rank 0, which is 2 s late, writes "old" in the first MPI_File_iwrite_at_all. Rank 1 writes "new" to the same bytes in the second.
Both then call MPI_Waitall. The control waits between the calls. Promise: IO3 (consecutive collective writes). Kind: plain use.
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
time.sleep([2, 0][rank])
first = file.Iwrite_at_all(0, [b"old", b""][rank])
if sys.argv[1] == "True":
    first.Wait()
MPI.Request.Waitall([first, file.Iwrite_at_all(0, [b"", b"new"][rank])])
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
