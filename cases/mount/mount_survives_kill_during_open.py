"""SIGKILL ends a mount's process, also while programs open many files (FS12).

Each open makes the mount look up a new backing file. Control: no opens. The case needs root.
Kind: a killed mount; its thread waits for that lookup, and keeps open the connection that could fail it.
"""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from files_support import mount_container, open_abort_files
from harness.mounts import Mount
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, LocalPool, assert_true, run_case, wait_until

ROUND_COUNT, FILE_COUNT, THREAD_COUNT = 10, 128, 32


def kill_during_opens(mount: Mount) -> bool:
    """Return whether the mount's process exits."""
    abort_files, open_event = open_abort_files(mount.process.pid), threading.Event()

    def open_file(path: Path) -> None:
        with contextlib.suppress(OSError):
            os.open(path, os.O_RDONLY)
        open_event.set()

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        if not IS_CONTROL:
            executor.map(open_file, list(mount.path.iterdir()))
            open_event.wait()
        mount.process.kill()
        has_exited = wait_until(lambda: mount.process.poll() is not None, timeout_seconds=40)
        for descriptor in [] if has_exited else abort_files:
            os.write(descriptor, b"1")
    return has_exited


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "creator") as mount, ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(os.mknod, [mount / f"file{index}" for index in range(FILE_COUNT)]))
    for index in range(ROUND_COUNT):
        with mount_container(pool, f"mount{index}") as mount:
            assert_true(kill_during_opens(mount), f"round {index}: the process still existed 40 s after SIGKILL")
    return f"the mount exited in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
