"""`renameat` with two plain names can rename a directory that another host has just moved (FS7).

Control: the same host moves it. Kind: plain use; the kernel holds its rename lock during all of the call's lookups.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, LocalPool, assert_equal, run_case

NAMES = ["a", "b", "c"]


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for name in ("running", "done"):
            (first / name).mkdir()
        source, target = (os.open(first / name, os.O_RDONLY) for name in ("running", "done"))
        other = first if IS_CONTROL else second
        for name in NAMES:
            (first / name).mkdir()
            os.rename(other / name, other / "running" / name)
            os.rename(name, name, src_dir_fd=source, dst_dir_fd=target)
        assert_equal(sorted(os.listdir(second / "done")), NAMES, "listing")
    return "each directory is renamed"


if __name__ == "__main__":
    run_case(check_behaviour)
