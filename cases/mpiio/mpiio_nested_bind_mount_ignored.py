"""MPI_File_open must use the innermost mount of a path, also if an outer mount shows the same container.

First, `view` is a read-only bind mount of a mount, and `view/output` a writable one of its directory `output`. A write to
`view/output/result` must succeed, as it does on c6b619c. Second, `job` is bound over `current`. A write to `current/restart`
must reach `job/restart`, and leave the hidden `current/restart` unchanged. The control runs without the preloaded library.
Promises: IO1, and docs/use/mpi-io.md ("the file that the mount shows"). Kind: plain use.
"""

import contextlib
from pathlib import Path

from file_job_support import mount_container, run_mpi_python
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case, run_process

PROGRAM = """
import sys
from mpi4py import MPI

for name in sys.argv[1:]:
    try:
        file = MPI.File.Open(MPI.COMM_WORLD, name, MPI.MODE_WRONLY | MPI.MODE_CREATE)
        file.Write_at(0, b"new")
        file.Close()
        print("written")
    except MPI.Exception:
        print("refused")
"""


@contextlib.contextmanager
def bind_directory(source, target, access):
    run_process("mount", "--bind", "-o", access, source, target, check=True)
    try:
        yield
    finally:
        run_process("umount", "--lazy", target)


def check_behaviour(pool):
    with mount_container(pool, "mount") as mount:
        for directory in (Path("view"), mount / "output", mount / "job", mount / "current"):
            directory.mkdir()
        for name in ("job", "current"):
            (mount / name / "restart").write_bytes(b"old")
        with (
            bind_directory(mount, "view", "ro"),
            bind_directory(mount / "output", "view/output", "rw"),
            bind_directory(mount / "job", mount / "current", "rw"),
        ):
            names = ["view/output/result", mount / "current/restart"]
            outcomes = run_mpi_python(1, PROGRAM, *names, is_preloaded=not IS_CONTROL).split()
    contents = [read_pool_file(f"{name}/restart") for name in ("job", "current")]
    assert_equal(
        outcomes + contents, ["written", "written", b"new", b"old"], "both writes, job/restart, current/restart"
    )
    return "both writes used the innermost mount"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
