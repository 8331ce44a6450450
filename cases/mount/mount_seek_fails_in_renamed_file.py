"""`lseek` returns the current end of an open file that was renamed and then shortened by another host (FS14).

The mount may not trace its callers, as in a container or under Yama. c6b619c returns the size.
Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import os

from files_support import mount_container
from mount_support import mount_without_tracing
from support import assert_equal, run_case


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
