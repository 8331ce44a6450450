"""A rollback of an array must work above a lowered quota, whatever the size of its definition.

Expected: `roll_back_arrays` succeeds for an array with 4 KiB of application metadata.
Promises: LI7 (rollbacks always work), OB9 (a rollback copies no data).
Fault: none. In the control the metadata has 1 KiB.
"""

from access_support import link_rust_program
from support import IS_CONTROL, assert_true, run_case, run_process

TIMEOUT_SECONDS = 900


def check_behaviour(pool):
    program = link_rust_program("rollback_above_quota")
    result = run_process(program, 1024 if IS_CONTROL else 4096, check=True).stdout.strip()
    assert_true(result.startswith("Ok"), f"roll_back_arrays returned {result}")
    return "the rollback succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
