"""A commit must fail if a worker dies before its first call, which would have overwritten an element.

Without a writer count, the library receives the same calls as from a correct program with an idle worker.
Promises: CK1, CK9. Kind: one killed client. The control sets `writer_count`.
"""

import os

from python_support import start_process
from support import IS_CONTROL, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    checkpoint = pool.open_run().begin_checkpoint(1, writer_count=2 if IS_CONTROL else None)
    checkpoint.define("field", 2, "i8")[:] = 1
    start_process(os._exit, 1).join()
    assert_true(capture_refusal(checkpoint.commit), "the checkpoint has committed without the overwrite")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
