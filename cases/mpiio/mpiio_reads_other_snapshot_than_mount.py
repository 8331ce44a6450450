"""MPI-IO must read the bytes that a snapshot mount shows, or fail, also after the snapshot's name has been reused.

The name `published` is moved from version 1 to version 2, and each version is mounted. The history window keeps version 1.
One job reads the old mount. Another reads the old mount before the name moves, and the new mount afterwards.
The control gives version 2 another name. Promises: IO1, B2, FS10, and docs/use/mpi-io.md ("the file that the mount shows, also of a
snapshot"). Kind: plain use. The library identifies a mount's tree by names alone.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from epochstore.files import FileSystem
from file_job_support import mount_container, run_mpi_python
from support import IS_CONTROL, assert_equal, assert_true, run_case, wait_until

PROGRAM = """
import sys, time
from pathlib import Path
from mpi4py import MPI

for directory in sys.argv[1:]:
    path = Path(directory, "input")
    while not path.exists():
        time.sleep(0.1)
    try:
        file = MPI.File.Open(MPI.COMM_WORLD, str(path), MPI.MODE_RDONLY)
        file.Read_at(0, data := bytearray(9))
        file.Close()
        if data != (expected := path.read_bytes()):
            print(f"{path} has {expected}, but MPI-IO read {bytes(data)}")
    except MPI.Exception:
        if directory == "new":
            raise
    Path(f"{directory}.done").touch()
"""


def check_behaviour(pool):
    run = epochstore.connect().container("run", create=True, history_window=600)
    tree, new_name = FileSystem(run), "published-2" if IS_CONTROL else "published"
    tree.pipe_file("input", b"version 1")
    run.create_snapshot("published")
    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as mounts:
        mounts.enter_context(mount_container(pool, "old", "--snapshot", "published"))
        long_job = threads.submit(run_mpi_python, 1, PROGRAM, "old", "new")
        assert_true(wait_until(Path("old.done").exists, timeout_seconds=90), "unexpected timeout of the first read")
        tree.pipe_file("input", b"version 2")
        if not IS_CONTROL:
            run.delete_snapshot("published")
        run.create_snapshot(new_name)
        mounts.enter_context(mount_container(pool, "new", "--snapshot", new_name))
        mismatches = [long_job.result(), run_mpi_python(1, PROGRAM, "old")]
    assert_equal([mismatch for mismatch in mismatches if mismatch], [], "mismatches")
    return "MPI-IO read what each mount shows"


if __name__ == "__main__":
    run_case(check_behaviour)
