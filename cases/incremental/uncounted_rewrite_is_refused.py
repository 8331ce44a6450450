"""Without a writer count, an attempt whose worker has rewritten every element of an incremental variable must commit.

Promise: CK1 (a complete attempt commits). Kind: plain use. The control sets `writer_count=1`.
"""

from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_success, run_case


def check_behaviour(pool):
    run, writer_count = pool.open_run(), 1 if IS_CONTROL else None
    for step in (1, 2):
        with assert_success(f"step {step}"), run.begin_checkpoint(step, writer_count=writer_count) as checkpoint:
            start_process(checkpoint.define("field", 2, "i8", incremental=True).put, slice(None), step).join()
    assert_equal(run.open_checkpoint()["field"][:].tolist(), [2, 2], "the values of step 2")
    return "both steps have committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
