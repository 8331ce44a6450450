"""The mount's faults under "External causes" in docs/known-issues.md must also occur on another FUSE file system.

This runs their cases on two bindfs mounts of one local directory, without caches. If one passes there, the mount is its
cause. Kind: a comparison, without a pool. The case needs root and bindfs.
"""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import mount_kernel_answers_are_stale
import mount_position_after_append
from mount_unidentified_transfers_are_wrong import has_misplaced_write, has_torn_read

from harness.mounts import Mount
from support import MIB, CaseFailure, LocalPool, assert_true, capture_refusal, run_case, run_process, wait_until

EXPECTED_FAILURES = {
    mount_kernel_answers_are_stale: "got ['mapping', 'AIO', 'copy']",
    mount_position_after_append: "positions after an append",
}
ATTEMPT_COUNT_MAX = 200


@contextlib.contextmanager
def mount_bindfs(directory_name: str) -> Iterator[Mount]:
    directory = Path(directory_name).absolute()
    for path in (directory, Path("backing")):
        path.mkdir(exist_ok=True)
    options = "attr_timeout=0,entry_timeout=0,direct_io"
    process = subprocess.Popen(["bindfs", "-f", "-o", options, "backing", directory])
    try:
        assert_true(wait_until(directory.is_mount, timeout_seconds=30), "unexpected failure of bindfs")
        yield Mount(directory, process)
    finally:
        run_process("fusermount3", "-u", "-z", directory)
        process.kill()
        process.wait()


def has_wrong_count_after_kill() -> bool:
    path = Path("backing/killed")
    path.write_bytes(b"")
    with mount_bindfs("first") as mount, ThreadPoolExecutor(1) as executor:
        write = executor.submit(os.write, os.open(mount / path.name, os.O_WRONLY | os.O_APPEND), bytes(128 * MIB))
        # A size between two requests means that bindfs is storing one.
        while not write.done() and path.stat().st_size < 3 * MIB // 2:
            pass
        mount.process.kill()
        mount.process.wait()
        return write.result() != path.stat().st_size


def check_behaviour(pool: LocalPool) -> str:
    for module, expected in EXPECTED_FAILURES.items():
        with mock.patch.object(module, "mount_container", lambda _, name, *__: mount_bindfs(name)):
            failure = capture_refusal(lambda module=module: module.check_behaviour(pool), CaseFailure)
        assert_true(expected in str(failure), f"{module.__name__} on bindfs: expected {expected!r}, got {failure}")
    with mount_bindfs("first") as first, mount_bindfs("second") as second:
        assert_true(has_misplaced_write(first / "flags", second / "flags"), "bindfs applies RWF_NOAPPEND")
        is_torn = wait_until(lambda: has_torn_read(first / "torn", second / "torn"), timeout_seconds=60)
        assert_true(is_torn, "transfers of 4 MiB are atomic on bindfs")
    assert_true(any(has_wrong_count_after_kill() for _ in range(ATTEMPT_COUNT_MAX)), "bindfs returns exact counts")
    return "bindfs has each fault"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
