"""A Fortran put must store the elements of a section of a `character(:)` array, or be refused.

gfortran can pass `texts(3:6)` exactly as `texts(1:4)`. A refused put must store nothing. The control passes a section
of an array of fixed length and shape, which must not be refused.
`save` makes the length on entry 0, so the wrong address does not depend on the stack.
Promises: CF12, CK1, CK8. Kind: plain use. The put returns success, and the checkpoint commits with other values.
"""

from support import IS_CONTROL, assert_equal, assert_true, run_case, run_fortran

SOURCE = """
program main
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  DECLARATION
  integer :: status
  texts = ['t1', 't2', 't3', 't4', 't5', 't6', 't7', 't8']
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 'texts', EPOCHSTORE_STRING, [4], fill_value='')
  call epochstore_put(checkpoint, 'texts', texts(3:6), status=status)
  call epochstore_commit(checkpoint)
  print '(i0)', status
end program
"""


def check_behaviour(pool):
    declaration = "character(2) :: texts(8)" if IS_CONTROL else "character(:), allocatable, save :: texts(:)"
    is_refused = int(run_fortran(SOURCE.replace("DECLARATION", declaration)).stdout) != 0
    assert_true(not (is_refused and IS_CONTROL), "unexpected refusal of a section of fixed length")
    label = f"values after a {'refused' if is_refused else 'successful'} put of elements 3 to 6"
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["texts"][:].tolist(), [""] * 4 if is_refused else ["t3", "t4", "t5", "t6"], label)
    return f"correct {label}"


if __name__ == "__main__":
    run_case(check_behaviour)
