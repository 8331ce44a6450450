"""Like mpiio_write_precedes_read_back, but rank 0 waits only after the epoch of the collective write has been reclaimed.

Promises: IO1, IO4. Kind: plain use. The control calls MPI_File_sync after the blocking writes.
"""

from file_job_support import run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import subprocess, sys
from mpi4py import MPI

world = MPI.COMM_WORLD
file = MPI.File.Open(world, "epochstore:run/data", MPI.MODE_WRONLY | MPI.MODE_CREATE)
for offset in (0, 2):
    file.Write_at_all(offset, [b"", b"v"][world.rank])
if sys.argv[1] == "True":
    file.Sync()
request = file.Iwrite_at_all(1, [b"v", b""][world.rank])
if world.rank == 1:
    request.Wait()
    file.Write_at(1, b"!")
world.Barrier()
if world.rank == 0:
    subprocess.run(["env", "-u", "LD_PRELOAD", "epochstore", "wait"], check=True, capture_output=True)
request.Wait()
try:
    file.Close()
except MPI.Exception:
    print("refused")
"""


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", "0")
    assert_equal(run_mpi_python(2, PROGRAM, IS_CONTROL), "", "errors of the close")
    assert_equal(read_pool_file("data"), b"v!v", "contents after the later write")
    return "the later write replaced the completed one"


if __name__ == "__main__":
    run_case(check_behaviour)
