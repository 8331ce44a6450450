! The template of the puts and gets whose `starts` and `counts` are whole allocatable arrays of INDEX_KIND, for one form
! of `values`. The selection of these procedures proves that neither is a pointer, so their `span` is not read.
!
! gfortran accepts them beside those of epochstore_specifics.inc because `starts` has an assumed rank here, and an
! assumed type there. See journal/bugs/native/fortran-valid-arrays-refused.md.

#define SPECIFIC(generic) JOIN_NAMES(JOIN_NAMES(generic,TYPE_NAME),JOIN_NAMES(RANK_NUMBER,INDEX_KIND))
#ifdef IS_INTERFACE
#define INDEX_TYPE integer(INDEX_KIND), allocatable
#else
#define INDEX_TYPE type(*)
#endif

BEGIN_GENERIC(epochstore_put_extents)
  subroutine SPECIFIC(epochstore_put_extents)(checkpoint, name, values, starts, counts, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    INPUT_TYPE :: values(..)
    INDEX_TYPE, intent(in) :: starts(..)
    INDEX_TYPE, intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    STATEMENT(call write_array(ALLOCATABLE_EXTENTS_REQUEST, attribute, checkpoint, name, values, status, starts, counts))
  end subroutine
END_GENERIC(epochstore_put_extents)

BEGIN_GENERIC(epochstore_get_extents)
  subroutine SPECIFIC(epochstore_get_extents)(checkpoint, name, values, starts, counts, status)
    IMPORT_NAMES
    implicit none
    HANDLE_TYPE, intent(in) :: checkpoint
    character(*), intent(in) :: name
    OUTPUT_TYPE :: values(..)
    INDEX_TYPE, intent(in) :: starts(..)
    INDEX_TYPE, intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    STATEMENT(call read_array(ALLOCATABLE_EXTENTS_REQUEST, attribute, checkpoint, name, values, status, starts, counts))
  end subroutine
END_GENERIC(epochstore_get_extents)

#undef SPECIFIC
#undef INDEX_TYPE
#undef INDEX_KIND
