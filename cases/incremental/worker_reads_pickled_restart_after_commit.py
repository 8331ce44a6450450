"""A worker that continues the latest checkpoint in each task must commit, also if a task reads its restart after its commit.

Each task gets the latest checkpoint as a pickle. Release 0.6.0 runs this program. The control reads before the commit.
Promises: CK16. Fault: none.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import epochstore
from support import IS_CONTROL, assert_equal, assert_success, run_case


def write_next_step(restart):
    """Return the value that the step replaces."""
    step, soil = restart.step + 1, restart["soil"]
    value = soil[step % 4] if IS_CONTROL else None
    with epochstore.connect().container("run").begin_checkpoint(step) as checkpoint:
        checkpoint.define("soil", 4, "i8", incremental=True)[step % 4] = step
    return value if IS_CONTROL else soil[step % 4]


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(10) as checkpoint:
        checkpoint.define("soil", 4, "i8", incremental=True)[:] = 10
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        for step in (11, 12):
            with assert_success(f"the task of step {step}"):
                executor.submit(write_next_step, run.open_checkpoint()).result()
    assert_equal(run.open_checkpoint()["soil"][:].tolist(), [12, 10, 10, 11], "the values of step 12")
    return "both tasks have committed"


if __name__ == "__main__":
    run_case(check_behaviour)
