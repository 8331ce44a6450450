"""A section of a `character(:)` array as `dimension_names` must be stored as given, or be refused (known bug K6).

gfortran 15 passes `names(3:4)` exactly as a whole array of its first two elements. The control has a fixed length.
Promise: CF12. Kind: plain use.
"""

from pathlib import Path

from mpi_support import IS_CONTROL, compile_program, find_gfortran, get_link_flags
from support import assert_equal, assert_true, query_pkg_config, run_case, run_process

PROGRAM = """
program main
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, writer
  character(LENGTH), allocatable :: names(:)
  integer :: status
  names = ['w', 'x', 'y', 'z']
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define(writer, 'field', EPOCHSTORE_INT32, [1, 1], names(3:4), status=status)
  call epochstore_commit(writer)
  print *, status
end program
"""


def check_behaviour(pool):
    source = PROGRAM.replace("LENGTH", "1" if IS_CONTROL else ":")
    compiler, runtime_flags = find_gfortran(15)
    run_process(compiler, "-c", Path(query_pkg_config("--variable=sourcedir")) / "epochstore.F90", check=True)
    program_path = compile_program(compiler, "main.f90", source, "epochstore.o", *get_link_flags(), *runtime_flags)
    if int(run_process(program_path, check=True).stdout):
        assert_true(not IS_CONTROL, "unexpected refusal of names of fixed length")
        return "the definition is refused"
    assert_equal(list(pool.open_run().open_checkpoint()["field"].dims), ["z", "y"], "dimension names")
    return "the names are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
