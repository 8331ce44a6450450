! The template of the transfers of contiguous elements. A type that C lacks is converted here.

#if defined(IS_TEXT)
  ! Trailing blanks are not stored.
  subroutine write_elements(request, values)
    type(request_t), intent(inout) :: request
    character(*), intent(in) :: values(request%element_count)
    type(c_ptr) :: buffer
    call check_texts(values, request%code)
    if (request%code /= EPOCHSTORE_OK) return
    buffer = store_texts(request%arena, values)
    if (request%kind == SELECTION_REQUEST) then
      request%code = c_put_strings(request%checkpoint, request%name, request%selection, buffer, request%element_count)
    else
      if (request%attribute%dimension_count == 0) buffer = store_text(request%arena, values(1))
      request%code = write_buffer(request, EPOCHSTORE_STRING, buffer, 0_c_size_t)
    end if
  end subroutine

  subroutine read_elements(request, values)
    type(request_t), intent(inout) :: request
    character(*), intent(inout) :: values(request%element_count)
    type(c_ptr), pointer :: addresses(:)
    type(c_ptr) :: table
    if (request%kind == ATTRIBUTE_REQUEST) then
      request%code = load_attribute(request, EPOCHSTORE_STRING)
      if (request%code /= EPOCHSTORE_OK) return
      if (request%attribute%dimension_count == 0) then
        request%code = copy_texts([request%attribute%values], values)
      else
        call c_f_pointer(request%attribute%values, addresses, [request%element_count])
        request%code = copy_texts(addresses, values)
      end if
    else if (product(read_shape(request%selection%count, request%selection%dimension_count)) /= &
             request%element_count) then
      request%code = reject_argument('count does not select ' // format_integer(request%element_count) // ' texts')
    else
      request%code = c_get_strings(request%checkpoint, request%name, request%selection, table)
      if (request%code /= EPOCHSTORE_OK) return
      call c_f_pointer(table, addresses, [request%element_count])
      request%code = copy_texts(addresses, values)
      call c_free(table)
    end if
  end subroutine

#elif defined(IS_DEFAULT_LOGICAL)
  subroutine write_elements(request, values)
    type(request_t), intent(inout) :: request
    logical, intent(in) :: values(request%element_count)
    logical(c_bool), allocatable, target :: bytes(:)
    integer :: allocation_status
    allocate (bytes(request%element_count), stat=allocation_status)
    if (.not. check_copy(request, allocation_status)) return
    bytes(:) = logical(values, c_bool)
    request%code = write_buffer(request, DATA_TYPE, c_loc(bytes), request%element_count)
  end subroutine

  subroutine read_elements(request, values)
    type(request_t), intent(inout) :: request
    logical, intent(inout) :: values(request%element_count)
    integer(c_int8_t), allocatable, target :: bytes(:)
    integer(c_ptrdiff_t), allocatable :: offsets(:)
    integer(c_ptrdiff_t) :: run_length, run_index
    integer :: allocation_status
    allocate (bytes(request%element_count), stat=allocation_status)
    if (.not. check_copy(request, allocation_status)) return
    bytes(:) = merge(1_c_int8_t, 0_c_int8_t, values)
    request%code = read_buffer(request, DATA_TYPE, c_loc(bytes), request%element_count)
    call list_filled_runs(request, offsets, run_length)
    do run_index = 1, size(offsets, kind=c_ptrdiff_t)
      associate (offset => offsets(run_index))
        values(offset + 1:offset + run_length) = bytes(offset + 1:offset + run_length) /= 0
      end associate
    end do
  end subroutine

#else
  subroutine write_elements(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(in), target :: values(request%element_count)
    request%code = write_buffer(request, DATA_TYPE, c_loc(values), request%element_count * (storage_size(values) / 8))
  end subroutine

  subroutine read_elements(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(inout), target :: values(request%element_count)
    request%code = read_buffer(request, DATA_TYPE, c_loc(values), request%element_count * (storage_size(values) / 8))
  end subroutine
#endif

#ifdef IS_TEXT
#define PACKED_ELEMENT character(len(values))
#else
#define PACKED_ELEMENT ELEMENT
#endif
#ifdef __GFORTRAN__
  subroutine write_any_rank(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(in), target :: values(..)
    call transfer_elements(request, values, is_write=.true.)
  end subroutine

  subroutine read_any_rank(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(inout), target :: values(..)
    call transfer_elements(request, values, is_write=.false.)
  end subroutine

  subroutine transfer_elements(request, values, is_write)
    type(request_t), intent(inout) :: request
    ELEMENT, target :: values(..)
    logical, intent(in) :: is_write
    PACKED_ELEMENT, allocatable, target :: packed(:)
    PACKED_ELEMENT, pointer, contiguous :: elements(:)
    type(descriptor_t) :: descriptor
    integer(c_ptrdiff_t), allocatable :: offsets(:)
    integer(c_ptrdiff_t) :: run_length, run_index
    integer :: allocation_status
    descriptor = get_descriptor(values)
    if (request%is_pointer) descriptor = get_descriptor_with_span(values)
    descriptor%element_bytes = storage_size(values, c_size_t) / 8
    if (needs_packing(descriptor) .or. request%element_count == 0 .or. rank(values) == 0) then
      allocate (packed(request%element_count), stat=allocation_status)
      if (.not. check_copy(request, allocation_status)) return
      call pack_array(descriptor, c_loc(packed))
      elements => packed
    else
      call c_f_pointer(descriptor%address, elements, [request%element_count])
    end if
    if (is_write) then
      call write_elements(request, elements)
      return
    end if
    call read_elements(request, elements)
    if (.not. allocated(packed)) return
    call list_filled_runs(request, offsets, run_length)
    do run_index = 1, size(offsets, kind=c_ptrdiff_t)
      call unpack_elements(descriptor, c_loc(packed), offsets(run_index), run_length)
    end do
  end subroutine
#else
  subroutine read_scalar(request, value)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(inout) :: value
#ifdef IS_TEXT
    character(len(value)) :: values(1)
#else
    ELEMENT :: values(1)
#endif
    values(1) = value
    call read_elements(request, values)
    value = values(1)
  end subroutine

  subroutine write_any_rank(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(in), target :: values(..)
    select rank (values)
    rank (0); call write_elements(request, [values])
    rank (1); call write_elements(request, values)
    rank (2); call write_elements(request, values)
    rank (3); call write_elements(request, values)
    rank (4); call write_elements(request, values)
    rank (5); call write_elements(request, values)
    rank (6); call write_elements(request, values)
    rank (7); call write_elements(request, values)
    rank (8); call write_elements(request, values)
    rank default; request%code = reject_argument('the array has an assumed size, or a rank above 8')
    end select
  end subroutine

  subroutine read_any_rank(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(inout), target :: values(..)
    select rank (values)
    rank (0); call read_scalar(request, values)
    rank (1); call read_elements(request, values)
    rank (2); call read_elements(request, values)
    rank (3); call read_elements(request, values)
    rank (4); call read_elements(request, values)
    rank (5); call read_elements(request, values)
    rank (6); call read_elements(request, values)
    rank (7); call read_elements(request, values)
    rank (8); call read_elements(request, values)
    rank default; request%code = reject_argument('the array has an assumed size, or a rank above 8')
    end select
  end subroutine
#endif
#undef PACKED_ELEMENT
