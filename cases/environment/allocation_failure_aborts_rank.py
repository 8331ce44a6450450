"""A rank with 24 MiB left below `RLIMIT_DATA` must write and read 256 MiB, or get an error code. It must not abort.

Promises: CF1. Kind: infallible allocation of transfer buffers, whose default bounds ignore the process's limits.
CASE_CONTROL=1 leaves 1 GiB.
"""

import os

from environment_support import compile_rank
from support import IS_CONTROL, assert_true, describe_process, is_command_refusal, run_case, run_process

VALUES_MIB = 256


def check_behaviour(pool):
    limit_mib = VALUES_MIB + (1024 if IS_CONTROL else 24)
    result = run_process(compile_rank(), VALUES_MIB, limit_mib, env=os.environ | {"RUST_BACKTRACE": "0"})
    is_refused = is_command_refusal(result) and not IS_CONTROL
    assert_true(result.returncode == 0 or is_refused, f"with RLIMIT_DATA={limit_mib} MiB: {describe_process(result)}")
    return describe_process(result)


if __name__ == "__main__":
    run_case(check_behaviour)
