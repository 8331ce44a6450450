"""A put or get of a function's pointer to a component must transfer that component.

`get_salinity()` returns `cells%salinity` as a pointer. The program puts it, and gets another variable into it. On c6b619c both
calls are right. The control assigns the result to a pointer variable first. Promise: CF12. Kind: plain use.
"""

from support import IS_CONTROL, assert_equal, run_case, run_fortran

PROGRAM = """
program main
  use epochstore
  implicit none
  type cell_t
    integer :: temperature, salinity
  end type
  type(cell_t), target :: cells(4)
  integer, pointer :: salinity(:)
  integer(epochstore_handle) :: run, writer, reader
  integer :: stored(4)
  cells%temperature = -1
  cells%salinity = [1, 2, 3, 4]
  salinity => get_salinity()
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define_variables(writer, ['a', 'b'], EPOCHSTORE_INT32, [4])
  call epochstore_put(writer, 'a', VALUES)
  call epochstore_put(writer, 'b', [5, 6, 7, 8])
  call epochstore_commit(writer)
  call epochstore_open_checkpoint(run, reader)
  call epochstore_get(reader, 'a', stored)
  call epochstore_get(reader, 'b', VALUES)
  print '(4(i0,:,1x))', stored, cells%salinity, cells%temperature
contains
  function get_salinity() result(values)
    integer, pointer :: values(:)
    values => cells%salinity
  end function
end program
"""


def check_behaviour(pool):
    lines = run_fortran(PROGRAM.replace("VALUES", "salinity" if IS_CONTROL else "get_salinity()")).stdout.splitlines()
    assert_equal(
        lines, ["1 2 3 4", "5 6 7 8", "-1 -1 -1 -1"], "stored values, then salinity and temperature after the get"
    )
    return "both calls transferred the component"


if __name__ == "__main__":
    run_case(check_behaviour)
