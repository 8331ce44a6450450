"""A put that Ctrl-C interrupts must make the commit fail, also while it still computes or converts its values.

The values are a Dask array. The program handles `KeyboardInterrupt` and commits, as in a notebook.
The control sends no signal.
Promises: PY4 (an interrupted put fails later flushes and commits), CK8. Kind: one signal.
"""

import os
import signal
import threading
import time

import dask.array
import numpy

import epochstore
from support import IS_CONTROL, assert_equal, run_case


def compute_slowly(block):
    time.sleep(3)
    return block


def check_behaviour(pool):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    run = pool.open_run()
    checkpoint = run.begin_checkpoint(1)
    variable = checkpoint.define("field", 4, "f8")
    values = dask.array.ones(4).map_blocks(compute_slowly, meta=numpy.empty(0))
    if not IS_CONTROL:
        threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
    is_interrupted = False
    try:
        variable[:] = values
    except KeyboardInterrupt:
        is_interrupted = True
    try:
        checkpoint.commit()
    except epochstore.Error as error:
        assert_equal(is_interrupted, True, f"the commit failed with {error}; is_interrupted")
        return f"the commit is refused: {error}"
    assert_equal(run.open_checkpoint()["field"][:].tolist(), [1] * 4, f"committed values with {is_interrupted=}")
    return "the put is committed"


if __name__ == "__main__":
    run_case(check_behaviour)
