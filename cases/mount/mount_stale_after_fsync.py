"""After fsync, a descriptor must read what another host has written and closed, as docs/use/files.md promises.

Control: a descriptor that is open with O_RDWR.
Kind: a cache is not invalidated.
"""

import os

from file_job_support import mount_container
from support import assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "writer") as writer, mount_container(pool, "reader") as reader:
        for mode, label in (("r+b", "unexpected failure of the control O_RDWR"), ("rb", "O_RDONLY read after fsync")):
            (writer / mode).write_bytes(b"step=1")
            with open(reader / mode, mode, buffering=0) as file:
                file.read()
                with open(writer / mode, "r+b") as output:
                    output.write(b"step=2")
                os.fsync(file.fileno())
                assert_equal(os.pread(file.fileno(), 6, 0), b"step=2", label)
    return "fsync makes the other host's write visible"


if __name__ == "__main__":
    run_case(check_behaviour)
