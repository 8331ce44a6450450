"""A batch whose `commit_after` names an earlier write as its predecessor must commit.

Expected: both writes of 144 MiB, which are not contiguous in their chunks, commit. The second must not hold the
connection's budget of copies while it waits for the first, which needs that budget too.
Promises: FM8 (every call returns), OB1, B6.
Fault: none. The control awaits the first write before it commits the second.
"""

from access_support import link_rust_program
from support import IS_CONTROL, assert_equal, assert_true, describe_process, run_case, run_process

TIMEOUT_SECONDS = 900


def check_behaviour(pool):
    result = run_process(link_rust_program("chained_batches"), *["control"] * IS_CONTROL)
    assert_true(result.returncode == 0, f"unexpected {describe_process(result)}")
    assert_equal(result.stdout.strip(), "committed", "commit_after")
    return "both writes committed"


if __name__ == "__main__":
    run_case(check_behaviour)
