"""A read that starts after another host's acknowledged write returns that write (B3).

A C handle and a mount's descriptor each read a file sequentially, while another host overwrites the next block.
Control: each reader syncs before its read.
Kind: plain use; read-ahead is valid for 1 s.
"""

import os

from files_support import CFileSystem, mount_container
from support import IS_CONTROL, assert_equal, run_case

BLOCK_BYTES, BLOCK_COUNT = 65536, 32


def check_behaviour(pool):
    stale_counts = {"C": 0, "mount": 0}
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (second / "data").write_bytes(b"a" * BLOCK_BYTES * BLOCK_COUNT)
        writer, descriptor = os.open(second / "data", os.O_WRONLY), os.open(first / "data", os.O_RDONLY)
        library = CFileSystem()
        file, block = library.open_file("data"), b"b" * BLOCK_BYTES
        for offset in range(0, BLOCK_BYTES * BLOCK_COUNT, BLOCK_BYTES):
            os.pwrite(writer, block, offset)
            if IS_CONTROL:
                library.sync_file(file)
                os.fsync(descriptor)
            stale_counts["C"] += library.read_file(file, offset, BLOCK_BYTES) != block
            stale_counts["mount"] += os.pread(descriptor, BLOCK_BYTES, offset) != block
    assert_equal(stale_counts, {"C": 0, "mount": 0}, f"stale reads of {BLOCK_COUNT}")
    return "no read is stale"


if __name__ == "__main__":
    run_case(check_behaviour)
