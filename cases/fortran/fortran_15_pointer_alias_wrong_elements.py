"""With gfortran 15, a put of an `associate` name or a rank-2 section of a component pointer must be right or be refused.

The control associates the pointer with a plain array. Promise: CF12. Kind: plain use.
"""

from harness.compilers import compile_program, get_link_flags
from mpi_support import find_gfortran
from support import IS_CONTROL, assert_equal, compile_fortran_module, run_case, run_process

PROGRAM = """
program main
  use epochstore
  implicit none
  type cell_t
    integer :: temperature = -1, salinity
  end type
  type(cell_t), target :: cells(2, 2)
  integer, target :: plain(2, 2) = reshape([1, 2, 3, 4], [2, 2])
  integer, pointer :: salinity(:, :)
  integer(epochstore_handle) :: run, writer
  integer :: statuses(2)
  cells%salinity = plain
  salinity => get_salinity()
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define_variables(writer, ['a', 'b'], EPOCHSTORE_INT32, [2, 2], fill_value=0)
  associate (alias => salinity)
    call epochstore_put(writer, 'a', alias, status=statuses(1))
  end associate
  call epochstore_put(writer, 'b', salinity(:2, :), status=statuses(2))
  call epochstore_commit(writer)
  print *, statuses
contains
  function get_salinity() result(values)
    integer, pointer :: values(:, :)
    values => TARGET
  end function
end program
"""


def check_behaviour(pool):
    source = PROGRAM.replace("TARGET", "plain" if IS_CONTROL else "cells%salinity")
    compiler, runtime_flags = find_gfortran(15)
    compile_fortran_module(compiler)
    flags = [*get_link_flags(), *runtime_flags]
    program_path = compile_program(compiler, "main.f90", source, "epochstore.o", *flags)
    statuses = run_process(program_path, check=True).stdout.split()
    with pool.open_run().open_checkpoint() as checkpoint:
        stored = [checkpoint[name][:].ravel().tolist() for name in "ab"]
    assert_equal(stored, [[1, 2, 3, 4] if status == "0" else [0] * 4 for status in statuses], "stored values")
    return "no put stored other elements"


if __name__ == "__main__":
    run_case(check_behaviour)
