"""A file that MPI_File_open creates under a mount must have the mode 0666 minus the umask.

Control: a local file.
Kind: a constant replaces a setting of the process.
"""

import stat
from pathlib import Path

from file_job_support import mount_container, run_mpi_python
from support import assert_equal, run_case

SOURCE = """
import os, sys
from mpi4py import MPI

for name, mask in (("private", 0o077), ("shared", 0o002)):
    os.umask(mask)
    MPI.File.Open(MPI.COMM_WORLD, f"{sys.argv[1]}/{name}", MPI.MODE_CREATE | MPI.MODE_WRONLY).Close()
"""


def check_modes(directory, label):
    run_mpi_python(1, SOURCE, directory)
    modes = [oct(stat.S_IMODE((directory / name).stat().st_mode)) for name in ("private", "shared")]
    assert_equal(modes, ["0o600", "0o664"], f"{label}: modes with umask 077 and 002")


def check_behaviour(pool):
    check_modes(Path.cwd(), "unexpected failure of the control")
    with mount_container(pool, "host") as directory:
        check_modes(directory, "mount")
    return "the umask applies"


if __name__ == "__main__":
    run_case(check_behaviour)
