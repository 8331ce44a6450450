"""A job must be able to define an incremental variable after two background commits have ended in reverse order.

The job begins steps 1 and 2, and starts their commits in that order. That of step 1 waits up to 2 s for a worker to
leave its `with` block, so that of step 2 ends first, unless it waits too. With keep_count=1, step 1 is then deleted.
Step 2 is the job's last checkpoint, exists, and is the only possible base of step 3.
Promises: CK11, CK16. Kind: plain use, no fault. The control starts the second commit after the first has ended.
"""

from checkpoints_support import COMMIT_DELAY_SECONDS_MAX, start_delayed_commit
from support import IS_CONTROL, assert_equal, assert_success, list_complete_steps, run_case


def begin_attempt(run, step):
    checkpoint = run.begin_checkpoint(step)
    checkpoint.define("time", (), "f8")[...] = step
    return checkpoint


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(1)
    first, second = begin_attempt(run, 1), begin_attempt(run, 2)
    with start_delayed_commit(first) as first_commit:
        if not IS_CONTROL:
            second_commit = second.start_commit()
            second_commit.is_done(timeout=COMMIT_DELAY_SECONDS_MAX)
    first_commit.wait()
    (second.start_commit() if IS_CONTROL else second_commit).wait()
    assert_equal(list_complete_steps(run), [2], "complete steps")

    with assert_success("step 3"), run.begin_checkpoint(3) as checkpoint:
        checkpoint.define("state", 4, "i8", incremental=True)[:] = 3
    return "step 3 has an incremental variable"


if __name__ == "__main__":
    run_case(check_behaviour)
