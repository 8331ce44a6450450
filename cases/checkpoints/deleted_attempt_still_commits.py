"""After the deletion of an id has succeeded, the run must not have a complete checkpoint with that id.

An operator deletes an attempt by its id while the job commits it. Either the commit fails, or the deletion removes the
new checkpoint, or the deletion fails. The trials vary the delay between the start of the commit and the deletion. Two
of every 50 trials delete before the commit starts or after it ends, and those deletions must succeed.
Promises: CK9, CK21. Kind: plain use; a race of two clients. The control deletes before the commit starts or after it
ends.
"""

import contextlib
import time

import epochstore
from support import IS_CONTROL, assert_equal, assert_true, run_case

TRIAL_COUNT = 200
DELAY_COUNT = 20


def begin_attempt(job, step):
    checkpoint = job.begin_checkpoint(step)
    checkpoint.define("field", 8, "i8")[:] = step
    checkpoint.flush()
    return checkpoint


def delete_by_id(operator, checkpoint_id):
    """Return whether the deletion succeeded."""
    try:
        operator.delete_checkpoint(id=checkpoint_id)
    except epochstore.Error:
        return False
    return True


def check_behaviour(pool):
    job, operator = pool.open_run(), pool.open_run()
    job.set_retention(1)
    commit_seconds, survivor_count, deletion_count = [], 0, 0
    for step in range(5):
        checkpoint, start_time = begin_attempt(job, step), time.monotonic()
        checkpoint.commit()
        commit_seconds.append(time.monotonic() - start_time)

    for trial in range(TRIAL_COUNT):
        checkpoint = begin_attempt(job, 10 + trial)
        checkpoint_id = operator.list_checkpoints()[-1].id
        is_sequential = IS_CONTROL or trial % 50 < 2
        is_deleted = is_sequential and trial % 2 == 0
        if is_deleted:
            assert_true(delete_by_id(operator, checkpoint_id), f"trial {trial}: the deletion before the commit failed")
        commit = checkpoint.start_commit()
        if is_sequential:
            with contextlib.suppress(epochstore.Error):
                commit.is_done(timeout=60)
        else:
            time.sleep(sorted(commit_seconds)[2] * (trial % DELAY_COUNT) / DELAY_COUNT)
        is_deleted = is_deleted or delete_by_id(operator, checkpoint_id)
        assert_true(is_deleted or not is_sequential, f"trial {trial}: the deletion after the commit failed")
        with contextlib.suppress(epochstore.Error):
            commit.wait()
        is_complete = any(entry.id == checkpoint_id and entry.is_complete for entry in operator.list_checkpoints())
        deletion_count += is_deleted
        survivor_count += is_deleted and is_complete
    assert_equal(survivor_count, 0, f"complete checkpoints that remain after {deletion_count} successful deletions")
    return f"none of {deletion_count} deleted attempts remains"


if __name__ == "__main__":
    run_case(check_behaviour)
