"""The bytes that an unidentified append reports as written must be contiguous, also beside another host's appends (FS13).

Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import os
import time

from mount_unidentified_directory_rename_fails import mount_without_tracing

from files_support import mount_container, run_in_background
from support import MIB, LocalPool, assert_true, run_case

RECORD_BYTES, RECORD_COUNT = 4 * MIB, 10


def append_after_growth(stop_event, path):
    """Append one byte after each change by the other host, so that its appends do not starve."""
    with open(path, "ab", 0) as file:
        known_size = 0
        while not stop_event.is_set():
            if (size := os.fstat(file.fileno()).st_size) > known_size:
                known_size = size + file.write(b"\0")
            time.sleep(0.001)


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "second") as second, mount_without_tracing() as first:
        with run_in_background(append_after_growth, [(second / "log",)]), open(first / "log", "ab", 0) as file:
            counts = {value: file.write(bytes([value]) * RECORD_BYTES) for value in range(1, RECORD_COUNT + 1)}
        contents = (second / "log").read_bytes()
    assert_true(0 in contents, "unexpected absence of the other host's appends")
    for value, count in counts.items():
        is_contiguous = contents.count(value) == count == contents.rindex(value) + 1 - contents.index(value)
        assert_true(is_contiguous, f"append {value} returned {count=}, but those bytes are not contiguous")
    return f"each append is contiguous, with the counts {list(counts.values())}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
