! The part of a put, a get or an attribute call that depends on neither the type nor the rank of its array.

module epochstore_requests
  use epochstore_descriptors
  use epochstore_support
  implicit none

  integer, parameter :: SELECTION_REQUEST = 1, ZERO_COPY_REQUEST = 2, EXTENTS_REQUEST = 3, ATTRIBUTE_REQUEST = 4
  integer, parameter :: DECOMPOSED_REQUEST = 5
  ! An EXTENTS_REQUEST whose `starts` and `counts` are whole allocatable arrays.
  integer, parameter :: ALLOCATABLE_EXTENTS_REQUEST = 6
  ! A zero-copy put of a smaller array copies it, which takes less time than waiting for the servers.
  integer(c_size_t), parameter :: ZERO_COPY_BYTES_MIN = 16 * 1024**2

  ! The type of a dummy argument that no actual argument matches.
  type :: absent_argument_t
  end type

  type :: request_t
    integer :: kind
    ! The result so far.
    integer(c_int) :: code = EPOCHSTORE_OK
    integer(epochstore_handle) :: checkpoint, decomposition = 0
    ! The caller's own memory, for a get that may outlive the call. A get into any other buffer, which is a temporary
    ! copy, ends within the call.
    type(c_ptr) :: caller_address = c_null_ptr
    ! NUL-terminated.
    character(:), allocatable :: name
    integer(c_size_t) :: element_count
    type(selection_t) :: selection
    type(extents_t) :: extents
    type(attribute_t) :: attribute
    type(arena_t) :: arena
    ! Whether the values are a whole pointer, whose descriptor has a valid `span`.
    logical :: is_pointer = .false.
  end type

  ! Prepares the boxes once, for variables of `shape`. Column i of `starts` and `counts` describes box i.
  interface epochstore_create_decomposition
    module procedure create_decomposition
#ifdef HAS_ALLOCATABLE_EXTENTS
    ! gfortran selects the last matching procedure, and tells these from the first by the declaration of `run`.
    module procedure create_decomposition_int32, create_decomposition_int64
#endif
  end interface

contains

  ! Returns the invalid handle 0 for an array.
  integer(epochstore_handle) function read_handle(argument) result(handle)
    integer(epochstore_handle), intent(in) :: argument(..)
    handle = 0
    select rank (argument)
    rank (0); handle = argument
    end select
  end function

  ! `finish_request` frees the result. For extents, `start` and `count` have one column per box.
  function create_request(kind, checkpoint, name, array_shape, start, count, stride, memory_start, variable, &
                          decomposition, caller_address) result(request)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    integer(c_int64_t), intent(in) :: array_shape(:)
    type(*), dimension(..), intent(in), optional :: start, count, stride, memory_start
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(c_ptr), intent(in), optional :: caller_address
    type(request_t), pointer :: request
    allocate (request)
    request%kind = kind
    request%checkpoint = checkpoint
    allocate (request%name, source=terminate_text(name))
    request%element_count = product(array_shape)
    request%selection = selection_t(0, c_null_ptr, c_null_ptr, c_null_ptr, c_null_ptr, c_null_ptr)
    if (present(decomposition)) request%decomposition = decomposition
    if (present(caller_address)) request%caller_address = caller_address
    select case (kind)
    case (SELECTION_REQUEST, ZERO_COPY_REQUEST)
      call describe_selection(request, array_shape, start, count, stride, memory_start)
    case (EXTENTS_REQUEST)
      call describe_extents(request, start, count)
      if (request%code == EPOCHSTORE_OK) call check_layout('starts', start, request%code)
      if (request%code == EPOCHSTORE_OK .and. present(count)) call check_layout('counts', count, request%code)
#ifdef HAS_ALLOCATABLE_EXTENTS
    case (ALLOCATABLE_EXTENTS_REQUEST)
      request%kind = EXTENTS_REQUEST
      if (.not. has_address(start)) then
        request%code = reject_argument('starts is not allocated')
      else if (has_address(count)) then
        call describe_extents(request, start, count)
      else
        call describe_extents(request, start)
      end if
#endif
    case (ATTRIBUTE_REQUEST)
      request%attribute%variable = store_text(request%arena, variable)
      request%attribute%name = store_text(request%arena, name)
      request%attribute%dimension_count = size(array_shape, kind=c_int)
      request%attribute%shape = store_words(request%arena, array_shape(size(array_shape):1:-1))
    end select
  end function

  logical function check_allocation(is_allocated, status)
    logical, intent(in) :: is_allocated
    integer, intent(out), optional :: status
    check_allocation = is_allocated
    if (.not. is_allocated) call report_status(reject_argument('the array is not allocated'), status)
  end function

  ! Sets the request's code if the allocation of a copy of its values has failed.
  logical function check_copy(request, allocation_status) result(is_allocated)
    type(request_t), intent(inout) :: request
    integer, intent(in) :: allocation_status
    is_allocated = allocation_status == 0
    if (.not. is_allocated) request%code = c_set_error(EPOCHSTORE_ERROR_IO, terminate_text( &
        'no memory for a copy of ' // format_integer(request%element_count) // ' elements; transfer the array in parts'))
  end function

  subroutine finish_request(request, status)
    type(request_t), pointer, intent(inout) :: request
    integer, intent(out), optional :: status
    call report_status(request%code, status)
    deallocate (request)
  end subroutine

  ! Describes a transfer of an array of `array_shape`. `start` defaults to ones, and `count` to the array's shape,
  ! padded with ones. With `memory_start`, the elements are the box of `count` at that position in the array.
  subroutine describe_selection(request, array_shape, start, count, stride, memory_start)
    type(request_t), intent(inout) :: request
    integer(c_int64_t), intent(in) :: array_shape(:)
    type(*), dimension(..), intent(in), optional :: start, count, stride, memory_start
    integer(c_int64_t), allocatable :: padded_shape(:)
    integer(c_int) :: length

    length = size(array_shape, kind=c_int)
    if (present(count)) length = size(count, kind=c_int)
    if (present(start)) length = size(start, kind=c_int)
    allocate (padded_shape(max(int(length), size(array_shape))), source=1_c_int64_t)
    padded_shape(size(padded_shape) - size(array_shape) + 1:) = array_shape(size(array_shape):1:-1)

    associate (selection => request%selection, arena => request%arena, code => request%code)
      selection = selection_t(length, store_words(arena, 0 * padded_shape), store_words(arena, padded_shape), &
                              c_null_ptr, c_null_ptr, c_null_ptr)
      if (present(start)) selection%start = store_indexes(arena, 'start', start, length, 1, code)
      if (present(count)) selection%count = store_indexes(arena, 'count', count, length, 0, code)
      if (present(stride)) selection%step = store_indexes(arena, 'stride', stride, length, 0, code)
      if (present(memory_start)) then
        selection%memory_start = store_indexes(arena, 'memory_start', memory_start, length, 1, code)
        selection%memory_shape = store_words(arena, padded_shape)
      end if
    end associate
    if (size(array_shape) > length .and. (present(memory_start) .or. .not. present(count))) &
        request%code = reject_argument('the array has rank ' // format_integer(size(array_shape)) // &
                                       ', but the selection ' // format_integer(length))
  end subroutine

  ! Lists the runs of the array that a get has filled: `run_length` elements after each of `offsets`. Only these may be
  ! copied back from a temporary, because other threads may be changing the rest.
  subroutine list_filled_runs(request, offsets, run_length)
    type(request_t), intent(in) :: request
    integer(c_ptrdiff_t), allocatable, intent(out) :: offsets(:)
    integer(c_ptrdiff_t), intent(out) :: run_length
    integer(c_int64_t), dimension(request%selection%dimension_count) :: lengths, starts, counts
    integer(c_ptrdiff_t) :: run_index, quotient
    integer :: axis
    run_length = request%element_count
    if (size(lengths) == 0 .or. .not. c_associated(request%selection%memory_start)) then
      allocate (offsets(1), source=0_c_ptrdiff_t)
    else if (request%code /= EPOCHSTORE_OK) then
      allocate (offsets(0))
    else
      lengths = read_shape(request%selection%memory_shape, request%selection%dimension_count)
      starts = read_shape(request%selection%memory_start, request%selection%dimension_count)
      counts = read_shape(request%selection%count, request%selection%dimension_count)
      run_length = counts(1)
      allocate (offsets(product(counts) / max(run_length, 1_c_ptrdiff_t)), source=int(starts(1), c_ptrdiff_t))
      do run_index = 1, size(offsets, kind=c_ptrdiff_t)
        quotient = run_index - 1
        do axis = 2, size(lengths)
          offsets(run_index) = offsets(run_index) + &
                               (starts(axis) + mod(quotient, counts(axis))) * product(lengths(:axis - 1))
          quotient = quotient / counts(axis)
        end do
      end do
    end if
  end subroutine

  ! Column i of `starts` and `counts` describes box i. Without `counts`, every box is one element. An assumed size
  ! is passed like `starts(:, 2:0)`, so it has no boxes, and the size of the values is then refused.
  subroutine describe_extents(request, starts, counts)
    type(request_t), intent(inout) :: request
    type(*), intent(in) :: starts(..)
    type(*), intent(in), optional :: counts(..)
    type(c_ptr) :: stored_starts
    stored_starts = store_columns('starts', starts, 1)
    if (request%code /= EPOCHSTORE_OK) return
    request%extents = extents_t(size(starts, 1, c_int), max(size(starts, 2, c_size_t), 0_c_size_t), stored_starts, &
                                c_null_ptr)
    if (.not. present(counts)) return
    request%extents%counts = store_columns('counts', counts, 0)
    if (request%code /= EPOCHSTORE_OK) return
    if (any(max(shape(counts, c_size_t), 0_c_size_t) /= max(shape(starts, c_size_t), 0_c_size_t))) &
        request%code = reject_argument('starts and counts have different shapes')

  contains

    type(c_ptr) function store_columns(label, columns, origin)
      character(*), intent(in) :: label
      type(*), intent(in) :: columns(..)
      integer, intent(in) :: origin
      integer(c_int64_t), allocatable :: indexes(:)
      integer(c_size_t) :: first, row_count
      store_columns = c_null_ptr
      call read_indexes(label, columns, 2, indexes, request%code)
      if (request%code /= EPOCHSTORE_OK) return
      row_count = max(size(columns, 1), 1)
      do first = 1, size(indexes, kind=c_size_t), row_count
        call convert_to_c_order(indexes(first:first + row_count - 1), origin)
      end do
      store_columns = store_words(request%arena, indexes)
    end function
  end subroutine

#if __GNUC__ < 16
#define SHAPE_ATTRIBUTES PACKED_BY_CALLER
#else
#define SHAPE_ATTRIBUTES
#endif
  subroutine create_decomposition(run, shape, decomposition, starts, counts, status)
    integer(epochstore_handle), intent(in) :: run(..)
    type(*), intent(in) SHAPE_ATTRIBUTES :: shape(..)
    integer(epochstore_handle), intent(out) :: decomposition
    type(*), intent(in) :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    call prepare_boxes(EXTENTS_REQUEST, read_handle(run), shape, decomposition, starts, counts, status)
  end subroutine

#ifdef HAS_ALLOCATABLE_EXTENTS
  subroutine create_decomposition_int32(run, shape, decomposition, starts, counts, status)
    type(*), intent(in), target :: run
    type(*), intent(in) SHAPE_ATTRIBUTES :: shape(..)
    integer(epochstore_handle), intent(out) :: decomposition
    integer(c_int32_t), allocatable, intent(in) :: starts(..)
    integer(c_int32_t), allocatable, intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    integer(epochstore_handle), pointer :: handle
    call c_f_pointer(c_loc(run), handle)
    call prepare_boxes(ALLOCATABLE_EXTENTS_REQUEST, handle, shape, decomposition, starts, counts, status)
  end subroutine

  subroutine create_decomposition_int64(run, shape, decomposition, starts, counts, status)
    type(*), intent(in), target :: run
    type(*), intent(in) SHAPE_ATTRIBUTES :: shape(..)
    integer(epochstore_handle), intent(out) :: decomposition
    integer(c_int64_t), allocatable, intent(in) :: starts(..)
    integer(c_int64_t), allocatable, intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    integer(epochstore_handle), pointer :: handle
    call c_f_pointer(c_loc(run), handle)
    call prepare_boxes(ALLOCATABLE_EXTENTS_REQUEST, handle, shape, decomposition, starts, counts, status)
  end subroutine
#endif

  subroutine prepare_boxes(kind, run, shape, decomposition, starts, counts, status)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: run
    type(*), intent(in) :: shape(..), starts(..)
    integer(epochstore_handle), intent(out) :: decomposition
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    type(request_t), pointer :: request
    type(c_ptr) :: lengths
    decomposition = 0
    request => create_request(kind, run, '', [0_c_int64_t], starts, counts)
    if (request%code == EPOCHSTORE_OK) then
      lengths = store_indexes(request%arena, 'shape', shape, request%extents%dimension_count, 0, request%code)
      if (request%code == EPOCHSTORE_OK) &
          request%code = c_create_decomposition(run, lengths, request%extents, decomposition)
    end if
    call finish_request(request, status)
  end subroutine

  ! Performs a put, or sets an attribute, from the C representation at `buffer`.
  integer(c_int) function write_buffer(request, data_type, buffer, buffer_bytes) result(code)
    type(request_t), intent(inout) :: request
    character(*), intent(in) :: data_type
    type(c_ptr), intent(in) :: buffer
    integer(c_size_t), intent(in) :: buffer_bytes
    integer(c_int) :: flags, flush_code
    flags = 0
    if (request%kind == ZERO_COPY_REQUEST .and. buffer_bytes >= ZERO_COPY_BYTES_MIN) flags = EPOCHSTORE_ZERO_COPY
    select case (request%kind)
    case (SELECTION_REQUEST, ZERO_COPY_REQUEST)
      code = c_put(request%checkpoint, request%name, request%selection, terminate_text(data_type), buffer, &
                   buffer_bytes, flags)
    case (EXTENTS_REQUEST)
      code = c_put_extents(request%checkpoint, request%name, request%extents, terminate_text(data_type), buffer, &
                           buffer_bytes, flags)
    case (DECOMPOSED_REQUEST)
      code = c_put_decomposed(request%checkpoint, request%name, request%decomposition, terminate_text(data_type), &
                              buffer, buffer_bytes, flags)
    case default
      request%attribute%data_type = store_text(request%arena, data_type)
      request%attribute%values = buffer
      code = c_set_attributes(request%checkpoint, request%attribute, 1_c_size_t)
    end select
    if (flags == 0) return
    ! A procedure cannot tell the caller's array from a temporary copy, so the library must release it in this call.
    flush_code = c_flush(request%checkpoint)
    if (flush_code /= EPOCHSTORE_OK) code = flush_code
  end function

  ! Performs a get, or reads an attribute, of a type other than EPOCHSTORE_STRING.
  integer(c_int) function read_buffer(request, data_type, buffer, buffer_bytes) result(code)
    type(request_t), intent(inout) :: request
    character(*), intent(in) :: data_type
    type(c_ptr), value :: buffer
    integer(c_size_t), intent(in) :: buffer_bytes
    procedure(c_get), pointer :: get_selection
    procedure(c_get_decomposed), pointer :: get_decomposed
    get_selection => c_get
    get_decomposed => c_get_decomposed
    if (c_associated(buffer, request%caller_address)) then
      get_selection => c_start_get
      get_decomposed => c_start_get_decomposed
    end if
    select case (request%kind)
    case (SELECTION_REQUEST)
      code = get_selection(request%checkpoint, request%name, request%selection, terminate_text(data_type), buffer, &
                           buffer_bytes)
    case (DECOMPOSED_REQUEST)
      code = get_decomposed(request%checkpoint, request%name, request%decomposition, terminate_text(data_type), &
                            buffer, buffer_bytes)
    case (EXTENTS_REQUEST)
      code = c_get_extents(request%checkpoint, request%name, request%extents, terminate_text(data_type), buffer, &
                           buffer_bytes)
    case default
      code = load_attribute(request, data_type)
      if (code == EPOCHSTORE_OK .and. buffer_bytes > 0) &
          buffer = c_memcpy(buffer, request%attribute%values, buffer_bytes)
    end select
  end function

  ! Finds the request's attribute, and checks that it has the request's count of elements of `data_type`.
  integer(c_int) function load_attribute(request, data_type) result(code)
    type(request_t), intent(inout) :: request
    character(*), intent(in) :: data_type
    type(attribute_t) :: attribute
    integer(c_int64_t) :: stored_count
    code = c_find_attribute(request%checkpoint, request%attribute%variable, request%name, attribute)
    if (code /= EPOCHSTORE_OK) return
    request%attribute = attribute
    stored_count = product(read_shape(attribute%shape, attribute%dimension_count))
    if (read_text(attribute%data_type) == data_type .and. stored_count == request%element_count) return
    code = reject_argument('attribute "' // read_text(attribute%name) // '" has ' // format_integer(stored_count) // &
        ' of ' // read_text(attribute%data_type) // ', but the buffer has ' // &
        format_integer(request%element_count) // ' of ' // data_type)
  end function

end module
