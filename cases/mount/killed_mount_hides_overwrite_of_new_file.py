"""An overwrite within 2 s of a file's creation must advance its modification time, also if its mount is then killed.

Control: the overwrite is 2.5 s later. Promise: FS22. Kind: a client crash.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        descriptor = os.open(first / "state", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"step 1", 0)
        copied_time = (second / "state").stat().st_mtime_ns
        time.sleep(2.5 * IS_CONTROL)
        os.pwrite(descriptor, b"step 2", 0)
        first.kill_and_detach()
        assert_true((second / "state").stat().st_mtime_ns > copied_time, "the overwrite has kept the copy's time")
    return "the modification time has advanced"


if __name__ == "__main__":
    run_case(check_behaviour)
