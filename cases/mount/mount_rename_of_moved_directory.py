"""A host can rename a directory that another host has moved earlier (FS7).

One host creates `pending/job`, another moves it to `running/job`, and 3 s later the first moves it to `done/job`. No calls
are concurrent. Control: one host makes all three calls.
Kind: plain use; the kernel cannot move its cached name of the directory while it holds its rename lock.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, CaseFailure, assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("pending", "running", "done", "pending/job"):
            (first / name).mkdir()
        other = first if IS_CONTROL else second
        os.rename(other / "pending/job", other / "running/job")
        for attempt_index in range(3):
            time.sleep(3)
            try:
                os.rename(first / "running/job", first / "done/job")
                break
            except OSError as error:
                last_error = error
        else:
            raise CaseFailure(f"3 of 3 attempts to rename running/job failed: {last_error.strerror}")
        assert_equal(attempt_index, 0, "count of failed attempts")
        assert_equal(os.listdir(second / "done"), ["job"], "listing")
    return "the rename succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
