"""A directory that another host moves away during a rename onto its name must stay readable under its new name.

The first host has the directory `current` open, and renames `next` onto it, which fails while `current` has a file. The
second host renames `current` to `archive`. In the control, the first host's rename follows that of the second.
Promises: FS7 (renames are atomic and visible to all), FS14. Kind: plain use.
"""

import contextlib
import os
import random
import time

from files_support import PROCESSES, mount_container
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT = 100


def archive_directories(mount, barrier):
    for index in range(ROUND_COUNT):
        barrier.wait()
        time.sleep(random.uniform(0, 0.01))
        os.rename(mount / f"round-{index}/current", mount / f"round-{index}/archive")
        barrier.wait()


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        barrier = PROCESSES.Barrier(2, timeout=60)
        PROCESSES.Process(target=archive_directories, args=[second, barrier], daemon=True).start()
        for index in range(ROUND_COUNT):
            parent = first / f"round-{index}"
            (parent / "current").mkdir(parents=True)
            (parent / "next").mkdir()
            (parent / "current/result").touch()
            descriptor = os.open(parent / "current", os.O_RDONLY)
            barrier.wait()
            if IS_CONTROL:
                barrier.wait()
            while True:
                with contextlib.suppress(OSError):
                    os.rename(parent / "next", parent / "current")
                    break
            if not IS_CONTROL:
                barrier.wait()
            names, other_names = os.listdir(parent / "archive"), os.listdir(second / f"round-{index}/archive")
            assert_true(
                names == ["result"],
                f"round {index}: the moved directory lists as {names}, and on the other host as {other_names}",
            )
            os.close(descriptor)
    return f"{ROUND_COUNT} moved directories have their file"


if __name__ == "__main__":
    run_case(check_behaviour)
