! Bounds the size of an array by the mapped memory around it.

module epochstore_addresses
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: can_contain_bytes

  interface
    integer(c_int) function getpagesize() bind(c)
      import
    end function

    integer(c_int) function msync(address, byte_count, flags) bind(c)
      import
      type(c_ptr), value :: address
      integer(c_size_t), value :: byte_count
      integer(c_int), value :: flags
    end function

    type(c_ptr) function get_errno_address() bind(c, name='__errno_location')
      import
    end function
  end interface

contains

  ! Whether the object that contains `address` can have `byte_count` bytes. Half of them are then on one side of `address`.
  logical function can_contain_bytes(address, byte_count) result(is_possible)
    type(c_ptr), intent(in) :: address
    integer(c_intptr_t), intent(in) :: byte_count
    integer(c_intptr_t) :: middle
    middle = transfer(address, middle)
    is_possible = is_mapped_range(middle, middle + byte_count / 2)
    if (.not. is_possible .and. middle > byte_count / 2) is_possible = is_mapped_range(middle - byte_count / 2, middle)
  end function

  ! On Linux, MS_ASYNC only checks the range. This preserves errno.
  logical function is_mapped_range(start_address, end_address) result(is_mapped)
    integer(c_intptr_t), intent(in) :: start_address, end_address
    integer(c_int), parameter :: MS_ASYNC = 1, ENOMEM = 12
    integer(c_int), pointer, volatile :: errno
    integer(c_int) :: saved_errno
    integer(c_intptr_t) :: page_address
    call c_f_pointer(get_errno_address(), errno)
    saved_errno = errno
    page_address = start_address - modulo(start_address, int(getpagesize(), c_intptr_t))
    is_mapped = msync(transfer(page_address, c_null_ptr), end_address - page_address, MS_ASYNC) == 0
    if (.not. is_mapped) is_mapped = errno /= ENOMEM
    errno = saved_errno
  end function

end module
