"""A directory's modification time never decreases while entries are only added, as in c6b619c (docs/use/files.md).

Eight hosts each create an entry in one directory, and read its time. After all have returned, the time must not be below one
that a host has read. Control: one host at a time. Kind: plain concurrent use.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case

HOST_COUNT = 8


def check_behaviour(pool):
    trees = [FileSystem(pool.open_run(), skip_instance_cache=True) for _ in range(HOST_COUNT)]
    trees[0].mkdir("shared")

    def create_entry(index):
        trees[index].mkdir(f"shared/{round_count}-{index}", create_parents=False)
        return trees[index].info("shared")["mtime"]

    deadline, round_count = time.monotonic() + 20, 0
    with ThreadPoolExecutor(1 if IS_CONTROL else HOST_COUNT) as executor:
        while time.monotonic() < deadline:
            round_count += 1
            decrease = max(executor.map(create_entry, range(HOST_COUNT))) - trees[0].info("shared")["mtime"]
            assert_true(decrease <= 0, f"round {round_count}: mtime decreased by {decrease:.6f} s")
            time.sleep(0.02)
    return f"{round_count} rounds"


if __name__ == "__main__":
    run_case(check_behaviour)
