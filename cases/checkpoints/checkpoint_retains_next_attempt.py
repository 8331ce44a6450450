"""An aborted attempt's data must be freed, also if the previous checkpoint was committed while it was being written.

The commit of step 1 runs in the background, and waits up to 2 s for a worker to leave its `with` block. Meanwhile the
job begins step 2 and writes 32 MiB; these calls may wait for the commit. Step 2 is then aborted, and a new job commits
a tiny step 3.
Promises: CK21, CK14, CK11. Kind: plain use, no fault; a leak. The control waits for the commit before it begins step 2.
"""

from checkpoints_support import start_delayed_commit
from support import (
    IS_CONTROL,
    MIB,
    assert_equal,
    assert_true,
    list_complete_steps,
    make_values,
    run_case,
    write_checkpoint,
)

ATTEMPT_BYTES = 32 * MIB


def check_behaviour(pool):
    run = pool.open_run()
    first = run.begin_checkpoint(1)
    first.define("time", (), "f8")[...] = 1.0
    with start_delayed_commit(first) as commit:
        if not IS_CONTROL:
            second = write_attempt(run)
    commit.wait()
    if IS_CONTROL:
        second = write_attempt(run)
    second.abort()

    write_checkpoint(pool.open_run(), 3)
    assert_equal(list_complete_steps(run), [1, 3], "complete steps")
    pool.run_command("wait", "--timeout", 120)
    stored_bytes = pool.get_container_status()["stored_bytes"]
    description = f"two checkpoints of under 100 bytes store {stored_bytes} bytes after `wait`"
    assert_true(stored_bytes < ATTEMPT_BYTES // 8, description)
    return description


def write_attempt(run):
    attempt = run.begin_checkpoint(2)
    attempt.define("field", ATTEMPT_BYTES // 8, "u8")[:] = make_values(2, ATTEMPT_BYTES)
    attempt.flush()
    return attempt


if __name__ == "__main__":
    run_case(check_behaviour)
