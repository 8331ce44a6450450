"""A read through a pickled checkpoint that a worker has kept since before its last commit must count as a use (CK16).

The worker continues step 10. Its second task restarts from that object again, and also reads step 5. With two uses the base
is unknown, so the commit must fail and not continue from step 5. The control unpickles step 10 again for the second task.
"""

import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor

import epochstore
from support import IS_CONTROL, assert_true, capture_refusal, run_case


def write_first_element(step, value):
    with epochstore.connect().container("run").begin_checkpoint(step) as checkpoint:
        checkpoint.define("soil", 4, "i8", incremental=True)[0] = value


def run_tasks(pickled_restart, reference):
    restart = pickle.loads(pickled_restart)["soil"]
    write_first_element(11, restart[0] + 1)
    if IS_CONTROL:
        restart = pickle.loads(pickled_restart)["soil"]
    value = restart[0] + reference["soil"][0]
    return capture_refusal(lambda: write_first_element(10, value))


def check_behaviour(pool):
    run = pool.open_run()
    for step in (5, 10):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("soil", 4, "i8", incremental=True)[:] = step
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        error = executor.submit(run_tasks, pickle.dumps(run.open_checkpoint(10)), run.open_checkpoint(5)).result()
    values = run.open_checkpoint(10)["soil"][:].tolist()
    assert_true(error is not None or values == [15, 10, 10, 10], f"the second task has committed {values}")
    return f"the second task gave {error!r}"


if __name__ == "__main__":
    run_case(check_behaviour)
