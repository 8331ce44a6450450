"""MPI_File_open must treat a symbolic link under a mount as it does in a local directory.

With MPI_MODE_DELETE_ON_CLOSE, the close removes the link and keeps its target. With MPI_MODE_CREATE, a link whose target
does not exist yet creates the target. The control does not preload the library, so it uses the mount through the kernel.
Promise: IO1. Kind: plain use. The library resolves the link if its target exists and otherwise does not.
"""

import os

from file_job_support import mount_container, run_mpi_python
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import os, sys
from mpi4py import MPI

os.chdir(sys.argv[1])
with open("input.dat", "w") as file:
    file.write("input")
os.symlink("input.dat", "input_link")
MPI.File.Open(MPI.COMM_SELF, "input_link", MPI.MODE_RDONLY | MPI.MODE_DELETE_ON_CLOSE).Close()
os.symlink("output.dat", "output_link")
try:
    MPI.File.Open(MPI.COMM_SELF, "output_link", MPI.MODE_WRONLY | MPI.MODE_CREATE).Close()
except MPI.Exception as error:
    print(error)
print(sorted(os.listdir()))
"""


def check_behaviour(pool):
    os.mkdir("local")
    expected = run_mpi_python(1, PROGRAM, "local")
    assert_equal(expected, "['input.dat', 'output.dat', 'output_link']", "unexpected result in a local directory")
    with mount_container(pool, "mount") as directory:
        assert_equal(
            run_mpi_python(1, PROGRAM, directory, is_preloaded=not IS_CONTROL), expected, "result under the mount"
        )
    return "the links behave as in a local directory"


if __name__ == "__main__":
    run_case(check_behaviour)
