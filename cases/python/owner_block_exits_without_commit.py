"""When the owner's `with run.begin_checkpoint()` block ends without an exception, the checkpoint must be complete.

A thread has written its part, and is still inside `with variable.checkpoint`. The owner's exit must commit, wait or raise,
as it does for a worker process. The thread later fails. The control lets the thread leave its block first.
Promises: PY1 (the block commits on exit), PY6 (the commit fails if a worker raises in its block). Kind: plain use.
"""

import contextlib
import threading

import epochstore
from support import IS_CONTROL, assert_true, list_complete_steps, run_case


def check_behaviour(pool):
    run, has_written, may_leave = pool.open_run(), threading.Event(), threading.Event()

    def write_part(variable):
        with contextlib.suppress(RuntimeError), variable.checkpoint:
            variable[:] = 1
            has_written.set()
            if not IS_CONTROL:
                may_leave.wait(10)
                raise RuntimeError("failure of the worker after its put")

    try:
        with run.begin_checkpoint(1) as checkpoint:
            worker = threading.Thread(target=write_part, args=[checkpoint.define("field", (4,), "i8")])
            worker.start()
            has_written.wait()
            if IS_CONTROL:
                worker.join()
    except epochstore.Error as error:
        return f"the owner's block raises {error}"
    steps_after_exit = list_complete_steps(run)
    may_leave.set()
    worker.join()
    assert_true(
        steps_after_exit == [1],
        f"the owner's block ended without an error, but the complete steps were {steps_after_exit}, "
        f"and {list_complete_steps(run)} after the worker's end",
    )
    return "the block has committed"


if __name__ == "__main__":
    run_case(check_behaviour)
