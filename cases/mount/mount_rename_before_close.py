"""After write, rename and the loss of the host, the name must have the old contents or the new ones.

The descriptor is still open at the rename. docs/use/files.md permits the loss of unsynced writes, but here the rename also
destroys the durable old file. Control: the descriptor is synced before the rename.
Kind: a rename is committed before the writes that precede it.
"""

import os

from epochstore.files import FileSystem
from file_job_support import mount_container
from support import assert_true, run_case


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())
    for index, is_synced in enumerate((True, False, False, False)):
        file_system.pipe_file("latest", b"step 1")
        # The mount's process gets SIGKILL at the end of the block.
        with mount_container(pool, f"host-{index}") as directory:
            descriptor = os.open(directory / "latest.tmp", os.O_CREAT | os.O_WRONLY)
            os.write(descriptor, b"step 2")
            if is_synced:
                os.fsync(descriptor)
            os.replace(directory / "latest.tmp", directory / "latest")
        contents = file_system.cat_file("latest")
        label = "unexpected failure of the control" if is_synced else "rename before close"
        assert_true(contents in (b"step 1", b"step 2"), f"{label}: the file contains {contents!r}")
    return "the name has one complete version"


if __name__ == "__main__":
    run_case(check_behaviour)
