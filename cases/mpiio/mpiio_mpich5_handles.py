"""A Fortran error handler must be called for a pool file, and MPI 5's MPI_File_toint and MPI_File_fromint must round-trip.

This fails only with MPICH 5 first on PATH and CASE_MPIIO_LIBRARY built for it. Controls: a local file, and Open MPI 4.1.
Kind: a list of intercepted calls is incomplete.
"""

from pathlib import Path

from file_job_support import run_mpi
from support import assert_equal, run_case, run_process

FORTRAN_SOURCE = """
subroutine report_error(file, code)
  integer :: file, code
  print *, 'correct'
end subroutine

program main
  implicit none
  include 'mpif.h'
  external :: report_error
  character(256) :: path
  integer :: file, handler, code
  call MPI_Init(code)
  call get_command_argument(1, path)
  call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file, code)
  call MPI_File_create_errhandler(report_error, handler, code)
  call MPI_File_set_errhandler(file, handler, code)
  call MPI_File_call_errhandler(file, MPI_ERR_IO, code)
  call MPI_File_close(file, code)
  call MPI_Finalize(code)
end program
"""

C_SOURCE = r"""
#include <mpi.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    MPI_File file;
    MPI_Init(&argument_count, &arguments);
    if (MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file)) return 1;
#if MPI_VERSION >= 5
    if (MPI_File_fromint(MPI_File_toint(file)) == file)
#endif
        puts("correct");
    MPI_File_close(&file);
    return MPI_Finalize();
}
"""


def list_failed_programs(path):
    results = {name: run_mpi(1, f"./{name}", path, check=False) for name in ("fortran_handler", "integer_handle")}
    return [name for name, result in results.items() if result.returncode or "correct" not in result.stdout]


def check_behaviour(pool):
    Path("main.f90").write_text(FORTRAN_SOURCE)
    Path("main.c").write_text(C_SOURCE)
    run_process("mpifort", "-o", "fortran_handler", "main.f90", check=True)
    run_process("mpicc", "-o", "integer_handle", "main.c", check=True)
    assert_equal(list_failed_programs("local"), [], "unexpected failure of the control")
    assert_equal(list_failed_programs("epochstore:run/file"), [], "failed programs")
    return "both programs succeed"


if __name__ == "__main__":
    run_case(check_behaviour)
