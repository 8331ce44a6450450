! Conversions between Fortran and C arguments.
!
! No function has a result of deferred length: gfortran keeps that length in a static variable, which threads share.

module epochstore_support
  use, intrinsic :: iso_fortran_env, only: error_unit
  use epochstore_bindings
  use epochstore_descriptors, only: has_assumed_size, has_unknown_layout
  use epochstore_indexes
  implicit none

  ! Structures without padding differ from those of the C library, so the invalid kind stops the compilation.
  type, bind(c) :: padded_t
    integer(c_int8_t) :: byte = 0
    integer(c_int32_t) :: word = 0
  end type
  integer(merge(c_int, -1, storage_size(padded_t()) == 64)), parameter :: COMPILE_WITHOUT_FPACK_DERIVED = 0

  type :: block_t
    integer(c_int64_t), pointer, contiguous :: words(:)
  end type

  ! Owns the arrays that the C structures of one call point to, until it goes out of scope.
  type :: arena_t
    type(block_t), allocatable :: blocks(:)
    integer :: block_count = 0
  contains
    procedure :: store_words, store_text, store_texts
    final :: free_arena
  end type

contains

  ! Returns the message of this thread's last failed call.
  function epochstore_get_error_message() result(message)
    character(c_strlen(c_get_error_message())) :: message
    message = read_text(c_get_error_message())
  end function

  subroutine report_status(code, status)
    integer(c_int), intent(in) :: code
    integer, intent(out), optional :: status
    if (present(status)) then
      status = code
    else if (code /= EPOCHSTORE_OK) then
      write (error_unit, '(2a)') 'epochstore: ', epochstore_get_error_message()
      error stop 1
    end if
  end subroutine

  integer(c_int) function reject_argument(message)
    character(*), intent(in) :: message
    reject_argument = c_set_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, terminate_text('invalid argument: ' // message))
  end function

  ! Sets `code` if the elements of the argument `label`, which the caller has not packed, cannot be located.
  subroutine check_layout(label, values, code, is_contiguous_argument)
    character(*), intent(in) :: label
    type(*), intent(in) :: values(..)
    integer(c_int), intent(inout) :: code
    logical, intent(in), optional :: is_contiguous_argument
    if (.not. has_unknown_layout(values, is_contiguous_argument)) return
    code = reject_argument('gfortran passes no reliable layout for ' // label // &
        ', which is a pointer to a component, a transposed component, or was allocated by an assignment; pass a copy from an ' // &
        'allocate statement')
  end subroutine

  ! A NUL that is not padding would truncate the text. It becomes a byte that UTF-8 lacks, which the library refuses.
  pure function terminate_text(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, c_char) :: terminate_text
    integer(c_size_t) :: position
    terminate_text = trim(text) // c_null_char
    do position = 1, verify(text, c_null_char // ' ', back=.true., kind=c_size_t)
      if (text(position:position) == c_null_char) terminate_text(position:position) = char(255, c_char)
    end do
  end function

  function read_text(address) result(text)
    type(c_ptr), intent(in) :: address
    character(c_strlen(address)) :: text
    character(len(text, c_size_t)), pointer :: stored
    call c_f_pointer(address, stored)
    text = stored
  end function

  ! Copies C texts into `texts`. A text that does not fit is an error, since truncation would lose data.
  integer(c_int) function copy_texts(addresses, texts) result(code)
    type(c_ptr), intent(in) :: addresses(:)
    character(*), intent(out) :: texts(:)
    integer(c_size_t) :: index
    code = EPOCHSTORE_OK
    do index = 1, size(addresses, kind=c_size_t)
      texts(index) = read_text(addresses(index))
      if (c_strlen(addresses(index)) > len(texts)) code = reject_argument('a text of length ' // &
          format_integer(c_strlen(addresses(index))) // ' exceeds the buffer of length ' // format_integer(len(texts)))
    end do
  end function

  ! A C text ends at its first NUL, so a text with data after one cannot be stored.
  subroutine check_texts(texts, code)
    character(*), intent(in) :: texts(:)
    integer(c_int), intent(inout) :: code
    integer(c_size_t) :: text_index, position
    do text_index = 1, size(texts, kind=c_size_t)
      position = index(texts(text_index), c_null_char, kind=c_size_t)
      if (position == 0) cycle
      if (verify(texts(text_index)(position:), c_null_char // ' ') /= 0) code = reject_argument( &
          'text ' // format_integer(text_index) // ' has a NUL character at position ' // format_integer(position))
    end do
  end subroutine

  pure character(20) function format_padded_integer(number) result(text)
    class(*), intent(in) :: number
    write (text, '(i0)') convert_integer(number)
  end function

  function format_integer(number) result(text)
    class(*), intent(in) :: number
    character(len_trim(format_padded_integer(number))) :: text
    text = format_padded_integer(number)
  end function

  ! Steps, ids and options are class(*), so that each may be a 32-bit or a 64-bit integer.
  pure integer(c_int64_t) function convert_integer(number)
    class(*), intent(in) :: number
    select type (number)
    type is (integer(c_int32_t)); convert_integer = number
    type is (integer(c_int64_t)); convert_integer = number
    class default; error stop 'epochstore: a step, id or option must be a 32-bit or 64-bit integer'
    end select
  end function

  ! Returns the elements of the argument `label`, or sets `code`. It reads no element once `code` is an error.
  subroutine read_indexes(label, values, expected_rank, indexes, code)
    character(*), intent(in) :: label
    type(*), intent(in) :: values(..)
    integer, intent(in) :: expected_rank
    integer(c_int64_t), allocatable, intent(out) :: indexes(:)
    integer(c_int), intent(inout) :: code
    allocate (indexes(product(max(shape(values, c_size_t), 0_c_size_t))), source=0_c_int64_t)
    if (rank(values) /= expected_rank) then
      code = reject_argument(label // ' must have rank ' // format_integer(expected_rank))
    else if (code == EPOCHSTORE_OK .and. size(indexes, kind=c_size_t) > 0) then
      if (.not. copy_indexes(values, indexes)) code = reject_argument(label // ' must have 32-bit or 64-bit integers')
    end if
  end subroutine

  ! Reverses `indexes`, and subtracts `origin` from each.
  subroutine convert_to_c_order(indexes, origin)
    integer(c_int64_t), intent(inout) :: indexes(:)
    integer, intent(in) :: origin
    indexes = indexes(size(indexes):1:-1) - origin
  end subroutine

  ! Stores the argument `label`, which must have `length` elements that count from `origin`, for C.
  type(c_ptr) function store_indexes(arena, label, values, length, origin, code)
    type(arena_t), intent(inout) :: arena
    character(*), intent(in) :: label
    type(*), intent(in) :: values(..)
    integer(c_int), intent(in) :: length
    integer, intent(in) :: origin
    integer(c_int), intent(inout) :: code
    integer(c_int64_t), allocatable :: indexes(:)
    if (has_assumed_size(values)) code = reject_argument(label // ' has an assumed size')
    call check_layout(label, values, code)
    call read_indexes(label, values, 1, indexes, code)
    call convert_to_c_order(indexes, origin)
    store_indexes = arena%store_words(indexes)
    if (size(indexes) /= length) code = reject_argument( &
        label // ' has ' // format_integer(size(indexes)) // ' elements instead of ' // format_integer(length))
  end function

  ! Returns the C array of `dimension_count` lengths at `address`, in the order of Fortran.
  function read_shape(address, dimension_count) result(lengths)
    type(c_ptr), intent(in) :: address
    integer(c_int), intent(in) :: dimension_count
    integer(c_int64_t) :: lengths(dimension_count)
    integer(c_int64_t), pointer :: stored(:)
    call c_f_pointer(address, stored, [dimension_count])
    lengths = stored(dimension_count:1:-1)
  end function

  type(selector_t) function make_selector(step, id) result(selector)
    class(*), intent(in), optional :: step, id
    selector = selector_t(EPOCHSTORE_LATEST, 0)
    if (present(step)) selector = selector_t(EPOCHSTORE_BY_STEP, convert_integer(step))
    if (present(id)) selector = selector_t(EPOCHSTORE_BY_ID, convert_integer(id))
  end function

  type(selector_t) function make_base(step, id, no_base) result(selector)
    class(*), intent(in), optional :: step, id
    logical, intent(in), optional :: no_base
    selector = make_selector(step, id)
    if (.not. present(no_base)) return
    ! With a step or an id the value is not 0, which the library refuses.
    if (no_base) selector = selector_t(EPOCHSTORE_NO_BASE, merge(1, 0, present(step) .or. present(id)))
  end function

  ! Returns the data type that stores `element`, or '' if there is none.
  function get_data_type(element) result(data_type)
    class(*), intent(in) :: element
    character(len(EPOCHSTORE_COMPLEX128)) :: data_type
    select type (element)
    type is (logical); data_type = EPOCHSTORE_BOOL
    type is (logical(c_bool)); data_type = EPOCHSTORE_BOOL
    type is (integer(c_int8_t)); data_type = EPOCHSTORE_INT8
    type is (integer(c_int16_t)); data_type = EPOCHSTORE_INT16
    type is (integer(c_int32_t)); data_type = EPOCHSTORE_INT32
    type is (integer(c_int64_t)); data_type = EPOCHSTORE_INT64
    type is (real(c_float)); data_type = EPOCHSTORE_FLOAT32
    type is (real(c_double)); data_type = EPOCHSTORE_FLOAT64
    type is (complex(c_float_complex)); data_type = EPOCHSTORE_COMPLEX64
    type is (complex(c_double_complex)); data_type = EPOCHSTORE_COMPLEX128
    type is (character(*)); data_type = EPOCHSTORE_STRING
    class default; data_type = ''
    end select
  end function

  type(c_ptr) function store_words(arena, words)
    class(arena_t), intent(inout) :: arena
    integer(c_int64_t), intent(in) :: words(:)
    type(block_t), allocatable :: blocks(:)
    if (.not. allocated(arena%blocks)) allocate (arena%blocks(8))
    if (arena%block_count == size(arena%blocks)) then
      allocate (blocks(2 * arena%block_count))
      blocks(:arena%block_count) = arena%blocks
      call move_alloc(blocks, arena%blocks)
    end if
    arena%block_count = arena%block_count + 1
    ! The extra word gives an empty array an address.
    allocate (arena%blocks(arena%block_count)%words, source=[words, 0_c_int64_t])
    store_words = c_loc(arena%blocks(arena%block_count)%words)
  end function

  ! Returns NULL for an absent text. Trailing blanks are dropped.
  type(c_ptr) function store_text(arena, text)
    class(arena_t), intent(inout) :: arena
    character(*), intent(in), optional :: text
    store_text = c_null_ptr
    if (.not. present(text)) return
    ! Without a size, the optimizer of gfortran 15.2 rounds the word count of `transfer` down.
    store_text = arena%store_words(transfer(terminate_text(text), 0_c_int64_t, len_trim(text, c_size_t) / 8 + 1))
  end function

  type(c_ptr) function store_texts(arena, texts)
    class(arena_t), intent(inout) :: arena
    character(*), intent(in) :: texts(:)
    type(c_ptr), allocatable :: addresses(:)
    integer(c_size_t) :: index
    allocate (addresses(size(texts, kind=c_size_t)))
    do index = 1, size(texts, kind=c_size_t)
      addresses(index) = arena%store_text(texts(index))
    end do
    store_texts = arena%store_words(transfer(addresses, [0_c_int64_t]))
  end function

  subroutine free_arena(arena)
    type(arena_t), intent(inout) :: arena
    integer :: index
    do index = 1, arena%block_count
      deallocate (arena%blocks(index)%words)
    end do
  end subroutine

  integer(c_int) function make_begin_flags(all_ranks_define) result(flags)
    logical, intent(in), optional :: all_ranks_define
    flags = 0
    if (present(all_ranks_define)) flags = merge(EPOCHSTORE_ALL_RANKS_DEFINE, 0_c_int, all_ranks_define)
  end function

  ! An absent timeout becomes a negative one, which sets none.
  real(c_double) function convert_timeout(timeout_seconds) result(seconds)
    class(*), intent(in), optional :: timeout_seconds
    seconds = -1
    if (.not. present(timeout_seconds)) return
    select type (timeout_seconds)
    type is (real(c_float))
      seconds = real(timeout_seconds, c_double)
    type is (real(c_double))
      seconds = timeout_seconds
    class default
      seconds = real(convert_integer(timeout_seconds), c_double)
    end select
  end function

end module
