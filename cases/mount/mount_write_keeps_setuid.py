"""A write by an unprivileged user must clear a file's set-user-ID and set-group-ID bits. The case needs root.

Control: a local file.
Kind: a flag of the FUSE write request is ignored.
"""

import os
import stat
from pathlib import Path

from file_job_support import mount_container
from support import assert_equal, run_case


def check_mode(path, label):
    path.touch()
    path.chmod(0o6777)
    with open(path, "r+b", buffering=0) as file:
        os.seteuid(65534)
        try:
            file.write(b"x")
        finally:
            os.seteuid(0)
    assert_equal(oct(stat.S_IMODE(path.stat().st_mode)), "0o777", f"{label}: mode after the write")


def check_behaviour(pool):
    check_mode(Path("program"), "unexpected failure of the control")
    with mount_container(pool, "host", "--allow-other") as directory:
        check_mode(directory / "program", "mount")
    return "the write clears both bits"


if __name__ == "__main__":
    run_case(check_behaviour)
