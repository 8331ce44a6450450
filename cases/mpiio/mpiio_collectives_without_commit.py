"""A write must be visible to another rank after any collective call in which that rank waits for the writer.

Controls: MPI_Barrier, and all calls with a local file.
Kind: a list of intercepted calls is incomplete.
"""

from file_job_support import run_mpi_python
from support import assert_equal, assert_true, run_case

SOURCE = """
import sys, time
from pathlib import Path
from mpi4py import MPI

world, mode = MPI.COMM_WORLD, MPI.MODE_CREATE | MPI.MODE_RDWR
window = MPI.Win.Allocate(8, comm=world)
calls = {
    "Barrier": world.Barrier,
    "Cart_create": lambda: world.Create_cart([world.size]),
    "Comm_split_type": lambda: world.Split_type(MPI.COMM_TYPE_SHARED),
    "Comm_dup_with_info": lambda: world.Dup_with_info(MPI.INFO_NULL),
    "Comm_idup": lambda: world.Idup()[1].Wait(),
    "Comm_create_group": lambda: world.Create_group(world.Get_group()),
    "Win_allocate": lambda: MPI.Win.Allocate(8, comm=world),
    "Win_free": window.Free,
}
for name, call in calls.items():
    file, marker_path = MPI.File.Open(world, sys.argv[1] + name, mode), Path(name + ".read")
    if world.rank == 0:
        file.Write_at(0, b"header")
    call()
    if world.rank == 0:
        # This stands for a computation without messages.
        while not marker_path.exists():
            time.sleep(0.01)
        marker_path.unlink()
    else:
        contents = bytearray(6)
        file.Read_at(0, contents)
        marker_path.touch()
        if contents != b"header":
            print(name)
    file.Close()
"""


def check_behaviour(pool):
    assert_equal(run_mpi_python(2, SOURCE, "local-").split(), [], "unexpected failure of the control")
    names = run_mpi_python(2, SOURCE, "epochstore:run/").split()
    assert_true("Barrier" not in names, "unexpected failure of the control MPI_Barrier")
    assert_equal(names, [], "calls after which rank 1 misses the write of rank 0")
    return "every call makes the write visible"


if __name__ == "__main__":
    run_case(check_behaviour)
