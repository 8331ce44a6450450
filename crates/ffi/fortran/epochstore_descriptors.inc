! Copies arrays by the byte strides of their C descriptors.
!
! For a pointer to a component, gfortran passes a descriptor with the right strides, but the code that it generates for
! the dummy argument assumes multiples of the element size. See journal/fortran-array-arguments.md.

module epochstore_descriptors
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: descriptor_t, has_assumed_size, needs_packing, pack_array, unpack_array

  type, bind(c) :: dimension_t
    integer(c_ptrdiff_t) :: lower_bound, extent, stride_bytes
  end type

  ! CFI_cdesc_t. The standard fixes the position of its first three members only.
  type, bind(c) :: descriptor_t
    type(c_ptr) :: address
    integer(c_size_t) :: element_bytes
    integer(c_int) :: version
    integer(c_int8_t) :: rank, attribute
    integer(c_int16_t) :: type_code
    ! Only the first `rank` exist.
    type(dimension_t) :: dimensions(15)
  end type

  ! What gfortran passes to a procedure that is not bind(c).
  type, bind(c) :: gfortran_descriptor_t
    type(c_ptr) :: address
    integer(c_size_t) :: offset, element_bytes
    integer(c_int) :: version
    integer(c_int8_t) :: rank, type_code
    integer(c_int16_t) :: attribute
    ! A dimension is its stride, its lower bound and its upper bound.
    integer(c_ptrdiff_t) :: span, dimensions(3, 15)
  end type

  abstract interface
    subroutine query_bound(values, bound)
      import
      type(*), intent(in) :: values(..)
      integer(c_ptrdiff_t), intent(out) :: bound
    end subroutine

    subroutine describe_array(values, descriptor) bind(c)
      import
      type(*), intent(in), target :: values(..)
      type(descriptor_t), intent(out) :: descriptor
    end subroutine
  end interface

contains

  ! gfortran gives an empty temporary the bounds 0:-1, and then takes it for an array of assumed size.
  logical function has_assumed_size(values)
    type(*), intent(in) :: values(..)
    integer(c_ptrdiff_t) :: extents(0:rank(values))
    extents = [0_c_ptrdiff_t, shape(values, c_ptrdiff_t)]
    has_assumed_size = extents(rank(values)) == -1
#ifdef __GFORTRAN__
    if (has_assumed_size) then
      block
        procedure(query_bound), pointer :: query
        integer(c_ptrdiff_t) :: lower_bound
        call c_f_procpointer(c_funloc(get_last_lower_bound), query)
        call query(values, lower_bound)
        has_assumed_size = lower_bound /= 0
      end block
    end if
#endif
  end function

  subroutine get_last_lower_bound(descriptor, bound) bind(c, name='epochstore_fortran_get_last_lower_bound')
    type(gfortran_descriptor_t), intent(in) :: descriptor
    integer(c_ptrdiff_t), intent(out) :: bound
    bound = descriptor%dimensions(2, descriptor%rank)
  end subroutine

  ! Whether `values` is non-contiguous, and the compiler cannot be trusted to pack it.
  logical function needs_packing(values)
    type(*), intent(in), target :: values(..)
#ifdef __GFORTRAN__
    needs_packing = count_contiguous_elements(get_descriptor(values)) < size(values, kind=c_ptrdiff_t)
#else
    needs_packing = .false.
#endif
  end function

  ! Copies `values`, which `needs_packing`, to `buffer` in array element order.
  subroutine pack_array(values, buffer)
    type(*), intent(in), target :: values(..)
    type(c_ptr), value :: buffer
    call copy_elements(get_descriptor(values), buffer, is_packing=.true.)
  end subroutine

  subroutine unpack_array(buffer, values)
    type(c_ptr), value :: buffer
    type(*), intent(inout), target :: values(..)
    call copy_elements(get_descriptor(values), buffer, is_packing=.false.)
  end subroutine

  type(descriptor_t) function get_descriptor(values) result(descriptor)
    type(*), intent(in), target :: values(..)
    procedure(describe_array), pointer :: describe
    ! A bind(c) procedure receives the descriptor by address.
    call c_f_procpointer(c_funloc(copy_descriptor), describe)
    call describe(values, descriptor)
  end function

  subroutine copy_descriptor(source, copy) bind(c, name='epochstore_fortran_copy_descriptor')
    type(descriptor_t), intent(in) :: source
    type(descriptor_t), intent(out) :: copy
    copy = descriptor_t(source%address, source%element_bytes, source%version, source%rank, source%attribute, &
                        source%type_code, dimension_t(0, 1, 0))
    copy%dimensions(:source%rank) = source%dimensions(:source%rank)
  end subroutine

  ! Counts the elements of the leading dimensions that have no gaps.
  integer(c_ptrdiff_t) function count_contiguous_elements(descriptor) result(element_count)
    type(descriptor_t), intent(in) :: descriptor
    integer :: axis
    element_count = 1
    do axis = 1, descriptor%rank
      if (descriptor%dimensions(axis)%extent > 1 .and. &
          descriptor%dimensions(axis)%stride_bytes /= element_count * descriptor%element_bytes) return
      element_count = element_count * max(descriptor%dimensions(axis)%extent, 0_c_ptrdiff_t)
    end do
  end function

  subroutine copy_elements(descriptor, buffer, is_packing)
    type(descriptor_t), intent(in) :: descriptor
    type(c_ptr), value :: buffer
    logical, intent(in) :: is_packing
    integer(c_ptrdiff_t) :: run_length, run_bytes, run_index, indexes(size(descriptor%dimensions))
    integer(c_intptr_t) :: array_address, buffer_address
    integer :: axis, first_axis
    run_length = count_contiguous_elements(descriptor)
    run_bytes = run_length * descriptor%element_bytes
    first_axis = 1
    do while (product(descriptor%dimensions(:first_axis)%extent) <= run_length)
      first_axis = first_axis + 1
    end do
    array_address = transfer(descriptor%address, array_address)
    buffer_address = transfer(buffer, buffer_address)
    indexes = 0
    do run_index = 1, product(descriptor%dimensions%extent) / run_length
      if (is_packing) then
        call copy_bytes(array_address, buffer_address, run_bytes)
      else
        call copy_bytes(buffer_address, array_address, run_bytes)
      end if
      buffer_address = buffer_address + run_bytes
      do axis = first_axis, descriptor%rank
        indexes(axis) = indexes(axis) + 1
        array_address = array_address + descriptor%dimensions(axis)%stride_bytes
        if (indexes(axis) < descriptor%dimensions(axis)%extent) exit
        array_address = array_address - indexes(axis) * descriptor%dimensions(axis)%stride_bytes
        indexes(axis) = 0
      end do
    end do
  end subroutine

  subroutine copy_bytes(source_address, target_address, byte_count)
    use epochstore_bindings, only: c_memcpy
    integer(c_intptr_t), intent(in) :: source_address, target_address
    integer(c_size_t), intent(in) :: byte_count
    type(c_ptr) :: unused
    unused = c_memcpy(transfer(target_address, c_null_ptr), transfer(source_address, c_null_ptr), byte_count)
  end subroutine

end module
