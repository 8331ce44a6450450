"""A started get must fill a whole allocatable array, also if an assignment from an intrinsic function has allocated it.

`field = reshape(...)` is the usual way to initialize such an array, and so are `spread`, `pack` and `cshift`. The array
is a module variable, or a local one on a stack that is filled with 0, 16 or 2^40. A refusal is accepted. The control
allocates the array with an `allocate` statement first, and must not be refused. It fails with gfortran 12.
Promises: CF10, CF12, B5. Kind: plain use. The module takes the byte stride from the descriptor's `span`, which such an
assignment leaves uninitialized, so it stores all values in the first element, or outside the array, and returns
success.
"""

from support import IS_CONTROL, assert_true, run_case, run_fortran, run_process

SOURCE = """
! A later call with the same caller has these words in its uninitialized local variables.
recursive subroutine fill_stack(word)
  integer(8), intent(in) :: word
  integer(8), volatile :: words(4096)
  words = word
end subroutine

module model
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  integer :: status
  real(8) :: profile(4) = 0
  real(8), allocatable, asynchronous :: field(:, :)
contains
  subroutine get_module_array()
    ALLOCATION
    field = spread(profile, 2, 3)
    call epochstore_start_get(checkpoint, 't', field, status=status)
    if (status == EPOCHSTORE_OK) call epochstore_wait_for_gets(checkpoint, status=status)
    if (status /= EPOCHSTORE_OK) print '(a)', 'refused'
    if (status == EPOCHSTORE_OK) print '(*(i0, 1x))', nint(field)
  end subroutine

  subroutine get_local_array()
    real(8), allocatable, asynchronous :: field(:, :)
    ALLOCATION
    field = spread(profile, 2, 3)
    call epochstore_start_get(checkpoint, 't', field, status=status)
    if (status == EPOCHSTORE_OK) call epochstore_wait_for_gets(checkpoint, status=status)
    if (status /= EPOCHSTORE_OK) print '(a)', 'refused'
    if (status == EPOCHSTORE_OK) print '(*(i0, 1x))', nint(field)
  end subroutine
end module

program main
  use model
  implicit none
  character(20) :: variant
  integer(8) :: stack_word
  real(8) :: saved(4, 3)
  integer :: index
  call epochstore_open_run('run', run, create=.true.)
  if (command_argument_count() == 0) then
    saved = reshape([(index, index=1, 12)], [4, 3])
    call epochstore_begin_checkpoint(run, 1, checkpoint)
    call epochstore_define(checkpoint, 't', EPOCHSTORE_FLOAT64, [4, 3])
    call epochstore_put(checkpoint, 't', saved)
    call epochstore_commit(checkpoint)
    call epochstore_close(checkpoint)
    stop
  end if

  call get_command_argument(1, variant)
  call epochstore_open_checkpoint(run, checkpoint)
  if (variant == 'module') then
    call get_module_array()
  else
    read (variant(7:), *) stack_word
    call fill_stack(stack_word)
    call get_local_array()
  end if
end program
"""
VARIANTS = ["module", "stack-0", "stack-16", f"stack-{1 << 40}"]


def check_behaviour(pool):
    run_fortran(
        SOURCE.replace("ALLOCATION", "allocate (field(4, 3))" if IS_CONTROL else ""),
        "-O2",
        "-fno-inline",
        "-fno-backtrace",
    )
    accepted_outputs, outputs = [" ".join(map(str, range(1, 13))), *([] if IS_CONTROL else ["refused"])], {}
    for variant in VARIANTS:
        result = run_process("./main", variant, timeout=100)
        outputs[variant] = result.stdout.strip() + (f" exit status {result.returncode}" if result.returncode else "")
    assert_true(
        all(output in accepted_outputs for output in outputs.values()), f"expected 1 to 12 after the get, got {outputs}"
    )
    return f"results of the gets: {outputs}"


if __name__ == "__main__":
    run_case(check_behaviour)
