"""Like killed_mount_hides_write_after_other_sync, but the second host appends.

The file `appended` must get a later time after the kill. The file `closed`, whose two writers both close it, must keep its time.
Control: the second host does not append. Promise: FS22. Kind: a client crash.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_equal, assert_true, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("closed", "appended"):
            (first / name).write_bytes(b"step 0")
        descriptors = [os.open(host / "closed", os.O_WRONLY) for host in (first, second)]
        for descriptor in descriptors:
            os.pwrite(descriptor, b"step 1", 0)
        for descriptor in descriptors:
            os.fsync(descriptor)
            os.close(descriptor)
        closed_time = (second / "closed").stat().st_mtime_ns

        descriptor = os.open(first / "appended", os.O_WRONLY)
        append_descriptor = os.open(second / "appended", os.O_WRONLY | os.O_APPEND)
        os.pwrite(descriptor, b"step 1", 0)
        os.write(append_descriptor, b"" if IS_CONTROL else b"!")
        copied_time = os.fstat(append_descriptor).st_mtime_ns
        os.pwrite(descriptor, b"step 2", 0)
        first.kill_and_detach()
        time.sleep(4)
        assert_true((second / "appended").stat().st_mtime_ns > copied_time, "the last write has kept the copy's time")
        assert_equal((second / "closed").stat().st_mtime_ns, closed_time, "time of the closed file")
    return "only the time of the unsynced file has advanced"


if __name__ == "__main__":
    run_case(check_behaviour)
