"""A run's first checkpoint must not commit if a C rank has died between a flush and its remaining puts.

This is rank_dies_after_flush without the earlier checkpoints, with which the commit compares its coverage.
Promises: CK1, CK9. Kind: one killed client. The control lets the rank finish and close its handle.
"""

import re

from rank_dies_after_flush import SOURCE

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_true, list_complete_steps, run_case, run_process


def check_behaviour(pool):
    source, removed_count = re.subn(r"CHECK\(write_checkpoint\(run, [12], .*", "", SOURCE)
    assert removed_count == 3
    run_process(compile_c_program(source), "owner", "finish" if IS_CONTROL else "die", check=True)
    steps = list_complete_steps(pool.open_run())
    assert_true(steps == ([3] if IS_CONTROL else []), f"the complete steps are {steps}")
    return f"the run has the steps {steps}"


if __name__ == "__main__":
    run_case(check_behaviour)
