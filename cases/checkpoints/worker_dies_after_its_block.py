"""A commit must fail if a worker is killed between its `with` block and a later put, although `writer_count` is exact.

The library receives the same calls as from a correct worker that finishes with that block. Without the kill, the commit
refuses this program.
Promises: CK1, CK9. Kind: one killed client. The control has another block around all puts.
"""

import contextlib
import os
import signal

from python_support import start_process
from support import IS_CONTROL, assert_true, capture_refusal, run_case


def write_until_killed(variable):
    with variable.checkpoint if IS_CONTROL else contextlib.nullcontext():
        with variable.checkpoint:
            variable[0] = 1
        os.kill(os.getpid(), signal.SIGKILL)
        variable[1] = 1
    variable.checkpoint.close()


def check_behaviour(pool):
    checkpoint = pool.open_run().begin_checkpoint(1, writer_count=2)
    start_process(write_until_killed, checkpoint.define("field", 2, "i8", fill_value=-1)).join()
    assert_true(capture_refusal(checkpoint.commit), "the checkpoint has committed without the later put")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
