"""A rollback must give a file the modification time that it had in the snapshot, also after an attached handle's write (FS22).

Control: the exporter syncs before the snapshot. Kind: a client crash, for which an idle exporter stands.
"""

from epochstore.files import FileSystem
from files_support import FILE_WRITE, CFileSystem
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("state", b"step 0")
    exporter, rank = CFileSystem(), CFileSystem()
    exported_file = exporter.open_file("state", FILE_WRITE)
    attached_file = rank.attach_file(exporter.export_file(exported_file))
    rank.write_file(attached_file, 0, b"step 1")
    rank.sync_file(attached_file)
    if IS_CONTROL:
        exporter.sync_file(exported_file)
    expected_time = tree.info("state")["mtime"]
    pool.run_command("snapshot", "create", "run", "first")
    rank.write_file(attached_file, 0, b"step 2")
    rank.sync_file(attached_file)
    pool.run_command("snapshot", "rollback", "run", "first", "--yes")
    difference = expected_time - FileSystem(pool.open_run()).info("state")["mtime"]
    assert_true(difference <= 0, f"the restored time is {difference:.6f} s before that of the snapshot")
    return "the restored time covers the write"


if __name__ == "__main__":
    run_case(check_behaviour)
