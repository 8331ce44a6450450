"""MPI_File_preallocate must never shorten a file, so it must keep bytes that another rank has written beyond its size.

Two ranks open one file with their own communicators. Rank 0 preallocates the header, while rank 1 writes and closes the
data behind it. The two ranges are disjoint, so MPI defines no conflict. In the control, rank 0 preallocates before that write.
Promises: IO2 (close makes writes durable), IO1, B1; docs/use/files.md: "Extending a file erases no concurrent write".
Kind: plain use. The library compares the size first, and then calls a truncation that does not repeat the comparison.
"""

from file_job_support import run_mpi_python
from support import IS_CONTROL, assert_true, run_case

PROGRAM = """
import random, sys, time
from mpi4py import MPI

HEADER_BYTES, DATA, STEP_COUNT = 4096, b"data" * 1024, 100
world, is_ordered, lost_sizes = MPI.COMM_WORLD, sys.argv[2] == "1", []
for step in range(STEP_COUNT):
    name = f"{sys.argv[1]}_{step}"
    file = MPI.File.Open(MPI.COMM_SELF, name, MPI.MODE_CREATE | MPI.MODE_RDWR)
    if world.rank == 0 and is_ordered:
        file.Preallocate(HEADER_BYTES)
    world.Barrier()
    time.sleep(random.uniform(0, 0.004))
    if world.rank == 0 and not is_ordered:
        file.Preallocate(HEADER_BYTES)
    if world.rank == 1:
        file.Write_at(HEADER_BYTES, DATA)
    file.Close()
    world.Barrier()
    if world.rank == 0:
        file, actual = MPI.File.Open(MPI.COMM_SELF, name, MPI.MODE_RDONLY), bytearray(len(DATA))
        file.Read_at(HEADER_BYTES, actual)
        if actual != DATA:
            lost_sizes.append(file.Get_size())
        file.Close()
if world.rank == 0 and lost_sizes:
    print(f"{len(lost_sizes)} of {STEP_COUNT} files lack the data; sizes {sorted(set(lost_sizes))} instead of 8192")
"""


def check_behaviour(pool):
    output = run_mpi_python(2, PROGRAM, "epochstore:run/output", int(IS_CONTROL))
    assert_true(not output, f"every call succeeded, but {output}")
    return "all files have the data"


if __name__ == "__main__":
    run_case(check_behaviour)
