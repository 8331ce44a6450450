"""A stored write must have advanced the modification time, also if its mount is killed before the close (FS7).

The last write of each file follows an open, a sync, an explicit time, a truncation, or a write 2 s earlier.
Kind: ordinary fault.
"""

import os
import time

from files_support import mount_container
from support import LocalPool, assert_equal, run_case

TIME_UPDATE_INTERVAL_SECONDS = 2
PREVIOUS_CALLS = {
    "open": None,
    "fsync": os.fsync,
    "utime": lambda descriptor: os.utime(descriptor, (1, 1)),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 3),
    "write": lambda _: time.sleep(TIME_UPDATE_INTERVAL_SECONDS),
}


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "observer") as observer, mount_container(pool, "mount") as mount:
        old_times = {}
        for name, previous_call in PREVIOUS_CALLS.items():
            (observer / name).write_bytes(b"old")
            descriptor = os.open(mount / name, os.O_WRONLY)
            if previous_call:
                os.write(descriptor, b"old")
                previous_call(descriptor)
            old_times[name] = (observer / name).stat().st_mtime_ns
            os.pwrite(descriptor, b"new", 0)
        mount.process.kill()
        mount.process.wait(60)
        assert_equal({(observer / name).read_bytes() for name in old_times}, {b"new"}, "contents")
        stale_names = [name for name, old_time in old_times.items() if (observer / name).stat().st_mtime_ns <= old_time]
    assert_equal(stale_names, [], "files with new contents and the old modification time")
    return "each write has advanced the modification time"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, needs_mount_namespace=True)
