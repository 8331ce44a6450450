! The template of the puts, gets and attributes of one element type, for arrays of any rank.
!
! The compiler copies a non-contiguous section into and out of a `contiguous` argument. `memory_start` avoids that copy.

module TYPED_MODULE
  use epochstore_support
  implicit none
  private
  public :: epochstore_put, epochstore_put_zero_copy, epochstore_put_extents, epochstore_get, epochstore_get_extents
  public :: epochstore_set_attribute, epochstore_get_attribute

  interface epochstore_put; module procedure put_values; end interface
  interface epochstore_put_zero_copy; module procedure put_shared_values; end interface
  interface epochstore_put_extents; module procedure put_extents; end interface
  interface epochstore_get; module procedure get_values; end interface
  interface epochstore_get_extents; module procedure get_extents; end interface
  interface epochstore_set_attribute; module procedure set_attribute; end interface
  interface epochstore_get_attribute; module procedure get_attribute; end interface

  ! Only its type is used.
  ELEMENT :: mold

contains

  subroutine put_values(checkpoint, name, values, start, count, stride, memory_start, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in), contiguous, target :: values(..)
    class(*), intent(in), optional :: start(:), count(:), stride(:), memory_start(:)
    integer, intent(out), optional :: status
    call report_status(put_buffer(checkpoint, name, values, 0, start, count, stride, memory_start), status)
  end subroutine

  ! `values` must be a target, so that the compiler cannot pass a temporary, and stay unchanged until the next flush.
  subroutine put_shared_values(checkpoint, name, values, start, count, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in), pointer :: values(..)
    class(*), intent(in), optional :: start(:), count(:)
    integer, intent(out), optional :: status
    if (is_contiguous(values)) then
      call report_status(put_buffer(checkpoint, name, values, EPOCHSTORE_ZERO_COPY, start, count), status)
    else
      call report_status(reject_argument('a zero-copy put of "' // trim(name) // '" needs a contiguous array'), status)
    end if
  end subroutine

  integer(c_int) function put_buffer(checkpoint, name, values, flags, start, count, stride, memory_start) result(code)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in), target :: values(..)
    integer(c_int), intent(in) :: flags
    class(*), intent(in), optional :: start(:), count(:), stride(:), memory_start(:)
    type(arena_t) :: arena
    type(selection_t) :: selection
    code = make_selection(arena, shape(values, c_int64_t), start, count, stride, memory_start, selection)
    if (code == EPOCHSTORE_OK) code = c_put(checkpoint, terminate_text(name), selection, &
        terminate_text(get_data_type(mold)), c_loc(values), count_bytes(values), flags)
  end function

  subroutine get_values(checkpoint, name, values, start, count, stride, memory_start, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout), contiguous, target :: values(..)
    class(*), intent(in), optional :: start(:), count(:), stride(:), memory_start(:)
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    type(selection_t) :: selection
    integer(c_int) :: code
    code = make_selection(arena, shape(values, c_int64_t), start, count, stride, memory_start, selection)
    if (code == EPOCHSTORE_OK) code = c_get(checkpoint, terminate_text(name), selection, &
        terminate_text(get_data_type(mold)), c_loc(values), count_bytes(values))
    call report_status(code, status)
  end subroutine

  ! Column i of `starts` and `counts` describes box i. Without `counts`, every box is one element.
  subroutine put_extents(checkpoint, name, values, starts, counts, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in), contiguous, target :: values(..)
    class(*), intent(in) :: starts(:, :)
    class(*), intent(in), optional :: counts(:, :)
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    type(extents_t) :: extents
    integer(c_int) :: code
    code = make_extents(arena, starts, counts, extents)
    if (code == EPOCHSTORE_OK) code = c_put_extents(checkpoint, terminate_text(name), extents, &
        terminate_text(get_data_type(mold)), c_loc(values), count_bytes(values), 0)
    call report_status(code, status)
  end subroutine

  subroutine get_extents(checkpoint, name, values, starts, counts, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout), contiguous, target :: values(..)
    class(*), intent(in) :: starts(:, :)
    class(*), intent(in), optional :: counts(:, :)
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    type(extents_t) :: extents
    integer(c_int) :: code
    code = make_extents(arena, starts, counts, extents)
    if (code == EPOCHSTORE_OK) code = c_get_extents(checkpoint, terminate_text(name), extents, &
        terminate_text(get_data_type(mold)), c_loc(values), count_bytes(values))
    call report_status(code, status)
  end subroutine

  subroutine set_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in), contiguous, target :: values(..)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    call report_status(store_attribute(checkpoint, name, variable, get_data_type(mold), c_loc(values), &
                                       shape(values, c_int64_t)), status)
  end subroutine

  subroutine get_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout), contiguous, target :: values(..)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    ELEMENT, pointer :: source(:), destination(:)
    type(attribute_t) :: attribute
    integer(c_int) :: code
    code = load_attribute(checkpoint, name, variable, get_data_type(mold), size(values), attribute)
    if (code == EPOCHSTORE_OK) then
      call c_f_pointer(attribute%values, source, [size(values)])
      call c_f_pointer(c_loc(values), destination, [size(values)])
      destination = source
    end if
    call report_status(code, status)
  end subroutine

  integer(c_size_t) function count_bytes(values)
    ELEMENT, intent(in) :: values(..)
    count_bytes = size(values, kind=c_size_t) * c_sizeof(mold)
  end function

end module
#undef TYPED_MODULE
#undef ELEMENT
