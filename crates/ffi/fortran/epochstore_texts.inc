! Puts, gets and attributes of character scalars and arrays, as EPOCHSTORE_STRING. Trailing blanks are not stored.

module epochstore_texts
  use epochstore_support
  implicit none
  private
  public :: epochstore_put, epochstore_get, epochstore_set_attribute, epochstore_get_attribute

  interface epochstore_put; module procedure put_texts; end interface
  interface epochstore_get; module procedure get_texts; end interface
  interface epochstore_set_attribute; module procedure set_text_attribute, set_list_attribute; end interface
  interface epochstore_get_attribute; module procedure get_text_attribute; end interface

contains

  subroutine put_texts(checkpoint, name, values, start, count, stride, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    character(*), intent(in), contiguous, target :: values(..)
    class(*), intent(in), optional :: start(:), count(:), stride(:)
    integer, intent(out), optional :: status
    character(len(values)), pointer :: texts(:)
    type(arena_t) :: arena
    type(selection_t) :: selection
    integer(c_int) :: code
    call c_f_pointer(c_loc(values), texts, [size(values)])
    code = make_selection(arena, shape(values, c_int64_t), start, count, stride, selection=selection)
    if (code == EPOCHSTORE_OK) code = &
        c_put_strings(checkpoint, terminate_text(name), selection, arena%store_texts(texts), size(texts, kind=c_size_t))
    call report_status(code, status)
  end subroutine

  subroutine get_texts(checkpoint, name, values, start, count, stride, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    character(*), intent(inout), contiguous, target :: values(..)
    class(*), intent(in), optional :: start(:), count(:), stride(:)
    integer, intent(out), optional :: status
    character(len(values)), pointer :: texts(:)
    type(c_ptr), pointer :: addresses(:)
    type(c_ptr) :: table
    type(arena_t) :: arena
    type(selection_t) :: selection
    integer(c_int) :: code
    code = make_selection(arena, shape(values, c_int64_t), start, count, stride, selection=selection)
    if (code == EPOCHSTORE_OK) then
      if (product(read_shape(selection%count, selection%dimension_count)) /= size(values)) &
          code = reject_argument('count does not select ' // format_integer(size(values)) // ' texts')
    end if
    if (code == EPOCHSTORE_OK) code = c_get_strings(checkpoint, terminate_text(name), selection, table)
    if (code == EPOCHSTORE_OK) then
      call c_f_pointer(table, addresses, [size(values)])
      call c_f_pointer(c_loc(values), texts, [size(values)])
      code = copy_texts(addresses, texts)
      call c_free(table)
    end if
    call report_status(code, status)
  end subroutine

  subroutine set_text_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name, values
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    call report_status(store_attribute(checkpoint, name, variable, EPOCHSTORE_STRING, arena%store_text(values), &
                                       [integer(c_int64_t) ::]), status)
  end subroutine

  subroutine set_list_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name, values(:)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    call report_status(store_attribute(checkpoint, name, variable, EPOCHSTORE_STRING, arena%store_texts(values), &
                                       shape(values, c_int64_t)), status)
  end subroutine

  subroutine get_text_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    character(*), intent(inout), contiguous, target :: values(..)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    character(len(values)), pointer :: texts(:)
    type(c_ptr), pointer :: addresses(:)
    type(attribute_t) :: attribute
    integer(c_int) :: code
    code = load_attribute(checkpoint, name, variable, EPOCHSTORE_STRING, size(values), attribute)
    call c_f_pointer(c_loc(values), texts, [size(values)])
    if (code == EPOCHSTORE_OK .and. attribute%dimension_count == 0) then
      code = copy_texts([attribute%values], texts)
    else if (code == EPOCHSTORE_OK) then
      call c_f_pointer(attribute%values, addresses, [size(values)])
      code = copy_texts(addresses, texts)
    end if
    call report_status(code, status)
  end subroutine

end module
