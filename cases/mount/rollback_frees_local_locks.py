"""A rollback must not admit a second writable mount with `--local-locks` while a process of the first holds a lock.

The snapshot precedes the first mount, so the rollback removes that mount's lease until its next renewal. The control omits the rollback.
Promise: FS18, and docs/use/files.md (a container admits one writable mount with this option). Kind: plain use.
"""

import fcntl
import subprocess
from pathlib import Path

from epochstore.files import FileSystem
from mount_support import mount_container
from support import IS_CONTROL, assert_true, run_case, wait_until

# A renewal can fall between the rollback and the second mount's start.
ROUND_COUNT = 3


def check_behaviour(pool):
    run = pool.open_run()
    FileSystem(run).pipe("file", b"")
    run.create_snapshot("before")
    with mount_container("run", "first", "--local-locks") as first, open(first / "file", "r+b", 0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        second = Path("second")
        second.mkdir()
        for _ in range(ROUND_COUNT):
            if not IS_CONTROL:
                run.roll_back("before")
            process = subprocess.Popen(["epochstore", "mount", "run", second, "--local-locks"])
            try:
                wait_until(lambda process=process: process.poll() is not None or second.is_mount(), 30)
                if second.is_mount():
                    with open(second / "file", "r+b", 0) as other_file:
                        fcntl.flock(other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                        other_file.write(b"second")
                        file.write(b"first")
                assert_true(not second.is_mount(), "two mounts have written under the exclusive lock of one file")
            finally:
                process.terminate()
                process.wait()
    return "the second mount is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
