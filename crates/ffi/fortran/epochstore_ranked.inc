! The template of the public subroutines for one element type and one rank.
!
! `values` has an assumed shape and no other attribute, because gfortran passes every layout correctly only to such an
! argument: see journal/fortran-array-arguments.md. It is packed, unless it is contiguous, where it is passed on.

  subroutine PASTE(put_values_)RANK(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    call PASTE(write_array_)RANK(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS)
  end subroutine

  subroutine PASTE(get_values_)RANK(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values DIMENSIONS
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    call PASTE(read_array_)RANK(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS)
  end subroutine

#ifndef IS_TEXT
  subroutine PASTE(put_zero_copy_)RANK(checkpoint, name, values, start, count, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    type(*), intent(in), optional :: start(..), count(..)
    integer, intent(out), optional :: status
    call PASTE(write_array_)RANK(ZERO_COPY_REQUEST, checkpoint, name, values, status, start, count)
  end subroutine

  subroutine PASTE(put_extents_)RANK(checkpoint, name, values, starts, counts, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    type(*), intent(in) :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    call PASTE(write_array_)RANK(EXTENTS_REQUEST, checkpoint, name, values, status, starts, counts)
  end subroutine

  subroutine PASTE(get_extents_)RANK(checkpoint, name, values, starts, counts, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values DIMENSIONS
    type(*), intent(in) :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    call PASTE(read_array_)RANK(EXTENTS_REQUEST, checkpoint, name, values, status, starts, counts)
  end subroutine
#endif

  subroutine PASTE(set_attribute_)RANK(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    call PASTE(write_array_)RANK(ATTRIBUTE_REQUEST, checkpoint, name, values, status, variable=variable)
  end subroutine

  subroutine PASTE(get_attribute_)RANK(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values DIMENSIONS
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    call PASTE(read_array_)RANK(ATTRIBUTE_REQUEST, checkpoint, name, values, status, variable=variable)
  end subroutine

  subroutine PASTE(write_array_)RANK(kind, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    type(request_t), pointer :: request
    request => create_request(kind, checkpoint, name, shape(values, c_int64_t), &
                              SELECTION_ARGUMENTS, variable=variable)
#if RANK == 0
    if (request%code == EPOCHSTORE_OK) call write_elements(request, [values])
#else
    if (request%code == EPOCHSTORE_OK) call write_elements(request, values)
#endif
    call finish_request(request, status)
  end subroutine

  subroutine PASTE(read_array_)RANK(kind, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values DIMENSIONS
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    type(request_t), pointer :: request
    request => create_request(kind, checkpoint, name, shape(values, c_int64_t), &
                              SELECTION_ARGUMENTS, variable=variable)
#if RANK == 0
    block
#ifdef IS_TEXT
      character(len(values)) :: elements(1)
#else
      ELEMENT :: elements(1)
#endif
      elements(1) = values
      if (request%code == EPOCHSTORE_OK) call read_elements(request, elements)
      values = elements(1)
    end block
#else
    if (request%code == EPOCHSTORE_OK) call read_elements(request, values)
#endif
    call finish_request(request, status)
  end subroutine
#undef RANK
#undef DIMENSIONS
