! The template of the subroutines for one element type that serve every rank.

#if defined(__GFORTRAN__) && !defined(IS_TEXT)
  subroutine get_box_int32(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    type(*), intent(in), target :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    type(*), dimension(..), intent(in), optional :: start, count, stride
    integer(c_int32_t), intent(in) :: memory_start(..)
    integer, intent(out), optional :: status
    call get_box(checkpoint, name, values, SELECTION_ARGUMENTS, status)
  end subroutine

  subroutine get_box_int64(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    type(*), intent(in), target :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    type(*), dimension(..), intent(in), optional :: start, count, stride
    integer(c_int64_t), intent(in) :: memory_start(..)
    integer, intent(out), optional :: status
    call get_box(checkpoint, name, values, SELECTION_ARGUMENTS, status)
  end subroutine

  ! A get with `memory_start`. `values` is not `contiguous`, because the caller would copy all of it back, over the
  ! elements of other threads.
  subroutine get_box(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    type(*), intent(in), target :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    type(*), dimension(..), intent(in), optional :: start, count, stride
    type(*), intent(in) :: memory_start(..)
    integer, intent(out), optional :: status
    integer(c_int) :: code
    integer(epochstore_handle), pointer :: handle
    call c_f_pointer(c_loc(checkpoint), handle)
    code = EPOCHSTORE_OK
    call check_layout('values', values, code)
    ! An assumed size is passed like an empty section, and the library refuses a `count` that exceeds that.
    if (.not. present(count) .and. findloc(shape(values, c_int64_t), -1, 1, back=.true.) == max(rank(values), 1)) &
        code = reject_argument('the array may have an assumed size, so memory_start needs count')
    if (code /= EPOCHSTORE_OK) then
      call report_status(code, status)
    else if (has_address(memory_start)) then
      ! An absent optional argument of the caller has a null address.
      call read_array(SELECTION_REQUEST, UNKNOWN_ATTRIBUTE, handle, name, values, status, SELECTION_ARGUMENTS)
    else
      call read_array(SELECTION_REQUEST, UNKNOWN_ATTRIBUTE, handle, name, values, status, start, count, stride)
    end if
  end subroutine
#endif

#ifndef IS_TEXT
  ! Only an allocatable argument is certain to be the caller's own, contiguous memory.
  subroutine start_get(checkpoint, name, values, SELECTION_ARGUMENTS, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: values(..)
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    integer, intent(out), optional :: status
    if (.not. check_allocation(allocated(values), status)) return
    call read_array(SELECTION_REQUEST, ALLOCATABLE_ATTRIBUTE, checkpoint, name, values, status, &
                    SELECTION_ARGUMENTS, caller_address=c_loc(values))
  end subroutine

  subroutine start_get_decomposed(checkpoint, name, values, decomposition, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT, allocatable, target, intent(inout) :: values(..)
    integer(epochstore_handle), intent(in) :: decomposition
    integer, intent(out), optional :: status
    if (.not. check_allocation(allocated(values), status)) return
    call read_array(DECOMPOSED_REQUEST, ALLOCATABLE_ATTRIBUTE, checkpoint, name, values, status, &
                    decomposition=decomposition, caller_address=c_loc(values))
  end subroutine
#elif defined(__GFORTRAN__)
  ! Converts the arguments of assumed rank to scalars. An absent optional argument of the caller has a null address.
  subroutine transfer_texts(kind, is_write, attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable)
    integer, intent(in) :: kind, attribute
    logical, intent(in) :: is_write
    type(*), intent(in), target :: checkpoint
    character(*), intent(in), target :: name(..)
    character(*) :: values(..)
    integer, optional, target :: status(..)
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional, target :: variable(..)
    integer(epochstore_handle), pointer :: handle
    character(len(name)), pointer :: scalar_name
    integer, pointer :: scalar_status
    call c_f_pointer(c_loc(checkpoint), handle)
    call c_f_pointer(c_loc(name), scalar_name)
    scalar_status => null()
    if (present(status)) call c_f_pointer(c_loc(status), scalar_status)
    if (present(variable)) then
      call run_transfer(c_loc(variable), len(variable))
    else
      call run_transfer(c_null_ptr, 0)
    end if

  contains

    subroutine run_transfer(variable_address, variable_length)
      type(c_ptr), intent(in) :: variable_address
      integer, intent(in) :: variable_length
      character(variable_length), pointer :: scalar_variable
      call c_f_pointer(variable_address, scalar_variable)
      if (is_write) then
        call write_array(kind, attribute, handle, scalar_name, values, scalar_status, SELECTION_ARGUMENTS, scalar_variable)
      else
        call read_array(kind, attribute, handle, scalar_name, values, scalar_status, SELECTION_ARGUMENTS, scalar_variable)
      end if
    end subroutine
  end subroutine
#endif

  subroutine write_array(kind, attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable, &
                         decomposition)
    integer, intent(in) :: kind, attribute
    integer(epochstore_handle), intent(in) :: checkpoint(..)
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: values(..)
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(request_t), pointer :: request
    request => create_request(kind, read_handle(checkpoint), name, get_shape(values, attribute), &
                              SELECTION_ARGUMENTS, variable=variable, decomposition=decomposition)
    request%is_pointer = attribute == POINTER_ATTRIBUTE
    if (attribute == NO_ATTRIBUTE) call check_layout('values', values, request%code)
    if (request%code == EPOCHSTORE_OK) call write_any_rank(request, values)
    request%code = c_record_failure(request%checkpoint, request%code)
    call finish_request(request, status)
  end subroutine

  subroutine read_array(kind, attribute, checkpoint, name, values, status, SELECTION_ARGUMENTS, variable, &
                        decomposition, caller_address)
    integer, intent(in) :: kind, attribute
    integer(epochstore_handle), intent(in) :: checkpoint(..)
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: values(..)
    integer, intent(out), optional :: status
    type(*), dimension(..), intent(in), optional :: SELECTION_ARGUMENTS
    character(*), intent(in), optional :: variable
    integer(epochstore_handle), intent(in), optional :: decomposition
    type(c_ptr), intent(in), optional :: caller_address
    type(request_t), pointer :: request
    request => create_request(kind, read_handle(checkpoint), name, get_shape(values, attribute), &
                              SELECTION_ARGUMENTS, variable=variable, decomposition=decomposition, &
                              caller_address=caller_address)
    request%is_pointer = attribute == POINTER_ATTRIBUTE
    if (attribute == NO_ATTRIBUTE) call check_layout('values', values, request%code)
    if (request%code == EPOCHSTORE_OK) call read_any_rank(request, values)
    ! The wait must also report a started get that has run within this call.
    if (present(caller_address)) request%code = c_record_failure(request%checkpoint, request%code)
    call finish_request(request, status)
  end subroutine
