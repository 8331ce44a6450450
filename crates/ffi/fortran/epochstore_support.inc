! Conversions between Fortran and C arguments.

module epochstore_support
  use, intrinsic :: iso_fortran_env, only: error_unit
  use epochstore_bindings
  implicit none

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
    character(:), allocatable :: message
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

  pure function terminate_text(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, c_char) :: terminate_text
    terminate_text = trim(text) // c_null_char
  end function

  function read_text(address) result(text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable :: text
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(address, characters, [c_strlen(address)])
    allocate (character(size(characters)) :: text)
    text = transfer(characters, text)
  end function

  ! Copies C texts into `texts`. A text that does not fit is an error, since truncation would lose data.
  integer(c_int) function copy_texts(addresses, texts) result(code)
    type(c_ptr), intent(in) :: addresses(:)
    character(*), intent(out) :: texts(:)
    integer :: index
    code = EPOCHSTORE_OK
    do index = 1, size(addresses)
      texts(index) = read_text(addresses(index))
      if (c_strlen(addresses(index)) > len(texts)) code = reject_argument('a text of length ' // &
          format_integer(c_strlen(addresses(index))) // ' exceeds the buffer of length ' // format_integer(len(texts)))
    end do
  end function

  function format_integer(number) result(text)
    class(*), intent(in) :: number
    character(:), allocatable :: text
    character(20) :: digits
    write (digits, '(i0)') convert_integer(number)
    text = trim(digits)
  end function

  ! Steps and indexes are class(*), so that each may be a 32-bit or a 64-bit integer.
  integer(c_int64_t) function convert_integer(number)
    class(*), intent(in) :: number
    select type (number)
    type is (integer(c_int32_t)); convert_integer = number
    type is (integer(c_int64_t)); convert_integer = number
    class default; error stop 'epochstore: a step, id or index must be a 32-bit or 64-bit integer'
    end select
  end function

  ! Returns `values` in the order of C.
  function reverse_integers(values) result(reversed)
    class(*), intent(in) :: values(:)
    integer(c_int64_t) :: reversed(size(values))
    integer :: index
    do index = 1, size(values)
      reversed(size(values) + 1 - index) = convert_integer(values(index))
    end do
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

  ! Returns the data type that stores `element`, or '' if there is none.
  function get_data_type(element) result(data_type)
    class(*), intent(in) :: element
    character(:), allocatable :: data_type
    select type (element)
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

  ! Describes a transfer of an array of `array_shape`. `start` defaults to ones, and `count` to the array's shape,
  ! padded with ones. With `memory_start`, the elements are the box of `count` at that position in the array.
  integer(c_int) function make_selection(arena, array_shape, start, count, stride, memory_start, selection) result(code)
    type(arena_t), intent(inout) :: arena
    integer(c_int64_t), intent(in) :: array_shape(:)
    class(*), intent(in), optional :: start(:), count(:), stride(:), memory_start(:)
    type(selection_t), intent(out) :: selection
    integer(c_int64_t), allocatable :: padded_shape(:)
    integer :: length

    length = size(array_shape)
    if (present(count)) length = size(count)
    if (present(start)) length = size(start)
    allocate (padded_shape(max(length, size(array_shape))), source=1_c_int64_t)
    padded_shape(size(padded_shape) - size(array_shape) + 1:) = reverse_integers(array_shape)

    code = EPOCHSTORE_OK
    selection = selection_t(length, arena%store_words(0 * padded_shape), arena%store_words(padded_shape), &
                            c_null_ptr, c_null_ptr, c_null_ptr)
    if (present(start)) selection%start = store_vector('start', start, 1)
    if (present(count)) selection%count = store_vector('count', count, 0)
    if (present(stride)) selection%step = store_vector('stride', stride, 0)
    if (present(memory_start)) selection%memory_start = store_vector('memory_start', memory_start, 1)
    if (present(memory_start)) selection%memory_shape = arena%store_words(padded_shape)
    if (size(array_shape) > length .and. (present(memory_start) .or. .not. present(count))) code = reject_argument( &
        'the array has rank ' // format_integer(size(array_shape)) // ', but the selection ' // format_integer(length))

  contains

    type(c_ptr) function store_vector(label, values, origin)
      character(*), intent(in) :: label
      class(*), intent(in) :: values(:)
      integer, intent(in) :: origin
      store_vector = arena%store_words(reverse_integers(values) - origin)
      if (size(values) /= length) code = reject_argument( &
          label // ' has ' // format_integer(size(values)) // ' elements instead of ' // format_integer(length))
    end function
  end function

  ! Column i of `starts` and `counts` describes box i.
  integer(c_int) function make_extents(arena, starts, counts, extents) result(code)
    type(arena_t), intent(inout) :: arena
    class(*), intent(in) :: starts(:, :)
    class(*), intent(in), optional :: counts(:, :)
    type(extents_t), intent(out) :: extents
    code = EPOCHSTORE_OK
    extents = extents_t(size(starts, 1), size(starts, 2), store_columns(starts, 1), c_null_ptr)
    if (.not. present(counts)) return
    extents%counts = store_columns(counts, 0)
    if (any(shape(counts) /= shape(starts))) code = reject_argument('starts and counts have different shapes')

  contains

    type(c_ptr) function store_columns(columns, origin)
      class(*), intent(in) :: columns(:, :)
      integer, intent(in) :: origin
      integer(c_int64_t), allocatable :: words(:)
      integer :: row, column
      allocate (words(size(columns)))
      do column = 1, size(columns, 2)
        do row = 1, size(columns, 1)
          words(column * size(columns, 1) + 1 - row) = convert_integer(columns(row, column)) - origin
        end do
      end do
      store_columns = arena%store_words(words)
    end function
  end function

  ! Sets an attribute whose C representation is at `values`.
  integer(c_int) function store_attribute(checkpoint, name, variable, data_type, values, lengths) result(code)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name, data_type
    character(*), intent(in), optional :: variable
    type(c_ptr), intent(in) :: values
    integer(c_int64_t), intent(in) :: lengths(:)
    type(arena_t) :: arena
    type(attribute_t) :: attribute
    attribute = attribute_t(arena%store_text(variable), arena%store_text(name), arena%store_text(data_type), values, &
                            size(lengths), arena%store_words(reverse_integers(lengths)))
    code = c_set_attributes(checkpoint, attribute, 1_c_size_t)
  end function

  ! Finds an attribute, and checks that it has `element_count` elements of `data_type`.
  integer(c_int) function load_attribute(checkpoint, name, variable, data_type, element_count, attribute) result(code)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name, data_type
    character(*), intent(in), optional :: variable
    integer, intent(in) :: element_count
    type(attribute_t), intent(out) :: attribute
    type(arena_t) :: arena
    integer(c_int64_t) :: stored_count
    code = c_find_attribute(checkpoint, arena%store_text(variable), terminate_text(name), attribute)
    if (code /= EPOCHSTORE_OK) return
    stored_count = product(read_shape(attribute%shape, attribute%dimension_count))
    if (read_text(attribute%data_type) == data_type .and. stored_count == element_count) return
    code = reject_argument('attribute "' // trim(name) // '" has ' // format_integer(stored_count) // ' of ' // &
        read_text(attribute%data_type) // ', but the buffer has ' // format_integer(element_count) // ' of ' // &
        data_type)
  end function

  type(c_ptr) function store_words(arena, words)
    class(arena_t), intent(inout) :: arena
    integer(c_int64_t), intent(in) :: words(:)
    if (.not. allocated(arena%blocks)) allocate (arena%blocks(8))
    if (arena%block_count == size(arena%blocks)) arena%blocks = [arena%blocks, arena%blocks]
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
    if (present(text)) store_text = arena%store_words(transfer(terminate_text(text), [0_c_int64_t]))
  end function

  type(c_ptr) function store_texts(arena, texts)
    class(arena_t), intent(inout) :: arena
    character(*), intent(in) :: texts(:)
    type(c_ptr), allocatable :: addresses(:)
    integer :: index
    allocate (addresses(size(texts)))
    do index = 1, size(texts)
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

end module
