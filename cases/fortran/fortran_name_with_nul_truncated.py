"""A Fortran name that has a NUL character before its end must be refused, or be stored completely.

The control uses an underscore instead of NUL.
Promise: CF4 (a text is never truncated). Kind: bad input. Only values are checked, so the two names become one variable,
and the second put replaces the first.
"""

from support import IS_CONTROL, assert_true, run_case, run_fortran

SOURCE = """
program main
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  character(*), parameter :: FIRST_NAME = 'tracer' // SEPARATOR // '1', SECOND_NAME = 'tracer' // SEPARATOR // '2'
  integer :: status, restored
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define_variables(checkpoint, [FIRST_NAME, SECOND_NAME], EPOCHSTORE_INT32, status=status)
  if (status /= EPOCHSTORE_OK) then
    print '(a)', 'refused'
    stop
  end if
  call epochstore_put(checkpoint, FIRST_NAME, 1)
  call epochstore_put(checkpoint, SECOND_NAME, 2)
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)
  call epochstore_open_checkpoint(run, checkpoint)
  call epochstore_get(checkpoint, FIRST_NAME, restored)
  print '(i0)', restored
end program
"""


def check_behaviour(pool):
    output = run_fortran(SOURCE.replace("SEPARATOR", "'_'" if IS_CONTROL else "achar(0)")).stdout.strip()
    assert_true(output in ("1", "refused"), f"the first variable reads {output} instead of 1, and no call failed")
    return f"result: {output}"


if __name__ == "__main__":
    run_case(check_behaviour)
