"""A process that restarts from a pickled checkpoint must not continue an incremental variable from a newer one.

The process pool forks its worker after the parent has opened step 10, and step 20 is the latest. The worker reads its pickled
argument, opens the run, and writes one element at step 30. The control starts the worker with `spawn`.
Promise: CK16 (the use of a pickled checkpoint is the position of a job that has none). Kind: plain use.
"""

import multiprocessing

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_step(run, step, key, value):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("field", 3, "i8", incremental=True)[key] = value


def continue_run(restart):
    value = restart["field"][0] + 1
    return capture_refusal(lambda: write_step(epochstore.connect().container("run"), 30, 0, value)) is None


def check_behaviour(pool):
    first_job = pool.open_run()
    for step in (10, 20):
        write_step(first_job, step, slice(None), step)
    context = multiprocessing.get_context("spawn" if IS_CONTROL else "fork")
    with pool.open_run().open_checkpoint(10) as restart, context.Pool(1) as workers:
        has_committed = workers.apply(continue_run, [restart])
    if not has_committed:
        return "the commit is refused"
    with pool.open_run().open_checkpoint(30) as latest:
        assert_equal(latest["field"][:].tolist(), [11, 10, 10], "the values after a restart from step 10")
    return "the variable continues from the restart"


if __name__ == "__main__":
    run_case(check_behaviour)
