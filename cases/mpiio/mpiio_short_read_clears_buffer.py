"""A read that reaches the end of the file must leave the rest of its buffer unchanged, as in ROMIO and OMPIO.

docs/use/mpi-io.md documents the zeros, but MPICH's test suite rejects them. Control: a local file.
Kind: a call modifies memory beyond the count that it reports.
"""

from file_job_support import run_mpi_python
from support import assert_equal, run_case

SOURCE = """
import sys
from mpi4py import MPI

file, contents = MPI.File.Open(MPI.COMM_WORLD, sys.argv[1], MPI.MODE_CREATE | MPI.MODE_RDWR), bytearray(b"......")
file.Write_at(0, b"abc")
file.Sync()
file.Read_at(0, contents)
file.Close()
print(bytes(contents))
"""


def check_behaviour(pool):
    assert_equal(run_mpi_python(1, SOURCE, "local"), "b'abc...'", "unexpected failure of the control")
    assert_equal(run_mpi_python(1, SOURCE, "epochstore:run/file"), "b'abc...'", "buffer after the read")
    return "the rest of the buffer is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
