"""A worker's put outside a `with` block that raises `ValueError` for its arguments must not fail the commit.

NumPy raises the built-in class for ragged `starts`. The control's `starts` are out of range, which raises `InvalidArgumentError`.
Promise: CK8 (a put with invalid arguments changes nothing). Kind: bad input.
"""

import contextlib

from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_success, run_case


def write_values(variable):
    with contextlib.suppress(ValueError):
        variable.put_many([[9], [9]] if IS_CONTROL else [[0], [1, 2]], 1, [5, 6])


def check_behaviour(pool):
    checkpoint = pool.open_run(timeout=5).begin_checkpoint(1)
    variable = checkpoint.define("field", 4, "i4")
    variable[:] = 1
    worker = start_process(write_values, variable)
    worker.join()
    assert_equal(worker.exitcode, 0, "the worker's exit status")
    with assert_success("the commit after a refused put"):
        checkpoint.commit()
    return "the refused put has changed nothing"


if __name__ == "__main__":
    run_case(check_behaviour)
