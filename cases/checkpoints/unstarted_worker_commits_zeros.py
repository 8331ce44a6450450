"""A first checkpoint must not commit without a worker that died before its first call. The control sets `writer_count`."""

import os

import epochstore
from python_support import start_process
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    try:
        with run.begin_checkpoint(step=1, **({"writer_count": 2} if IS_CONTROL else {})) as checkpoint:
            checkpoint.define("field", shape=(2,), dtype="i8")[0] = 1
            start_process(os._exit, 1).join()
    except epochstore.ConditionFailedError:
        return "the commit was refused"
    assert_equal(run.open_checkpoint()["field"][:].tolist(), [1, 1], "committed elements")


if __name__ == "__main__":
    run_case(check_behaviour)
