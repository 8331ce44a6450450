"""A copy in the owner's process must not count as a further process of `writer_count`.

Three mpi4py ranks use `writer_count=3`. `bcast` returns an unpickled copy on its root too, through which rank 0 puts.
Rank 2 fails before its first call, so the commit must fail, and step 1 must stay the latest.
Promise: CK9, and docs/use/checkpoints.md ("In Python, count each process once"). Kind: one failed rank.
In the control, rank 0 puts through its original variable.
"""

import sys
from pathlib import Path

from file_job_support import run_mpi
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import contextlib, sys
import epochstore
from mpi4py import MPI

world, original = MPI.COMM_WORLD, None
if world.rank == 0:
    checkpoint = epochstore.connect().container("run").begin_checkpoint(2, writer_count=world.size)
    original = checkpoint.define("field", world.size, "i8", fill_value=-1)
variable = world.bcast(original)
if world.rank == 0 and sys.argv[1] == "True":
    variable = original
if world.rank != 2:
    with variable.checkpoint:
        variable[world.rank] = 2
world.Barrier()
if world.rank == 0:
    with contextlib.suppress(epochstore.ConditionFailedError):
        checkpoint.commit()
"""


def check_behaviour(pool):
    with pool.open_run().begin_checkpoint(1) as checkpoint:
        checkpoint.define("field", 3, "i8", fill_value=-1)[:] = 1
    Path("main.py").write_text(PROGRAM)
    run_mpi(3, sys.executable, "-m", "mpi4py", "main.py", IS_CONTROL, is_preloaded=False)
    with pool.open_run().open_checkpoint() as latest:
        assert_equal((latest.step, latest["field"][:].tolist()), (1, [1, 1, 1]), "the latest step and its values")
    return "the commit without rank 2 is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
