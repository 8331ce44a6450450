! Reads arrays of indexes, each of which may have 32-bit or 64-bit elements.
!
! They are type(*), because gfortran passes the wrong elements of a component such as blocks%start to a class(*) array.
! They have an assumed rank, because it crashes on passing on an absent type(*) array of assumed shape.
! The type of a type(*) array is known only to its descriptor. With other compilers that is the C descriptor, which every
! bind(c) procedure receives by address, so their procedures are called through one interface with that convention.

module epochstore_indexes
  use, intrinsic :: iso_c_binding
  use epochstore_descriptors
  implicit none
  private
  public :: copy_indexes

#ifdef __GFORTRAN__
contains

  ! Copies `values` in array element order. Returns false if they are not 32-bit or 64-bit integers.
  logical function copy_indexes(values, indexes) result(is_copied)
    type(*), intent(in) :: values(..)
    integer(c_int64_t), intent(inout), target :: indexes(*)
    integer, parameter :: INTEGER_TYPE_CODE = 1
    integer(c_int32_t), allocatable, target :: packed(:)
    type(descriptor_t) :: descriptor
    descriptor = get_descriptor(values)
    is_copied = descriptor%type_code == INTEGER_TYPE_CODE .and. any(descriptor%element_bytes == [4, 8])
    if (.not. is_copied) return
    if (descriptor%element_bytes == 8) then
      call pack_array(descriptor, c_loc(indexes))
    else
      allocate (packed(size(values, kind=c_size_t)))
      call pack_array(descriptor, c_loc(packed))
      indexes(:size(packed, kind=c_size_t)) = packed
    end if
  end function
#else
  ! The first members of CFI_cdesc_t.
  type, bind(c) :: descriptor_t
    type(c_ptr) :: address
    integer(c_size_t) :: element_bytes
  end type

  abstract interface
    subroutine convert_array(values, output) bind(c)
      import
      type(*), intent(in) :: values(..)
      integer(c_int64_t), intent(out) :: output(*)
    end subroutine
  end interface

contains

  ! Copies `values`, of rank 1 or 2, in array element order. Returns false if they are not 32-bit or 64-bit integers.
  logical function copy_indexes(values, indexes) result(is_copied)
    type(*), intent(in) :: values(..)
    integer(c_int64_t), intent(inout) :: indexes(*)
    procedure(convert_array), pointer :: convert
    integer(c_int64_t) :: integer_bytes(1)
    call c_f_procpointer(c_funloc(get_integer_bytes), convert)
    call convert(values, integer_bytes)
    is_copied = integer_bytes(1) == 4 .or. integer_bytes(1) == 8
    if (integer_bytes(1) == 4) call c_f_procpointer(c_funloc(copy_int32), convert)
    if (integer_bytes(1) == 8) call c_f_procpointer(c_funloc(copy_int64), convert)
    if (is_copied) call convert(values, indexes)
  end function

  subroutine get_integer_bytes(descriptor, output) bind(c, name='epochstore_fortran_get_integer_bytes')
    type(descriptor_t), intent(in) :: descriptor
    integer(c_int64_t), intent(out) :: output(*)
    output(1) = descriptor%element_bytes
  end subroutine

  subroutine copy_int32(values, output) bind(c, name='epochstore_fortran_copy_int32')
    integer(c_int32_t), intent(in) :: values(..)
    integer(c_int64_t), intent(out) :: output(*)
    select rank (values)
    rank (1); output(:size(values)) = values
    rank (2); output(:size(values, kind=c_size_t)) = reshape(values, [size(values, kind=c_size_t)])
    end select
  end subroutine

  subroutine copy_int64(values, output) bind(c, name='epochstore_fortran_copy_int64')
    integer(c_int64_t), intent(in) :: values(..)
    integer(c_int64_t), intent(out) :: output(*)
    select rank (values)
    rank (1); output(:size(values)) = values
    rank (2); output(:size(values, kind=c_size_t)) = reshape(values, [size(values, kind=c_size_t)])
    end select
  end subroutine
#endif

end module
