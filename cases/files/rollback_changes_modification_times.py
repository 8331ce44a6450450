"""A rollback restores the modification times that the snapshot has (FS10).

Three files are written 1 s apart and never changed again. After a rollback their times must equal those of a mount of the
snapshot, so that `ls -t` and `make` find the same newest file. Control: no rollback.
Kind: plain use; a time is derived from the epoch of a value, which a rollback replaces.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case

NAMES = ["restart-c", "restart-a", "restart-b"]


def read_times(mount, origin):
    return {name: round((mount / name).stat().st_mtime - origin, 2) for name in [*NAMES, "directory"]}


def check_behaviour(pool):
    with mount_container(pool, "first") as mount:
        origin = time.time()
        (mount / "directory").mkdir()
        os.utime(mount / "directory", (origin - 1000, origin - 1000))
        (mount / "directory/entry").touch()
        for name in NAMES:
            (mount / name).write_bytes(b"values")
            time.sleep(1)
        pool.run_command("snapshot", "create", "run", "before")
        (mount / "unrelated").touch()
        if not IS_CONTROL:
            pool.run_command("snapshot", "rollback", "run", "before")
        time.sleep(2.5)
        with mount_container(pool, "snapshot", "--snapshot", "before") as snapshot:
            assert_equal(read_times(mount, origin), read_times(snapshot, origin), "times in seconds since the start")
    return "the times equal those of the snapshot"


if __name__ == "__main__":
    run_case(check_behaviour)
