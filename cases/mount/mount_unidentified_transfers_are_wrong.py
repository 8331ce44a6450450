"""A 4 MiB read or write is atomic, and `RWF_NOAPPEND` writes at its offset or fails, also for an unidentified caller.

Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import contextlib
import os
import time

from mount_unidentified_directory_rename_fails import mount_without_tracing

from files_support import mount_container, run_in_background
from support import assert_equal, run_case

BYTE_COUNT = 4 << 20
RWF_NOAPPEND = 0x20


def overwrite_file(stop_event, path):
    with open(path, "r+b", 0) as file:
        for value in range(1, 60):
            if not stop_event.is_set():
                os.pwrite(file.fileno(), bytes([value]) * BYTE_COUNT, 0)


def has_torn_read(writer_path, reader_path):
    writer_path.write_bytes(bytes(BYTE_COUNT))
    with open(reader_path, "rb") as file, run_in_background(overwrite_file, [(writer_path,)]):
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            data = os.pread(file.fileno(), BYTE_COUNT, 0)
            if data[0] != data[-1]:
                return True
    return False


def has_misplaced_write(path, other_path):
    with open(path, "ab", 0) as file, contextlib.suppress(OSError):
        other_path.write_bytes(b"old")
        os.pwritev(file.fileno(), [b"new"], 0, RWF_NOAPPEND)
    return other_path.read_bytes() not in (b"old", b"new")


def check_behaviour(pool):
    with mount_container(pool, "second") as second, mount_without_tracing() as first:
        results = {
            "write": has_torn_read(first / "written", second / "written"),
            "read": has_torn_read(second / "read", first / "read"),
            "RWF_NOAPPEND": has_misplaced_write(first / "log", second / "log"),
        }
    assert_equal([name for name, is_wrong in results.items() if is_wrong], [], "calls with wrong results")
    return "all calls have correct results"


if __name__ == "__main__":
    run_case(check_behaviour)
