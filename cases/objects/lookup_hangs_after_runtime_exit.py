"""Threads that share a `Container` and each run a call on a tokio runtime of their own must all get an answer.

Expected: every `open_array` succeeds, because the runtime of `Pool::connect` keeps running. A thread whose runtime ends
after its own call has returned must not fail or block the opens of other threads.
Promises: FM8 (every call returns), OB12; docs/use/rust-api.md ("runs on any tokio runtime").
Fault: none. The control runs the same calls on the runtime of the connection.
"""

from access_support import link_rust_program
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process

TIMEOUT_SECONDS = 900


def check_behaviour(pool):
    result = run_process(link_rust_program("runtime_exit"), *["control"] * IS_CONTROL)
    assert_true(result.returncode == 0, f"unexpected {describe_process(result)}")
    lines = result.stdout.splitlines()
    errors = [line for line in lines if line != "blocked"]
    assert_true(
        not lines,
        f"{lines.count('blocked')} opens did not return within 45 s (timeout=30 s) on a healthy pool, "
        f"and {len(errors)} failed: {sorted(set(errors))}",
    )
    return "801 opens succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
