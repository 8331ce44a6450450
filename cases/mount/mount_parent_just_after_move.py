"""Immediately after another host has moved a directory, `..` in it is the new parent, or the call fails (FS7).

Control: the same host moves it. Kind: plain use; the kernel resolves `..` without a request, before the mount's next poll.
"""

import contextlib
import os

from files_support import mount_container
from support import IS_CONTROL, LocalPool, assert_true, run_case

ROUND_COUNT = 5


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("running", "done"):
            (first / name).mkdir()
        (first / "running/marker").touch()
        other = first if IS_CONTROL else second
        for index in range(ROUND_COUNT):
            (first / f"running/{index}").mkdir()
            directory = os.open(first / f"running/{index}", os.O_RDONLY)
            os.rename(other / f"running/{index}", other / f"done/{index}")
            status = None
            with contextlib.suppress(OSError):
                status = os.stat("../marker", dir_fd=directory)
            assert_true(status is None, "`..` is the old parent")
    return "`..` is the new parent"


if __name__ == "__main__":
    run_case(check_behaviour)
