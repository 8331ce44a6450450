"""One `pread` on a mount must not return parts of two atomic writes. The control transfers 512 KiB instead of 4 MiB."""

import os
import time

from files_support import mount_container, run_in_background
from support import IS_CONTROL, assert_true, run_case

BYTE_COUNT = 512 << 10 if IS_CONTROL else 4 << 20


def overwrite_file(stop_event, path):
    descriptor = os.open(path, os.O_WRONLY)
    for value in range(1, 60):
        if not stop_event.is_set():
            os.pwrite(descriptor, bytes([value]) * BYTE_COUNT, 0)


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "data").write_bytes(bytes(BYTE_COUNT))
        with open(second / "data", "rb") as file, run_in_background(overwrite_file, [(first / "data",)]):
            deadline = time.monotonic() + 8
            while time.monotonic() < deadline:
                data = os.pread(file.fileno(), BYTE_COUNT, 0)
                assert_true(data[0] == data[-1], f"one pread returned bytes of writes {data[0]} and {data[-1]}")
    return "no read was torn"


if __name__ == "__main__":
    run_case(check_behaviour)
