"""A run that keeps one checkpoint and has a quota for two must continue after its job has died.

The job writes step 2 during the background commit of step 1, and never commits it. That commit takes up to 2 s longer
because of a worker, and the calls of step 2 may wait for it. The next job repeats step 2.
Promises: CK14, CK21, docs/operations/limits.md ("needs room for N + 1"). Kind: one job that ends without a commit; the run stops
for good. The control writes step 2 after the commit of step 1 has ended.
"""

from checkpoints_support import start_delayed_commit
from support import IS_CONTROL, MIB, make_values, retry_call, run_case, verify_checkpoint, write_checkpoint

CHECKPOINT_BYTES = 32 * MIB
# Two checkpoints take 96 MiB with 4+2.
QUOTA = "110MiB"


def write_attempt(run, step):
    attempt = run.begin_checkpoint(step)
    attempt.define("field", CHECKPOINT_BYTES // 8, "u8")[:] = make_values(step, CHECKPOINT_BYTES)
    attempt.flush()
    return attempt


def check_behaviour(pool):
    first_job = pool.open_run()
    first_job.set_retention(1)
    pool.run_command("container", "set-quota", "run", QUOTA)
    with start_delayed_commit(write_attempt(first_job, 1)) as commit:
        if not IS_CONTROL:
            write_attempt(first_job, 2)
    commit.wait()
    if IS_CONTROL:
        write_attempt(first_job, 2)

    second_job = pool.open_run()
    retry_call(lambda: write_checkpoint(second_job, 2, CHECKPOINT_BYTES), "step 2 of the next job", timeout_seconds=45)
    verify_checkpoint(second_job, 2)
    return "the next job committed step 2"


if __name__ == "__main__":
    run_case(check_behaviour)
