! The template of the public subroutines for one element type.
!
! `values` has an assumed rank, is neither `contiguous` nor a pointer, and its procedure is not bind(c), because gfortran
! passes some layouts wrongly to every other declaration: see journal/fortran-array-arguments.md.

  subroutine put_values(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    call write_array(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS)
  end subroutine

  subroutine get_values(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    call read_array(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS)
  end subroutine

#ifndef IS_TEXT
  subroutine put_zero_copy(checkpoint, name, values, start, count, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    type(*), intent(in), optional :: start(..), count(..)
    integer, intent(out), optional :: status
    call write_array(ZERO_COPY_REQUEST, checkpoint, name, values, status, start, count)
  end subroutine

  subroutine put_extents(checkpoint, name, values, starts, counts, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    type(*), intent(in) :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    call write_array(EXTENTS_REQUEST, checkpoint, name, values, status, starts, counts)
  end subroutine

  subroutine get_extents(checkpoint, name, values, starts, counts, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    type(*), intent(in) :: starts(..)
    type(*), intent(in), optional :: counts(..)
    integer, intent(out), optional :: status
    call read_array(EXTENTS_REQUEST, checkpoint, name, values, status, starts, counts)
  end subroutine

  subroutine put_decomposed(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint, decomposition
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    integer, intent(out), optional :: status
    call write_array(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition)
  end subroutine

  subroutine get_decomposed(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint, decomposition
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    integer, intent(out), optional :: status
    call read_array(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition)
  end subroutine

  ! Only an allocatable argument is certain to be the caller's own, contiguous memory.
  subroutine start_get(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: values(..)
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    if (.not. check_allocation(allocated(values), status)) return
    call read_array(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS, &
                    caller_address=c_loc(values))
  end subroutine

  subroutine start_get_decomposed(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: values(..)
    integer(epochstore_handle), intent(in) :: decomposition
    integer, intent(out), optional :: status
    if (.not. check_allocation(allocated(values), status)) return
    call read_array(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition, &
                    caller_address=c_loc(values))
  end subroutine
#endif

  subroutine set_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    call write_array(ATTRIBUTE_REQUEST, checkpoint, name, values, status, variable=variable)
  end subroutine

  subroutine get_attribute(checkpoint, name, values, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    call read_array(ATTRIBUTE_REQUEST, checkpoint, name, values, status, variable=variable)
  end subroutine

  subroutine write_array(kind, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable, decomposition)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(request_t), pointer :: request
    request => create_request(kind, checkpoint, name, max(shape(values, c_int64_t), 0_c_int64_t), &
                              SELECTION_ARGUMENTS, variable=variable, decomposition=decomposition)
    if (request%code == EPOCHSTORE_OK) call write_any_rank(request, values)
    call finish_request(request, status)
  end subroutine

  subroutine read_array(kind, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable, &
                        decomposition, caller_address)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(c_ptr), intent(in), optional :: caller_address
    type(request_t), pointer :: request
    request => create_request(kind, checkpoint, name, max(shape(values, c_int64_t), 0_c_int64_t), &
                              SELECTION_ARGUMENTS, variable=variable, decomposition=decomposition, &
                              caller_address=caller_address)
    if (request%code == EPOCHSTORE_OK) call read_any_rank(request, values)
    call finish_request(request, status)
  end subroutine
