"""A read on a mount returns the bytes of one epoch or fails, also if it outlasts the history window.

The mount is paused during a read of a whole file, while another host changes the first byte and then the last one.
Kind: a paused client. The history window is 1 s, and 1 h in the control. The case needs root.
"""

import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, MIB, LocalPool, assert_true, run_case

BYTE_COUNT = 256 * MIB
PAUSE_SECONDS = 5


def write_first_and_last_byte(path: Path, value: bytes) -> None:
    with open(path, "r+b", 0) as file:
        for offset in (0, BYTE_COUNT - 1):
            os.pwrite(file.fileno(), value, offset)
            os.fsync(file.fileno())


def check_behaviour(pool: LocalPool) -> str:
    pool.run_command("container", "create", "run", "--history-window", 3600 if IS_CONTROL else 1)
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (second / "data").touch()
        write_first_and_last_byte(second / "data", b"1")
        buffer = mmap.mmap(-1, BYTE_COUNT)
        with open(first / "data", "rb", 0) as file, ThreadPoolExecutor(1) as executor:
            pending_read = executor.submit(file.readinto, buffer)
            while buffer[0] == 0 and not pending_read.done():
                time.sleep(0.001)
            first.process.send_signal(signal.SIGSTOP)
            try:
                write_first_and_last_byte(second / "data", b"2")
                time.sleep(PAUSE_SECONDS)
            finally:
                first.process.send_signal(signal.SIGCONT)
            if isinstance(error := pending_read.exception(), OSError) and not IS_CONTROL:
                return f"the read failed with {error}"
            byte_count = pending_read.result()
    values = buffer[:1] + buffer[-1:]
    assert_true(values != b"12", "one read returned the old first byte and the new last byte")
    return f"a read of {byte_count} bytes returned {values!r} as the first and last"


if __name__ == "__main__":
    run_case(check_behaviour)
