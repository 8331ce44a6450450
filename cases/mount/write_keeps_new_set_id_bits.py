"""An unprivileged write clears the set-user-ID bit that another host set after the writer's `open` (FS9).

Control: the bit is set through the writer's mount. The case needs root.
Kind: plain use; the mount decides from cached attributes.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case

ROUND_COUNT = 10


def check_behaviour(pool):
    kept_count = 0
    with mount_container(pool, "first", "--allow-other") as first, mount_container(pool, "second") as second:
        for index in range(ROUND_COUNT):
            descriptor = os.open(first / f"program{index}", os.O_WRONLY | os.O_CREAT)
            os.chmod((first if IS_CONTROL else second) / f"program{index}", 0o4777)
            os.seteuid(65534)
            os.write(descriptor, b"changed")
            os.close(descriptor)
            os.seteuid(0)
            kept_count += bool((second / f"program{index}").stat().st_mode & 0o4000)
    detail = f"{kept_count} of {ROUND_COUNT} files kept the set-user-ID bit after another user's write"
    assert_true(kept_count == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
