"""A file's modification time "advances at sync, close and appends" (docs/use/files.md), and never decreases, as in c6b619c.

Eight hosts write their own byte of a shared file, sync, and read its time. After all have returned, the time must not be
below one that a host has read. Control: one host at a time. Kind: plain concurrent use.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case

HOST_COUNT = 8


def check_behaviour(pool):
    trees = [FileSystem(pool.open_run(), skip_instance_cache=True) for _ in range(HOST_COUNT)]
    trees[0].pipe("shared", bytes(HOST_COUNT))

    def write_byte(index):
        with trees[index].open("shared", "r+b") as file:
            file.seek(index)
            file.write(b"x")
        return trees[index].info("shared")["mtime"]

    deadline, round_count = time.monotonic() + 30, 0
    with ThreadPoolExecutor(1 if IS_CONTROL else HOST_COUNT) as executor:
        while time.monotonic() < deadline:
            round_count += 1
            decrease = max(executor.map(write_byte, range(HOST_COUNT))) - trees[0].info("shared")["mtime"]
            assert_true(decrease <= 0, f"round {round_count}: mtime decreased by {decrease:.6f} s")
    return f"{round_count} rounds"


if __name__ == "__main__":
    run_case(check_behaviour)
