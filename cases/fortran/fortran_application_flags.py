"""The Fortran module must work when it is compiled with the application's flags, as docs/use/c-and-fortran.md prescribes.

It must not compile with -fpack-derived, which changes the C structures. The control passes only -O0.
Promises: CF1, CF12. Kind: plain use.
"""

from support import IS_CONTROL, assert_true, query_pkg_config, run_case, run_fortran, run_process

SOURCE = """
program main
  use epochstore
  integer(epochstore_handle) :: run, checkpoint
  integer(8), allocatable :: lengths(:)
  real :: values(4) = 1
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define_variables(checkpoint, ['a', 'b', 'c', 'd', 'e', 'f', 't'], EPOCHSTORE_FLOAT32, [4], ['x'])
  call epochstore_put(checkpoint, 't', values)
  call epochstore_commit(checkpoint)
  call epochstore_open_checkpoint(run, checkpoint)
  call epochstore_inquire_variable(checkpoint, 't', shape=lengths)
  values = 0
  call epochstore_get(checkpoint, 't', values)
  if (any(values /= 1) .or. any(lengths /= [4])) error stop 'wrong values'
end program
"""


def check_behaviour(pool):
    run_fortran(SOURCE, "-O0" if IS_CONTROL else "-fno-realloc-lhs")
    if not IS_CONTROL:
        module_path = f"{query_pkg_config('--variable=sourcedir')}/epochstore.F90"
        result = run_process("gfortran", "-fsyntax-only", "-fpack-derived", module_path, check=False)
        assert_true("COMPILE_WITHOUT_FPACK_DERIVED" in result.stderr, "the module compiles with -fpack-derived")
    return "the module works, or does not compile"


if __name__ == "__main__":
    run_case(check_behaviour)
