"""A commit must fail if a C rank has written and flushed a whole variable, and has died before it overwrote a part.

Only its missing close distinguishes it from a rank that has finished.
Promises: CK1, CK9. Kind: one killed client. The control lets the rank finish and close its handle.
"""

from rank_dies_after_flush import SOURCE

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_true, list_complete_steps, run_case, run_process


def check_behaviour(pool):
    source = SOURCE.replace(
        "put_half(checkpoint, 0);", "put_half(checkpoint, 4); put_half(checkpoint, 2); put_half(checkpoint, 0);"
    )
    run_process(compile_c_program(source), "owner", "finish" if IS_CONTROL else "die", check=True)
    steps = list_complete_steps(pool.open_run())
    assert_true(steps == [3 if IS_CONTROL else 2], f"the complete steps are {steps}")
    return f"the run has the steps {steps}"


if __name__ == "__main__":
    run_case(check_behaviour)
