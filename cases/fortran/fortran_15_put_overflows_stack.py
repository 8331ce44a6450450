"""A put of a contiguous array through an assumed-shape dummy argument must work with `-Ofast` and a stack of 8 MiB.

A subroutine `write_field(field)` with `real :: field(:, :, :)` puts an allocatable array of 16 MiB. On c6b619c that needs no copy.
It needs gfortran 15. The control declares the argument `contiguous`. Promise: CF12. Kind: plain use.
"""

import resource

from harness.compilers import compile_program, get_link_flags
from mpi_support import find_gfortran
from support import IS_CONTROL, MIB, assert_equal, assert_true, compile_fortran_module, run_case, run_process

PROGRAM = """
program main
  use epochstore
  implicit none
  real, allocatable :: temperature(:, :, :)
  integer(epochstore_handle) :: run, writer
  allocate (temperature(2048, 1024, 2), source=7.0)
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define(writer, 'field', EPOCHSTORE_FLOAT32, [2048, 1024, 2])
  call write_field(temperature)
  call epochstore_commit(writer)
contains
  subroutine write_field(field)
    real, ATTRIBUTES :: field(:, :, :)
    call epochstore_put(writer, 'field', field)
  end subroutine
end program
"""


def check_behaviour(pool):
    resource.setrlimit(resource.RLIMIT_STACK, (8 * MIB, 8 * MIB))
    source = PROGRAM.replace("ATTRIBUTES", "intent(in), contiguous" if IS_CONTROL else "intent(in)")
    compiler, runtime_flags = find_gfortran(15)
    compile_fortran_module(compiler)
    flags = ["-fstack-arrays", *get_link_flags(), *runtime_flags]
    program_path = compile_program(compiler, "main.f90", source, "epochstore.o", *flags)
    assert_equal(run_process(program_path).returncode, 0, "exit status")
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_true((checkpoint["field"][:] == 7).all(), "field has wrong values")
    return "the checkpoint was written"


if __name__ == "__main__":
    run_case(check_behaviour)
