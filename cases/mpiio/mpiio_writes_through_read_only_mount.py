"""MPI-IO must not change a file under a read-only mount.

The inputs are mounted with a read-only credential, and the job's pool file may write, because its outputs need that.
The control does not preload the library. Promises: FS12 (read-only mounts refuse writes), IO1. Kind: plain use.
"""

from epochstore.files import FileSystem
from file_job_support import mount_container, run_mpi_python
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import sys
from mpi4py import MPI

try:
    file = MPI.File.Open(MPI.COMM_WORLD, sys.argv[1], MPI.MODE_RDWR)
    file.Write_at(0, b"replaced")
    file.Close()
except MPI.Exception as error:
    print(error)
"""


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("input", b"original")
    with mount_container(pool, "inputs", "--pool", pool.create_credential("run", "--read-only")) as directory:
        message = run_mpi_python(1, PROGRAM, directory / "input", is_preloaded=not IS_CONTROL)
    assert_equal(tree.cat_file("input"), b"original", "file under the read-only mount")
    return f"the write is refused: {message}"


if __name__ == "__main__":
    run_case(check_behaviour)
