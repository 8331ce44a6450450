! The template of the external procedures for one element type and one rank: with IS_INTERFACE their interfaces, and
! otherwise their definitions.
!
! `values` is `contiguous` in the interface, because only then does gfortran pass every pointer correctly. It is not in
! the definition, because gfortran does not pack an `associate` name. See journal/bug-fortran-descriptors.md.

#if defined(IS_INTERFACE) && RANK_NUMBER > 0
#define VALUES_TYPE ELEMENT PACKED_BY_CALLER
#else
#define VALUES_TYPE ELEMENT
#endif
#define SPECIFIC(generic) JOIN_NAMES(JOIN_NAMES(generic,TYPE_NAME),RANK_NUMBER)

BEGIN_GENERIC(epochstore_put)
  subroutine SPECIFIC(epochstore_put)(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(in) :: values RANK_SHAPE
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    STATEMENT(call write_array(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS))
  end subroutine
END_GENERIC(epochstore_put)

BEGIN_GENERIC(epochstore_get)
  subroutine SPECIFIC(epochstore_get)(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(inout) :: values RANK_SHAPE
    type(*), dimension(..), intent(in), optional :: start, count, stride
#ifndef IS_TEXT
    MEMORY_START_TYPE, intent(in), optional :: memory_start
#endif
    integer, intent(out), optional :: status
#if defined(__GFORTRAN__) && !defined(IS_TEXT)
    ! This is never true, and avoids a warning about an unused argument.
    STATEMENT(if (present(memory_start)) error stop)
    STATEMENT(call read_array(SELECTION_REQUEST, checkpoint, name, values, status, start, count, stride))
#else
    STATEMENT(call read_array(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS))
#endif
  end subroutine
END_GENERIC(epochstore_get)

BEGIN_GENERIC(epochstore_set_attribute)
  subroutine SPECIFIC(epochstore_set_attribute)(checkpoint, name, values, variable, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(in) :: values RANK_SHAPE
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    STATEMENT(call write_array(ATTRIBUTE_REQUEST, checkpoint, name, values, status, variable=variable))
  end subroutine
END_GENERIC(epochstore_set_attribute)

BEGIN_GENERIC(epochstore_get_attribute)
  subroutine SPECIFIC(epochstore_get_attribute)(checkpoint, name, values, variable, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(inout) :: values RANK_SHAPE
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    STATEMENT(call read_array(ATTRIBUTE_REQUEST, checkpoint, name, values, status, variable=variable))
  end subroutine
END_GENERIC(epochstore_get_attribute)

#ifndef IS_TEXT
BEGIN_GENERIC(epochstore_put_zero_copy)
  subroutine SPECIFIC(epochstore_put_zero_copy)(checkpoint, name, values, start, count, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(in) :: values RANK_SHAPE
    type(*), intent(in), optional :: start(..), count(..)
    integer, intent(out), optional :: status
    STATEMENT(call write_array(ZERO_COPY_REQUEST, checkpoint, name, values, status, start, count))
  end subroutine
END_GENERIC(epochstore_put_zero_copy)

BEGIN_GENERIC(epochstore_put_extents)
  subroutine SPECIFIC(epochstore_put_extents)(checkpoint, name, values, starts, counts, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(in) :: values RANK_SHAPE
    type(*), intent(in) PACKED_BY_CALLER :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    STATEMENT(call write_array(EXTENTS_REQUEST, checkpoint, name, values, status, starts, counts))
  end subroutine
END_GENERIC(epochstore_put_extents)

BEGIN_GENERIC(epochstore_get_extents)
  subroutine SPECIFIC(epochstore_get_extents)(checkpoint, name, values, starts, counts, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    VALUES_TYPE, intent(inout) :: values RANK_SHAPE
    type(*), intent(in) PACKED_BY_CALLER :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    STATEMENT(call read_array(EXTENTS_REQUEST, checkpoint, name, values, status, starts, counts))
  end subroutine
END_GENERIC(epochstore_get_extents)

BEGIN_GENERIC(epochstore_put_decomposed)
  subroutine SPECIFIC(epochstore_put_decomposed)(checkpoint, name, values, decomposition, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint, decomposition
    character(*), intent(in) :: name
    VALUES_TYPE, intent(in) :: values RANK_SHAPE
    integer, intent(out), optional :: status
    STATEMENT(call write_array(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition))
  end subroutine
END_GENERIC(epochstore_put_decomposed)

BEGIN_GENERIC(epochstore_get_decomposed)
  subroutine SPECIFIC(epochstore_get_decomposed)(checkpoint, name, values, decomposition, status)
    IMPORT_NAMES
    implicit none
    integer(epochstore_handle), intent(in) :: checkpoint, decomposition
    character(*), intent(in) :: name
    VALUES_TYPE, intent(inout) :: values RANK_SHAPE
    integer, intent(out), optional :: status
    STATEMENT(call read_array(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition))
  end subroutine
END_GENERIC(epochstore_get_decomposed)
#endif

#undef VALUES_TYPE
#undef SPECIFIC
#undef RANK_NUMBER
#undef RANK_SHAPE
