! The definitions of variables, and inquiry about variables and attributes.

module epochstore_variables
  use epochstore_descriptors
  use epochstore_support
  implicit none
  private
  public :: epochstore_define, epochstore_list_variables, epochstore_inquire_variable, epochstore_check_coverage
  public :: epochstore_list_attributes, epochstore_inquire_attribute, epochstore_define_variables

contains

  ! Without `shape` the variable is a scalar. `fill_value` must have the variable's type. `compression` is 'auto',
  ! 'none' or 'max', and overrides the container's setting.
  subroutine epochstore_define(checkpoint, name, data_type, shape, dimension_names, fill_value, incremental, &
                               chunk_shape, status, compression)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name, data_type
    type(*), intent(in), optional :: shape(..), chunk_shape(..)
    class(*), intent(in), optional :: fill_value
    character(*), intent(in), optional :: dimension_names(..)
    logical, intent(in), optional :: incremental
    integer, intent(out), optional :: status
    character(*), intent(in), optional :: compression
    call epochstore_define_variables(checkpoint, [name], data_type, shape, dimension_names, fill_value, incremental, &
                                     chunk_shape, status, compression)
  end subroutine

  ! Defines variables that differ only in their names. If one is refused, none is defined.
  subroutine epochstore_define_variables(checkpoint, names, data_type, shape, dimension_names, fill_value, &
                                         incremental, chunk_shape, status, compression)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) PACKED_BY_CALLER :: names(..)
    character(*), intent(in) :: data_type
    type(*), intent(in), optional :: shape(..), chunk_shape(..)
    class(*), intent(in), optional :: fill_value
    character(*), intent(in), optional :: dimension_names(..)
    logical, intent(in), optional :: incremental
    integer, intent(out), optional :: status
    character(*), intent(in), optional :: compression
    type(c_ptr) :: compression_address
    type(arena_t) :: arena
    type(variable_t) :: variable
    type(variable_t), allocatable :: variables(:)
    type(c_ptr), allocatable :: addresses(:)
    integer(c_int) :: code

    code = EPOCHSTORE_OK
    variable = variable_t(data_type=arena%store_text(data_type))
    if (present(shape)) then
      variable%dimension_count = size(shape, kind=c_int)
      variable%shape = store_indexes(arena, 'shape', shape, variable%dimension_count, 0, code)
    end if
    if (present(dimension_names)) then
      call check_layout('dimension_names', dimension_names, code)
      call store_names(arena, 'dimension_names', dimension_names, addresses, code)
      variable%dimension_names = arena%store_words(transfer(addresses(size(addresses):1:-1), [0_c_int64_t]))
      if (size(dimension_names) /= variable%dimension_count) &
          code = reject_argument('dimension_names differs from shape in size')
    end if
    if (present(chunk_shape)) &
        variable%chunk_shape = store_indexes(arena, 'chunk_shape', chunk_shape, variable%dimension_count, 0, code)
    if (present(fill_value)) then
      select type (fill_value)
      type is (character(*))
        call check_texts([terminate_text(fill_value)], code)
        variable%fill_value = arena%store_text(fill_value)
      type is (logical)
        variable%fill_value = arena%store_words(transfer(spread(logical(fill_value, c_bool), 1, 8), [0_c_int64_t]))
      class default
        variable%fill_value = arena%store_words(transfer(fill_value, 0_c_int64_t, 2))
      end select
      if (get_data_type(fill_value) /= data_type) code = reject_argument('fill_value is not of data_type ' // data_type)
    end if
    if (present(incremental)) variable%is_incremental = merge(1_c_int, 0_c_int, incremental)
    call check_layout('names', names, code, is_contiguous_argument=.true.)
    call store_names(arena, 'names', names, addresses, code)
    allocate (variables(size(addresses)), source=variable)
    variables%name = addresses
    compression_address = c_null_ptr
    if (present(compression)) compression_address = arena%store_text(compression)
    if (code == EPOCHSTORE_OK) &
        code = c_define_with_compression(checkpoint, variables, size(variables, kind=c_size_t), compression_address)
    call report_status(code, status)
  end subroutine

  ! Reads no element once `code` is an error.
  subroutine store_names(arena, label, names, addresses, code)
    type(arena_t), intent(inout) :: arena
    character(*), intent(in) :: label
    character(*), intent(in), target :: names(..)
    type(c_ptr), allocatable, intent(out) :: addresses(:)
    integer(c_int), intent(inout) :: code
    character(len(names)), allocatable, target :: packed(:)
    integer :: index
    allocate (packed(max(size(names), 0)))
    allocate (addresses(size(packed)))
    addresses(:) = c_null_ptr
    if (has_assumed_size(names)) code = reject_argument(label // ' has an assumed size')
    if (rank(names) /= 1) code = reject_argument(label // ' must have rank 1')
    if (code /= EPOCHSTORE_OK .or. size(packed) == 0) return
#ifdef __GFORTRAN__
    block
      type(descriptor_t) :: descriptor
      descriptor = get_descriptor(names)
      descriptor%element_bytes = len(names)
      call pack_array(descriptor, c_loc(packed))
    end block
#else
    select rank (names)
    rank (1); packed(:) = names
    end select
#endif
    do index = 1, size(packed)
      addresses(index) = arena%store_text(packed(index))
    end do
  end subroutine

  subroutine epochstore_list_variables(checkpoint, names, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), allocatable, intent(out) :: names(:)
    integer, intent(out), optional :: status
    type(variable_t), pointer :: variables(:)
    type(c_ptr) :: list
    integer(c_size_t) :: count, index
    integer(c_int) :: code
    code = c_list_variables(checkpoint, list, count)
    if (code == EPOCHSTORE_OK) then
      call c_f_pointer(list, variables, [count])
      allocate (names(count))
      code = copy_texts([(variables(index)%name, index=1, count)], names)
    end if
    call report_status(code, status)
  end subroutine

  ! `dimension_names` is empty if the variable has none.
  subroutine epochstore_inquire_variable(checkpoint, name, data_type, shape, dimension_names, incremental, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    character(:), allocatable, intent(out), optional :: data_type
    integer(c_int64_t), allocatable, intent(out), optional :: shape(:)
    character(*), allocatable, intent(out), optional :: dimension_names(:)
    logical, intent(out), optional :: incremental
    integer, intent(out), optional :: status
    type(variable_t) :: variable
    type(c_ptr), pointer :: addresses(:)
    integer(c_int) :: code
    code = c_find_variable(checkpoint, terminate_text(name), variable)
    if (code == EPOCHSTORE_OK) then
      if (present(data_type)) allocate (data_type, source=read_text(variable%data_type))
      if (present(shape)) &
          allocate (shape(variable%dimension_count), source=read_shape(variable%shape, variable%dimension_count))
      if (present(incremental)) incremental = variable%is_incremental /= 0
      if (present(dimension_names)) then
        allocate (dimension_names(merge(variable%dimension_count, 0_c_int, c_associated(variable%dimension_names))))
        if (size(dimension_names) > 0) then
          call c_f_pointer(variable%dimension_names, addresses, [variable%dimension_count])
          code = copy_texts(addresses(size(addresses):1:-1), dimension_names)
        end if
      end if
    end if
    call report_status(code, status)
  end subroutine

  subroutine epochstore_check_coverage(checkpoint, name, unwritten_count, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    integer(c_int64_t), intent(out) :: unwritten_count
    integer, intent(out), optional :: status
    call report_status(c_check_coverage(checkpoint, terminate_text(name), unwritten_count), status)
  end subroutine

  ! Lists the attributes of `variable`, or those of the checkpoint.
  subroutine epochstore_list_attributes(checkpoint, names, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), allocatable, intent(out) :: names(:)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    type(attribute_t), pointer :: attributes(:)
    type(c_ptr) :: list
    type(c_ptr), allocatable :: addresses(:)
    type(arena_t) :: arena
    integer(c_size_t) :: count, index
    integer(c_int) :: code
    code = c_select_attributes(checkpoint, arena%store_text(variable), list, count)
    if (code == EPOCHSTORE_OK) then
      call c_f_pointer(list, attributes, [count])
      allocate (addresses(count), names(count))
      do index = 1, count
        addresses(index) = attributes(index)%name
      end do
      code = copy_texts(addresses, names)
    end if
    call report_status(code, status)
  end subroutine

  subroutine epochstore_inquire_attribute(checkpoint, name, data_type, shape, variable, status)
    integer(epochstore_handle), intent(in) :: checkpoint
    character(*), intent(in) :: name
    character(:), allocatable, intent(out), optional :: data_type
    integer(c_int64_t), allocatable, intent(out), optional :: shape(:)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: status
    type(arena_t) :: arena
    type(attribute_t) :: attribute
    integer(c_int) :: code
    code = c_find_attribute(checkpoint, arena%store_text(variable), terminate_text(name), attribute)
    if (code == EPOCHSTORE_OK) then
      if (present(data_type)) allocate (data_type, source=read_text(attribute%data_type))
      if (present(shape)) &
          allocate (shape(attribute%dimension_count), source=read_shape(attribute%shape, attribute%dimension_count))
    end if
    call report_status(code, status)
  end subroutine

end module
