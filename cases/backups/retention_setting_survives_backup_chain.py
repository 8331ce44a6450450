"""Each backup of a chain restores its retention count and ordinary arrays, in a container that has had no checkpoint.

The count is set, changed and removed between incremental backups. The control sets no count.
Promise: B1. Kind: plain use with a reserved name.
"""

from pathlib import Path

import epochstore
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    for index, keep_count in enumerate([None] * 4 if IS_CONTROL else [None, 2, 5, None]):
        Path("input").write_text(f"version {index}")
        pool.run_command("put", f"run/incremental/{index}", "input")
        if index > 0 and not IS_CONTROL:
            run.set_retention(keep_count)
        pool.run_command("backup", "create", "run", "backup")
        name = f"restored-{index}"
        pool.run_command("backup", "restore", "backup", name)
        assert_equal(epochstore.connect().container(name).get_retention(), keep_count, f"the retention of {name}")
        for array_index in range(index + 1):
            path = f"{name}/incremental/{array_index}"
            assert_equal(pool.run_command("get", path).stdout, f"version {array_index}", f"the array {path}")
    return "all backups have their count and arrays"


if __name__ == "__main__":
    run_case(check_behaviour)
