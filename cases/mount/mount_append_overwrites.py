"""An O_APPEND write must not overwrite a line that another host appended and closed 3 s and one fsync earlier.

The appends are not concurrent, so this needs no atomicity between hosts. Control: both writers use one mount.
Kind: a cached size has no expiry.
"""

import os
import time

from file_job_support import mount_container
from support import assert_equal, run_case


def check_appends(first_path, second_path, label):
    with open(first_path, "ab", buffering=0) as file:
        with open(second_path, "ab") as other_file:
            other_file.write(b"line 1\n")
        time.sleep(3)
        os.fsync(file.fileno())
        file.write(b"line 2\n")
    assert_equal(first_path.read_bytes(), b"line 1\nline 2\n", label)


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        check_appends(first / "control", first / "control", "unexpected failure of the control")
        check_appends(first / "log", second / "log", "appends from two hosts")
    return "both lines are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
