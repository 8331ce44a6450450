"""A put must store the elements of an allocatable array, also if an assignment from an intrinsic function has allocated it.

The array is a module variable, or a local one on a stack that is filled with 0, 16 or 2^40. It needs gfortran 13 or
later: see `find_gfortran`. The control allocates the array with an `allocate` statement first.
Promises: CK1, CF12. Kind: plain use. The module takes the byte stride from the descriptor's `span`, which such an
assignment leaves uninitialized, so the checkpoint commits with copies of the first element, or with other memory.
"""

from harness.compilers import compile_program, get_link_flags
from mpi_support import find_gfortran
from support import IS_CONTROL, assert_true, compile_fortran_module, run_case, run_process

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
  real(8) :: values(12)
  real(8), allocatable :: field(:, :)
contains
  subroutine put_module_array()
    ALLOCATION
    field = reshape(values, [4, 3])
    call epochstore_put(checkpoint, 't', field)
    if (any(field /= reshape(values, [4, 3]))) error stop 'unexpected values in memory'
  end subroutine

  subroutine put_local_array()
    real(8), allocatable :: field(:, :)
    ALLOCATION
    field = reshape(values, [4, 3])
    call epochstore_put(checkpoint, 't', field)
    if (any(field /= reshape(values, [4, 3]))) error stop 'unexpected values in memory'
  end subroutine
end module

program main
  use model
  implicit none
  character(20) :: variant
  integer(8) :: stack_word
  integer :: index
  values = [(index, index=1, 12)]
  call get_command_argument(1, variant)
  call epochstore_open_run(trim(variant), run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 't', EPOCHSTORE_FLOAT64, [4, 3])
  if (variant == 'module') then
    call put_module_array()
  else
    read (variant(7:), *) stack_word
    call fill_stack(stack_word)
    call put_local_array()
  end if
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)
end program
"""
VARIANTS = ["module", "stack-0", "stack-16", f"stack-{1 << 40}"]


def check_behaviour(pool):
    compiler, runtime_flags = find_gfortran(13)
    compile_fortran_module(compiler, "-O1")
    source = SOURCE.replace("ALLOCATION", "allocate (field(4, 3))" if IS_CONTROL else "")
    # With optimization, the compiler replaces the uninitialized `span` of the local array by 0.
    flags = ["-O0", "-fno-backtrace", *get_link_flags(), *runtime_flags]
    program_path, violations = compile_program(compiler, "main.f90", source, "epochstore.o", *flags), []
    for variant in VARIANTS:
        result = run_process(program_path, variant, timeout=100)
        if result.returncode != 0:
            violations.append(f"{variant}: exit status {result.returncode} {result.stderr.strip()[-100:]}")
            continue
        with pool.open_run(variant).open_checkpoint() as checkpoint:
            values = checkpoint["t"][:].ravel().tolist()
        if values != list(range(1, 13)):
            violations.append(f"{variant}: committed {' '.join(f'{value:g}' for value in values)}")
    assert_true(not violations, f"expected 1 to 12; {'; '.join(violations)}")
    return f"the checkpoint has the array's values in {len(VARIANTS)} variants"


if __name__ == "__main__":
    run_case(check_behaviour)
