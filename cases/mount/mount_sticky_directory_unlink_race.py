"""In a sticky directory, a user must never remove another user's file, also if that replaces the name during the `unlink`.

One user creates and removes the name `lock` on one host. Root publishes its own files under that name on another host, and
expects each to stay until it removes it. In the control the two use one mount. The case needs root.
Promises: FS12 (`--allow-other` enforces permission bits), FS7. Kind: plain use.
"""

import contextlib
import os
import time

from files_support import mount_container, run_in_background
from support import IS_CONTROL, assert_true, run_case

DURATION_SECONDS = 20


def cycle_own_file(stop_event, directory):
    os.setuid(65534)
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            os.mknod("lock", dir_fd=directory)
        with contextlib.suppress(OSError):
            os.unlink("lock", dir_fd=directory)


def check_behaviour(pool):
    with mount_container(pool, "first", "--allow-other") as first, mount_container(pool, "second") as second:
        directory, round_count = (first if IS_CONTROL else second) / "shared", 0
        directory.mkdir()
        directory.chmod(0o1777)
        with run_in_background(cycle_own_file, [[os.open(first / "shared", os.O_RDONLY)]]):
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                round_count += 1
                (directory / "new").write_bytes(b"data of root")
                (directory / "new").rename(directory / "lock")
                time.sleep(0.02)
                try:
                    is_kept = (directory / "lock").read_bytes() == b"data of root"
                except OSError:
                    is_kept = False
                assert_true(
                    is_kept,
                    f"round {round_count}: another user's unlink has removed root's file from a sticky directory",
                )
                (directory / "lock").unlink()
    return f"all {round_count} files of root have stayed"


if __name__ == "__main__":
    run_case(check_behaviour)
