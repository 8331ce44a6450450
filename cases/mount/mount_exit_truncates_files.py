"""A mount that refuses writes at its exit must also refuse truncations and every other change (FS12).

A program that rewrites files and continues after errors would otherwise empty them.
Kind: ordinary fault. Paused servers prolong the exit, which waits to store the modification time of a written file.
"""

import errno
import os
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from files_support import mount_container
from harness.process_faults import pause_servers
from support import LocalPool, assert_equal, assert_true, run_case, wait_until

CHANGES = {
    "write": lambda descriptor: os.pwrite(descriptor, b"new", 0),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 0),
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0),
    "utime": lambda descriptor: os.utime(descriptor, (1, 1)),
}


def check_behaviour(pool: LocalPool) -> str:
    with ThreadPoolExecutor(len(CHANGES)) as executor, mount_container(pool, "mount", "--timeout", "3600") as mount:
        descriptors = {name: os.open(mount / name, os.O_WRONLY | os.O_CREAT) for name in CHANGES}
        for descriptor in descriptors.values():
            os.write(descriptor, b"old")
        with pause_servers(pool):
            mount.process.terminate()
            is_detached = wait_until(lambda: f" {mount.path} " not in Path("/proc/self/mountinfo").read_text(), 30)
            assert_true(is_detached, "unexpected presence of the mount 30 s after SIGTERM")
            calls = {name: executor.submit(change, descriptors[name]) for name, change in CHANGES.items()}
            finished_calls, _ = wait(calls.values(), timeout=20)
            assert_true(mount.process.poll() is None, "unexpected exit of the mount before the calls returned")
        assert_equal(mount.process.wait(120), 0, "the mount's exit status")
    errors = {name: call in finished_calls and getattr(call.exception(), "errno", 0) for name, call in calls.items()}
    assert_equal(errors, dict.fromkeys(CHANGES, errno.ENOTCONN), "errors of the calls during the exit")
    with mount_container(pool, "observer") as observer:
        assert_equal({(observer / name).read_bytes() for name in CHANGES}, {b"old"}, "contents")
    return "each change is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, needs_mount_namespace=True)
