"""`lseek` returns the current end of an open file that was renamed and then shortened by another host (FS14).

The mount may not trace its callers, as in a container or under Yama. c6b619c returns the size.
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
        descriptor = os.open(first / "log.tmp", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, bytes(100))
        os.rename(first / "log.tmp", first / "log")
        os.truncate(second / "log", 10)
        results = []
        for _ in range(2):
            try:
                results.append(os.lseek(descriptor, 0, os.SEEK_END))
            except OSError as error:
                results.append(error.strerror)
            os.fsync(descriptor)
        os.close(descriptor)
    assert_equal(results, [10, 10], "lseek(SEEK_END) before and after fsync")
    return "lseek returns the size"


if __name__ == "__main__":
    run_case(check_behaviour)
