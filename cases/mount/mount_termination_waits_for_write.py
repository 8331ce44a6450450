"""SIGTERM must end a mount whose first write is blocked by an outage, and release the writer (FS12).

No write has been acknowledged, so no modification time is pending. Control: the write is an append.
Kind: ordinary fault; the exit waits for the commit.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, LocalPool, assert_true, run_case, wait_until


def check_behaviour(pool: LocalPool) -> str:
    with ThreadPoolExecutor(1) as executor, mount_container(pool, "mount", "--timeout", "3600") as mount:
        (mount / "file").write_bytes(b"00")
        descriptor = os.open(mount / "file", os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
        with pause_servers(pool):
            write = executor.submit(os.write, descriptor, b"1")
            # The start of the commit is not observable. If the signal precedes it, the case passes.
            time.sleep(1)
            mount.process.terminate()
            has_exited = wait_until(lambda: mount.process.poll() is not None, 40)
    assert_true(has_exited, "the mount's process still existed 40 s after SIGTERM")
    assert_true(isinstance(write.exception(), OSError), "the write has succeeded without a commit")
    return "the mount has exited, and the write has failed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, needs_mount_namespace=True)
