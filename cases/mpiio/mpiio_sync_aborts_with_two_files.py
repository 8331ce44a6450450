"""MPI_File_sync must return the error of a full pool, also if the rank has queued writes to a second file.

docs/use/mpi-io.md says: "To handle the error instead, call MPI_File_sync first." With a restart file and a history file, no
order of the two syncs does that. The control writes only the first file.
Promise: IO2 (a sync returns, or fails on every rank). Kind: one ordinary fault, a full pool. The sync's own reduction is
an ordering call, which commits the other file and aborts the job.
"""

import contextlib

import epochstore
from file_job_support import run_mpi_python
from support import IS_CONTROL, MIB, assert_equal, run_case

PROGRAM = """
import contextlib, sys
from mpi4py import MPI

world, error_count = MPI.COMM_WORLD, 0
files = [MPI.File.Open(world, f"epochstore:run/{name}", MPI.MODE_WRONLY | MPI.MODE_CREATE) for name in sys.argv[1:]]
for file in files:
    file.Write_at(world.rank * (3 << 20), bytes(3 << 20))
for file in files:
    try:
        file.Sync()
    except MPI.Exception:
        error_count += 1
for file in files:
    with contextlib.suppress(MPI.Exception):
        file.Close()
if world.rank == 0:
    print(f"handled {error_count} errors")
"""


def check_behaviour(pool):
    run, names = pool.open_run(), ["restart"] if IS_CONTROL else ["restart", "history"]
    assert_equal(run_mpi_python(2, PROGRAM, *names), "handled 0 errors", "unexpected output before the pool is full")
    filler = run.open_array("filler", create=True)
    with contextlib.suppress(epochstore.NoSpaceError):
        for index in range(1024):
            filler.write(index * MIB, bytes(MIB))
    output = run_mpi_python(2, PROGRAM, *names, check=False) or "nothing, because the job was aborted"
    assert_equal(output, f"handled {len(names)} errors", "output in a full pool")
    return output


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--capacity", "32MiB"))
