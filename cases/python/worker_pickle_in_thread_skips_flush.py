"""Pickling a worker's writer must flush it, whichever thread pickles it.

A worker queues puts inside its `with` block, and then passes the variable to a process pool, which pickles in its own
thread. The pool's process overwrites half of the variable. That later put must win. In step 2, that process must find a
variable that the worker has defined in its block, which does not depend on timing.
Promises: PY5 (pickling flushes a writer), CK7, CK4. Fault: none. The control flushes before it passes the variable.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from support import IS_CONTROL, assert_equal, assert_success, run_case

PUT_COUNT = 200


def create_executor():
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))


def write_patch(checkpoint, name):
    checkpoint[name][:2] = 2


def run_worker(checkpoint, name, put_count):
    with create_executor() as executor, checkpoint:
        # This starts the process.
        executor.submit(write_patch, checkpoint, "field").result()
        variable = checkpoint.define(name, 4, "i8", incremental=True)
        for _ in range(put_count):
            variable[:] = 1
        if IS_CONTROL:
            checkpoint.flush()
        executor.submit(write_patch, checkpoint, name).result()


def check_behaviour(pool):
    run = pool.open_run()
    for step, name, put_count in [(1, "field", PUT_COUNT), (2, "worker_field", 1)]:
        with (
            assert_success(f"step {step}"),
            run.begin_checkpoint(step, writer_count=2) as checkpoint,
            create_executor() as executor,
        ):
            checkpoint.define("field", 4, "i8", incremental=True)
            executor.submit(run_worker, checkpoint, name, put_count).result()
        with run.open_checkpoint() as reader:
            assert_equal(reader[name][:].tolist(), [2, 2, 1, 1], f"the values of step {step}")
    return "the later puts won"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
