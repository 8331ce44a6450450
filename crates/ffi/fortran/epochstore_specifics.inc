! The template of the external procedures for one element type and one form of `values`: with IS_INTERFACE their
! interfaces, and otherwise their definitions.
!
! `values` has a rank and attributes only in the interface, so the definition receives the caller's descriptor
! unchanged. See journal/bugs/native/fortran-descriptors.md.

#if defined(IS_INTERFACE) || RANK_NUMBER == 0
#define VALUES_SHAPE RANK_SHAPE
#else
#define VALUES_SHAPE (..)
#endif

#if !defined(IS_INTERFACE) || !defined(VALUES_ATTRIBUTE)
#define INPUT_TYPE ELEMENT, intent(in)
#define OUTPUT_TYPE ELEMENT, intent(inout)
#elif defined(IS_POINTER)
! With `intent(in)` it would also match a target, and with `intent(inout)` no function result.
#define INPUT_TYPE ELEMENT, pointer
#define OUTPUT_TYPE ELEMENT, pointer
#else
#define INPUT_TYPE ELEMENT, allocatable, intent(in)
#define OUTPUT_TYPE ELEMENT, allocatable, intent(inout)
#endif

! A pointer also matches the procedure of its rank. gfortran accepts both in one generic interface only because
! `checkpoint` has an assumed rank in one, and an assumed type in the other.
#ifdef VALUES_ATTRIBUTE
#define ACTUAL_ATTRIBUTE VALUES_ATTRIBUTE
#define HANDLE_TYPE integer(epochstore_handle), dimension(..)
#else
#define ACTUAL_ATTRIBUTE NO_ATTRIBUTE
#if defined(IS_INTERFACE) && defined(__GFORTRAN__)
#define HANDLE_TYPE type(*)
#else
#define HANDLE_TYPE integer(epochstore_handle)
#endif
#endif
#if defined(IS_INTERFACE) && defined(HAS_ALLOCATABLE_EXTENTS)
#define STARTS_SHAPE (:, :)
#else
#define STARTS_SHAPE (..)
#endif
#define SPECIFIC(generic) JOIN_NAMES(JOIN_NAMES(generic,TYPE_NAME),RANK_NUMBER)

BEGIN_GENERIC(epochstore_put)
  subroutine SPECIFIC(epochstore_put)(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    INPUT_TYPE :: values VALUES_SHAPE
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    STATEMENT(call write_array(SELECTION_REQUEST, attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS))
  end subroutine
END_GENERIC(epochstore_put)

BEGIN_GENERIC(epochstore_get)
  subroutine SPECIFIC(epochstore_get)(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    OUTPUT_TYPE :: values VALUES_SHAPE
    type(*), dimension(..), intent(in), optional :: start, count, stride
#ifndef IS_TEXT
    MEMORY_START_TYPE, intent(in), optional :: memory_start
#endif
    integer, intent(out), optional :: status
#if defined(__GFORTRAN__) && !defined(IS_TEXT) && !defined(VALUES_ATTRIBUTE)
    ! This is never true, and avoids a warning about an unused argument.
    STATEMENT(if (present(memory_start)) error stop)
    STATEMENT(call read_array(SELECTION_REQUEST, attribute, checkpoint, name, values, status, start, count, stride))
#else
    STATEMENT(call read_array(SELECTION_REQUEST, attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS))
#endif
  end subroutine
END_GENERIC(epochstore_get)

BEGIN_GENERIC(epochstore_set_attribute)
  subroutine SPECIFIC(epochstore_set_attribute)(checkpoint, name, values, variable, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    INPUT_TYPE :: values VALUES_SHAPE
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    STATEMENT(call write_array(ATTRIBUTE_REQUEST, attribute, checkpoint, name, values, status, variable=variable))
  end subroutine
END_GENERIC(epochstore_set_attribute)

BEGIN_GENERIC(epochstore_get_attribute)
  subroutine SPECIFIC(epochstore_get_attribute)(checkpoint, name, values, variable, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    OUTPUT_TYPE :: values VALUES_SHAPE
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    STATEMENT(call read_array(ATTRIBUTE_REQUEST, attribute, checkpoint, name, values, status, variable=variable))
  end subroutine
END_GENERIC(epochstore_get_attribute)

#ifndef IS_TEXT
BEGIN_GENERIC(epochstore_put_zero_copy)
  subroutine SPECIFIC(epochstore_put_zero_copy)(checkpoint, name, values, start, count, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    INPUT_TYPE :: values VALUES_SHAPE
    type(*), intent(in), optional :: start(..), count(..)
    integer, intent(out), optional :: status
    STATEMENT(call write_array(ZERO_COPY_REQUEST, attribute, checkpoint, name, values, status, start, count))
  end subroutine
END_GENERIC(epochstore_put_zero_copy)

BEGIN_GENERIC(epochstore_put_extents)
  subroutine SPECIFIC(epochstore_put_extents)(checkpoint, name, values, starts, counts, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    INPUT_TYPE :: values VALUES_SHAPE
    type(*), intent(in) :: starts STARTS_SHAPE
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    STATEMENT(call write_array(EXTENTS_REQUEST, attribute, checkpoint, name, values, status, starts, counts))
  end subroutine
END_GENERIC(epochstore_put_extents)

BEGIN_GENERIC(epochstore_get_extents)
  subroutine SPECIFIC(epochstore_get_extents)(checkpoint, name, values, starts, counts, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    OUTPUT_TYPE :: values VALUES_SHAPE
    type(*), intent(in) :: starts STARTS_SHAPE
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    STATEMENT(call read_array(EXTENTS_REQUEST, attribute, checkpoint, name, values, status, starts, counts))
  end subroutine
END_GENERIC(epochstore_get_extents)

BEGIN_GENERIC(epochstore_put_decomposed)
  subroutine SPECIFIC(epochstore_put_decomposed)(checkpoint, name, values, decomposition, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    integer(epochstore_handle), intent(in) :: decomposition
    character(*), intent(in) :: name
    INPUT_TYPE :: values VALUES_SHAPE
    integer, intent(out), optional :: status
    STATEMENT(call write_array(DECOMPOSED_REQUEST, attribute, checkpoint, name, values, status, decomposition=decomposition))
  end subroutine
END_GENERIC(epochstore_put_decomposed)

BEGIN_GENERIC(epochstore_get_decomposed)
  subroutine SPECIFIC(epochstore_get_decomposed)(checkpoint, name, values, decomposition, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    integer(epochstore_handle), intent(in) :: decomposition
    character(*), intent(in) :: name
    OUTPUT_TYPE :: values VALUES_SHAPE
    integer, intent(out), optional :: status
    STATEMENT(call read_array(DECOMPOSED_REQUEST, attribute, checkpoint, name, values, status, decomposition=decomposition))
  end subroutine
END_GENERIC(epochstore_get_decomposed)
#endif
#undef SPECIFIC

! One procedure of assumed rank serves all ranks, so it follows the last.
#if defined(HAS_ALLOCATABLE_EXTENTS) && !defined(IS_TEXT) && (defined(VALUES_ATTRIBUTE) || RANK_NUMBER == 8)
#define INDEX_KIND c_int32_t
#include "epochstore_allocatable_extents.inc"
#define INDEX_KIND c_int64_t
#include "epochstore_allocatable_extents.inc"
#endif

#undef VALUES_SHAPE
#undef INPUT_TYPE
#undef OUTPUT_TYPE
#undef HANDLE_TYPE
#undef VALUES_ATTRIBUTE
#undef ACTUAL_ATTRIBUTE
#undef IS_POINTER
#undef STARTS_SHAPE
#undef RANK_NUMBER
#undef RANK_SHAPE
