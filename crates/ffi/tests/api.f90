! Tests the Fortran module against the pool in EPOCHSTORE_POOL.
program api
  use, intrinsic :: iso_c_binding, only: c_bool
  use, intrinsic :: iso_fortran_env
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, checkpoint
  integer :: status

  call epochstore_create_container('fortran-copies', '4x')
  call epochstore_open_run('fortran-copies', run)
  call epochstore_close(run)
  call epochstore_open_run('fortran', run, create=.true.)
  call test_sections()
  call test_types()
  call test_texts_and_inquiry()
  call test_errors()
  call test_attempts_and_retention()
  call test_no_base()
  call epochstore_close(run)

contains

  subroutine check_condition(condition, label)
    logical, intent(in) :: condition
    character(*), intent(in) :: label
    if (.not. condition) error stop label // ' failed; last message: ' // epochstore_get_error_message()
  end subroutine

  subroutine check_error(code, text)
    integer, intent(in) :: code
    character(*), intent(in) :: text
    call check_condition(status == code .and. index(epochstore_get_error_message(), text) > 0, text)
  end subroutine

  subroutine commit_and_reopen()
    call epochstore_commit(checkpoint)
    call epochstore_close(checkpoint)
    call epochstore_open_checkpoint(run, checkpoint)
  end subroutine

  subroutine test_sections()
    type :: cell_t
      integer :: padding, number
    end type
    integer :: haloed(0:5, 0:4, 0:3), expected(4, 3, 6), actual(4, 3, 6), wide(8, 3), points(3), index
    integer, target :: plane(4, 3)
    type(cell_t) :: cells(4)
    integer(int64) :: unwritten_count

    haloed = reshape([(index, index=1, size(haloed))], shape(haloed))
    plane = -haloed(1:4, 1:3, 1)
    cells = [(cell_t(0, 1000 + index), index=1, 4)]
    expected = 7
    expected(:, :, 1:2) = haloed(4:1:-1, 1:3, 1:2)
    expected(:, :, 3:4) = haloed(1:4, 1:3, 1:2)
    expected(:, :, 5) = plane
    expected(:, 1, 6) = cells%number
    expected(1::2, 2, 6) = [31, 32]
    expected(2, 3, 6) = 41
    expected(4, 2, 6) = 42

    call epochstore_begin_checkpoint(run, 1, checkpoint)
    call epochstore_define(checkpoint, 't', EPOCHSTORE_INT32, [4, 3, 6], fill_value=7, chunk_shape=[3, 2, 4])
    call epochstore_put(checkpoint, 't', haloed(4:1:-1, 1:3, 1:2))
    call epochstore_put(checkpoint, 't', haloed, start=[1, 1, 3], count=[4, 3, 2], memory_start=[2, 2, 2])
    call epochstore_put_zero_copy(checkpoint, 't', plane, start=[1_int64, 1_int64, 5_int64])
    call epochstore_put(checkpoint, 't', cells%number, start=[1, 1, 6])
    call epochstore_put(checkpoint, 't', [31, 32], start=[1, 2, 6], stride=[2, 1, 1])
    call epochstore_put(checkpoint, 't', haloed(1:0, :, :))
    call epochstore_put_extents(checkpoint, 't', [41, 42], reshape([2, 3, 6, 4, 2, 6], [3, 2]))
    call commit_and_reopen()

    call epochstore_get(checkpoint, 't', actual)
    call check_condition(all(actual == expected), 'whole variable')
    wide = 0
    call epochstore_get(checkpoint, 't', wide(2::2, :), start=[1, 1, 5])
    call check_condition(all(wide(2::2, :) == plane) .and. all(wide(1::2, :) == 0), 'get into a section')
    call epochstore_get(checkpoint, 't', cells%number, start=[1, 2, 1])
    call check_condition(all(cells%number == expected(:, 2, 1)) .and. all(cells%padding == 0), 'get into a component')
    haloed = 0
    call epochstore_get(checkpoint, 't', haloed, count=[4, 3, 2], memory_start=[2, 2, 2])
    call check_condition(all(haloed(1:4, 1:3, 1:2) == expected(:, :, 1:2)) .and. count(haloed /= 0) == 24, 'halo')
    call epochstore_get_extents(checkpoint, 't', points, reshape([2, 3, 6, 1, 1, 1], [3, 2]), &
                                reshape([1, 1, 1, 1, 2, 1], [3, 2]))
    call check_condition(all(points == [41, expected(1, 1:2, 1)]), 'extents')
    call epochstore_check_coverage(checkpoint, 't', unwritten_count)
    call check_condition(unwritten_count == 4, 'coverage')
    call epochstore_close(checkpoint)
  end subroutine

  subroutine test_types()
    logical(c_bool) :: flags(2)
    logical :: mask(0:4)
    integer(int8) :: bytes(1, 1, 1, 1, 1, 1, 2)
    real(real32) :: time
    complex(real64) :: waves(2)
    call epochstore_begin_checkpoint(run, 2_int64**40, checkpoint)
    call epochstore_define(checkpoint, 'flags', EPOCHSTORE_BOOL, [2], fill_value=.true._c_bool)
    call epochstore_define(checkpoint, 'bytes', EPOCHSTORE_INT8, shape(bytes), fill_value=-3_int8)
    call epochstore_define(checkpoint, 'time', EPOCHSTORE_FLOAT32)
    call epochstore_define(checkpoint, 'waves', EPOCHSTORE_COMPLEX128, [2_int64**33], &
                           fill_value=(1.0_real64, 2.0_real64))
    call epochstore_put(checkpoint, 'flags', .false._c_bool, start=[2])
    call epochstore_define(checkpoint, 'mask', EPOCHSTORE_BOOL, [3], fill_value=.true.)
    call epochstore_put(checkpoint, 'mask', [.true., .false.])
    call epochstore_define(checkpoint, 'depth', EPOCHSTORE_FLOAT32)
    call epochstore_set_attribute(checkpoint, '_FillValue', -999, variable='depth')
    call epochstore_put(checkpoint, 'time', 1.5_real32)
    call epochstore_put(checkpoint, 'waves', [(3.0_real64, 4.0_real64)], start=[2_int64**33])
    call commit_and_reopen()
    call epochstore_get(checkpoint, 'flags', flags)
    call epochstore_get(checkpoint, 'bytes', bytes)
    call epochstore_get(checkpoint, 'time', time)
    call epochstore_get(checkpoint, 'waves', waves, start=[2_int64**33 - 1])
    call check_condition(logical(flags(1) .and. .not. flags(2)) .and. all(bytes == -3) .and. time == 1.5, 'types')
    call check_condition(all(waves == [(1, 2), (3, 4)]), 'complex elements')
    mask = [.true., .false., .true., .false., .false.]
    call epochstore_get(checkpoint, 'mask', mask, count=[3], memory_start=[2])
    call check_condition(all(mask .eqv. [.true., .true., .false., .true., .false.]), 'default logical')
    call epochstore_get(checkpoint, 'depth', time)
    call check_condition(time == -999, '_FillValue')
    call epochstore_close(checkpoint)
  end subroutine

  subroutine test_texts_and_inquiry()
    character(8) :: texts(2, 2), text
    character(8), allocatable :: names(:)
    character(:), allocatable :: data_type
    integer(int64), allocatable :: lengths(:)
    real(real64) :: bounds(2)
    call epochstore_begin_checkpoint(run, 3, checkpoint)
    call epochstore_define(checkpoint, 'labels  ', EPOCHSTORE_STRING, [2, 3], ['x   ', 'time'], fill_value='none')
    call epochstore_put(checkpoint, 'labels', ['a    ', 'skip ', 'b c  '], start=[1, 1], count=[1, 3])
    call epochstore_set_attribute(checkpoint, 'title', 'storm')
    call epochstore_set_attribute(checkpoint, 'list', ['u ', 'vw'])
    call epochstore_set_attribute(checkpoint, 'bounds', [0.5_real64, 2.0_real64], variable='labels')
    call commit_and_reopen()

    call epochstore_get(checkpoint, 'labels', texts, stride=[1, 2])
    call check_condition(all([texts] == ['a   ', 'none', 'b c ', 'none']), 'texts')
    call epochstore_get_attribute(checkpoint, 'title', text)
    call epochstore_get_attribute(checkpoint, 'list', texts(1, :))
    call epochstore_get_attribute(checkpoint, 'bounds', bounds, variable='labels')
    call check_condition(text == 'storm' .and. all(texts(1, :) == ['u ', 'vw']), 'text attributes')
    call check_condition(all(bounds == [0.5, 2.0]), 'numeric attribute')
    call epochstore_get_attribute(checkpoint, 'title', text(1:3), status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'length 5 exceeds the buffer of length 3')
    call epochstore_get_attribute(checkpoint, 'bounds', bounds(1), variable='labels', status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'has 2 of float64, but the buffer has 1')

    call epochstore_inquire_variable(checkpoint, 'labels', data_type, lengths, names)
    call check_condition(data_type == 'string' .and. all(lengths == [2, 3]) .and. names(2) == 'time', 'variable')
    call epochstore_inquire_attribute(checkpoint, 'bounds', data_type, lengths, variable='labels')
    call check_condition(data_type == EPOCHSTORE_FLOAT64 .and. all(lengths == [2]), 'attribute')
    call epochstore_list_variables(checkpoint, names)
    call check_condition(size(names) == 1 .and. names(1) == 'labels', 'variable list')
    call epochstore_list_attributes(checkpoint, names)
    call check_condition(size(names) == 2 .and. names(2) == 'list', 'attribute list')
    call epochstore_list_attributes(checkpoint, names, 'absent')
    call check_condition(size(names) == 0, 'attribute list of a variable without any')
    call epochstore_close(checkpoint)
  end subroutine

  subroutine test_errors()
    integer :: block(3, 2)
    integer, allocatable :: vector(:)
    allocate (vector(2), source=1)
    block = 0
    call epochstore_open_checkpoint(run, checkpoint, step=99, status=status)
    call check_error(EPOCHSTORE_ERROR_NOT_FOUND, 'step=99')
    call epochstore_begin_checkpoint(run, 4, checkpoint)
    call epochstore_define(checkpoint, 'v', EPOCHSTORE_INT32, [2, 3], fill_value=0.0, status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'fill_value')
    call epochstore_define(checkpoint, 'v', EPOCHSTORE_INT32, [2, 3], dimension_names=['x'], status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'dimension_names')
    call epochstore_define(checkpoint, 'v', EPOCHSTORE_INT32, [2, 3])
    call epochstore_put(checkpoint, 'v', block, status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'outside variable')
    call epochstore_put(checkpoint, 'v', 1, start=[0, 1], status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'negative')
    call epochstore_put(checkpoint, 'v', 1, start=[1, 1], count=[1], status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'count has 1 elements instead of 2')
    call epochstore_put(checkpoint, 'v', 1.0, start=[1, 1], status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'float32')
    call epochstore_put(checkpoint, 'v', 1, start=[1.0, 1.0], status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'start must have 32-bit or 64-bit integers')
    call epochstore_put_extents(checkpoint, 'v', 1, vector, status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'starts must have rank 2')
    call epochstore_set_attribute(checkpoint, 'text', 'a' // achar(0) // 'b', status=status)
    call check_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'NUL character at position 2')
    call epochstore_abort(checkpoint)
    call epochstore_close(checkpoint)
  end subroutine

  subroutine test_attempts_and_retention()
    type(epochstore_checkpoint_entry), allocatable :: entries(:)
    integer(int8), allocatable :: bytes(:)
    integer(epochstore_handle) :: attached
    integer(int64) :: step
    integer :: begin_status
    call epochstore_begin_checkpoint(run, 5, checkpoint, base_step=1, status=begin_status, no_base=.true.)
    call check_condition(begin_status == EPOCHSTORE_ERROR_INVALID_ARGUMENT, 'no_base with base_step')
    call epochstore_set_pinned(run, .true., step=1)
    call epochstore_delete_checkpoint(run, step=3)
    call epochstore_set_retention(run, 1)
    call epochstore_begin_checkpoint(run, 5, checkpoint, base_step=1)
    call epochstore_set_writer_count(checkpoint, 2)
    call epochstore_export_checkpoint(checkpoint, bytes)
    call epochstore_attach_checkpoint(run, bytes, attached)
    call epochstore_define(attached, 'v', EPOCHSTORE_INT16, incremental=.true.)
    call epochstore_put(attached, 'v', 1_int16)
    call epochstore_flush(attached)
    call epochstore_close(attached)
    call epochstore_start_commit(checkpoint)
    call epochstore_close(checkpoint)
    call epochstore_list_checkpoints(run, entries)
    call check_condition(size(entries) == 4, 'entry count')
    call check_condition(all(entries%step == [integer(int64) :: 1, 2_int64**40, 4, 5]), 'steps')
    call check_condition(entries(1)%is_pinned .and. .not. entries(3)%is_complete, 'states')
    call epochstore_open_checkpoint(run, checkpoint, id=entries(1)%id)
    call epochstore_get_step(checkpoint, step)
    call check_condition(step == 1, 'open by id')
    call epochstore_close(checkpoint)
  end subroutine

  subroutine test_no_base()
    integer :: element_index, actual(2)
    do element_index = 1, 2
      call epochstore_begin_checkpoint(run, 5 + element_index, checkpoint, no_base=.true.)
      call epochstore_define(checkpoint, 'total', EPOCHSTORE_INT32, [2], incremental=.true.)
      call epochstore_put(checkpoint, 'total', [7], start=[element_index])
      call commit_and_reopen()
      call epochstore_get(checkpoint, 'total', actual)
      call epochstore_close(checkpoint)
    end do
    call check_condition(all(actual == [0, 7]), 'no_base')
  end subroutine

end program
