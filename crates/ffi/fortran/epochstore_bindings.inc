! The constants, structures and functions of epochstore.h, which documents them.

module epochstore_constants
  use, intrinsic :: iso_c_binding, only: c_int, c_int64_t
  implicit none
  private :: c_int, c_int64_t

  ! The integer kind of a handle.
  integer, parameter :: epochstore_handle = c_int64_t

  integer(c_int), parameter :: EPOCHSTORE_OK = 0
  integer(c_int), parameter :: EPOCHSTORE_ERROR_INVALID_ARGUMENT = 1
  integer(c_int), parameter :: EPOCHSTORE_ERROR_NOT_FOUND = 2
  integer(c_int), parameter :: EPOCHSTORE_ERROR_ALREADY_EXISTS = 3
  integer(c_int), parameter :: EPOCHSTORE_ERROR_PERMISSION_DENIED = 4
  integer(c_int), parameter :: EPOCHSTORE_ERROR_NO_SPACE = 5
  integer(c_int), parameter :: EPOCHSTORE_ERROR_UNAVAILABLE = 6
  integer(c_int), parameter :: EPOCHSTORE_ERROR_DATA_UNREADABLE = 7
  integer(c_int), parameter :: EPOCHSTORE_ERROR_OUTCOME_UNKNOWN = 8
  integer(c_int), parameter :: EPOCHSTORE_ERROR_RECLAIMED = 9
  integer(c_int), parameter :: EPOCHSTORE_ERROR_INCOMPLETE = 10
  integer(c_int), parameter :: EPOCHSTORE_ERROR_FENCED = 11
  integer(c_int), parameter :: EPOCHSTORE_ERROR_CORRUPT = 12
  integer(c_int), parameter :: EPOCHSTORE_ERROR_IO = 13
  integer(c_int), parameter :: EPOCHSTORE_ERROR_FORKED = 14
  integer(c_int), parameter :: EPOCHSTORE_ERROR_INTERNAL = 15
  integer(c_int), parameter :: EPOCHSTORE_ERROR_VERSION_MISMATCH = 16
  integer(c_int), parameter :: EPOCHSTORE_ERROR_TIMED_OUT = 17

  character(*), parameter :: EPOCHSTORE_BOOL = 'bool'
  character(*), parameter :: EPOCHSTORE_INT8 = 'int8'
  character(*), parameter :: EPOCHSTORE_INT16 = 'int16'
  character(*), parameter :: EPOCHSTORE_INT32 = 'int32'
  character(*), parameter :: EPOCHSTORE_INT64 = 'int64'
  character(*), parameter :: EPOCHSTORE_FLOAT32 = 'float32'
  character(*), parameter :: EPOCHSTORE_FLOAT64 = 'float64'
  character(*), parameter :: EPOCHSTORE_COMPLEX64 = 'complex64'
  character(*), parameter :: EPOCHSTORE_COMPLEX128 = 'complex128'
  character(*), parameter :: EPOCHSTORE_STRING = 'string'
end module

module epochstore_bindings
  use, intrinsic :: iso_c_binding
  use epochstore_constants
  implicit none

  integer(c_int), parameter :: EPOCHSTORE_CREATE = 1
  integer(c_int), parameter :: EPOCHSTORE_ALL_RANKS_DEFINE = 1
  integer(c_int), parameter :: EPOCHSTORE_LATEST = 0
  integer(c_int), parameter :: EPOCHSTORE_BY_STEP = 1
  integer(c_int), parameter :: EPOCHSTORE_BY_ID = 2
  integer(c_int), parameter :: EPOCHSTORE_NO_BASE = 3
  integer(c_int), parameter :: EPOCHSTORE_EXPORT_BYTES_MAX = 2048
  integer(c_int), parameter :: EPOCHSTORE_ZERO_COPY = 2

  type, bind(c) :: options_t
    integer(c_int64_t) :: put_buffer_bytes = 0, get_buffer_bytes = 0, thread_count = 0
  end type

  type, bind(c) :: selector_t
    integer(c_int) :: kind
    integer(c_int64_t) :: value
  end type

  type, bind(c) :: checkpoint_entry_t
    integer(c_int64_t) :: id, step
    integer(c_int) :: is_complete, is_pinned
  end type

  type, bind(c) :: variable_t
    type(c_ptr) :: name = c_null_ptr, data_type = c_null_ptr
    integer(c_int) :: dimension_count = 0
    type(c_ptr) :: shape = c_null_ptr, dimension_names = c_null_ptr, fill_value = c_null_ptr
    integer(c_int) :: is_incremental = 0
    type(c_ptr) :: chunk_shape = c_null_ptr
  end type

  type, bind(c) :: selection_t
    integer(c_int) :: dimension_count
    type(c_ptr) :: start, count, step, memory_shape, memory_start
  end type

  type, bind(c) :: extents_t
    integer(c_int) :: dimension_count
    integer(c_size_t) :: extent_count
    type(c_ptr) :: starts, counts
  end type

  type, bind(c) :: attribute_t
    type(c_ptr) :: variable, name, data_type, values
    integer(c_int) :: dimension_count
    type(c_ptr) :: shape
  end type

  interface
    pure integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value :: text
    end function

    type(c_ptr) function c_memcpy(destination, source, byte_count) bind(c, name='memcpy')
      import
      type(c_ptr), value :: destination, source
      integer(c_size_t), value :: byte_count
    end function

    subroutine c_free(block) bind(c, name='free')
      import
      type(c_ptr), value :: block
    end subroutine

    pure type(c_ptr) function c_get_error_message() bind(c, name='epochstore_get_error_message')
      import
    end function

    integer(c_int) function c_set_error(code, message) bind(c, name='epochstore_set_error')
      import
      integer(c_int), value :: code
      character(kind=c_char), intent(in) :: message(*)
    end function

    integer(c_int) function c_close(handle) bind(c, name='epochstore_close')
      import
      integer(c_int64_t), value :: handle
    end function

    integer(c_int) function c_create_container(pool_file, name, redundancy) bind(c, name='epochstore_create_container')
      import
      type(c_ptr), value :: pool_file
      character(kind=c_char), intent(in) :: name(*), redundancy(*)
    end function

    integer(c_int) function c_open_run(pool_file, name, flags, run) bind(c, name='epochstore_open_run')
      import
      type(c_ptr), value :: pool_file
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: flags
      integer(c_int64_t), intent(out) :: run
    end function

    integer(c_int) function c_open_run_with_options(pool_file, name, flags, options, run) &
        bind(c, name='epochstore_open_run_with_options')
      import
      type(c_ptr), value :: pool_file
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: flags
      type(options_t), intent(in) :: options
      integer(c_int64_t), intent(out) :: run
    end function

    integer(c_int) function c_list_checkpoints(run, entries, capacity, count) &
        bind(c, name='epochstore_list_checkpoints')
      import
      integer(c_int64_t), value :: run
      type(checkpoint_entry_t), intent(out) :: entries(*)
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function c_set_retention(run, keep_count) bind(c, name='epochstore_set_retention')
      import
      integer(c_int64_t), value :: run
      integer(c_int), value :: keep_count
    end function

    integer(c_int) function c_set_pinned(run, selector, is_pinned) bind(c, name='epochstore_set_pinned')
      import
      integer(c_int64_t), value :: run
      type(selector_t), intent(in) :: selector
      integer(c_int), value :: is_pinned
    end function

    integer(c_int) function c_delete_checkpoint(run, selector) bind(c, name='epochstore_delete_checkpoint')
      import
      integer(c_int64_t), value :: run
      type(selector_t), intent(in) :: selector
    end function

    integer(c_int) function c_begin_checkpoint(run, step, base, checkpoint) bind(c, name='epochstore_begin_checkpoint')
      import
      integer(c_int64_t), value :: run, step
      type(selector_t), intent(in) :: base
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_begin_checkpoint_with_flags(run, step, base, flags, checkpoint) &
        bind(c, name='epochstore_begin_checkpoint_with_flags')
      import
      integer(c_int64_t), value :: run, step
      type(selector_t), intent(in) :: base
      integer(c_int), value :: flags
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_open_checkpoint(run, selector, checkpoint) bind(c, name='epochstore_open_checkpoint')
      import
      integer(c_int64_t), value :: run
      type(selector_t), intent(in) :: selector
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_get_step(checkpoint, step) bind(c, name='epochstore_get_step')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int64_t), intent(out) :: step
    end function

    integer(c_int) function c_export_checkpoint(checkpoint, buffer, capacity, length) &
        bind(c, name='epochstore_export_checkpoint')
      import
      integer(c_int64_t), value :: checkpoint
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: capacity
      integer(c_size_t), intent(out) :: length
    end function

    integer(c_int) function c_attach_checkpoint(run, buffer, length, checkpoint) &
        bind(c, name='epochstore_attach_checkpoint')
      import
      integer(c_int64_t), value :: run
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: length
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_set_writer_count(checkpoint, writer_count) bind(c, name='epochstore_set_writer_count')
      import
      integer(c_int64_t), value :: checkpoint, writer_count
    end function

    integer(c_int) function c_flush(checkpoint) bind(c, name='epochstore_flush')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_commit(checkpoint) bind(c, name='epochstore_commit')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_start_commit(checkpoint) bind(c, name='epochstore_start_commit')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_check_failure(checkpoint) bind(c, name='epochstore_check_failure')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_record_failure(checkpoint, status) bind(c, name='epochstore_record_failure')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int), value :: status
    end function

    integer(c_int) function c_find_pending_commit(run, timeout_seconds, id) bind(c, name='epochstore_find_pending_commit')
      import
      integer(c_int64_t), value :: run
      real(c_double), value :: timeout_seconds
      integer(c_int64_t), intent(out) :: id
    end function

    integer(c_int) function c_get_attempt_id(checkpoint, id) bind(c, name='epochstore_get_attempt_id')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int64_t), intent(out) :: id
    end function

    integer(c_int) function c_find_attempt(id, checkpoint) bind(c, name='epochstore_find_attempt')
      import
      integer(c_int64_t), value :: id
      integer(c_int64_t), intent(out) :: checkpoint
    end function

    integer(c_int) function c_start_shared_commit(checkpoint, status) bind(c, name='epochstore_start_shared_commit')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int), value :: status
    end function

    integer(c_int) function c_test_commit(checkpoint, is_done) bind(c, name='epochstore_test_commit')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int), intent(out) :: is_done
    end function

    integer(c_int) function c_wait_for_commit(checkpoint, timeout_seconds) bind(c, name='epochstore_wait_for_commit')
      import
      integer(c_int64_t), value :: checkpoint
      real(c_double), value :: timeout_seconds
    end function

    integer(c_int) function c_abort(checkpoint) bind(c, name='epochstore_abort')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_define(checkpoint, variable) bind(c, name='epochstore_define')
      import
      integer(c_int64_t), value :: checkpoint
      type(variable_t), intent(in) :: variable
    end function

    integer(c_int) function c_define_variables(checkpoint, list, count) bind(c, name='epochstore_define_variables')
      import
      integer(c_int64_t), value :: checkpoint
      type(variable_t), intent(in) :: list(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_define_with_compression(checkpoint, list, count, compression) &
        bind(c, name='epochstore_define_with_compression')
      import
      integer(c_int64_t), value :: checkpoint
      type(variable_t), intent(in) :: list(*)
      integer(c_size_t), value :: count
      type(c_ptr), value :: compression
    end function

    integer(c_int) function c_list_variables(checkpoint, list, count) bind(c, name='epochstore_list_variables')
      import
      integer(c_int64_t), value :: checkpoint
      type(c_ptr), intent(out) :: list
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function c_find_variable(checkpoint, name, variable) bind(c, name='epochstore_find_variable')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*)
      type(variable_t), intent(out) :: variable
    end function

    integer(c_int) function c_check_coverage(checkpoint, name, unwritten_count) &
        bind(c, name='epochstore_check_coverage')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), intent(out) :: unwritten_count
    end function

    integer(c_int) function c_put(checkpoint, name, selection, data_type, buffer, buffer_bytes, flags) &
        bind(c, name='epochstore_put')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(selection_t), intent(in) :: selection
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
      integer(c_int), value :: flags
    end function

    integer(c_int) function c_put_extents(checkpoint, name, extents, data_type, buffer, buffer_bytes, flags) &
        bind(c, name='epochstore_put_extents')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(extents_t), intent(in) :: extents
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
      integer(c_int), value :: flags
    end function

    integer(c_int) function c_put_strings(checkpoint, name, selection, texts, text_count) &
        bind(c, name='epochstore_put_strings')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*)
      type(selection_t), intent(in) :: selection
      type(c_ptr), value :: texts
      integer(c_size_t), value :: text_count
    end function

    integer(c_int) function c_get(checkpoint, name, selection, data_type, buffer, buffer_bytes) &
        bind(c, name='epochstore_get')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(selection_t), intent(in) :: selection
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
    end function

    integer(c_int) function c_get_extents(checkpoint, name, extents, data_type, buffer, buffer_bytes) &
        bind(c, name='epochstore_get_extents')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(extents_t), intent(in) :: extents
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
    end function

    integer(c_int) function c_create_decomposition(run, shape, extents, decomposition) &
        bind(c, name='epochstore_create_decomposition')
      import
      integer(c_int64_t), value :: run
      type(c_ptr), value :: shape
      type(extents_t), intent(in) :: extents
      integer(c_int64_t), intent(out) :: decomposition
    end function

    integer(c_int) function c_put_decomposed(checkpoint, name, decomposition, data_type, buffer, buffer_bytes, flags) &
        bind(c, name='epochstore_put_decomposed')
      import
      integer(c_int64_t), value :: checkpoint, decomposition
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
      integer(c_int), value :: flags
    end function

    integer(c_int) function c_get_decomposed(checkpoint, name, decomposition, data_type, buffer, buffer_bytes) &
        bind(c, name='epochstore_get_decomposed')
      import
      integer(c_int64_t), value :: checkpoint, decomposition
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
    end function

    integer(c_int) function c_start_get(checkpoint, name, selection, data_type, buffer, buffer_bytes) &
        bind(c, name='epochstore_start_get')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(selection_t), intent(in) :: selection
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
    end function

    integer(c_int) function c_start_get_decomposed(checkpoint, name, decomposition, data_type, buffer, buffer_bytes) &
        bind(c, name='epochstore_start_get_decomposed')
      import
      integer(c_int64_t), value :: checkpoint, decomposition
      character(kind=c_char), intent(in) :: name(*), data_type(*)
      type(c_ptr), value :: buffer
      integer(c_size_t), value :: buffer_bytes
    end function

    integer(c_int) function c_wait_for_gets(checkpoint) bind(c, name='epochstore_wait_for_gets')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_defer_gets(checkpoint) bind(c, name='epochstore_defer_gets')
      import
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function c_begin_exchange(checkpoint, rank, rank_count) bind(c, name='epochstore_begin_exchange')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int), value :: rank, rank_count
    end function

    integer(c_int) function c_take_message(checkpoint, timeout_seconds, message, is_finished) &
        bind(c, name='epochstore_take_message')
      import
      integer(c_int64_t), value :: checkpoint
      real(c_double), value :: timeout_seconds
      type(c_ptr), value :: message
      integer(c_int), intent(out) :: is_finished
    end function

    integer(c_int) function c_receive_message(checkpoint, sender, bytes, length) bind(c, name='epochstore_receive_message')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int), value :: sender
      type(c_ptr), value :: bytes
      integer(c_size_t), value :: length
    end function

    integer(c_int) function c_advance_exchange(checkpoint, is_last) bind(c, name='epochstore_advance_exchange')
      import
      integer(c_int64_t), value :: checkpoint
      integer(c_int), intent(out) :: is_last
    end function

    integer(c_int) function c_get_strings(checkpoint, name, selection, texts) bind(c, name='epochstore_get_strings')
      import
      integer(c_int64_t), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*)
      type(selection_t), intent(in) :: selection
      type(c_ptr), intent(out) :: texts
    end function

    integer(c_int) function c_set_attributes(checkpoint, list, count) bind(c, name='epochstore_set_attributes')
      import
      integer(c_int64_t), value :: checkpoint
      type(attribute_t), intent(in) :: list
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_list_attributes(checkpoint, list, count) bind(c, name='epochstore_list_attributes')
      import
      integer(c_int64_t), value :: checkpoint
      type(c_ptr), intent(out) :: list
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function c_select_attributes(checkpoint, variable, list, count) &
        bind(c, name='epochstore_select_attributes')
      import
      integer(c_int64_t), value :: checkpoint
      type(c_ptr), value :: variable
      type(c_ptr), intent(out) :: list
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function c_find_attribute(checkpoint, variable, name, attribute) &
        bind(c, name='epochstore_find_attribute')
      import
      integer(c_int64_t), value :: checkpoint
      type(c_ptr), value :: variable
      character(kind=c_char), intent(in) :: name(*)
      type(attribute_t), intent(out) :: attribute
    end function
  end interface
end module
