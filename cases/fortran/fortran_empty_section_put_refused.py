"""A Fortran put of an empty section, such as the interior t(2:n-1) of a rank with n = 1, must transfer nothing and succeed.

A put of a whole assumed-size array must still be refused, at compile time or at run time. The control uses n = 2, whose
interior t(2:1) is empty too.
Promises: CF12, CK8 (a put with a zero count changes nothing). Kind: plain use. The module takes an upper bound that is
2 below the lower bound for an assumed size, and stops the program.
"""

from mpi_support import run_fortran_if_compilable
from support import IS_CONTROL, assert_equal, assert_true, describe_process, run_case, run_fortran

SOURCE = """
program main
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  real(8), allocatable :: field(:, :), block(:, :)
  integer :: n
  n = {column_count}
  allocate (field(4, 4), source=1d0)
  allocate (block(4, n), source=2d0)
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 't', EPOCHSTORE_FLOAT64, [4, 4])
  call epochstore_put(checkpoint, 't', field)
  {statement}
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)
contains
  subroutine put_assumed_size(values)
    real(8) :: values(4, *)
    integer :: status
    call epochstore_put(checkpoint, 't', {argument}, status=status)
    print '(i0)', status
  end subroutine
end program
"""


def check_behaviour(pool):
    result = run_fortran_if_compilable(
        SOURCE.format(column_count=4, statement="call put_assumed_size(block)", argument="values")
    )
    assert_true(
        result is None or result.stdout.strip() not in ("", "0"),
        f"a whole assumed-size array was not refused: {result and describe_process(result)}",
    )

    statement = "call epochstore_put(checkpoint, 't', block(:, 2:n - 1), start=[1, 2])"
    source = SOURCE.format(column_count=2 if IS_CONTROL else 1, statement=statement, argument="values(:, :n)")
    result = run_fortran(source, "-fno-backtrace", check=False)
    assert_true(result.returncode == 0, f"the empty section was refused: {describe_process(result)}")
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["t"][:].tolist(), [[1] * 4] * 4, "values of the checkpoint")
    return "the empty put succeeded, and a whole assumed-size array is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
