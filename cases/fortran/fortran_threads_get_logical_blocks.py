"""Threads that get disjoint blocks into one Fortran array with `memory_start` must not undo each other's blocks.

The argument is an array of the default logical type, like a land mask, or of real(8): a pointer, an assumed-shape dummy
argument, or a section without the halo. The control uses logical(c_bool), which needs no conversion, and a halo of
width 0.
Promises: CF9 (gets leave halos unchanged), CF1 (every call is thread-safe), CF12. Kind: plain use. The module copies
the whole array before the get and stores the whole copy afterwards, so it overwrites the elements outside the
selection.
"""

from support import IS_CONTROL, assert_equal, assert_true, run_case, run_fortran

SOURCE = """
program main
  use, intrinsic :: iso_c_binding, only: c_bool
  use epochstore
  implicit none
  integer, parameter :: ROW_LENGTH = 1000, BLOCK_LENGTH = 50, BLOCK_COUNT = 4, ROW_COUNT = BLOCK_LENGTH * BLOCK_COUNT
  integer, parameter :: BLOCK_SHAPE(2) = [ROW_LENGTH, BLOCK_LENGTH]
  integer(epochstore_handle) :: run, checkpoint
  {logical_type}, allocatable :: mask(:, :)
  real(8), allocatable :: field(:, :), padded(:, :)
  real(8), pointer :: associated_field(:, :)
  integer :: block_index, start(2), trial, variant, wrong_counts(4)
  allocate (mask(ROW_LENGTH, ROW_COUNT), field(ROW_LENGTH, ROW_COUNT), associated_field(ROW_LENGTH, ROW_COUNT))
  allocate (padded(ROW_LENGTH + {halo_width}, ROW_COUNT))
  mask = .true.
  field = 1
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 'mask', EPOCHSTORE_BOOL, shape(mask))
  call epochstore_define(checkpoint, 'field', EPOCHSTORE_FLOAT64, shape(field))
  call epochstore_put(checkpoint, 'mask', mask)
  call epochstore_put(checkpoint, 'field', field)
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)
  wrong_counts = 0
  do trial = 1, 20
    mask = .false.
    associated_field = 0
    field = 0
    padded = 0
    call epochstore_open_checkpoint(run, checkpoint)
    do variant = 1, size(wrong_counts)
      !$omp parallel do num_threads(BLOCK_COUNT) private(start)
      do block_index = 1, BLOCK_COUNT
        start = [1, (block_index - 1) * BLOCK_LENGTH + 1]
        select case (variant)
        case (1)
          call epochstore_get(checkpoint, 'mask', mask, start=start, count=BLOCK_SHAPE, memory_start=start)
        case (2)
          call epochstore_get(checkpoint, 'field', associated_field, start=start, count=BLOCK_SHAPE, memory_start=start)
        case (3)
          call get_block(field, start)
        case (4)
          call epochstore_get(checkpoint, 'field', padded(:ROW_LENGTH, :), start=start, count=BLOCK_SHAPE, memory_start=start)
        end select
      end do
    end do
    call epochstore_close(checkpoint)
    if (any(padded(ROW_LENGTH + 1:, :) /= 0)) error stop 'a get changed the halo'
    where ([logical(.not. all(mask), kind(.true.)), any(associated_field /= 1), any(field /= 1), &
            any(padded(:ROW_LENGTH, :) /= 1)]) wrong_counts = wrong_counts + 1
  end do
  print '(*(i0, 1x))', wrong_counts
contains
  subroutine get_block(values, block_start)
    real(8), intent(inout) :: values(:, :)
    integer, intent(in) :: block_start(2)
    call epochstore_get(checkpoint, 'field', values, start=block_start, count=BLOCK_SHAPE, memory_start=block_start)
  end subroutine
end program
"""
VARIANTS = ["logical", "pointer", "dummy argument", "section"]


def check_behaviour(pool):
    source = SOURCE.format(
        logical_type="logical(c_bool)" if IS_CONTROL else "logical", halo_width=0 if IS_CONTROL else 2
    )
    counts = [int(word) for word in run_fortran(source, "-fopenmp").stdout.split()]
    assert_equal(len(counts), len(VARIANTS), "count of results")
    wrong_counts = dict(zip(VARIANTS, counts, strict=True))
    assert_true(not any(counts), f"all gets succeeded, but of 20 restarts these had old elements: {wrong_counts}")
    return f"all 20 restarts have the stored values in {len(VARIANTS)} variants"


if __name__ == "__main__":
    run_case(check_behaviour)
