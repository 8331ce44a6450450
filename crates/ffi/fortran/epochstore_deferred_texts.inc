! The template of the procedures for whole `character(:)` variables, which reveal that they are allocatable or pointers.
!
! gfortran accepts them beside those of epochstore_specifics.inc only because no argument but `checkpoint` is a scalar,
! or has both an assumed type and an assumed rank. See journal/bugs/native/fortran-descriptors.md.

#define ACTUAL_ATTRIBUTE JOIN_NAMES(TEXT_ATTRIBUTE,attribute)
#define SPECIFIC(generic) JOIN_NAMES(JOIN_NAMES(generic,deferred),TEXT_ATTRIBUTE)
#ifdef IS_INTERFACE
#define INDEX_SHAPE :
#else
#define INDEX_SHAPE ..
#endif

BEGIN_GENERIC(epochstore_put)
  subroutine SPECIFIC(epochstore_put)(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    IMPORT_NAMES
    implicit none
    type(*), intent(in) :: checkpoint
    character(*), intent(in) :: name(..)
    character(:), INPUT_ATTRIBUTES :: values(..)
    type(*), dimension(INDEX_SHAPE), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status(..)
    STATEMENT(call transfer_texts(SELECTION_REQUEST, .true., attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS))
  end subroutine
END_GENERIC(epochstore_put)

BEGIN_GENERIC(epochstore_get)
  subroutine SPECIFIC(epochstore_get)(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    IMPORT_NAMES
    implicit none
    type(*), intent(in) :: checkpoint
    character(*), intent(in) :: name(..)
    character(:), TEXT_ATTRIBUTE :: values(..)
    type(*), dimension(INDEX_SHAPE), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status(..)
    STATEMENT(call transfer_texts(SELECTION_REQUEST, .false., attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS))
  end subroutine
END_GENERIC(epochstore_get)

BEGIN_GENERIC(epochstore_set_attribute)
  subroutine SPECIFIC(epochstore_set_attribute)(checkpoint, name, values, variable, status)
    IMPORT_NAMES
    implicit none
    type(*), intent(in) :: checkpoint
    character(*), intent(in) :: name(..)
    character(:), INPUT_ATTRIBUTES :: values(..)
    character(*), intent(in), optional :: variable(..)
    integer, intent(out), optional :: status(..)
    STATEMENT(call transfer_texts(ATTRIBUTE_REQUEST, .true., attribute, checkpoint, name, values, status, variable=variable))
  end subroutine
END_GENERIC(epochstore_set_attribute)

BEGIN_GENERIC(epochstore_get_attribute)
  subroutine SPECIFIC(epochstore_get_attribute)(checkpoint, name, values, variable, status)
    IMPORT_NAMES
    implicit none
    type(*), intent(in) :: checkpoint
    character(*), intent(in) :: name(..)
    character(:), TEXT_ATTRIBUTE :: values(..)
    character(*), intent(in), optional :: variable(..)
    integer, intent(out), optional :: status(..)
    STATEMENT(call transfer_texts(ATTRIBUTE_REQUEST, .false., attribute, checkpoint, name, values, status, variable=variable))
  end subroutine
END_GENERIC(epochstore_get_attribute)

#undef ACTUAL_ATTRIBUTE
#undef INPUT_ATTRIBUTES
#undef TEXT_ATTRIBUTE
#undef SPECIFIC
#undef INDEX_SHAPE
