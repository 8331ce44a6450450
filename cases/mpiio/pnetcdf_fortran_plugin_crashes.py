"""Fortran code that Python loads must be able to use PnetCDF while the MPI-IO library is preloaded.

A Python driver loads a Fortran model with ctypes, which uses RTLD_LOCAL as the import of an f2py module does. The model
creates one local NetCDF file and one under a mount. Both calls must succeed, as they do on c6b619c. The control loads the
model with RTLD_GLOBAL. Promise: IO1. Kind: plain use.
"""

import shlex
import sys

from file_job_support import mount_container, run_mpi
from harness.compilers import compile_program
from support import IS_CONTROL, assert_equal, run_case, run_process

MODEL = """
integer(c_int) function create_dataset(is_mounted) bind(c) result(status)
  use iso_c_binding
  use mpi
  implicit none
  integer(c_int), value :: is_mounted
  integer, external :: nfmpi_create, nfmpi_close
  integer :: id
  status = nfmpi_create(MPI_COMM_WORLD, merge('mount/a.nc', 'local_a.nc', is_mounted == 1), 0, MPI_INFO_NULL, id)
  if (status == 0) status = nfmpi_close(id)
end function
"""

DRIVER = """
import ctypes, sys
from mpi4py import MPI

model = ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL if sys.argv[2] == "True" else ctypes.RTLD_LOCAL)
print(model.create_dataset(0), model.create_dataset(1))
"""


def check_behaviour(pool):
    flags = shlex.split(run_process("pkg-config", "--libs", "pnetcdf", check=True).stdout)
    model_path = compile_program("mpifort", "model.f90", MODEL, "-shared", "-fPIC", *flags)
    with mount_container(pool, "mount"):
        result = run_mpi(1, sys.executable, "-c", DRIVER, model_path, IS_CONTROL, check=False)
    assert_equal(result.stdout.split()[:2], ["0", "0"], f"statuses of nfmpi_create (exit status {result.returncode})")
    return "both files were created"


if __name__ == "__main__":
    run_case(check_behaviour)
