"""Appends continue after a mount is killed among long appends, for which it reserves the file's end (FS13, FM1).

The file must then consist of whole records. Control: the mount is not killed. Kind: a client crash.
"""

import contextlib
import os
import time

from mount_long_append_starves import APPEND_FLAGS, LINE, append_lines

from files_support import mount_container, run_in_background
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case, wait_until

BLOCK = b"y" * (16 * MIB)


def append_blocks(stop_event, path):
    descriptor = os.open(path, APPEND_FLAGS)
    with contextlib.suppress(OSError):
        for _ in range(12):
            os.write(descriptor, BLOCK)


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        path = first / "log"
        path.write_bytes(LINE)
        with run_in_background(append_lines, [(path,)]) as [appender]:
            with run_in_background(append_blocks, [(second / "log",)]):
                assert_true(wait_until(lambda: path.stat().st_size > 2 * len(BLOCK), 120), "no two long appends")
                time.sleep(0.3)
                if not IS_CONTROL:
                    second.kill_and_detach()
            os.write(os.open(path, APPEND_FLAGS), LINE)
        assert_equal(appender.exitcode, 0, "exit code of the short appender")
        remainder = path.read_bytes().replace(BLOCK, b"").replace(LINE, b"")
    assert_equal(len(remainder), 0, "count of bytes outside whole records")
    return "the short appends have continued"


if __name__ == "__main__":
    run_case(check_behaviour)
