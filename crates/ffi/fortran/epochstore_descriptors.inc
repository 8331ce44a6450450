! Finds and copies the elements of an array by the descriptor that gfortran passes.
!
! Only a pointer's addresses depend on `span`, which `a = reshape(...)` leaves uninitialized. The code that gfortran
! generates for `select rank` and for bind(c) arguments always uses it. See journal/bugs/native/fortran-descriptors.md.

module epochstore_descriptors
  use, intrinsic :: iso_c_binding
  use epochstore_addresses
  use epochstore_bindings, only: c_memcpy
  implicit none
  private
  public :: has_assumed_size, has_unknown_layout, get_shape

  ! The attribute of an actual argument, as far as the generic interface reveals it.
  integer, parameter, public :: NO_ATTRIBUTE = 0, POINTER_ATTRIBUTE = 1, ALLOCATABLE_ATTRIBUTE = 2
  ! The actual argument may have an assumed size.
  integer, parameter, public :: UNKNOWN_ATTRIBUTE = 3
#ifdef __GFORTRAN__
  public :: descriptor_t, get_descriptor, get_descriptor_with_span, has_address, needs_packing, pack_array, unpack_elements

  type, bind(c) :: dimension_t
    ! In elements.
    integer(c_ptrdiff_t) :: stride = 0
    integer(c_ptrdiff_t) :: lower_bound = 1, upper_bound = 1
  end type

  ! What gfortran passes to a procedure that is not bind(c).
  type, bind(c) :: descriptor_t
    type(c_ptr) :: address
    integer(c_size_t) :: offset, element_bytes
    integer(c_int) :: version
    integer(c_int8_t) :: rank, type_code
    integer(c_int16_t) :: attribute
    integer(c_ptrdiff_t) :: span
    ! Only the first `rank` are passed.
    type(dimension_t) :: dimensions(15)
  end type

  abstract interface
    ! memcpy, which is exempt from the type-based aliasing rules, with the descriptor of `values` as its source.
    type(c_ptr) function copy_descriptor(descriptor, values, byte_count)
      import
      type(descriptor_t), target :: descriptor
      type(*), target :: values(..)
      integer(c_size_t), value :: byte_count
    end function
  end interface
#endif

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
        type(descriptor_t) :: descriptor
        descriptor = get_descriptor(values)
        has_assumed_size = descriptor%dimensions(rank(values))%lower_bound /= 0
      end block
    end if
#endif
  end function

  ! Whether an argument that the caller has not packed may be a pointer to a component. Its `span` may equally be
  ! uninitialized, and a section of such a pointer has a wrong address. `transpose(cells%salinity)` is passed as `cells`.
  logical function has_unknown_layout(values, is_contiguous_argument)
    type(*), intent(in) :: values(..)
    logical, intent(in), optional :: is_contiguous_argument
#ifdef __GFORTRAN__
    integer, parameter :: STRUCTURE_TYPE_CODE = 5
    type(descriptor_t) :: descriptor
    descriptor = get_descriptor_with_span(values)
    has_unknown_layout = rank(values) > 0 .and. all(get_extent(descriptor%dimensions) > 0) .and. &
                         (descriptor%span > descriptor%element_bytes .or. descriptor%type_code == STRUCTURE_TYPE_CODE)
    if (has_unknown_layout .and. descriptor%type_code /= STRUCTURE_TYPE_CODE) has_unknown_layout = is_possible_span(descriptor)
    ! gfortran 16 leaves the `span` of such an argument uninitialized if it is a temporary, whose lower bounds are 0.
    if (__GNUC__ >= 16 .and. present(is_contiguous_argument)) then
      if (is_contiguous_argument .and. descriptor%dimensions(1)%lower_bound == 0) has_unknown_layout = .false.
    end if
#else
    has_unknown_layout = .false.
#endif
  end function

  function get_shape(values, attribute) result(extents)
    type(*), intent(in) :: values(..)
    integer, intent(in) :: attribute
    integer(c_int64_t), allocatable :: extents(:)
    allocate (extents(rank(values)))
    extents(:) = max(shape(values, c_int64_t), 0_c_int64_t)
    if (attribute == UNKNOWN_ATTRIBUTE) return
#ifdef __GFORTRAN__
    ! `shape` takes a last upper bound of -1 for an assumed size.
    block
      type(descriptor_t) :: descriptor
      descriptor = get_descriptor(values)
      extents(:) = get_extent(descriptor%dimensions(:rank(values)))
    end block
#endif
  end function

#ifdef __GFORTRAN__
  ! Returns the descriptor with a `span` of 0, which stands for the element size.
  type(descriptor_t) function get_descriptor(values) result(descriptor)
    type(*), intent(in), target :: values(..)
    descriptor = get_descriptor_with_span(values)
    descriptor%span = 0
  end function

  ! Whether the argument is present and, if it is allocatable, allocated.
  logical function has_address(values)
    type(*), intent(in), optional :: values(..)
    type(descriptor_t) :: descriptor
    has_address = present(values)
    if (.not. has_address) return
    descriptor = get_descriptor(values)
    has_address = c_associated(descriptor%address)
  end function

  ! A `span` that no structure can have is uninitialized, and becomes 0.
  type(descriptor_t) function get_descriptor_with_span(values) result(descriptor)
    type(*), intent(in), target :: values(..)
    integer(c_int64_t), parameter :: STRUCTURE_BYTES_LIMIT = 2_c_int64_t**40
    ! `volatile` keeps the optimizer from comparing the interface with that of memcpy.
    type(c_funptr), volatile :: function_address
    procedure(copy_descriptor), pointer :: copy
    type(c_ptr) :: unused
    function_address = c_funloc(c_memcpy)
    call c_f_procpointer(function_address, copy)
    unused = copy(descriptor, values, c_sizeof(descriptor) - &
                  (size(descriptor%dimensions) - rank(values)) * c_sizeof(descriptor%dimensions(1)))
    if (descriptor%span < 0 .or. descriptor%span >= STRUCTURE_BYTES_LIMIT) descriptor%span = 0
  end function

  ! Whether an array of structures of `span` bytes fits in the memory at the address of the non-empty `descriptor`.
  ! The wrong address of a section is also within that array.
  logical function is_possible_span(descriptor)
    type(descriptor_t), intent(in) :: descriptor
    ! Prevents an overflow of the product with `span`.
    integer(c_ptrdiff_t), parameter :: DISTANCE_MAX = 2**22
    integer(c_ptrdiff_t) :: distance
    distance = sum(abs(descriptor%dimensions%stride) * (get_extent(descriptor%dimensions) - 1))
    is_possible_span = can_contain_bytes(descriptor%address, min(distance + 1, DISTANCE_MAX) * descriptor%span)
  end function

  elemental integer(c_ptrdiff_t) function get_extent(axis)
    type(dimension_t), intent(in) :: axis
    get_extent = max(axis%upper_bound - axis%lower_bound + 1, 0_c_ptrdiff_t)
  end function

  pure logical function needs_packing(descriptor)
    type(descriptor_t), intent(in) :: descriptor
    needs_packing = count_contiguous_elements(descriptor) < product(get_extent(descriptor%dimensions))
  end function

  ! Copies the array to `buffer` in array element order.
  subroutine pack_array(descriptor, buffer)
    type(descriptor_t), intent(in) :: descriptor
    type(c_ptr), value :: buffer
    call copy_elements(descriptor, buffer, 0_c_ptrdiff_t, product(get_extent(descriptor%dimensions)), is_packing=.true.)
  end subroutine

  ! Reverses `pack_array` for the `element_count` elements that follow the first `offset`.
  subroutine unpack_elements(descriptor, buffer, offset, element_count)
    type(descriptor_t), intent(in) :: descriptor
    type(c_ptr), value :: buffer
    integer(c_ptrdiff_t), intent(in) :: offset, element_count
    call copy_elements(descriptor, buffer, offset, offset + element_count, is_packing=.false.)
  end subroutine

  ! Counts the elements of the leading dimensions that have no gaps.
  pure integer(c_ptrdiff_t) function count_contiguous_elements(descriptor) result(element_count)
    type(descriptor_t), intent(in) :: descriptor
    integer :: axis
    element_count = 1
    if (descriptor%span > descriptor%element_bytes) return
    do axis = 1, descriptor%rank
      if (get_extent(descriptor%dimensions(axis)) > 1 .and. descriptor%dimensions(axis)%stride /= element_count) return
      element_count = element_count * get_extent(descriptor%dimensions(axis))
    end do
  end function

  subroutine copy_elements(descriptor, buffer, start_offset, end_offset, is_packing)
    type(descriptor_t), intent(in) :: descriptor
    type(c_ptr), value :: buffer
    integer(c_ptrdiff_t), intent(in) :: start_offset, end_offset
    logical, intent(in) :: is_packing
    integer(c_ptrdiff_t) :: run_length, offset, length, quotient, array_offset, extents(descriptor%rank)
    integer(c_intptr_t) :: array_address, buffer_address
    integer :: axis
    run_length = count_contiguous_elements(descriptor)
    extents = get_extent(descriptor%dimensions(:descriptor%rank))
    offset = start_offset
    do while (offset < end_offset)
      quotient = offset
      array_offset = 0
      do axis = 1, descriptor%rank
        array_offset = array_offset + mod(quotient, extents(axis)) * descriptor%dimensions(axis)%stride
        quotient = quotient / extents(axis)
      end do
      length = min(run_length - mod(offset, run_length), end_offset - offset)
      array_address = transfer(descriptor%address, array_address) + &
                      array_offset * max(descriptor%span, descriptor%element_bytes)
      buffer_address = transfer(buffer, buffer_address) + offset * descriptor%element_bytes
      if (is_packing) then
        call copy_bytes(array_address, buffer_address, length * descriptor%element_bytes)
      else
        call copy_bytes(buffer_address, array_address, length * descriptor%element_bytes)
      end if
      offset = offset + length
    end do
  end subroutine

  subroutine copy_bytes(source_address, target_address, byte_count)
    integer(c_intptr_t), intent(in) :: source_address, target_address
    integer(c_size_t), intent(in) :: byte_count
    type(c_ptr) :: unused
    unused = c_memcpy(transfer(target_address, c_null_ptr), transfer(source_address, c_null_ptr), byte_count)
  end subroutine
#endif

end module
