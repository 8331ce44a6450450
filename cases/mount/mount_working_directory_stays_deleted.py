"""`getcwd` returns the new path of a directory that another host has moved, once this host has used that path (FS7).

The first use of the new path is a rename of a file inside it. c6b619c returns the new path.
Control: a `stat` precedes that rename. Kind: plain use.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "archive").mkdir()
        (first / "job").mkdir()
        (first / "job/output.tmp").touch()
        os.chdir(first / "job")
        os.rename(second / "job", second / "archive/job")
        if IS_CONTROL:
            os.stat(first / "archive/job")
        os.rename(first / "archive/job/output.tmp", first / "archive/job/output")
        assert_equal([(first / name).exists() for name in ("job", "archive/job")], [False, True], "unexpected names")
        try:
            result = os.getcwd().removeprefix(str(first.path))
        except OSError as error:
            result = error.strerror
        os.chdir(first.path.parent)
    assert_equal(result, "/archive/job", "getcwd")
    return "getcwd returns the new path"


if __name__ == "__main__":
    run_case(check_behaviour)
