"""The only job of a run must never get `Fenced`, also if it begins an attempt during its own background commit.

The job starts each commit in the background, computes for up to a few milliseconds, and begins the next attempt.
Promises: CK11, CK14 (`Fenced` means a takeover). Kind: plain use, no fault. The control waits for each commit first.
"""

import random
import time

import epochstore
from support import IS_CONTROL, CaseFailure, run_case

DURATION_SECONDS = 40


def measure_flush_seconds(run):
    checkpoint = run.begin_checkpoint(0)
    checkpoint.define("field", 8, "i8")[:] = 0
    start_time = time.monotonic()
    checkpoint.flush()
    seconds = time.monotonic() - start_time
    checkpoint.commit()
    return seconds


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(2)
    flush_seconds = sorted(measure_flush_seconds(run) for _ in range(5))[2]
    deadline, step = time.monotonic() + DURATION_SECONDS, 1
    while time.monotonic() < deadline:
        checkpoint = run.begin_checkpoint(step)
        checkpoint.define("field", 8, "i8")[:] = step
        commit = checkpoint.start_commit()
        if IS_CONTROL:
            commit.wait()
        time.sleep(random.uniform(0, flush_seconds))
        try:
            following = run.begin_checkpoint(step + 1)
        except epochstore.FencedError as error:
            raise CaseFailure(
                f"beginning step {step + 1} failed with FencedError: {error}; "
                f"the background commit succeeded with id={commit.wait().id}"
            ) from error
        following.define("field", 8, "i8")[:] = step + 1
        commit.wait()
        following.commit()
        step += 2
    return f"{step} steps began"


if __name__ == "__main__":
    run_case(check_behaviour)
