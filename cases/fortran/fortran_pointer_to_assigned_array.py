"""A put of a pointer to an array that `a = reshape(...)` has allocated must store its elements, or be refused (CF12).

gfortran leaves the array's `span` uninitialized, and `p => a` copies it. The program fills the stack with 8.
Kind: plain use. The control allocates the array before the assignment.
"""

from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_fortran

SOURCE = """
recursive subroutine fill_stack()
  integer(8), volatile :: words(8192)
  words = 8
end subroutine

module model
  USE_STATEMENT
  implicit none
  integer :: source(4) = [1, 2, 3, 4], length = 4
contains
  ! The padding moves the descriptor of `assigned` into the filled part of the stack.
  subroutine pass_after_padding()
    integer, volatile :: padding(1024)
    padding = 0
    call pass_pointer()
  end subroutine

  subroutine pass_pointer()
    integer, allocatable :: assigned(:)
    integer, allocatable, target :: field(:)
    integer, pointer :: values(:)
    ALLOCATION
    assigned = reshape(source, [length])
    call move_alloc(assigned, field)
    values => field
    call use_values(values)
  end subroutine

  subroutine use_values(values)
    integer, pointer :: values(:)
    STATEMENTS
  end subroutine
end module

use model
call fill_stack()
call pass_after_padding()
end
""".replace("ALLOCATION", "allocate (assigned(length))" if IS_CONTROL else "")
PUT_STATEMENTS = """
    integer(epochstore_handle) :: run, writer
    integer :: status
    call epochstore_open_run('run', run, create=.true.)
    call epochstore_begin_checkpoint(run, 1, writer)
    call epochstore_define(writer, 'field', EPOCHSTORE_INT32, [4], fill_value=0)
    call epochstore_put(writer, 'field', values, status=status)
    call epochstore_commit(writer)
    print *, status
"""


def check_behaviour(pool: LocalPool) -> str:
    source = SOURCE.replace("USE_STATEMENT", "use epochstore").replace("STATEMENTS", PUT_STATEMENTS)
    expected = [0] * 4 if int(run_fortran(source).stdout) else [1, 2, 3, 4]
    assert_equal(pool.open_run().open_checkpoint()["field"][:].tolist(), expected, "stored values")
    return "the put stored no other elements"


if __name__ == "__main__":
    run_case(check_behaviour)
