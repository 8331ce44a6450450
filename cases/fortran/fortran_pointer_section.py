"""A Fortran put must store the elements of a section of a component pointer, or be refused.

Another procedure has associated the pointer with a component. A refused put must store nothing, and a put of the whole
pointer must work. The control passes a section of a contiguous copy, which must not be refused.
Promises: CF12, CK1, CK8. Kind: plain use. The put returns success, and the checkpoint commits with other values.
"""

from support import IS_CONTROL, assert_equal, assert_true, run_case, run_fortran

SOURCE = """
module model
  implicit none
  type cell_t
    real(8) :: temperature, salinity
  end type
  type(cell_t), target :: cells(8)
contains
  subroutine select_salinity(values)
    real(8), pointer :: values(:)
    values => cells%salinity
  end subroutine
end module

program main
  use epochstore
  use model
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  real(8), pointer :: salinity(:)
  real(8) :: copy(8)
  integer :: index, status
  cells = [(cell_t(-index, index), index=1, 8)]
  copy = [(index, index=1, 8)]
  call select_salinity(salinity)
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 'whole', EPOCHSTORE_FLOAT64, [8])
  call epochstore_define(checkpoint, 'section', EPOCHSTORE_FLOAT64, [4], fill_value=0d0)
  call epochstore_put(checkpoint, 'whole', salinity)
  call epochstore_put(checkpoint, 'section', ARGUMENT, status=status)
  call epochstore_commit(checkpoint)
  print '(i0)', status
end program
"""


def check_behaviour(pool):
    is_refused = (
        int(run_fortran(SOURCE.replace("ARGUMENT", "copy(3:6)" if IS_CONTROL else "salinity(3:6)")).stdout) != 0
    )
    assert_true(not (is_refused and IS_CONTROL), "unexpected refusal of a contiguous section")
    label = f"values after a {'refused' if is_refused else 'successful'} put of elements 3 to 6"
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["whole"][:].tolist(), list(range(1, 9)), "values after a put of the whole pointer")
        assert_equal(checkpoint["section"][:].tolist(), [0] * 4 if is_refused else [3, 4, 5, 6], label)
    return f"correct {label}"


if __name__ == "__main__":
    run_case(check_behaviour)
