"""An incremental variable must not silently continue from an older step if the job's last checkpoint was deleted.

A job commits steps 10 and 20. An operator deletes step 20. The job repeats step 20, and puts only what has changed
since its last commit. The definition or the commit must fail, or the checkpoint must have the values of both puts.
Promise: CK16 ("the one that it last opened or committed has been deleted"). Kind: plain use with `checkpoint delete`.
The control omits the deletion.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_elements(run, step, key, value):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("state", 4, "i8", incremental=True)[key] = value


def check_behaviour(pool):
    run = pool.open_run()
    write_elements(run, 10, slice(None), 10)
    write_elements(run, 20, 0, 20)
    if not IS_CONTROL:
        pool.run_command("checkpoint", "delete", "run", "--step", 20)
    if refusal := capture_refusal(lambda: write_elements(run, 20, 1, 21)):
        return f"refused: {refusal}"
    with run.open_checkpoint(20) as checkpoint:
        assert_equal(checkpoint["state"][:].tolist(), [20, 21, 10, 10], "the repeated step 20")
    return "the repeated step continues from the job's last checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour)
