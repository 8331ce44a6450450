"""A read at the end of a file must leave the rest of the buffer unchanged, also after a rank of the same job has truncated it.

Two ranks open one file on their own communicators. Rank 0 reads it, rank 1 shortens it, and after a barrier rank 0 reads
again. The control leaves the first read out.
Promise: IO6; docs/use/mpi-io.md excuses only a truncation by another job. Kind: plain use.
"""

from file_job_support import run_mpi_python
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys
from mpi4py import MPI

world = MPI.COMM_WORLD
file = MPI.File.Open(MPI.COMM_SELF, "epochstore:run/output", MPI.MODE_CREATE | MPI.MODE_RDWR) if world.rank == 0 else None
if world.rank == 0:
    file.Write_at(0, b"abcdefgh")
    if sys.argv[1] == "0":
        file.Read_at(0, bytearray(8))
world.Barrier()
if world.rank == 1:
    file = MPI.File.Open(MPI.COMM_SELF, "epochstore:run/output", MPI.MODE_RDWR)
    file.Set_size(4)
    file.Sync()
world.Barrier()
if world.rank == 0:
    file.Sync()
    buffer, status = bytearray(b"........"), MPI.Status()
    file.Read_at(0, buffer, status)
    print(status.Get_count(MPI.BYTE), bytes(buffer))
file.Close()
"""


def check_behaviour(pool):
    assert_equal(run_mpi_python(2, PROGRAM, int(IS_CONTROL)), "4 b'abcd....'", "the count and the buffer")
    return "the rest of the buffer is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
