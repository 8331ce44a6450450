"""Each overwrite of an attached handle must advance the file's time, and nothing else may change it (FS22).

The exporter has closed. A snapshot and a restored backup must have the time of their contents. Kind: plain use.
"""

import time

import epochstore
from epochstore.files import FileSystem
from files_support import FILE_CREATE, FILE_WRITE, CFileSystem
from support import assert_equal, assert_true, run_case

CHUNK_BYTES = 1 << 20


def check_behaviour(pool):
    run, times = pool.open_run(), []
    tree, exporter, rank = FileSystem(run), CFileSystem(), CFileSystem()
    exported_file = exporter.open_file("state", FILE_WRITE | FILE_CREATE, CHUNK_BYTES)
    attached_file = rank.attach_file(exporter.export_file(exported_file))
    exporter.close_file(exported_file)

    def write_chunk(chunk):
        # This exceeds the difference between the groups' clocks.
        time.sleep(0.5)
        rank.write_file(attached_file, chunk * CHUNK_BYTES, b"data")
        rank.sync_file(attached_file)
        times.append(tree.info("state")["mtime"])

    for chunk in (7, 0, 3):
        write_chunk(chunk)
    pool.run_command("snapshot", "create", "run", "third")
    with tree.open("state", "ab") as file:
        file.write(b"end")
    times.append(tree.info("state")["mtime"])
    write_chunk(3)
    assert_true(times == sorted(set(times)), f"the times do not ascend: {times}")
    assert_equal(FileSystem(run, "third").info("state")["mtime"], times[2], "the snapshot's time")
    pool.run_command("backup", "create", "run", "backups")
    time.sleep(4)
    pool.run_command("backup", "restore", "backups", "restored")
    restored_tree = FileSystem(epochstore.connect().container("restored"))
    assert_equal(restored_tree.info("state")["mtime"], times[-1], "the restored time")
    assert_equal(tree.info("state")["mtime"], times[-1], "the time of the idle file")
    return "only the writes have changed the time"


if __name__ == "__main__":
    run_case(check_behaviour)
