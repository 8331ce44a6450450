"""The mount applies another host's move of a directory, also while several local processes rename unrelated files (FS7).

Control: the unrelated files stay in their directory. Kind: plain concurrent use; the kernel moves a cached directory only
while no rename between two directories holds its lock.
"""

import contextlib
import os

from mount_lookup_fails_during_unrelated_rename import rename_repeatedly

from files_support import mount_container, run_in_background
from support import IS_CONTROL, LocalPool, assert_true, run_case, wait_until

PROCESS_COUNT, DIRECTORY_COUNT = 4, 20


def has_parent(descriptor: int, expected_inode_number: int) -> bool:
    with contextlib.suppress(OSError):
        return os.stat("..", dir_fd=descriptor).st_ino == expected_inode_number
    return False


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        names = [f"job-{index}" for index in range(DIRECTORY_COUNT)]
        for name in ("done", "left", "right", *names):
            (first / name).mkdir()
        target_directory = first / ("left" if IS_CONTROL else "right")
        renames = [(first / f"left/{index}", target_directory / f"{index}.moved") for index in range(PROCESS_COUNT)]
        for source, _ in renames:
            source.touch()
        descriptors = [os.open(first / name, os.O_RDONLY) for name in names]
        inode_number = (first / "done").stat().st_ino
        failure_count = 0
        with run_in_background(rename_repeatedly, renames):
            for name in names:
                (second / name).rename(second / "done" / name)
                failure_count += not os.path.exists(first / "done" / name)
        is_applied = wait_until(lambda: all(has_parent(descriptor, inode_number) for descriptor in descriptors), 30)
    assert_true(is_applied, "`..` is not the new parent 30 s after the last rename")
    assert_true(failure_count == 0, f"stat failed for {failure_count} of {DIRECTORY_COUNT} moved directories")
    return "each move is applied"


if __name__ == "__main__":
    run_case(check_behaviour)
