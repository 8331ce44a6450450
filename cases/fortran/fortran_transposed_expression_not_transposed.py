"""A put of an expression of `transpose(a)` must store the transposed elements.

The program puts `transpose(a) * 2` and `-transpose(a)` of a square array.
Both are right on c6b619c. The control assigns the transpose to a variable first. Promise: CF12. Kind: plain use.
"""

from support import IS_CONTROL, assert_equal, run_case, run_fortran

PROGRAM = """
program main
  use epochstore
  implicit none
  real(8) :: matrix(2, 2), transposed(2, 2)
  integer(epochstore_handle) :: run, writer
  matrix = reshape([1, 2, 3, 4], [2, 2])
  transposed = transpose(matrix)
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, writer)
  call epochstore_define_variables(writer, ['doubled', 'negated'], EPOCHSTORE_FLOAT64, [2, 2])
  call epochstore_put(writer, 'doubled', VALUES * 2)
  call epochstore_put(writer, 'negated', -VALUES)
  call epochstore_commit(writer)
end program
"""


def check_behaviour(pool):
    run_fortran(PROGRAM.replace("VALUES", "transposed" if IS_CONTROL else "transpose(matrix)"))
    with pool.open_run().open_checkpoint() as checkpoint:
        stored = [checkpoint[name][:].ravel().tolist() for name in ("doubled", "negated")]
    assert_equal(stored, [[2, 6, 4, 8], [-1, -3, -2, -4]], "stored values")
    return "every expression was stored transposed"


if __name__ == "__main__":
    run_case(check_behaviour)
