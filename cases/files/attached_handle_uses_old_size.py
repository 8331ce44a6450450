"""A handle that attaches 3 s after a synced write reads that write (FS2).

Control: the file is exported after the write.
Kind: plain use; the exported size counts as fresh at the attachment.
"""

import time

from files_support import FILE_CREATE, FILE_WRITE, CFileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    owner, rank = CFileSystem(), CFileSystem()
    file = owner.open_file("data", FILE_WRITE | FILE_CREATE)
    owner.set_file_size(file, 1000)
    exported = owner.export_file(file)
    owner.write_file(file, 5000, b"x" * 10)
    owner.sync_file(file)
    if IS_CONTROL:
        exported = owner.export_file(file)
    time.sleep(3)
    data = rank.read_file(rank.attach_file(exported), 0, 4000)
    assert_equal(len(data), 4000, "count of bytes read from the start of a file of 5010 bytes")
    return "the read has the current size"


if __name__ == "__main__":
    run_case(check_behaviour)
