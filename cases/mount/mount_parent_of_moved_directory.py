"""After another host has moved a directory, `..` in it is the new parent, or the call fails (FS7).

A process has `running/job` open, as it would have its working directory. Another host moves it to `done/job`. After 4 s
the process opens `../name`. Control: the same host moves it.
Kind: plain use; the kernel resolves `..` from its own cache, and nothing updates that.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("running", "done"):
            (first / name).mkdir()
            (first / name / "name").write_text(name)
        (first / "running/job").mkdir()
        directory = os.open(first / "running/job", os.O_RDONLY)
        other = first if IS_CONTROL else second
        os.rename(other / "running/job", other / "done/job")
        time.sleep(4)
        try:
            contents = os.read(os.open("../name", os.O_RDONLY, dir_fd=directory), 100)
        except OSError as error:
            return f"the call is refused: {error}"
    assert_equal(contents, b"done", "contents of ../name")
    return "`..` is the new parent"


if __name__ == "__main__":
    run_case(check_behaviour)
