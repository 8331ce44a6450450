"""`copy_file_range` copies all bytes that another host has written and closed before the call.

Control: the source grows through the same mount.
Kind: plain use; the kernel limits the call to its own size.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT = 10


def check_behaviour(pool):
    short_count = 0
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for index in range(ROUND_COUNT):
            (first / "source").write_bytes(b"a" * 1000)
            with open(first / "source", "rb") as source, open(first / f"copy{index}", "wb") as target:
                with open((first if IS_CONTROL else second) / "source", "ab") as file:
                    file.write(b"b" * 1000)
                try:
                    while os.copy_file_range(source.fileno(), target.fileno(), 1 << 20):
                        pass
                except OSError:
                    continue
            short_count += (first / f"copy{index}").stat().st_size != 2000
    detail = f"{short_count} of {ROUND_COUNT} copies are short without an error"
    assert_true(short_count == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
