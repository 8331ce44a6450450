"""A user must own the file that the user's MPI job creates under a mount with --allow-other. The case needs root.

Control: the user creates a file with open(2).
Kind: an attribute is not set, so it defaults to that of the mount's process.
"""

from file_job_support import mount_container, run_mpi_python
from support import assert_equal, run_case

USER_ID = 65534
SOURCE = f"""
import os, sys
from mpi4py import MPI

mode = MPI.MODE_CREATE | MPI.MODE_WRONLY
# This connects while the pool file is still readable.
MPI.File.Open(MPI.COMM_SELF, "host/first", mode).Close()
os.seteuid({USER_ID})
open("host/control", "w").close()
MPI.File.Open(MPI.COMM_SELF, "host/restart", mode).Close()
os.seteuid(0)
"""


def check_behaviour(pool):
    with mount_container(pool, "host", "--allow-other") as directory:
        directory.parent.chmod(0o711)
        directory.chmod(0o777)
        run_mpi_python(1, SOURCE)
        assert_equal((directory / "control").stat().st_uid, USER_ID, "unexpected failure of the control")
        assert_equal((directory / "restart").stat().st_uid, USER_ID, "owner of the file from MPI_File_open")
    return "the creator owns the file"


if __name__ == "__main__":
    run_case(check_behaviour)
