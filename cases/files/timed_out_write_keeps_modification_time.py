"""If a write has changed a file before a later one times out, closing the file must update its modification time.

Promise: docs/use/files.md ("advances at sync, close and appends"). Fault: paused servers, which resume before the close.
With CASE_CONTROL=1 there is no pause.
"""

import contextlib

import epochstore
from epochstore.files import FileSystem
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, LocalPool, assert_true, run_case, wait_until


def check_behaviour(pool: LocalPool) -> str:
    reader = FileSystem(pool.open_run())
    reader.pipe_file("file", b"0")
    initial_time = reader.modified("file")
    file = FileSystem(pool.open_run(timeout=15)).open("file", "r+b")
    file.write(b"1" * (16 * MIB))
    assert_true(wait_until(lambda: reader.cat_file("file", 0, 1) == b"1", 60), "unexpected absence of the first write")
    with pause_servers(pool, [] if IS_CONTROL else None), contextlib.suppress(epochstore.Error, OSError):
        file.write(b"2")
        file.flush()
    pool.run_command("wait", "--all-up", "--timeout", 120)
    with contextlib.suppress(epochstore.Error, OSError):
        file.close()
    assert_true(reader.modified("file") > initial_time, "new contents have the old modification time")
    return "the modification time has advanced"


if __name__ == "__main__":
    run_case(check_behaviour)
