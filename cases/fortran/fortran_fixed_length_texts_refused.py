"""Whole Fortran arrays of fixed-length texts must be accepted as values, wherever the compiler stores them.

The program has no `character(:)` array and no section. It passes an automatic array, a component of an allocated
object, and a dummy argument whose actual argument is allocatable.
Promise: CF12. Kind: plain use. The control passes a whole allocatable array three times.
"""

from support import IS_CONTROL, assert_equal, run_case, run_fortran

SOURCE = """
program main
  use epochstore
  implicit none
  type :: model_t
    character(3) :: names(2) = ['co2', 'ch4']
  end type
  type(model_t), allocatable :: model
  character(3), allocatable :: tracers(:)
  integer(epochstore_handle) :: run, writer
  integer :: statuses(3)
  allocate (model)
  tracers = model%names
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define_variables(writer, ['a', 'b', 'c'], EPOCHSTORE_STRING, [2])
  call put_names(tracers)
  call epochstore_commit(writer)
  print *, statuses
contains
  subroutine put_names(dummy)
    character(*), intent(in) :: dummy(:)
    character(3) :: automatic(size(dummy))
    automatic = dummy
    call epochstore_put(writer, 'a', {}, status=statuses(1))
    call epochstore_put(writer, 'b', {}, status=statuses(2))
    call epochstore_put(writer, 'c', {}, status=statuses(3))
  end subroutine
end program
"""


def check_behaviour(pool):
    arguments = ["tracers"] * 3 if IS_CONTROL else ["automatic", "model%names", "dummy"]
    assert_equal(run_fortran(SOURCE.format(*arguments)).stdout.split(), ["0"] * 3, f"the statuses for {arguments}")
    with pool.open_run().open_checkpoint() as checkpoint:
        for name in "abc":
            assert_equal(list(checkpoint[name][:]), ["co2", "ch4"], f"variable {name}")
    return "all arrays are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
