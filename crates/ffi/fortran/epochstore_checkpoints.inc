! Runs and checkpoints. Each subroutine does what the C function of its name does.
! `step` or `id` selects a checkpoint; with neither, the latest is selected.

module epochstore_checkpoints
  use epochstore_support
  implicit none
  private
  public :: epochstore_open_run, epochstore_list_checkpoints, epochstore_set_retention, epochstore_set_pinned
  public :: epochstore_delete_checkpoint, epochstore_begin_checkpoint, epochstore_open_checkpoint, epochstore_get_step
  public :: epochstore_export_checkpoint, epochstore_attach_checkpoint, epochstore_flush, epochstore_commit
  public :: epochstore_start_commit, epochstore_abort, epochstore_wait_for_gets, epochstore_close
  public :: epochstore_set_writer_count, epochstore_start_shared_commit, epochstore_test_commit
  public :: epochstore_wait_for_commit, epochstore_create_container

  type, public :: epochstore_checkpoint_entry
    integer(c_int64_t) :: id, step
    logical :: is_complete, is_pinned
  end type

contains

  subroutine epochstore_create_container(name, redundancy, pool_file, status)
    character(*), intent(in) :: name, redundancy
    character(*), intent(in), optional :: pool_file
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    integer(c_int) :: code
    code = c_create_container(arena%store_text(pool_file), terminate_text(name), terminate_text(redundancy))
    call report_status(code, status)
  end subroutine

  subroutine epochstore_open_run(name, run, pool_file, create, status, put_buffer_bytes, get_buffer_bytes, thread_count)
    character(*), intent(in) :: name
    integer(epochstore_handle), intent(out) :: run
    character(*), intent(in), optional :: pool_file
    logical, intent(in), optional :: create
    integer, intent(out), optional :: status
    class(*), intent(in), optional :: put_buffer_bytes, get_buffer_bytes, thread_count
    type(arena_t) :: arena
    type(options_t) :: options
    integer(c_int) :: flags, code
    flags = 0
    if (present(create)) flags = merge(EPOCHSTORE_CREATE, 0_c_int, create)
    if (present(put_buffer_bytes)) options%put_buffer_bytes = convert_integer(put_buffer_bytes)
    if (present(get_buffer_bytes)) options%get_buffer_bytes = convert_integer(get_buffer_bytes)
    if (present(thread_count)) options%thread_count = convert_integer(thread_count)
    code = c_open_run_with_options(arena%store_text(pool_file), terminate_text(name), flags, options, run)
    call report_status(code, status)
  end subroutine

  subroutine epochstore_list_checkpoints(run, entries, status)
    integer(epochstore_handle), intent(in) :: run
    type(epochstore_checkpoint_entry), allocatable, intent(out) :: entries(:)
    integer, intent(out), optional :: status
    type(checkpoint_entry_t), allocatable :: listed(:)
    integer(c_size_t) :: count, index
    integer(c_int) :: code
    count = 0
    do
      ! The margin covers the checkpoints that are added between two calls.
      allocate (listed(count + 64))
      code = c_list_checkpoints(run, listed, size(listed, kind=c_size_t), count)
      if (count <= size(listed)) exit
      deallocate (listed)
    end do
    allocate (entries(count))
    entries(:) = [(epochstore_checkpoint_entry(listed(index)%id, listed(index)%step, listed(index)%is_complete /= 0, &
                                               listed(index)%is_pinned /= 0), index=1, count)]
    call report_status(code, status)
  end subroutine

  subroutine epochstore_set_retention(run, keep_count, status)
    integer(epochstore_handle), intent(in) :: run
    integer, intent(in) :: keep_count
    integer, intent(out), optional :: status
    if (int(keep_count, c_int) == keep_count) then
      call report_status(c_set_retention(run, int(keep_count, c_int)), status)
    else
      call report_status(reject_argument('keep_count=' // format_integer(keep_count) // ' exceeds 32 bits'), status)
    end if
  end subroutine

  subroutine epochstore_set_pinned(run, is_pinned, step, id, status)
    integer(epochstore_handle), intent(in) :: run
    logical, intent(in) :: is_pinned
    class(*), intent(in), optional :: step, id
    integer, intent(out), optional :: status
    call report_status(c_set_pinned(run, make_selector(step, id), merge(1_c_int, 0_c_int, is_pinned)), status)
  end subroutine

  subroutine epochstore_delete_checkpoint(run, step, id, status)
    integer(epochstore_handle), intent(in) :: run
    class(*), intent(in), optional :: step, id
    integer, intent(out), optional :: status
    if (present(step) .or. present(id)) then
      call report_status(c_delete_checkpoint(run, make_selector(step, id)), status)
    else
      call report_status(reject_argument('deleting a checkpoint needs its step or id'), status)
    end if
  end subroutine

  subroutine epochstore_begin_checkpoint(run, step, checkpoint, base_step, base_id, status, no_base, all_ranks_define)
    integer(epochstore_handle), intent(in) :: run
    class(*), intent(in) :: step
    integer(epochstore_handle), intent(out) :: checkpoint
    class(*), intent(in), optional :: base_step, base_id
    integer, intent(out), optional :: status
    logical, intent(in), optional :: no_base, all_ranks_define
    call report_status(c_begin_checkpoint_with_flags(run, convert_integer(step), &
                                                     make_base(base_step, base_id, no_base), &
                                                     make_begin_flags(all_ranks_define), checkpoint), status)
  end subroutine

  subroutine epochstore_set_writer_count(checkpoint, writer_count, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    class(*), intent(in) :: writer_count
    integer, intent(out), optional :: status
    call report_status(c_set_writer_count(checkpoint, convert_integer(writer_count)), status)
  end subroutine

  subroutine epochstore_open_checkpoint(run, checkpoint, step, id, status)
    integer(epochstore_handle), intent(in) :: run
    integer(epochstore_handle), intent(out) :: checkpoint
    class(*), intent(in), optional :: step, id
    integer, intent(out), optional :: status
    call report_status(c_open_checkpoint(run, make_selector(step, id), checkpoint), status)
  end subroutine

  subroutine epochstore_get_step(checkpoint, step, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer(c_int64_t), intent(out) :: step
    integer, intent(out), optional :: status
    call report_status(c_get_step(checkpoint, step), status)
  end subroutine

  subroutine epochstore_export_checkpoint(checkpoint, bytes, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer(c_int8_t), allocatable, intent(out) :: bytes(:)
    integer, intent(out), optional :: status
    integer(c_int8_t), target :: buffer(EPOCHSTORE_EXPORT_BYTES_MAX)
    integer(c_size_t) :: length
    call report_status(c_export_checkpoint(checkpoint, c_loc(buffer), c_sizeof(buffer), length), status)
    allocate (bytes(length), source=buffer(:length))
  end subroutine

  subroutine epochstore_attach_checkpoint(run, bytes, checkpoint, status)
    integer(epochstore_handle), intent(in) :: run
    integer(c_int8_t), intent(in) :: bytes(:)
    integer(epochstore_handle), intent(out) :: checkpoint
    integer, intent(out), optional :: status
    integer(c_int8_t), allocatable, target :: packed(:)
    allocate (packed, source=bytes)
    call report_status(c_attach_checkpoint(run, c_loc(packed), size(bytes, kind=c_size_t), checkpoint), status)
  end subroutine

  subroutine epochstore_wait_for_gets(checkpoint, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_wait_for_gets(checkpoint), status)
  end subroutine

  subroutine epochstore_flush(checkpoint, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_flush(checkpoint), status)
  end subroutine

  subroutine epochstore_commit(checkpoint, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_commit(checkpoint), status)
  end subroutine

  subroutine epochstore_start_commit(checkpoint, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_start_commit(checkpoint), status)
  end subroutine

  ! `put_status` is the result of this writer's defines and puts: any error fails the commit.
  subroutine epochstore_start_shared_commit(checkpoint, put_status, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(in), optional :: put_status
    integer, intent(out), optional :: status
    integer(c_int) :: code
    code = EPOCHSTORE_OK
    if (present(put_status)) code = int(put_status, c_int)
    call report_status(c_start_shared_commit(checkpoint, code), status)
  end subroutine

  subroutine epochstore_test_commit(checkpoint, is_done, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    logical, intent(out) :: is_done
    integer, intent(out), optional :: status
    integer(c_int) :: flag
    call report_status(c_test_commit(checkpoint, flag), status)
    is_done = flag /= 0
  end subroutine

  subroutine epochstore_wait_for_commit(checkpoint, timeout_seconds, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    class(*), intent(in), optional :: timeout_seconds
    integer, intent(out), optional :: status
    call report_status(c_wait_for_commit(checkpoint, convert_timeout(timeout_seconds)), status)
  end subroutine

  subroutine epochstore_abort(checkpoint, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    integer, intent(out), optional :: status
    call report_status(c_abort(checkpoint), status)
  end subroutine

  subroutine epochstore_close(handle, status)
    integer(epochstore_handle), intent(in) :: handle
    integer, intent(out), optional :: status
    call report_status(c_close(handle), status)
  end subroutine

end module
