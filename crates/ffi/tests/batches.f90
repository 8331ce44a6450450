! Tests options, batched defines, decompositions and non-blocking gets. Link it with --wrap=epochstore_start_get.

module start_counter
  use epochstore_bindings
  implicit none
  integer :: start_count = 0
  procedure(c_start_get), bind(c, name='__real_epochstore_start_get') :: start_real_get

contains

  integer(c_int) function count_start(checkpoint, name, selection, data_type, buffer, buffer_bytes) &
      bind(c, name='__wrap_epochstore_start_get')
    integer(c_int64_t), value :: checkpoint
    character(kind=c_char), intent(in) :: name(*), data_type(*)
    type(selection_t), intent(in) :: selection
    type(c_ptr), value :: buffer
    integer(c_size_t), value :: buffer_bytes
    start_count = start_count + 1
    count_start = start_real_get(checkpoint, name, selection, data_type, buffer, buffer_bytes)
  end function
end module

program batches
  use, intrinsic :: iso_fortran_env
  use epochstore
  use start_counter, only: start_count
  implicit none
  integer(epochstore_handle) :: run, checkpoint, decomposition
  integer :: expected(4, 3), columns(12), index, status
  integer, allocatable, target :: haloed(:, :), reordered(:), unallocated(:)
  type :: field_t
    integer :: padding
    real, allocatable :: reals(:, :)
  end type
  type(field_t), target :: fields(2)
  real, allocatable, target :: scalar
  logical, allocatable, target :: flags(:, :)

  call epochstore_open_run('fortran-batches', run, create=.true., status=status, put_buffer_bytes=5)
  call check_error('put_buffer_bytes=5')
  call epochstore_open_run('fortran-batches', run, create=.true., put_buffer_bytes=2_int64**32, get_buffer_bytes=64, &
                           thread_count=2)
  call epochstore_create_decomposition(run, [4], decomposition, reshape([1, 1], [2, 1]), status=status)
  call check_error('shape has 1 elements instead of 2')
  ! The third column, then the first two.
  call epochstore_create_decomposition(run, [4, 3], decomposition, reshape([1, 3, 1, 1], [2, 2]), &
                                       reshape([4, 1, 4, 2], [2, 2]))
  expected = reshape([(index, index=1, 12)], [4, 3])
  columns = [expected(:, 3), expected(:, :2)]

  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define_variables(checkpoint, ['a ', 'bb'], EPOCHSTORE_INT32, [4, 3])
  call epochstore_define(checkpoint, 'reals', EPOCHSTORE_FLOAT32, [4, 3], compression='max  ')
  block
    integer :: code
    call epochstore_define(checkpoint, 'reals', EPOCHSTORE_FLOAT32, [4, 3], status=code, compression='none')
    if (code /= EPOCHSTORE_ERROR_ALREADY_EXISTS) error stop 'the definition lacks its compression'
  end block
  call epochstore_define(checkpoint, 'flags', EPOCHSTORE_BOOL, [4, 3])
  call epochstore_put_decomposed(checkpoint, 'a', columns, decomposition)
  call epochstore_put(checkpoint, 'bb', -expected)
  call epochstore_put_decomposed(checkpoint, 'reals', real(columns), decomposition)
  call epochstore_put_decomposed(checkpoint, 'flags', columns > 5, decomposition)
  call epochstore_commit(checkpoint)
  call epochstore_close(checkpoint)

  allocate (haloed(0:5, 3), reordered(12), source=0)
  allocate (fields(2)%reals(4, 3), flags(4, 3), scalar)
  call epochstore_open_checkpoint(run, checkpoint)
  call epochstore_start_get(checkpoint, 'a', haloed, count=[4, 3], memory_start=[2, 1])
  call epochstore_start_get(checkpoint, 'reals', fields(2)%reals)
  call epochstore_start_get_decomposed(checkpoint, 'bb', reordered, decomposition)
  if (start_count /= 2) error stop 'a get into a contiguous array was blocking'
  call epochstore_start_get(checkpoint, 'flags', flags)
  call epochstore_start_get(checkpoint, 'reals', scalar, start=[2, 2])
  if (start_count /= 2) error stop 'a get into a temporary copy was non-blocking'
  call epochstore_start_get(checkpoint, 'a', unallocated, status=status)
  call check_error('not allocated')
  call epochstore_wait_for_gets(checkpoint)

  if (any(haloed(1:4, :) /= expected) .or. any(haloed(::5, :) /= 0)) error stop 'wrong array with halo'
  if (any(fields(2)%reals /= expected) .or. scalar /= 6) error stop 'wrong reals'
  if (any(reordered /= -columns)) error stop 'wrong decomposed array'
  if (any(flags .neqv. expected > 5)) error stop 'wrong logical array'
  call epochstore_close(decomposition)
  call epochstore_close(checkpoint)
  call epochstore_close(run)

contains

  subroutine check_error(text)
    character(*), intent(in) :: text
    intrinsic :: index
    if (status /= EPOCHSTORE_ERROR_INVALID_ARGUMENT .or. index(epochstore_get_error_message(), text) == 0) &
        error stop 'expected "' // text // '"; last message: ' // epochstore_get_error_message()
  end subroutine
end program
