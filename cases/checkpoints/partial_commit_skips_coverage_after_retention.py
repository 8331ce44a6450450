"""A partial checkpoint must be refused, also if retention deletes the compared checkpoint during the commit's coverage check.

With keep_count=1, step 1 is complete. Step 2 is complete and commits in the background. Step 3 lacks 1,000 points of a
variable without a fill value, and commits at the same time. All variables have ghost cells. In the control, the commit of
step 2 ends before that of step 3 starts.
Promises: CK10, CK11, CK18. Kind: plain use; the missing part is the error that the coverage rule exists to detect.
"""

import time

import numpy

import epochstore
from checkpoints_support import attach_copy
from support import IS_CONTROL, assert_true, list_complete_steps, run_case

POINT_COUNT, VARIABLE_COUNT = 200_000, 40
DELAYS_SECONDS = [0.1, 0.05, 0.2, 0, 0.02, 0.4, 0.1]


def write_attempt(run, step, is_complete):
    """Write scattered points from two ranks, whose parts overlap and differ in each step."""
    # Without a count, the commit would not compare its coverage with an earlier checkpoint's.
    checkpoint, generator = run.begin_checkpoint(step, writer_count=1), numpy.random.default_rng(step)
    ranks = [checkpoint, attach_copy(checkpoint)]
    with ranks[1]:
        for index in range(VARIABLE_COUNT):
            points = generator.permutation(POINT_COUNT)
            parts = [points[: POINT_COUNT * 6 // 10], points[POINT_COUNT * 4 // 10 :]]
            if index == VARIABLE_COUNT - 1 and not is_complete:
                parts[1] = parts[1][:-1000]
            for rank, part in zip(ranks, parts):
                rank.define(f"field-{index:02}", (POINT_COUNT,), "u1").put_many(
                    numpy.sort(part), 1, numpy.ones(part.size, "u1")
                )
    checkpoint.flush()
    return checkpoint


def check_behaviour(pool):
    for trial_index, delay_seconds in enumerate(DELAYS_SECONDS):
        run = pool.open_run(f"run-{trial_index}")
        run.set_retention(1)
        write_attempt(run, 1, is_complete=True).commit()
        commit_time = time.monotonic()
        second = write_attempt(run, 2, is_complete=True)
        third = write_attempt(run, 3, is_complete=False)
        # The history window keeps the epoch of step 1 readable for 10 s.
        time.sleep(max(0, commit_time + 11 - time.monotonic()))
        second_commit = second.start_commit()
        if IS_CONTROL:
            second_commit.wait()
        time.sleep(delay_seconds)
        third_commit = third.start_commit()
        second_commit.wait()
        try:
            third_commit.wait()
        except epochstore.ConditionFailedError:
            continue
        coverage = run.open_checkpoint(step=3)[f"field-{VARIABLE_COUNT - 1}"].check_coverage()
        assert_true(
            False,
            f"trial {trial_index}: step 3 has committed with {coverage}; the complete steps are {list_complete_steps(run)}",
        )
    return f"all {len(DELAYS_SECONDS)} partial attempts are refused"


if __name__ == "__main__":
    run_case(check_behaviour)
