"""A directory can be renamed after another host has moved it (FS7).

The mount may not trace its callers, as in a container or under Yama. All calls are sequential.
Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import contextlib
import os
import subprocess
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, assert_equal, assert_true, run_case, run_process, wait_until


@contextlib.contextmanager
def mount_without_tracing(*arguments):
    directory = Path("first").absolute()
    directory.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    process = subprocess.Popen([*prefix, "epochstore", "mount", "run", directory, *arguments])
    try:
        assert_true(wait_until(directory.is_mount, timeout_seconds=30), "unexpected failure of the mount")
        yield directory
    finally:
        run_process("fusermount3", "-u", "-z", directory)
        process.kill()


def check_behaviour(pool):
    with mount_container(pool, "second") as second, mount_without_tracing() as first:
        for name in ("queued", "running", "done", "queued/job"):
            (first / name).mkdir()
        os.rename(second / "queued/job", second / "running/job")
        result = run_process("mv", first / "running/job", first / "done/job")
        assert_equal(result.stderr.rpartition(": ")[2].strip(), "", "error of mv")
        assert_equal(os.listdir(second / "done"), ["job"], "listing")
    return "the directory is renamed"


if __name__ == "__main__":
    run_case(check_behaviour)
