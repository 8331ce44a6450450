! Collective checkpoint calls for MPI programs, as documented in epochstore_mpi.h. Link with epochstore_mpi.c.
!
! `comm` is an integer communicator, or a type(MPI_Comm) of mpi_f08.
module epochstore_mpi
  use, intrinsic :: iso_c_binding, only: c_double, c_int, c_int64_t
  use epochstore_bindings, only: epochstore_handle, EPOCHSTORE_OK, selector_t
  use epochstore_support, only: convert_integer, convert_timeout, make_base, make_begin_flags, make_selector, report_status
  implicit none
  private
  public :: epochstore_mpi_share_status, epochstore_mpi_begin_checkpoint, epochstore_mpi_commit
  public :: epochstore_mpi_open_checkpoint, epochstore_mpi_begin_gets, epochstore_mpi_wait_for_gets, epochstore_mpi_close
  public :: epochstore_mpi_start_commit, epochstore_mpi_test_commit, epochstore_mpi_wait_for_commit

  interface
    integer(c_int) function c_share_status(comm, status) bind(c, name='epochstore_mpi_fortran_share_status')
      import
      integer(c_int), value :: comm, status
    end function

    integer(c_int) function c_begin_checkpoint(comm, run, step, base, flags, checkpoint) &
        bind(c, name='epochstore_mpi_fortran_begin_checkpoint')
      import
      integer(c_int), value :: comm, flags
      integer(c_int64_t), value :: run, step
      type(selector_t), intent(in) :: base
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_commit(comm, checkpoint, status) bind(c, name='epochstore_mpi_fortran_commit')
      import
      integer(c_int), value :: comm, status
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_start_commit(comm, checkpoint, status) bind(c, name='epochstore_mpi_fortran_start_commit')
      import
      integer(c_int), value :: comm, status
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_test_commit(comm, checkpoint, is_done) bind(c, name='epochstore_mpi_fortran_test_commit')
      import
      integer(c_int), value :: comm
      integer(c_int64_t), intent(inout) :: checkpoint
      integer(c_int), intent(out) :: is_done
    end function

    integer(c_int) function c_wait_for_commit(comm, checkpoint, timeout_seconds) &
        bind(c, name='epochstore_mpi_fortran_wait_for_commit')
      import
      integer(c_int), value :: comm
      integer(c_int64_t), intent(inout) :: checkpoint
      real(c_double), value :: timeout_seconds
    end function

    integer(c_int) function c_open_checkpoint(comm, run, selector, checkpoint) &
        bind(c, name='epochstore_mpi_fortran_open_checkpoint')
      import
      integer(c_int), value :: comm
      integer(c_int64_t), value :: run
      type(selector_t), intent(in) :: selector
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_begin_gets(comm, checkpoint) bind(c, name='epochstore_mpi_fortran_begin_gets')
      import
      integer(c_int), value :: comm
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_wait_for_gets(comm, checkpoint, status) bind(c, name='epochstore_mpi_fortran_wait_for_gets')
      import
      integer(c_int), value :: comm, status
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_close(comm, checkpoint) bind(c, name='epochstore_mpi_fortran_close')
      import
      integer(c_int), value :: comm
      integer(c_int64_t), value :: checkpoint
    end function
  end interface

contains

  ! MPI defines type(MPI_Comm) as one integer, so this module needs no MPI module of its own.
  integer(c_int) function convert_comm(comm)
    class(*), intent(in) :: comm
    select type (comm)
    type is (integer)
      convert_comm = int(comm, c_int)
    class default
      if (storage_size(comm) /= storage_size(convert_comm)) error stop 'epochstore: comm is not a communicator'
      convert_comm = transfer(comm, convert_comm)
    end select
  end function

  subroutine epochstore_mpi_share_status(comm, status)
    class(*), intent(in) :: comm
    integer, intent(inout) :: status
    status = c_share_status(convert_comm(comm), int(status, c_int))
  end subroutine

  subroutine epochstore_mpi_begin_checkpoint(comm, run, step, checkpoint, base_step, base_id, status, no_base, &
                                             all_ranks_define)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: run
    class(*), intent(in) :: step
    integer(epochstore_handle), intent(out) :: checkpoint
    class(*), intent(in), optional :: base_step, base_id
    integer, intent(out), optional :: status
    logical, intent(in), optional :: no_base, all_ranks_define
    call report_status(c_begin_checkpoint(convert_comm(comm), run, convert_integer(step), &
                                          make_base(base_step, base_id, no_base), make_begin_flags(all_ranks_define), &
                                          checkpoint), status)
  end subroutine

  ! `put_status` is the result of this rank's defines and puts: any error aborts the checkpoint.
  subroutine epochstore_mpi_commit(comm, checkpoint, put_status, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(in), optional :: put_status
    integer, intent(out), optional :: status
    integer(c_int) :: code
    code = EPOCHSTORE_OK
    if (present(put_status)) code = int(put_status, c_int)
    call report_status(c_commit(convert_comm(comm), checkpoint, code), status)
  end subroutine

  subroutine epochstore_mpi_start_commit(comm, checkpoint, put_status, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(in), optional :: put_status
    integer, intent(out), optional :: status
    integer(c_int) :: code
    code = EPOCHSTORE_OK
    if (present(put_status)) code = int(put_status, c_int)
    call report_status(c_start_commit(convert_comm(comm), checkpoint, code), status)
  end subroutine

  subroutine epochstore_mpi_test_commit(comm, checkpoint, is_done, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(inout) :: checkpoint
    logical, intent(out) :: is_done
    integer, intent(out), optional :: status
    integer(c_int) :: flag
    call report_status(c_test_commit(convert_comm(comm), checkpoint, flag), status)
    is_done = flag /= 0
  end subroutine

  subroutine epochstore_mpi_wait_for_commit(comm, checkpoint, timeout_seconds, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(inout) :: checkpoint
    class(*), intent(in), optional :: timeout_seconds
    integer, intent(out), optional :: status
    call report_status(c_wait_for_commit(convert_comm(comm), checkpoint, convert_timeout(timeout_seconds)), status)
  end subroutine

  subroutine epochstore_mpi_open_checkpoint(comm, run, checkpoint, step, id, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: run
    integer(epochstore_handle), intent(out) :: checkpoint
    class(*), intent(in), optional :: step, id
    integer, intent(out), optional :: status
    call report_status(c_open_checkpoint(convert_comm(comm), run, make_selector(step, id), checkpoint), status)
  end subroutine

  subroutine epochstore_mpi_begin_gets(comm, checkpoint, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_begin_gets(convert_comm(comm), checkpoint), status)
  end subroutine

  ! `get_status` is the result of this rank's starts: any error fails all ranks.
  subroutine epochstore_mpi_wait_for_gets(comm, checkpoint, get_status, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(in), optional :: get_status
    integer, intent(out), optional :: status
    integer(c_int) :: code
    code = EPOCHSTORE_OK
    if (present(get_status)) code = int(get_status, c_int)
    call report_status(c_wait_for_gets(convert_comm(comm), checkpoint, code), status)
  end subroutine

  subroutine epochstore_mpi_close(comm, checkpoint, status)
    class(*), intent(in) :: comm
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_close(convert_comm(comm), checkpoint), status)
  end subroutine

end module
