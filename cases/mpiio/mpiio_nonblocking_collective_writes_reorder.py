"""Consecutive collective writes must take effect in their order, also non-blocking ones that each rank completes with MPI_Wait.

In the first call rank 0 writes `first`, and in the second rank 1 writes `later` to the same bytes. Rank 0 starts late.
The control uses the blocking calls.
Promise: IO3. The MPI standard does not demand this order, so a sentence in docs/use/mpi-io.md is a valid fix. Kind: plain use.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys, time
from mpi4py import MPI

world = MPI.COMM_WORLD
file = MPI.File.Open(world, "epochstore:run/output", MPI.MODE_CREATE | MPI.MODE_RDWR)
time.sleep(0.5 * (world.rank == 0))
for writer_rank, data in enumerate([b"first", b"later"]):
    data = data if world.rank == writer_rank else b""
    if sys.argv[1] == "1":
        file.Write_at_all(0, data)
    else:
        file.Iwrite_at_all(0, data).Wait()
file.Close()
"""


def check_behaviour(pool):
    run_mpi_python(2, PROGRAM, int(IS_CONTROL))
    assert_equal(read_pool_file("output"), b"later", "the file after its close")
    return "the later write wins"


if __name__ == "__main__":
    run_case(check_behaviour)
