"""If an interrupted fsspec write has changed a file, closing the file must update its modification time.

Fault: KeyboardInterrupt 10 ms into a write of 300 MiB. With CASE_CONTROL=1 the write is not interrupted.
"""

import contextlib
import signal

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, MIB, assert_true, run_case, wait_until


def check_behaviour(pool):
    file_system, data = FileSystem(pool.open_run()), b"1" * (300 * MIB)
    file_system.pipe_file("file", b"0")
    initial_time = file_system.modified("file")
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    file = file_system.open("file", "r+b")
    with contextlib.suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0 if IS_CONTROL else 0.01)
        file.write(data)
    with contextlib.suppress(epochstore.OutcomeUnknownError):
        file.close()
    reader = FileSystem(pool.open_run())
    is_modified = wait_until(lambda: reader.modified("file") > initial_time, timeout_seconds=10)
    assert_true(
        is_modified or reader.cat_file("file", 0, 1) == b"0", "the contents changed without the modification time"
    )
    return f"is_modified={is_modified}"


if __name__ == "__main__":
    run_case(check_behaviour)
