"""A put of `transpose(cells%salinity)` must store the transposed component, or be refused.

`cells` is an ordinary array of structures, not a pointer. The control assigns the expression to an array first.
Promises: CF12, CK1. Kind: plain use. The put returns success, and the checkpoint commits with values of another component.
"""

from support import IS_CONTROL, assert_equal, assert_true, run_case, run_fortran

PROGRAM = """
program main
  use epochstore
  implicit none
  type cell_t
    integer :: temperature, salinity
  end type
  type(cell_t) :: cells(2, 3)
  integer(epochstore_handle) :: run, writer
  integer :: copy(3, 2), status
  cells%temperature = -1
  cells%salinity = reshape([1, 2, 3, 4, 5, 6], [2, 3])
  copy = transpose(cells%salinity)
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define(writer, 'salinity', EPOCHSTORE_INT32, [3, 2])
  call epochstore_put(writer, 'salinity', VALUES, status=status)
  call epochstore_commit(writer)
  print '(i0)', status
end program
"""


def check_behaviour(pool):
    if int(run_fortran(PROGRAM.replace("VALUES", "copy" if IS_CONTROL else "transpose(cells%salinity)")).stdout):
        assert_true(not IS_CONTROL, "unexpected refusal of a contiguous array")
        return "the put is refused"
    assert_equal(pool.open_run().open_checkpoint()["salinity"][:].tolist(), [[1, 3, 5], [2, 4, 6]], "stored values")
    return "the transposed component is stored"


if __name__ == "__main__":
    run_case(check_behaviour)
