"""A process that restarts from a pickled checkpoint must not continue its incremental variables from a newer one (CK16).

A child process reads a pickled copy of step 10, or of the latest step 20, and then writes a part of step 25 through a run
handle of its own. After step 10 the commit must fail, and after step 20 it must continue that step.
"""

import pickle
import sys
from pathlib import Path

from support import assert_equal, list_complete_steps, run_case, run_process

CHILD_SOURCE = """
import epochstore, pathlib, pickle
run = epochstore.connect().container("run")
pickle.loads(pathlib.Path("restart.pickle").read_bytes())[:]
with run.begin_checkpoint(25) as checkpoint:
    checkpoint.define("soil", (4,), "i8", incremental=True)[:2] = 25
"""


def restart_child(run, step):
    with run.open_checkpoint(step) as checkpoint:
        Path("restart.pickle").write_bytes(pickle.dumps(checkpoint["soil"]))
        return run_process(sys.executable, "-c", CHILD_SOURCE, check=False)


def check_behaviour(pool):
    run = pool.open_run()
    for step in (10, 20):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("soil", (4,), "i8", incremental=True)[:] = step
    result = restart_child(run, 10)
    assert_equal(list_complete_steps(run), [10, 20], "the steps after a restart from step 10")
    assert_equal("step 20 is newer than the job's position" in result.stderr, True, f"the cause in {result.stderr}")
    assert_equal(restart_child(run, 20).stderr, "", "the errors after a restart from step 20")
    with run.open_checkpoint(25) as checkpoint:
        assert_equal(checkpoint["soil"][:].tolist(), [25, 25, 20, 20], "step 25 after a restart from step 20")
    return "only the restart from the latest step has committed"


if __name__ == "__main__":
    run_case(check_behaviour)
