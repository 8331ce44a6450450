"""A file whose bytes change after a copy must get another size or modification time, also if it has two writers.

A second host writes and closes the file between two writes of the first, which are less than 2 s apart. The first host's
mount is then killed. Control: the second host only reads. Promise: FS22. Kind: a client crash.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "state").write_bytes(b"step 0")
        descriptor = os.open(first / "state", os.O_WRONLY)
        os.pwrite(descriptor, b"step 1", 0)
        if not IS_CONTROL:
            with open(second / "state", "r+b") as file:
                file.write(b"S")
        copied_time = (second / "state").stat().st_mtime_ns
        os.pwrite(descriptor, b"step 2", 0)
        first.kill_and_detach()
        time.sleep(4)
        assert_true((second / "state").stat().st_mtime_ns > copied_time, "the last write has kept the copy's time")
    return "the modification time has advanced"


if __name__ == "__main__":
    run_case(check_behaviour)
