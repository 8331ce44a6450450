"""MPI_File_open of a relative name must use the job's working directory, also after another host has renamed it.

A job runs in `output` on a mount. Another host archives that directory (`mv output archive`), and creates a new `output`
with another job's restart file. The first job then writes `restart` with MPI-IO. It must write `archive/restart`, or fail.
The control writes with POSIX calls through the same mount. Promises: IO1, FS7, and docs/use/mpi-io.md ("the file that the mount
shows"). Kind: plain use on two hosts. The library looks up the path that the kernel has cached for the working directory.
"""

from file_job_support import mount_container, run_mpi_python
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import os, sys
from pathlib import Path
from mpi4py import MPI

os.chdir(Path(sys.argv[1], "output"))
other_host = Path(sys.argv[2])
(other_host / "output").rename(other_host / "archive")
(other_host / "output").mkdir()
(other_host / "output" / "restart").write_bytes(b"new job")
try:
    if sys.argv[3] == "True":
        Path("restart").write_bytes(b"old job")
    else:
        file = MPI.File.Open(MPI.COMM_WORLD, "restart", MPI.MODE_WRONLY | MPI.MODE_CREATE)
        file.Write_at(0, b"old job")
        file.Close()
    print("written")
except (MPI.Exception, OSError):
    print("refused")
"""


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "output").mkdir()
        outcome = run_mpi_python(1, PROGRAM, first, second, IS_CONTROL)
        contents = {path.parent.name: path.read_bytes() for path in second.glob("*/restart")}
    expected = {"output": b"new job"} | ({} if outcome == "refused" else {"archive": b"old job"})
    assert_equal(contents, expected, "restart files by directory")
    return f"the write was {outcome}, and the other job's file is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
