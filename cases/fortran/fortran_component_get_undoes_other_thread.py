"""Threads that get disjoint blocks into `cells%salinity` with `memory_start` must not undo each other's blocks.

Promises: CF1, CF9. Kind: plain use. gfortran copies the whole component back after the call. The control has one thread.
"""

from support import IS_CONTROL, assert_equal, run_case, run_fortran

SOURCE = """
program main
  use epochstore
  implicit none
  integer, parameter :: BLOCK_LENGTH = 10000, BLOCK_COUNT = 4
  type cell
    real(8) :: temperature, salinity
  end type
  integer(epochstore_handle) :: run, checkpoint
  type(cell), allocatable :: cells(:)
  integer :: block_index, start(1), trial, wrong_count
  allocate (cells(BLOCK_LENGTH * BLOCK_COUNT), source=cell(0, 1))
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 'salinity', EPOCHSTORE_FLOAT64, shape(cells))
  call epochstore_put(checkpoint, 'salinity', cells%salinity)
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)
  call epochstore_open_checkpoint(run, checkpoint)
  wrong_count = 0
  do trial = 1, 20
    cells%salinity = 0
    !$omp parallel do num_threads({thread_count}) private(start)
    do block_index = 1, BLOCK_COUNT
      start = (block_index - 1) * BLOCK_LENGTH + 1
      call epochstore_get(checkpoint, 'salinity', cells%salinity, start=start, count=[BLOCK_LENGTH], memory_start=start)
    end do
    if (any(cells%salinity /= 1)) wrong_count = wrong_count + 1
  end do
  call epochstore_close(checkpoint)
  print *, wrong_count
end program
"""


def check_behaviour(pool):
    wrong_count = int(run_fortran(SOURCE.format(thread_count=1 if IS_CONTROL else 4), "-fopenmp").stdout)
    assert_equal(wrong_count, 0, "count of restarts with old elements")
    return "all restarts have the stored values"


if __name__ == "__main__":
    run_case(check_behaviour)
