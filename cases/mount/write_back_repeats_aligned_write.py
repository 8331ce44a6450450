"""With `--write-back`, a write from a page-aligned buffer must store its bytes once, at its offset.

The buffer has 1.5 MiB, and its last 0.5 MiB equal its first, as in a field with zeros at both ends. The kernel sends it as two
requests, and the second must not count as the start of a call. The control changes the buffer's last byte.
Promise: B2 (a read returns exactly the writes). Kind: plain use.
"""

import mmap
import os

from epochstore.files import FileSystem
from mount_support import mount_container
from support import IS_CONTROL, MIB, assert_equal, assert_true, make_values, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    buffer = mmap.mmap(-1, 3 * MIB // 2)
    buffer[MIB // 2 : MIB] = make_values(1, MIB // 2).tobytes()
    buffer[-1] = int(IS_CONTROL)
    original = make_values(2, 4 * MIB).tobytes()
    tree = FileSystem("run")
    tree.pipe("existing", original)
    with mount_container("run", "first", "--write-back") as directory:
        for name in ("existing", "new"):
            descriptor = os.open(directory / name, os.O_WRONLY | os.O_CREAT)
            assert_equal(os.write(descriptor, buffer), len(buffer), "the count of the write")
            os.fsync(descriptor)
            os.close(descriptor)
    assert_true(
        tree.cat_file("existing") == buffer[:] + original[len(buffer) :],
        f"the write has changed bytes beyond its end, and the new file has size={tree.size('new')}, not {len(buffer)}",
    )
    assert_true(tree.cat_file("new") == buffer[:], f"the new file has wrong bytes, and size={tree.size('new')}")
    return "both files have exactly the written bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
