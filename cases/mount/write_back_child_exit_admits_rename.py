"""With `--write-back`, a process that has an open file with an unreported lost write must not announce it by a rename.

The process runs a command in between, as with `system`. The child inherits the descriptor, and the kernel discards the result of
its close. The control runs no command.
Promise: FS25, and docs/use/files.md (such renames fail until a call has reported the loss). Kind: a temporary outage.
"""

import contextlib
import os
import time

from harness.process_faults import pause_servers
from mount_support import mount_container
from support import IS_CONTROL, assert_true, capture_refusal, run_case, wait_until

OUTAGE_SECONDS = 15


def check_behaviour(pool):
    pool.open_run()
    with mount_container("run", "first", "--write-back", "--timeout", "3") as directory:
        (directory / "marker.tmp").write_bytes(b"complete")
        descriptor = os.open(directory / "data", os.O_WRONLY | os.O_CREAT)
        with pause_servers(pool):
            os.write(descriptor, b"x" * 100_000)
            time.sleep(OUTAGE_SECONDS)
        # This process must start no other child, so it cannot run `epochstore wait`.
        is_serving = wait_until(lambda: capture_refusal((directory / "marker.tmp").read_bytes, OSError) is None, 60)
        assert_true(is_serving, "the mount does not serve after the outage")
        if not IS_CONTROL:
            os.system("true")
        refusal = capture_refusal(lambda: (directory / "marker.tmp").rename(directory / "marker"), OSError)
        has_lost_write = capture_refusal(lambda: os.fsync(descriptor), OSError) is not None
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert_true(has_lost_write, "the outage has lost no write")
    assert_true(refusal, "the rename has announced a file whose lost write no call has returned")
    return "the rename is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
