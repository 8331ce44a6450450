! The template of the public subroutines for one element type and one rank, or any rank.
!
! `values` is neither `contiguous` nor a pointer, because gfortran passes some layouts wrongly to such an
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

  subroutine PASTE(put_decomposed_)RANK(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint, decomposition
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    integer, intent(out), optional :: status
    call PASTE(write_array_)RANK(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition)
  end subroutine

  subroutine PASTE(get_decomposed_)RANK(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint, decomposition
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values DIMENSIONS
    integer, intent(out), optional :: status
    call PASTE(read_array_)RANK(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition)
  end subroutine

  ! Only an allocatable argument is certain to be the caller's own, contiguous memory.
  subroutine PASTE(start_get_)RANK(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: values DIMENSIONS
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    if (.not. check_allocation(allocated(values), status)) return
    call PASTE(read_array_)RANK(SELECTION_REQUEST, checkpoint, name, values, status, SELECTION_ARGUMENTS, &
                                caller_address=c_loc(values))
  end subroutine

  subroutine PASTE(start_get_decomposed_)RANK(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: values DIMENSIONS
    integer(epochstore_handle), intent(in) :: decomposition
    integer, intent(out), optional :: status
    if (.not. check_allocation(allocated(values), status)) return
    call PASTE(read_array_)RANK(DECOMPOSED_REQUEST, checkpoint, name, values, status, decomposition=decomposition, &
                                caller_address=c_loc(values))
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

  subroutine PASTE(write_array_)RANK(kind, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable, &
                                     decomposition)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values DIMENSIONS
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(request_t), pointer :: request
    request => create_request(kind, checkpoint, name, shape(values, c_int64_t), &
                              SELECTION_ARGUMENTS, variable=variable, decomposition=decomposition)
    if (request%code == EPOCHSTORE_OK) then
#ifndef HAS_FIXED_RANKS
      select rank (values)
      rank (0); call write_elements(request, [values])
      rank (1); call write_elements(request, values(::unit_stride))
      rank (2); call write_elements(request, values(::unit_stride, :))
      rank (3); call write_elements(request, values(::unit_stride, :, :))
      rank (4); call write_elements(request, values(::unit_stride, :, :, :))
      rank (5); call write_elements(request, values(::unit_stride, :, :, :, :))
      rank (6); call write_elements(request, values(::unit_stride, :, :, :, :, :))
      rank (7); call write_elements(request, values(::unit_stride, :, :, :, :, :, :))
      rank (8); call write_elements(request, values(::unit_stride, :, :, :, :, :, :, :))
      rank default; request%code = reject_argument('the array has an assumed size, or a rank above 8')
      end select
#elif RANK == 0
      call write_elements(request, [values])
#else
      call write_elements(request, values)
#endif
    end if
    call finish_request(request, status)
  end subroutine

  subroutine PASTE(read_array_)RANK(kind, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable, &
                                    decomposition, caller_address)
    integer, intent(in) :: kind
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values DIMENSIONS
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(c_ptr), intent(in), optional :: caller_address
    type(request_t), pointer :: request
    request => create_request(kind, checkpoint, name, shape(values, c_int64_t), &
                              SELECTION_ARGUMENTS, variable=variable, decomposition=decomposition, &
                              caller_address=caller_address)
    if (request%code == EPOCHSTORE_OK) then
#ifndef HAS_FIXED_RANKS
      select rank (values)
      rank (0); call read_scalar(request, values)
      rank (1); call read_elements(request, values(::unit_stride))
      rank (2); call read_elements(request, values(::unit_stride, :))
      rank (3); call read_elements(request, values(::unit_stride, :, :))
      rank (4); call read_elements(request, values(::unit_stride, :, :, :))
      rank (5); call read_elements(request, values(::unit_stride, :, :, :, :))
      rank (6); call read_elements(request, values(::unit_stride, :, :, :, :, :))
      rank (7); call read_elements(request, values(::unit_stride, :, :, :, :, :, :))
      rank (8); call read_elements(request, values(::unit_stride, :, :, :, :, :, :, :))
      rank default; request%code = reject_argument('the array has an assumed size, or a rank above 8')
      end select
#elif RANK == 0
      call read_scalar(request, values)
#else
      call read_elements(request, values)
#endif
    end if
    call finish_request(request, status)
  end subroutine
#undef RANK
#undef DIMENSIONS
