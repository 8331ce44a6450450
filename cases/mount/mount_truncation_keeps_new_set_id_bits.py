"""A user's `ftruncate` must clear set-ID bits that another host has set since the open (FS9), as a write does.

Control: the bits are set through the user's own mount. Kind: plain use. The case needs root.
"""

import os

from file_job_support import mount_container
from support import IS_CONTROL, assert_equal, run_case, run_process


def check_behaviour(pool):
    with mount_container(pool, "first", "--allow-other") as first, mount_container(pool, "second") as second:
        path = first / "file"
        path.write_text("data")
        with path.open("r+b") as file:
            ((first if IS_CONTROL else second) / "file").chmod(0o6777)
            run_process("perl", "-e", "truncate(STDIN, 2) or die", stdin=file, check=True, user=1234, group=1234)
        status = os.stat(second / "file")
    assert_equal((oct(status.st_mode & 0o7777), status.st_size), ("0o777", 2), "mode and size")
    return "the truncation clears the bits"


if __name__ == "__main__":
    run_case(check_behaviour)
