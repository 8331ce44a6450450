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
    allocate (bytes(request%element_count))
    bytes(:) = logical(values, c_bool)
    request%code = write_buffer(request, DATA_TYPE, c_loc(bytes), request%element_count)
  end subroutine

  subroutine read_elements(request, values)
    type(request_t), intent(inout) :: request
    logical, intent(inout) :: values(request%element_count)
    integer(c_int8_t), allocatable, target :: bytes(:)
    allocate (bytes(request%element_count))
    bytes(:) = merge(1_c_int8_t, 0_c_int8_t, values)
    request%code = read_buffer(request, DATA_TYPE, c_loc(bytes), request%element_count)
    values = bytes /= 0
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

#ifdef IS_TEXT
#define PACKED_ELEMENT character(len(values))
#else
#define PACKED_ELEMENT ELEMENT
#endif
  subroutine write_any_rank(request, values)
    type(request_t), intent(inout) :: request
    ELEMENT, intent(in), target :: values(..)
    PACKED_ELEMENT, allocatable, target :: packed(:)
    PACKED_ELEMENT :: empty(0)
    if (request%element_count == 0) then
      if (.not. has_assumed_size(values)) then
        call write_elements(request, empty)
        return
      end if
    else if (needs_packing(values)) then
      allocate (packed(request%element_count))
      call pack_array(values, c_loc(packed))
      call write_elements(request, packed)
      return
    end if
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
    PACKED_ELEMENT, allocatable, target :: packed(:)
    PACKED_ELEMENT :: empty(0)
    if (request%element_count == 0) then
      if (.not. has_assumed_size(values)) then
        call read_elements(request, empty)
        return
      end if
    else if (needs_packing(values)) then
      allocate (packed(request%element_count))
      call pack_array(values, c_loc(packed))
      call read_elements(request, packed)
      call unpack_array(c_loc(packed), values)
      return
    end if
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
#undef PACKED_ELEMENT
