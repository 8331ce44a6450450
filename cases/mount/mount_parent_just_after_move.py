"""Immediately after another host has moved a directory, `..` in it is the new parent (FS7). So is that of a
directory that this host has removed.

Control: the same host moves it. Kind: plain use; the kernel resolves `..` from its cache.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, LocalPool, assert_true, run_case

ROUND_COUNT = 5


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("running", "done"):
            (first / name).mkdir()
        (first / "running/marker").touch()
        (first / "done/report").touch()
        other = first if IS_CONTROL else second
        for index in range(ROUND_COUNT):
            (first / f"running/{index}").mkdir()
            directory = os.open(first / f"running/{index}", os.O_RDONLY)
            os.rename(other / f"running/{index}", other / f"done/{index}")
            assert_true(not os.access("../marker", os.F_OK, dir_fd=directory), "`..` is the old parent")
            assert_true(os.access("../report", os.F_OK, dir_fd=directory), "`..` is not the new parent")
            os.rmdir(first / f"done/{index}")
            assert_true(os.access("../report", os.F_OK, dir_fd=directory), "`..` of the removed directory fails")
            os.close(directory)
    return "`..` is the new parent"


if __name__ == "__main__":
    run_case(check_behaviour)
