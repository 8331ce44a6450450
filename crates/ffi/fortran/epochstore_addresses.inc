! Tells the memory of fixed arrays from that of allocated ones.

module epochstore_addresses
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: is_static_or_stack_address

  interface
    integer(c_int) function dladdr(address, information) bind(c)
      import
      type(c_ptr), value :: address
      type(c_ptr), intent(out) :: information(4)
    end function

    integer(c_long) function pthread_self() bind(c)
      import
    end function

    integer(c_int) function pthread_getattr_np(thread, attributes) bind(c)
      import
      integer(c_long), value :: thread
      integer(c_long), intent(out) :: attributes(*)
    end function

    integer(c_int) function pthread_attr_getstack(attributes, start, byte_count) bind(c)
      import
      integer(c_long), intent(in) :: attributes(*)
      integer(c_intptr_t), intent(out) :: start, byte_count
    end function

    integer(c_int) function pthread_attr_destroy(attributes) bind(c)
      import
      integer(c_long), intent(inout) :: attributes(*)
    end function
  end interface

contains

  ! Whether `address` is in a loaded object, or in the stack of this thread.
  logical function is_static_or_stack_address(address) result(is_found)
    type(c_ptr), intent(in) :: address
    type(c_ptr) :: information(4)
    ! At least a pthread_attr_t.
    integer(c_long) :: attributes(32)
    integer(c_intptr_t) :: start, byte_count, offset
    integer(c_int) :: unused
    is_found = dladdr(address, information) /= 0
    if (is_found) return
    if (pthread_getattr_np(pthread_self(), attributes) /= 0) return
    if (pthread_attr_getstack(attributes, start, byte_count) == 0) then
      offset = transfer(address, start) - start
      is_found = offset >= 0 .and. offset < byte_count
    end if
    unused = pthread_attr_destroy(attributes)
  end function

end module
