"""The Fortran module must work when gfortran 15 or later compiles it with -O2, the default of examples/Makefile, or -O3 -flto.

The compiler is CASE_FORTRAN_COMPILER, or `gfortran` if that has version 15 or later, or else conda-forge's gfortran 15,
which micromamba installs into the case's directory. The control adds -fno-strict-aliasing.
Promise: CF12, and "Fortran 2018" in docs/use/c-and-fortran.md. Kind: plain use. The module reads C descriptors through
procedures with another interface, which violates the aliasing rules, so the optimizer removes the descriptors' stores.
"""

from pathlib import Path

from harness.compilers import compile_program, get_link_flags
from mpi_support import find_gfortran
from support import IS_CONTROL, assert_true, describe_process, query_pkg_config, run_case, run_process

SOURCE = """
program main
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  real(8) :: field(6, 5), restored(4, 3)
  integer :: index
  field = reshape([(index, index=1, 30)], [6, 5])
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 't', EPOCHSTORE_FLOAT64, [4, 3])
  call epochstore_put(checkpoint, 't', field(2:5, 2:4), start=[1, 1])
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)
  call epochstore_open_checkpoint(run, checkpoint)
  call epochstore_get(checkpoint, 't', restored)
  if (any(restored /= field(2:5, 2:4))) error stop 'wrong values'
end program
"""


def check_behaviour(pool):
    (compiler, runtime_flags), violations = find_gfortran(15), []
    module_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore.F90"
    for optimization in ("-O2", "-O3 -flto"):
        flags = [*optimization.split(), "-fno-backtrace", *(["-fno-strict-aliasing"] if IS_CONTROL else [])]
        run_process(compiler, *flags, "-c", module_path, check=True)
        program_path = compile_program(
            compiler, "main.f90", SOURCE, "epochstore.o", *flags, *get_link_flags(), *runtime_flags
        )
        result = run_process(program_path, timeout=100)
        if result.returncode != 0:
            violations.append(f"the program failed with {optimization}: {describe_process(result)}")
    assert_true(not violations, "; ".join(violations))
    return "the section was stored and restored with -O2, and with -O3 -flto"


if __name__ == "__main__":
    run_case(check_behaviour)
