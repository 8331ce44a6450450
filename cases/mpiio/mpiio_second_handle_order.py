"""With two MPI_MODE_RDWR handles of one file, a rank must read its own writes, and its later write must win.

docs/use/mpi-io.md requires MPI_File_sync only for a second handle with MPI_MODE_RDONLY. Control: a local file.
Kind: two queues of one file are committed in the order of their handles, not of their writes.
"""

from file_job_support import run_mpi_python
from support import assert_equal, run_case

SOURCE = """
import sys
from mpi4py import MPI

collective = MPI.File.Open(MPI.COMM_WORLD, sys.argv[1], MPI.MODE_CREATE | MPI.MODE_RDWR)
independent = MPI.File.Open(MPI.COMM_SELF, sys.argv[1], MPI.MODE_RDWR)
first_read, final_read = bytearray(3), bytearray(3)
independent.Write_at(0, b"old")
collective.Read_at(0, first_read)
collective.Write_at(0, b"new")
MPI.COMM_WORLD.Barrier()
independent.Close()
collective.Sync()
collective.Read_at(0, final_read)
collective.Close()
print(bytes(first_read), bytes(final_read))
"""


def check_behaviour(pool):
    assert_equal(run_mpi_python(1, SOURCE, "local"), "b'old' b'new'", "unexpected failure of the control")
    assert_equal(run_mpi_python(1, SOURCE, "epochstore:run/file"), "b'old' b'new'", "first read and final contents")
    return "the writes apply in program order"


if __name__ == "__main__":
    run_case(check_behaviour)
