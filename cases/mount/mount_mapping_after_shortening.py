"""On a mount without CAP_SYS_ADMIN, a read-only mapping works if the file's size does not change while it is open (FS15).

A closed file is shortened by `truncate` on the same host, or rewritten with fewer bytes by another host. Afterwards a new
process opens and maps it. Control: the file becomes longer instead.
Kind: plain use by an unprivileged user; state of an earlier size change outlives the file's use.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case, run_python

READ_MAPPING = "import numpy, sys; print(int(numpy.memmap(sys.argv[1], 'u1', 'r').sum()))"
NEW_SIZE = 200_000 if IS_CONTROL else 50_000


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("truncated", "rewritten"):
            (first / name).write_bytes(b"\1" * 100_000)
        os.truncate(first / "truncated", NEW_SIZE)
        (second / "rewritten").write_bytes(b"\1" * NEW_SIZE)
        time.sleep(4)
        results = {name: run_python("-c", READ_MAPPING, first / name) for name in ("truncated", "rewritten")}
    observed = {name: (result.returncode, result.stdout.strip()) for name, result in results.items()}
    expected = {"truncated": (0, str(min(NEW_SIZE, 100_000))), "rewritten": (0, str(NEW_SIZE))}
    assert_equal(observed, expected, "(exit status, sum of the mapped bytes)")
    return "both mappings are readable"


if __name__ == "__main__":
    # Root of a user namespace may mount, but may not use FUSE passthrough.
    run_case(check_behaviour, needs_mount_namespace=True)
