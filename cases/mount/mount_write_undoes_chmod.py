"""An unprivileged write that clears a set-ID bit must not undo another host's concurrent `chmod`.

In either order of the write and `chmod 600`, the file ends with the mode 0600. In the control the file has no set-ID bit.
The case needs root. Promises: FS9, FS12 (`--allow-other` enforces permission bits). Kind: plain use.
"""

import os
import random
import time

from files_support import PROCESSES, mount_container
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT = 200


def write_files(mount, barrier):
    os.setuid(65534)
    for index in range(ROUND_COUNT):
        barrier.wait()
        descriptor = os.open(f"program-{index}", os.O_WRONLY, dir_fd=mount)
        os.fstat(descriptor)
        barrier.wait()
        os.write(descriptor, b"changed")
        os.close(descriptor)
        barrier.wait()


def check_behaviour(pool):
    with mount_container(pool, "first", "--allow-other") as first, mount_container(pool, "second") as second:
        barrier, modes = PROCESSES.Barrier(2, timeout=60), []
        PROCESSES.Process(target=write_files, args=[os.open(first.path, os.O_RDONLY), barrier], daemon=True).start()
        for index in range(ROUND_COUNT):
            descriptor = os.open(second / f"program-{index}", os.O_WRONLY | os.O_CREAT)
            os.fchmod(descriptor, 0o777 if IS_CONTROL else 0o4777)
            barrier.wait()
            barrier.wait()
            time.sleep(random.uniform(0, 0.002))
            os.fchmod(descriptor, 0o600)
            barrier.wait()
            modes.append(os.fstat(descriptor).st_mode & 0o7777)
            os.close(descriptor)
    wrong_modes = [oct(mode) for mode in modes if mode != 0o600]
    assert_true(
        not wrong_modes,
        f"after `chmod 600`, {len(wrong_modes)} of {ROUND_COUNT} files have the modes {set(wrong_modes)}",
    )
    return "every chmod has lasted"


if __name__ == "__main__":
    run_case(check_behaviour)
