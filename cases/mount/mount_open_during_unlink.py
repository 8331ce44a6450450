"""A descriptor that `open` has returned stays usable when the same mount unlinks the file (FS19).

One process creates and removes a file, and three others on the same mount open and read it. An `open` may fail with
ENOENT, but a read after a successful `open` must return the contents. Control: the readers do not run during `unlink`.
Kind: plain use; a race between two requests of one mount.
"""

import contextlib
import errno
import os
import time

from files_support import PROCESSES, mount_container, run_in_background
from support import IS_CONTROL, assert_equal, assert_true, run_case

CONTENTS = b"x" * 1000


def read_repeatedly(stop_event, path, lock, open_count, failure_count):
    while not stop_event.is_set():
        try:
            with lock if IS_CONTROL else contextlib.nullcontext():
                descriptor = os.open(path, os.O_RDONLY)
        except OSError:
            continue
        with open_count.get_lock():
            open_count.value += 1
        time.sleep(0.02)
        try:
            assert os.read(descriptor, 2000) == CONTENTS
        except OSError as error:
            assert error.errno == errno.ESTALE
            with failure_count.get_lock():
                failure_count.value += 1
        os.close(descriptor)
        time.sleep(0.05)


def check_behaviour(pool):
    lock, open_count, failure_count = PROCESSES.Lock(), PROCESSES.Value("i"), PROCESSES.Value("i")
    with mount_container(pool, "first") as mount:
        with run_in_background(read_repeatedly, [(mount / "data", lock, open_count, failure_count)] * 3) as readers:
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline:
                (mount / "new").write_bytes(CONTENTS)
                os.rename(mount / "new", mount / "data")
                time.sleep(0.005)
                with lock:
                    os.unlink(mount / "data")
    assert_equal(
        [reader.exitcode for reader in readers],
        [0] * 3,
        "exit codes of the readers (1: wrong contents or another errno)",
    )
    detail = f"{failure_count.value} of {open_count.value} reads after a successful open failed with ESTALE"
    assert_true(failure_count.value == 0 and open_count.value > 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
