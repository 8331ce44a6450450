"""A text file must read every write that was synced before the read began (FS2). The control opens it as binary."""

import time

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("state", b"header\nold\n")
    with tree.open("state", "rb" if IS_CONTROL else "r") as file:
        file.readline()
        with tree.open("state", "r+b") as writer:
            writer.write(b"header\nnew\n")
        time.sleep(4)
        assert_equal(file.readline(), b"new\n" if IS_CONTROL else "new\n", "second line, 4 s after its overwrite")
    return "readline returned the new line"


if __name__ == "__main__":
    run_case(check_behaviour)
