"""After the deletion of a checkpoint has succeeded, a concurrent pin or unpin must not bring the checkpoint back.

One client deletes a checkpoint that is not pinned, while another pins or unpins it. In a serial order, either the
deletion of the pinned checkpoint is refused, or the checkpoint is gone. A pin that succeeds must keep it. The trials
vary the delay between the calls.
Promises: CK20, CK21. Kind: plain use; a race of two clients. The control makes the calls one after the other, in both
orders.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, assert_true, capture_refusal, list_complete_steps, run_case, write_checkpoint

TRIAL_COUNT = 120


def call_after_delay(function, step, delay_seconds):
    """Return whether the call succeeded."""
    time.sleep(delay_seconds)
    return (
        capture_refusal(lambda: function(step=step), epochstore.NotFoundError, epochstore.EpochReclaimedError) is None
    )


def check_behaviour(pool):
    job, operator = pool.open_run(), pool.open_run()
    write_checkpoint(job, 0)
    start_time = time.monotonic()
    job.delete_checkpoint(step=0)
    deletion_seconds, violation_counts, deletion_count = time.monotonic() - start_time, collections.Counter(), 0

    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        for step in range(1, TRIAL_COUNT + 1):
            write_checkpoint(job, step)
            name = "pin_checkpoint" if step % 2 else "unpin_checkpoint"
            calls = [(job.delete_checkpoint, 0), (getattr(operator, name), random.uniform(0, deletion_seconds))]
            random.shuffle(calls)
            futures = {
                function.__name__: executor.submit(call_after_delay, function, step, delay) for function, delay in calls
            }
            is_deleted, has_succeeded = futures["delete_checkpoint"].result(), futures[name].result()
            is_listed = step in list_complete_steps(job)
            deletion_count += is_deleted
            if is_deleted and is_listed:
                violation_counts[f"listed after its deletion and {name}"] += 1
            if not is_listed and (not is_deleted or (has_succeeded and name == "pin_checkpoint")):
                violation_counts["missing after a refused deletion or a successful pin"] += 1
    assert_true(not violation_counts, f"of {deletion_count} successful deletions: {dict(violation_counts)}")
    assert_true(deletion_count > 0, "no deletion succeeded")
    return f"none of {deletion_count} deleted checkpoints is listed"


if __name__ == "__main__":
    run_case(check_behaviour)
