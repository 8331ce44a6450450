"""The owner's `with` block must commit or raise, also while a generator of its thread is inside a variable's block.

`zip` stops at its shorter argument, so the generator has made all its puts, but is still suspended inside its block.
Promise: PY1 (`with run.begin_checkpoint()` commits on exit). Fault: none. The control exhausts the generator.
"""

import epochstore
from support import IS_CONTROL, assert_equal, describe_error, list_complete_steps, run_case

LEVEL_COUNT = 4


def write_levels(variable):
    with variable.checkpoint:
        for level in range(LEVEL_COUNT):
            variable[level] = level + 1
            yield level


def write_step(run):
    with run.begin_checkpoint(1) as checkpoint:
        levels = write_levels(checkpoint.define("field", (LEVEL_COUNT, 8), "i8"))
        list(zip(range(LEVEL_COUNT), levels, strict=IS_CONTROL))


def check_behaviour(pool):
    run = pool.open_run()
    try:
        write_step(run)
    except epochstore.Error as error:
        if IS_CONTROL:
            raise
        return f"the block raised {describe_error(error)}"
    assert_equal(list_complete_steps(run), [1], "complete steps after the block ended without an exception")
    return "the block committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
