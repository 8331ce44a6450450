"""One exclusive create makes one file, also if another host removes that file at once (FS7, FM10).

A producer on a mount creates each flag file once. A consumer polls with `epochstore_remove_file` until it has removed that
flag. No flag may remain. Control: the consumer starts after the create has returned.
Kind: plain use; the mount reports ESTALE for a committed create, so the kernel repeats it.
"""

import contextlib
import os
import time

from files_support import PROCESSES, CFileSystem, LibraryError, mount_container
from support import IS_CONTROL, assert_true, run_case


def remove_flags(barrier):
    library, index = CFileSystem(), 0
    while True:
        barrier.wait()
        while True:
            with contextlib.suppress(LibraryError):
                library.call_function("remove_file", library.handle, b"flag%d" % index)
                break
        barrier.wait()
        index += 1


def check_behaviour(pool):
    barrier, flag_count = PROCESSES.Barrier(2, timeout=60), 0
    with mount_container(pool, "first") as mount:
        consumer = PROCESSES.Process(target=remove_flags, args=(barrier,))
        consumer.start()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            if not IS_CONTROL:
                barrier.wait()
            descriptor = os.open(mount / f"flag{flag_count}", os.O_RDONLY | os.O_CREAT | os.O_EXCL)
            os.close(descriptor)
            if IS_CONTROL:
                barrier.wait()
            barrier.wait()
            flag_count += 1
        consumer.kill()
        remaining_count = len(os.listdir(mount.path))
    detail = f"{remaining_count} of {flag_count} flags exist after one successful create and one successful removal"
    assert_true(remaining_count == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
