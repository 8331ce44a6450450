"""With `--write-back`, a long write must store its bytes at their offsets if the mount stops queueing during the call.

The quota leaves room to queue only the first part of the write. Its page-aligned buffer has zeros, and then values. The control has no quota.
Promise: B2 (a read returns exactly the writes). Kind: a quota that is not reached.
"""

import mmap
import os

from epochstore.files import FileSystem
from mount_support import mount_container
from support import IS_CONTROL, MIB, assert_equal, assert_true, make_values, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "run", *(() if IS_CONTROL else ("--quota", "280MiB")))
    buffer = mmap.mmap(-1, 24 * MIB)
    buffer[16 * MIB :] = make_values(1, 8 * MIB).tobytes()
    with mount_container("run", "first", "--write-back") as directory:
        descriptor = os.open(directory / "field", os.O_WRONLY | os.O_CREAT)
        assert_equal(os.write(descriptor, buffer), len(buffer), "the count of the write")
        os.fsync(descriptor)
        os.close(descriptor)
    stored = FileSystem("run").cat_file("field")
    assert_true(
        stored == buffer[:],
        f"the values were written at offset={16 * MIB}, but are stored at offset={stored.find(buffer[16 * MIB :])}",
    )
    return "the file has exactly the written bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
