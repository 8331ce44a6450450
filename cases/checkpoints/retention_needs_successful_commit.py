"""After an analyst has closed a superseded checkpoint, the job must be able to write its next checkpoint.

The run keeps 2 checkpoints, and three of them take 75% of the capacity. Steps 1 to 5 are the control, without a reader.
Kind: space is released only by an operation that needs the space.
"""

from support import (
    MIB,
    assert_equal,
    assert_success,
    list_complete_steps,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

BYTE_COUNT = 128 * MIB


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(2)
    with assert_success("unexpected: the control"):
        for step in range(1, 6):
            write_checkpoint(run, step, BYTE_COUNT)
        with pool.open_run().open_checkpoint(step=4):
            write_checkpoint(run, 6, BYTE_COUNT)
    label = f"step 7 with keep_count=2, no reader and the steps {list_complete_steps(run)}"
    retry_call(lambda: write_checkpoint(pool.open_run(), 7, BYTE_COUNT), label, timeout_seconds=45)
    verify_checkpoint(run, 7)
    assert_equal(list_complete_steps(run), [6, 7], "retained steps")
    return "step 7 commits after the reader has closed step 4"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=["--capacity", "128MiB"])
