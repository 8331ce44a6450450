"""`start_commit` must return while a thread that has flushed is still in its block, as it does for a worker process.

The thread leaves its block as soon as `start_commit` has returned. The commit must succeed.
Promises: CK11 (a commit can run in the background), PY6. Fault: none. The control gives the thread an unpickled copy.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from checkpoints_support import attach_copy
from support import IS_CONTROL, assert_success, run_case


def write_field(variable, flush_event, exit_event):
    with variable.checkpoint:
        try:
            variable[:] = 1
            variable.checkpoint.flush()
        finally:
            flush_event.set()
        exit_event.wait()


def check_behaviour(pool):
    checkpoint = pool.open_run().begin_checkpoint(1)
    variable, flush_event, exit_event = checkpoint.define("field", 4, "i8"), threading.Event(), threading.Event()
    with assert_success("the background commit"), ThreadPoolExecutor(1) as executor:
        executor.submit(write_field, attach_copy(variable) if IS_CONTROL else variable, flush_event, exit_event)
        flush_event.wait()
        try:
            commit = checkpoint.start_commit()
        finally:
            exit_event.set()
        commit.wait()
    return "the commit succeeded"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
