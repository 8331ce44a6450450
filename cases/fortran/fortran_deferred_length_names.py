"""A section of a `character(:)` array as `dimension_names` must be stored as given, or be refused.

gfortran 12 passes `names(3:4)` exactly as a whole array of its first two elements. The control has a fixed length.
`save` makes the length on entry 0, so the wrong address does not depend on the stack.
Promise: CF12. Kind: plain use.
"""

from support import IS_CONTROL, assert_equal, assert_true, run_case, run_fortran

PROGRAM = """
program main
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, writer
  character(LENGTH), allocatable, save :: names(:)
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
    if int(run_fortran(source).stdout):
        assert_true(not IS_CONTROL, "unexpected refusal of names of fixed length")
        return "the definition is refused"
    assert_equal(list(pool.open_run().open_checkpoint()["field"].dims), ["z", "y"], "dimension names")
    return "the names are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
