"""A rename must first commit the writes that the process has queued, also those of another file.

A job writes `data`, publishes a marker by renaming `done.tmp` to `done`, and is killed. The control flushes `data` first.
Promises: FS7, and docs/use/files.md ("It first commits the writes that the process has queued"). Kind: a client crash.
Only the writes of the renamed file are committed. The MPI-IO library commits those of all files.
"""

import os
import signal

from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_equal, run_case


def publish_data():
    tree = FileSystem("run")
    tree.pipe_file("done.tmp", b"data is complete")
    file = tree.open("data", "wb")
    file.write(b"results")
    if IS_CONTROL:
        file.flush()
    tree.replace("done.tmp", "done")
    os.kill(os.getpid(), signal.SIGKILL)


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    start_process(publish_data).join()
    assert_equal(tree.cat_file("done"), b"data is complete", "unexpected marker")
    assert_equal(tree.cat_file("data"), b"results", "data that was written before the rename")
    return "the rename has committed the data"


if __name__ == "__main__":
    run_case(check_behaviour)
