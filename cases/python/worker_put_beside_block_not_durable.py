"""A worker thread's put outside a `with` block must be durable on return, also while another thread is in a block.

The put's values are a Dask array, whose computation outlasts the other thread's block. The worker exits with status 0.
In the control the put begins after the block.
Promises: PY6, PY3 (threads can share handles), CK1. Kind: plain use, two threads of one worker.
"""

import threading
import time

import dask.array

from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_success, run_case


def compute_slowly(block):
    time.sleep(2)
    return block


def write_elements(variable):
    values = dask.array.full(1, 2, dtype="f4").map_blocks(compute_slowly, dtype="f4", meta=dask.array.ones(1)._meta)
    thread = threading.Thread(target=variable.put, args=(slice(1, 2), values))
    with variable.checkpoint:
        if not IS_CONTROL:
            thread.start()
        variable[0] = 1
        time.sleep(0.5)
    if IS_CONTROL:
        thread.start()
    thread.join()


def check_behaviour(pool):
    run = pool.open_run()
    checkpoint = run.begin_checkpoint(1)
    worker = start_process(write_elements, checkpoint.define("field", 2, "f4"), start_method="spawn")
    worker.join()
    assert_equal(worker.exitcode, 0, "exit status of the worker")
    with assert_success("the commit after both puts had returned"):
        checkpoint.commit()
    assert_equal(run.open_checkpoint()["field"][:].tolist(), [1, 2], "values")
    return "both puts are committed"


if __name__ == "__main__":
    run_case(check_behaviour)
