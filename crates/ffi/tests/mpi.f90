! Tests the base arguments and the background commit of the Fortran MPI helper on three ranks.
program mpi_bases
  use mpi
  use epochstore
  use epochstore_mpi
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  integer :: rank, status
  logical :: is_done

  call MPI_Init(status)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, status)
  call epochstore_open_run('mpi-fortran', run, create=.true.)
  call epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 1, checkpoint)
  call commit_element(1)
  call epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 2, checkpoint, no_base=.false.)
  call commit_element(2)
  call check_latest([1, 2, 0])

  call epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 0, checkpoint)
  call commit_element(3)
  if (status /= EPOCHSTORE_ERROR_INCOMPLETE .or. index(epochstore_get_error_message(), 'base is unknown') == 0) &
    error stop 'step 0 was not refused for its unknown base'
  call epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 0, checkpoint, no_base=.true.)
  call commit_element(3)
  call check_latest([0, 0, 3])

  call epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 2, checkpoint, base_step=1, no_base=.false.)
  call commit_element(3)
  call check_latest([1, 0, 3])

  call epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 3, checkpoint, all_ranks_define=.true.)
  call epochstore_define(checkpoint, 'total', EPOCHSTORE_INT32, [3], incremental=.true.)
  if (rank /= 1) call epochstore_mpi_start_commit(MPI_COMM_WORLD, checkpoint)
  call epochstore_mpi_test_commit(MPI_COMM_WORLD, checkpoint, is_done)
  call epochstore_mpi_wait_for_commit(MPI_COMM_WORLD, checkpoint, timeout_seconds=0.1, status=status)
  if (is_done .or. status /= EPOCHSTORE_ERROR_TIMED_OUT) error stop 'the commit has not waited for rank 1'
  if (rank == 1) call epochstore_put(checkpoint, 'total', [2], start=[2])
  if (rank == 1) call epochstore_start_shared_commit(checkpoint)
  call epochstore_wait_for_commit(checkpoint, timeout_seconds=600)
  call epochstore_test_commit(checkpoint, is_done)
  call epochstore_mpi_wait_for_commit(MPI_COMM_WORLD, checkpoint, status=status)
  if (.not. is_done .or. checkpoint /= 0) error stop 'the commit has not ended'
  call check_latest([1, 2, 3])
  call epochstore_close(run)
  call MPI_Finalize(status)

contains

  subroutine commit_element(element_index)
    integer, intent(in) :: element_index
    call epochstore_define(checkpoint, 'total', EPOCHSTORE_INT32, [3], incremental=.true.)
    if (rank + 1 == element_index) call epochstore_put(checkpoint, 'total', [element_index], start=[element_index])
    call epochstore_mpi_commit(MPI_COMM_WORLD, checkpoint, status=status)
  end subroutine

  subroutine check_latest(expected)
    integer, intent(in) :: expected(3)
    integer :: actual(3)
    if (status /= EPOCHSTORE_OK) error stop 'the commit failed: ' // epochstore_get_error_message()
    call epochstore_mpi_open_checkpoint(MPI_COMM_WORLD, run, checkpoint)
    call epochstore_get(checkpoint, 'total', actual)
    if (any(actual /= expected)) error stop 'the latest checkpoint has unexpected values'
    call epochstore_mpi_close(MPI_COMM_WORLD, checkpoint)
  end subroutine

end program
