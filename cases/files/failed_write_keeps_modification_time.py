"""If writes have changed a file before a later one exceeds the quota, closing the file must update its modification time.

Promise: docs/use/files.md ("advances at sync, close and appends"). Fault: a full quota. With CASE_CONTROL=1 there is no quota.
"""

import contextlib

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, MIB, assert_true, run_case


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())
    file_system.pipe_file("file", b"0")
    initial_time = file_system.modified("file")
    if not IS_CONTROL:
        pool.run_command("container", "set-quota", "run", "40MiB")
    with contextlib.suppress(epochstore.Error, OSError), file_system.open("file", "r+b") as file:
        for _ in range(200):
            file.write(b"1" * MIB)
    reader = FileSystem(pool.open_run())
    is_modified = reader.modified("file") > initial_time
    assert_true(
        is_modified or reader.cat_file("file", 0, 1) == b"0",
        f"new contents of size={reader.size('file')} have the old modification time",
    )
    return f"is_modified={is_modified}"


if __name__ == "__main__":
    run_case(check_behaviour)
