"""Entries of a set-group-ID directory must inherit its group, and subdirectories must inherit the bit.

Control: a local directory. The group is checked only as root.
Kind: a POSIX rule that FUSE leaves to the file system is missing.
"""

import os
import stat
from pathlib import Path

from file_job_support import mount_container
from support import assert_equal, run_case


def check_inheritance(directory, label):
    group_id = 4242 if os.geteuid() == 0 else os.getegid()
    directory.mkdir()
    os.chown(directory, -1, group_id)
    directory.chmod(0o2770)
    (directory / "file").touch()
    (directory / "subdirectory").mkdir()
    actual = (directory / "file").stat().st_gid, bool((directory / "subdirectory").stat().st_mode & stat.S_ISGID)
    assert_equal(actual, (group_id, True), f"{label}: (group of the file, S_ISGID of the subdirectory)")


def check_behaviour(pool):
    check_inheritance(Path("project"), "unexpected failure of the control")
    with mount_container(pool, "host") as directory:
        check_inheritance(directory / "project", "mount")
    return "the group and the bit are inherited"


if __name__ == "__main__":
    run_case(check_behaviour)
