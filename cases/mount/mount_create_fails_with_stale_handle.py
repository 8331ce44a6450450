"""`open` with O_CREAT succeeds while another host creates and removes the same name (FS7: creation is atomic).

No descriptor of a removed file is used, so the documented cause of ESTALE does not apply. Control: the other host uses
another name.
Kind: plain use; the mount relies on the kernel's retry after ESTALE, which the kernel makes only once.
"""

import collections
import contextlib
import errno
import os
import time

from files_support import mount_container, run_in_background
from support import IS_CONTROL, assert_true, run_case


def create_and_remove(stop_event, path):
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
            os.unlink(path)


def check_behaviour(pool):
    counts = collections.Counter()
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        with run_in_background(create_and_remove, [(second / ("other" if IS_CONTROL else "marker"),)]):
            deadline = time.monotonic() + 30
            while time.monotonic() < deadline:
                try:
                    descriptor = os.open(first / "marker", os.O_WRONLY | os.O_CREAT)
                except OSError as error:
                    counts[errno.errorcode[error.errno]] += 1
                else:
                    counts["success"] += 1
                    with contextlib.suppress(OSError):
                        os.close(descriptor)
    detail = f"results of open: {dict(counts)}"
    assert_true(set(counts) == {"success"}, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
