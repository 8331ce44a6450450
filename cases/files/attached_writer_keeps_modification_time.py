"""An attached handle's overwrite must advance the file's modification time, also if its exporter never syncs again (FS22).

Control: the exporter syncs after the overwrite. Kind: a client crash, for which an idle exporter stands.
"""

import time

from epochstore.files import FileSystem
from files_support import FILE_WRITE, CFileSystem
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("state", b"step 0")
    exporter, rank = CFileSystem(), CFileSystem()
    exported_file = exporter.open_file("state", FILE_WRITE)
    attached_file = rank.attach_file(exporter.export_file(exported_file))
    time.sleep(4)
    copied_time = tree.modified("state")
    rank.write_file(attached_file, 0, b"step 1")
    rank.sync_file(attached_file)
    if IS_CONTROL:
        exporter.sync_file(exported_file)
    time.sleep(4)
    assert_true(tree.modified("state") > copied_time, "the overwrite has kept the copy's time")
    return "the modification time has advanced"


if __name__ == "__main__":
    run_case(check_behaviour)
