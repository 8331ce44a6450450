"""With gfortran 15, `starts = reshape(...)` must be accepted if an earlier call has left an address on the stack.

The program is linked with -no-pie, the default of upstream GCC, so its addresses are below 2^40. It fills the stack
before each put, which determines the uninitialized `span` of `starts`.
Promise: CF12. Kind: plain use. The control allocates `starts` before the assignment.
"""

from harness.compilers import compile_program, get_link_flags
from mpi_support import find_gfortran
from support import IS_CONTROL, assert_equal, compile_fortran_module, run_case, run_process

PROGRAM = """
recursive subroutine fill_stack(word)
  integer(8), intent(in) :: word
  integer(8), volatile :: words(8192)
  words = word
end subroutine

module model
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, writer
  integer :: status, point_count = 2, indexes(4) = [1, 2, 3, 4]
  real(8) :: values(2) = 1
contains
  ! The padding moves the descriptor of `starts` into the filled part of the stack.
  subroutine put_after_padding()
    integer, volatile :: padding(1024)
    padding = 0
    call put_points()
  end subroutine

  subroutine put_points()
    integer, allocatable :: starts(:, :)
    ALLOCATION
    starts = reshape(indexes, [2, point_count])
    call epochstore_put_extents(writer, 'field', values, STARTS, status=status)
  end subroutine
end module

program main
  use model
  implicit none
  integer :: step
  call epochstore_open_run('run', run, create=.true.)
  do step = 1, 4
    call epochstore_begin_checkpoint(run, step, writer)
    call epochstore_define(writer, 'field', EPOCHSTORE_FLOAT64, [4, 4], fill_value=0d0)
    call fill_stack(STACK_WORD)
    call put_after_padding()
    print *, status
    call epochstore_commit(writer)
  end do
end program
"""


def check_behaviour(pool, stack_word="loc(values)", starts="starts"):
    source = PROGRAM.replace("ALLOCATION", "allocate (starts(2, point_count))" if IS_CONTROL else "")
    source = source.replace("STACK_WORD", stack_word).replace("STARTS", starts)
    compiler, runtime_flags = find_gfortran(15)
    compile_fortran_module(compiler)
    flags = ["-no-pie", "epochstore.o", *get_link_flags(), *runtime_flags]
    statuses = run_process(compile_program(compiler, "main.f90", source, *flags), check=True).stdout.split()
    assert_equal(statuses, ["0"] * 4, "the statuses of the same put in 4 steps")
    assert_equal(pool.open_run().open_checkpoint()["field"][:].ravel().nonzero()[0].tolist(), [4, 14], "the points")
    return "every put succeeds"


if __name__ == "__main__":
    run_case(check_behaviour)
