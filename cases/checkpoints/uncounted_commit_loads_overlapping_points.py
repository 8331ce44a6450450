"""Without a writer count, the commit of overlapping scattered puts must not load all points into the owner.

This is flushed_rank_commit_loads_overlapping_points with a close in both steps, and no writer count in step 2.
Promise: LI14 (checkpoint metadata stays within 192 MiB). Fault: none. The control sets the count in both steps.
"""

from flushed_rank_commit_loads_overlapping_points import SOURCE

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_true, run_case, run_process


def check_behaviour(pool):
    pool.open_run()
    call = "CHECK(epochstore_set_writer_count"
    program = compile_c_program(SOURCE if IS_CONTROL else SOURCE.replace(call, f"if (step == 1) {call}"))
    first_mib, second_mib = (int(run_process(program, step, 1, check=True).stdout) for step in (1, 2))
    description = f"the owner's peak memory is {first_mib} MiB in step 1 and {second_mib} MiB in step 2"
    assert_true(second_mib - first_mib <= 192, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
