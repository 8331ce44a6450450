"""A Fortran put of a whole assumed-size array with the bounds `0:*` must store its elements, or be refused.

A compile error is a refusal, provided that the same program works with the section `values(0:3)`. A put that is refused
at run time must store nothing. The control passes that section in both programs.
Promises: CF12, CK1, CK8. Kind: plain use. The put returns success, and the checkpoint commits without the values.
"""

from mpi_support import run_fortran_if_compilable
from support import IS_CONTROL, assert_equal, assert_true, describe_process, run_case, run_fortran

SOURCE = """
module model
  use epochstore
  implicit none
contains
  subroutine put_assumed_size(checkpoint, values, status)
    integer(epochstore_handle) :: checkpoint
    real(8) :: values(0:*)
    integer :: status
    call epochstore_put(checkpoint, 't', {argument}, status=status)
  end subroutine
end module

program main
  use model
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  integer :: status
  call epochstore_open_run('{run_name}', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 't', EPOCHSTORE_FLOAT64, [4], fill_value=0d0)
  call put_assumed_size(checkpoint, [3d0, 4d0, 5d0, 6d0], status)
  call epochstore_commit(checkpoint)
  print '(i0)', status
end program
"""
VALUES = [3, 4, 5, 6]


def read_values(pool, run_name):
    with pool.open_run(run_name).open_checkpoint() as checkpoint:
        return checkpoint["t"][:].tolist()


def check_behaviour(pool):
    run_fortran(SOURCE.format(argument="values(0:3)", run_name="section"))
    assert_equal(read_values(pool, "section"), VALUES, "values after a put of the section")

    result = run_fortran_if_compilable(
        SOURCE.format(argument="values(0:3)" if IS_CONTROL else "values", run_name="whole")
    )
    if result is None:
        return "the whole array does not compile"
    assert_true(result.returncode == 0, f"the program failed: {describe_process(result)}")
    is_refused = int(result.stdout) != 0
    label = f"values after a {'refused' if is_refused else 'successful'} put"
    assert_equal(read_values(pool, "whole"), [0] * 4 if is_refused else VALUES, label)
    return f"correct {label}"


if __name__ == "__main__":
    run_case(check_behaviour)
