"""An attached handle's overwrite must advance a modification time that was set after the export (FS22).

Control: the time is set before the export. Kind: a client crash, for which an idle exporter stands.
"""

import os

from epochstore.files import FileSystem
from files_support import FILE_WRITE, CFileSystem, mount_container
from support import IS_CONTROL, assert_true, run_case

EXPLICIT_TIME = 1_000_000_000


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("state", b"step 0")
    exporter, rank = CFileSystem(), CFileSystem()
    with mount_container(pool, "mount"):
        os.utime("mount/state", (EXPLICIT_TIME, EXPLICIT_TIME))
        attached_file = rank.attach_file(exporter.export_file(exporter.open_file("state", FILE_WRITE)))
        if not IS_CONTROL:
            os.utime("mount/state", (EXPLICIT_TIME, EXPLICIT_TIME))
    rank.write_file(attached_file, 0, b"step 1")
    rank.sync_file(attached_file)
    assert_true(tree.info("state")["mtime"] > EXPLICIT_TIME, "the overwrite has kept the explicit time")
    return "the modification time has advanced"


if __name__ == "__main__":
    run_case(check_behaviour)
