"""SIGKILL ends a mount's process, also while a file is read through a mapping (FS12).

A close makes the mount invalidate a page whose read waits for paused servers. Control: no pause. The case needs root.
Kind: a killed mount; its thread waits in the kernel for the page, and keeps open the connection that could fail the read.
"""

import mmap
import os
import signal
import time

from files_support import PROCESSES, mount_container, open_abort_files
from harness.namespaces import enter_mount_namespace
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_true, run_case, wait_until


def start_call(function, argument):
    PROCESSES.Process(target=function, args=(argument,), daemon=True).start()
    time.sleep(0.5)


def check_behaviour(pool):
    with mount_container(pool, "first") as mount:
        (mount / "data").write_bytes(b"x" * (32 * MIB))
        abort_files, descriptor = open_abort_files(mount.process.pid), os.open(mount / "data", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
        with pause_servers(pool, [] if IS_CONTROL else None):
            start_call(mapping.__getitem__, 0)
            start_call(os.close, descriptor)
            # The mount never receives the next request.
            mount.process.send_signal(signal.SIGSTOP)
            start_call(mapping.__getitem__, 16 * MIB)
            mount.process.kill()
            has_exited = wait_until(lambda: mount.process.poll() is not None, timeout_seconds=10)
        for abort_file in [] if has_exited else abort_files:
            os.write(abort_file, b"1")
    assert_true(has_exited, "the mount's process still existed 10 s after SIGKILL")
    return "the mount has exited"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
