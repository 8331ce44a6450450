"""A worker process that continues each task from the pickled latest checkpoint must be able to commit every task (CK16).

Each task opens a run handle of its own. The control gives each task a new process.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import epochstore
from support import IS_CONTROL, assert_equal, run_case


def continue_run(restart, step):
    restart["soil"][:]
    with epochstore.connect().container("run").begin_checkpoint(step) as checkpoint:
        checkpoint.define("soil", (4,), "i8", incremental=True)[step - 11] = step


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(10) as checkpoint:
        checkpoint.define("soil", (4,), "i8", incremental=True)[:] = 10
    with ProcessPoolExecutor(
        1, multiprocessing.get_context("spawn"), max_tasks_per_child=1 if IS_CONTROL else None
    ) as executor:
        for step in (11, 12, 13):
            with run.open_checkpoint(step - 1) as restart:
                executor.submit(continue_run, restart, step).result()
    with run.open_checkpoint(13) as checkpoint:
        assert_equal(checkpoint["soil"][:].tolist(), [11, 12, 13, 10], "step 13")
    return "each task continues the one before"


if __name__ == "__main__":
    run_case(check_behaviour)
