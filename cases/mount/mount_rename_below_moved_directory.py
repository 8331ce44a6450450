"""A host can rename a subdirectory of a directory that two hosts have moved in turn (FS7).

One host creates `pending/job/output`, and another moves `job` to `running`. The first moves it to `done`, and then
moves `done/job/output` to `archive`. All calls are sequential and traceable. Control: one host makes all calls.
Kind: plain use. The kernel's cached name of `output` is below its former inode of `job`.
"""

import os
import time

from file_job_support import mount_container
from support import IS_CONTROL, assert_equal, run_case

ATTEMPT_COUNT = 4


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("pending/job/output", "running", "done", "archive"):
            (first / name).mkdir(parents=True)
        other = first if IS_CONTROL else second
        os.rename(other / "pending/job", other / "running/job")
        os.rename(first / "running/job", first / "done/job")
        errors = []
        for _ in range(ATTEMPT_COUNT):
            time.sleep(3)
            try:
                os.rename(first / "done/job/output", first / "archive/output")
                break
            except OSError as error:
                errors.append(error.strerror)
        assert_equal(errors, [], f"errors of up to {ATTEMPT_COUNT} attempts")
        assert_equal(os.listdir(second / "archive"), ["output"], "listing")
    return "the rename succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
