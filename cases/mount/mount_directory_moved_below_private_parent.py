"""Relative paths must keep working after another host has moved their directory below one that the mount may not search (FS7).

The mount runs without the capabilities that bypass permission bits, as that of an ordinary user does.
Control: the new parent is searchable. Kind: plain use; the mount's own lookup of the new path is refused.
"""

import os
import subprocess
from pathlib import Path

from mount_support import mount_container
from support import IS_CONTROL, LocalPool, assert_success, assert_true, run_case, wait_until

OTHER_USER_ID = 4000


def check_behaviour(pool: LocalPool) -> str:
    pool.open_run()
    mount_point = Path("unprivileged").absolute()
    mount_point.mkdir()
    with mount_container("run", "other") as other:
        (other / "job").mkdir()
        (other / "job/input").touch()
        (other / "archive").mkdir(0o755 if IS_CONTROL else 0o700)
        os.chown(other / "archive", OTHER_USER_ID, OTHER_USER_ID)
        prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
        process = subprocess.Popen([*prefix, "epochstore", "mount", "run", mount_point])
        try:
            assert_true(
                wait_until(lambda: os.path.ismount(mount_point), timeout_seconds=30), "the mount has not started"
            )
            directory = os.open(mount_point / "job", os.O_RDONLY)
            os.rename(other / "job", other / "archive/job")
            with assert_success("stat of a relative path"):
                os.stat("input", dir_fd=directory)
        finally:
            process.terminate()
            process.wait()
    return "the relative path works"


if __name__ == "__main__":
    run_case(check_behaviour)
