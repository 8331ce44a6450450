"""A rank must read its own synced write through any of its handles, also with a collective read that the ranks merge.

All ranks scan a file through a read-only handle with interleaved views. Rank 1 then updates and syncs the next record
through its own writable handle, and the ranks read that record. The control reads independently.
Promise: IO3. The staleness of IO5 applies only to a rank without a writable handle, and rank 1 has one.
Kind: plain use. Rank 0 reads the window for rank 1, and serves it from its own read-ahead.
"""

from file_job_support import run_mpi_python
from support import IS_CONTROL, assert_true, run_case

PROGRAM = """
import sys
import numpy
from mpi4py import MPI

world, name, is_collective = MPI.COMM_WORLD, sys.argv[1], sys.argv[2] == "1"
RECORD_COUNT, VALUE_COUNT = 64, 1024
if world.rank == 0:
    file = MPI.File.Open(MPI.COMM_SELF, name, MPI.MODE_CREATE | MPI.MODE_WRONLY)
    file.Write(numpy.zeros(RECORD_COUNT * VALUE_COUNT * world.size, "i8"))
    file.Close()
world.Barrier()
filetype = MPI.INT64_T.Create_resized(0, 8 * world.size).Commit()
reader = MPI.File.Open(world, name, MPI.MODE_RDONLY)
reader.Set_view(8 * world.rank, MPI.INT64_T, filetype)
if world.rank == 1:
    writer = MPI.File.Open(MPI.COMM_SELF, name, MPI.MODE_RDWR)
    writer.Set_view(8 * world.rank, MPI.INT64_T, filetype)
values, stale_count = numpy.empty(VALUE_COUNT, "i8"), 0
for record in range(RECORD_COUNT):
    if world.rank == 1:
        writer.Write_at(record * VALUE_COUNT, numpy.full(VALUE_COUNT, record + 1, "i8"))
        writer.Sync()
    world.Barrier()
    (reader.Read_at_all if is_collective else reader.Read_at)(record * VALUE_COUNT, values)
    stale_count += bool((values != record + 1).any())
if world.rank == 1:
    writer.Close()
    print(stale_count)
reader.Close()
"""


def check_behaviour(pool):
    local_count = run_mpi_python(2, PROGRAM, "local.dat", int(not IS_CONTROL))
    assert_true(local_count == "0", f"unexpected stale records in the local file: {local_count}")
    stale_count = run_mpi_python(2, PROGRAM, "epochstore:run/state", int(not IS_CONTROL))
    assert_true(
        stale_count == "0", f"rank 1 read old bytes instead of its own synced write in {stale_count} of 64 records"
    )
    return "rank 1 read all of its own writes"


if __name__ == "__main__":
    run_case(check_behaviour)
