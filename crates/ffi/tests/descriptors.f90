! Passes the arrays for which gfortran builds an incomplete or a wrong descriptor.

! A later call from the same caller has `word` in its uninitialized variables.
recursive subroutine fill_stack(word)
  use, intrinsic :: iso_fortran_env, only: int64
  integer(int64), intent(in) :: word
  integer(int64), volatile :: words(8192)
  words = word
end subroutine

module descriptor_tests
  use, intrinsic :: iso_fortran_env, only: compiler_version, int64
  use epochstore
  implicit none
  integer(epochstore_handle) :: run, writer, reader = 0
  integer :: grid(4, 3) = reshape([1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12], [4, 3]), status

  type :: cell_t
    integer :: padding = -1, number
  end type
  type(cell_t), target :: mesh(4, 3)

contains

  subroutine begin_checkpoint()
    call epochstore_begin_checkpoint(run, 1, writer)
    call epochstore_define(writer, 'grid', EPOCHSTORE_INT32, shape(grid), ['x', 'y'], fill_value=0)
  end subroutine

  subroutine commit_and_reopen()
    call epochstore_commit(writer)
    call epochstore_close(writer)
    call epochstore_close(reader)
    call epochstore_open_checkpoint(run, reader)
  end subroutine

  subroutine check_refusal(expected_text)
    character(*), intent(in) :: expected_text
    if (status /= EPOCHSTORE_ERROR_INVALID_ARGUMENT) error stop 'not refused: ' // expected_text
    if (index(epochstore_get_error_message(), expected_text) == 0) error stop epochstore_get_error_message()
  end subroutine

  ! gfortran 13 and later copy the uninitialized `span`, which may look like the size of a structure.
  subroutine test_assigned_arrays(is_span_plausible)
    logical, intent(in) :: is_span_plausible
    integer, allocatable :: source(:, :), blocking(:, :), starts(:, :), points(:), lengths(:)
    integer, allocatable, asynchronous :: started(:, :)
    integer :: start(2)
    source = cshift(grid, 1)
    blocking = cshift(grid, 2)
    started = cshift(grid, 3)
    starts = spread(grid(:3, 1), 1, 2)
    points = maxval(grid, 1)
    lengths = shape(source)
    start = 1
    call begin_checkpoint()
    call epochstore_put(writer, 'grid', source, start, shape(source))
    call commit_and_reopen()
    call epochstore_get(reader, 'grid', blocking, [start(1), 1])
    if (any(blocking /= source)) error stop 'wrong values in a whole assigned array'
    blocking(:, 2:) = -source(:, 2:)
    call epochstore_get(reader, 'grid', blocking(:, 2:), [1, 2], status=status)
    if (is_span_plausible .and. status /= EPOCHSTORE_OK) then
      call check_refusal('no reliable layout for values')
      blocking(:, 2:) = -blocking(:, 2:)
    end if
    if (any(blocking /= source)) error stop 'wrong values in a section of an assigned array'
    blocking(:, :) = -source
    call epochstore_get(reader, 'grid', blocking, start, lengths, memory_start=start)
    call epochstore_get_extents(reader, 'grid', points, starts)
    call epochstore_start_get(reader, 'grid', started)
    call epochstore_wait_for_gets(reader)
    if (any(blocking /= source) .or. any(started /= source) .or. any(points /= [2, 7, 12])) &
        error stop 'wrong values in an assigned array'
  end subroutine

  ! Whole allocatable `starts` and `counts` work with any `span`, and with every form of the values.
  subroutine test_assigned_extents()
    integer, allocatable :: starts(:, :), counts(:, :), unallocated(:, :), assigned(:)
    integer(int64), allocatable :: wide_starts(:, :), wide_counts(:, :)
    integer, pointer :: numbers(:)
    integer(epochstore_handle) :: decomposition
    integer :: points(3), boxes(2, 3)
    starts = spread(grid(:3, 1), 1, 2)
    counts = spread(grid(2:1:-1, 1), 2, 3)
    wide_starts = spread(int(grid(:3, 1), int64), 1, 2)
    wide_counts = spread(int(grid(2:1:-1, 1), int64), 2, 3)
    assigned = maxval(grid, 1)
    call begin_checkpoint()
    call epochstore_put_extents(writer, 'grid', assigned, wide_starts)
    call commit_and_reopen()
    call epochstore_get_extents(reader, 'grid', points, starts, unallocated)
    if (any(points /= [4, 8, 12])) error stop 'wrong values with unallocated counts'
    call epochstore_get_extents(reader, 'grid', boxes, starts, counts)
    if (any([boxes] /= [4, 0, 8, 0, 12, 0])) error stop 'wrong values with assigned counts'
    numbers => mesh(:3, 1)%number
    call epochstore_get_extents(reader, 'grid', numbers, starts)
    if (any(mesh(:3, 1)%number /= [4, 8, 12])) error stop 'wrong values in a pointer with assigned starts'
    if (compiler_version() >= 'GCC version 13') then
      call epochstore_get_extents(reader, 'grid', points, unallocated, status=status)
      call check_refusal('starts is not allocated')
    end if
    call epochstore_create_decomposition(run, [4, 3], decomposition, starts)
    call epochstore_close(decomposition)
    call epochstore_create_decomposition(run, [4, 3], decomposition, wide_starts, wide_counts)
    boxes = -1
    call epochstore_get_decomposed(reader, 'grid', boxes, decomposition)
    if (any([boxes] /= [4, 0, 8, 0, 12, 0])) error stop 'wrong values with an assigned decomposition'
  end subroutine

  subroutine test_component_pointer(numbers)
    integer, pointer :: numbers(:)
    integer(epochstore_handle) :: decomposition
    call begin_checkpoint()
    call epochstore_create_decomposition(run, numbers(4:3:-1), decomposition, reshape([4, 3], [2, 1]), status=status)
    if (compiler_version() < 'GCC version 16') then
      call epochstore_put_decomposed(writer, 'grid', [1], decomposition)
    else
      call check_refusal('no reliable layout for shape')
    end if
    call epochstore_put(writer, 'grid', numbers(3:6), start=[1, 1], status=status)
    call commit_and_reopen()
    call check_refusal('no reliable layout for values')
    call epochstore_get(reader, 'grid', numbers(2:5), start=[1, 1], status=status)
    call check_refusal('no reliable layout for values')
    call epochstore_get(reader, 'grid', numbers(2:5), [1, 2], memory_start=[1, 1], status=status)
    call check_refusal('no reliable layout for values')
    call epochstore_get(reader, 'grid', numbers(6:3:-1), start=[1, 1], status=status)
    call check_refusal('no reliable layout for values')
    if (any(numbers /= [1, 2, 3, 4, 5, 6])) error stop 'wrong values in a section of a component pointer'
  end subroutine

  ! The size of these structures equals an address in a program that is not position-independent.
  subroutine test_large_structures()
    type :: block_t
      integer :: number, padding(2**20)
    end type
    type(block_t), allocatable, target :: blocks(:)
    integer, pointer :: numbers(:)
    allocate (blocks(6))
    blocks%number = [1, 2, 3, 4, 5, 6]
    numbers => blocks%number
    call test_component_pointer(numbers)
  end subroutine

  subroutine check_grid(expected)
    integer, intent(in) :: expected(4, 3)
    integer :: actual(4, 3)
    call commit_and_reopen()
    call epochstore_get(reader, 'grid', actual)
    if (any(actual /= expected)) error stop 'grid differs from expected'
  end subroutine

  subroutine test_transposed_expressions()
    integer :: matrix(3, 4), points(2)
    matrix = transpose(grid)
    call begin_checkpoint()
    call epochstore_put(writer, 'grid', transpose(matrix) * 2)
    call check_grid(grid * 2)
    call epochstore_get_extents(reader, 'grid', points, transpose(grid(:2, :2) / 3) + 1)
    if (any(points /= [10, 18])) error stop 'wrong values for transposed starts'
    call begin_checkpoint()
    call epochstore_put(writer, 'grid', transpose(cshift(matrix, 1)))
    call epochstore_put(writer, 'grid', transpose(mesh(:3, :)%number), status=status)
    call check_refusal('no reliable layout for values')
    call check_grid(cshift(grid, 1, 2))
  end subroutine

  function get_numbers() result(numbers)
    integer, pointer :: numbers(:, :)
    numbers => mesh%number
  end function

  function get_starts() result(starts)
    integer, pointer :: starts(:, :)
    starts => mesh(:2, :2)%number
  end function

  function get_corner() result(number)
    integer, pointer :: number
    number => mesh(4, 3)%number
  end function

  subroutine test_function_pointers()
    integer :: points(2)
    mesh%number = grid
    call begin_checkpoint()
    call epochstore_put(writer, 'grid', get_numbers())
    call epochstore_set_attribute(writer, 'corner', get_corner())
    call check_grid(grid)
    mesh%number = 0
    call epochstore_get(reader, 'grid', get_numbers(), [1, 2], [4, 1], memory_start=[1, 2])
    call epochstore_get_attribute(reader, 'corner', get_corner())
    if (any([mesh%number] /= [0, 0, 0, 0, 5, 6, 7, 8, 0, 0, 0, 12])) error stop 'wrong box in a function result'
    call epochstore_get(reader, 'grid', get_numbers())
    if (any(mesh%number /= grid) .or. any(mesh%padding /= -1)) error stop 'wrong values in a function result'
    mesh(:2, :2)%number = reshape([1, 2, 4, 3], [2, 2])
    call epochstore_get_extents(reader, 'grid', points, get_starts(), status=status)
    if (status /= EPOCHSTORE_OK) then
      call check_refusal('no reliable layout for starts')
    else if (any(points /= [5, 12])) then
      error stop 'wrong starts from a function result'
    end if
  end subroutine

  ! A last upper bound of -1 also marks an assumed size.
  subroutine test_negative_bounds()
    integer, allocatable, target :: field(:, :)
    integer, pointer :: view(:, :)
    allocate (field(4, -3:-1), source=grid)
    view => field
    call begin_checkpoint()
    call epochstore_put(writer, 'grid', field)
    call check_grid(grid)
    field = 0
    call epochstore_get(reader, 'grid', view)
    if (any(field /= grid)) error stop 'wrong values in a pointer with negative bounds'
    field = 0
    call epochstore_start_get(reader, 'grid', field)
    call epochstore_wait_for_gets(reader)
    if (any(field /= grid)) error stop 'wrong values in an array with negative bounds'
  end subroutine

  subroutine test_empty_sections(upper_bound, assumed_size)
    integer, intent(in) :: upper_bound
    integer :: assumed_size(4, 0:*)
    call begin_checkpoint()
    call epochstore_put(writer, 'grid', grid)
    call epochstore_put(writer, 'grid', grid(:, 2:upper_bound))
    call epochstore_put_extents(writer, 'grid', grid(2:upper_bound, 1), grid(:2, 2:upper_bound))
    call commit_and_reopen()
    call epochstore_get(reader, 'grid', grid(:, 2:upper_bound))
    call epochstore_get(reader, 'grid', grid(:, 2:upper_bound), count=[4, 0], memory_start=[1, 1])
    call epochstore_get(reader, 'grid', assumed_size, memory_start=[1, 1], status=status)
    call check_refusal('assumed size')
    call epochstore_get(reader, 'grid', assumed_size, count=[4, 3], memory_start=[1, 1], status=status)
    call check_refusal('[0, 4]')
  end subroutine

  subroutine get_with_options(values, start, count, memory_start)
    integer, intent(inout) :: values(:, :)
    integer, intent(in), optional :: start(:), count(:), memory_start(:)
    call epochstore_get(reader, 'grid', values, start, count, memory_start=memory_start)
  end subroutine

  subroutine test_optional_arguments()
    integer :: padded(8, 3)
    padded = 0
    call get_with_options(padded(::2, :))
    if (any(padded(::2, :) /= grid)) error stop 'wrong values with an absent memory_start'
    padded = 0
    call get_with_options(padded(::2, :), [1, 1], [2, 2], [3, 2])
    if (any(padded(5::2, 2:) /= grid(:2, :2)) .or. count(padded /= 0) /= 4) error stop 'wrong values with memory_start'
  end subroutine

  subroutine test_names()
    character(:), allocatable :: names(:)
    character(2) :: restored(2)
    names = ['t1', 't2']
    call begin_checkpoint()
    call epochstore_put(writer, 'grid' // achar(0) // '2', grid, status=status)
    call check_refusal('NUL')
    call epochstore_set_attribute(writer, 'a' // achar(0) // 'b', 1, status=status)
    call check_refusal('NUL')
    call epochstore_define(writer, 'line', EPOCHSTORE_INT32, [1], ['x' // achar(0) // 'y'], status=status)
    call check_refusal('NUL')
    call epochstore_put(writer, 'grid' // achar(0) // ' ' // achar(0), grid)
    call epochstore_define_variables(writer, names, EPOCHSTORE_STRING, [2, 1], names, fill_value='')
    call epochstore_put(writer, 't2', names, [1, 1])
    call epochstore_put(writer, 't2', (names(2:)), [2, 1])
    call commit_and_reopen()
    call epochstore_get(reader, 't2', restored, [1, 1])
    if (any(restored /= ['t1', 't2'])) error stop 'wrong texts of deferred length'
  end subroutine

  subroutine test_deferred_lengths()
    type :: holder_t
      character(:), allocatable :: texts(:), name
    end type
    character(2), parameter :: EXPECTED(3) = ['t1', 't2', 't3']
    type(holder_t) :: holder
    character(:), allocatable, target :: texts(:), text
    character(:), pointer :: view(:)
    character(2) :: restored(3)
    allocate (character(2) :: holder%texts(3), texts(3))
    holder%texts(:) = EXPECTED
    holder%name = 'ab'
    text = 'scalar'
    view => texts
    call begin_checkpoint()
    call epochstore_set_attribute(writer, holder%name, holder%texts)
    call set_with_options(holder%texts)
    status = -1
    call set_with_options(holder%texts, 'grid', status)
    if (status /= EPOCHSTORE_OK) error stop 'no status for texts of deferred length'
    call epochstore_set_attribute(writer, text(2:3), text)
    call epochstore_set_attribute(writer, EXPECTED(2), holder%name)
    call epochstore_set_attribute(writer, get_text(), get_text())
    call epochstore_set_attribute(writer, 'part', text(4:))
    call commit_and_reopen()
    call epochstore_get_attribute(reader, trim(text(3:3)) // 'b', view, variable='grid')
    restored = texts
    if (any(restored /= EXPECTED)) error stop 'wrong texts through a pointer of deferred length'
    call epochstore_get(reader, 'texts', texts, [1], status=status)
    if (status /= EPOCHSTORE_OK) error stop epochstore_get_error_message()
    call epochstore_get_attribute(reader, 't2', text)
    if (text /= 'ab' .or. len(text) /= 6) error stop 'wrong component of deferred length'
    call epochstore_get_attribute(reader, 'ca', text)
    if (text /= 'scalar') error stop 'wrong scalar of deferred length'
    call epochstore_get_attribute(reader, 'result', text)
    call epochstore_get_attribute(reader, 'part', text(2:4))
    if (text /= 'rlarlt') error stop 'wrong function result or substring of deferred length'
  end subroutine

  subroutine set_with_options(texts, variable, result_status, start)
    integer, intent(in), optional :: start(:)
    character(:), allocatable, intent(in) :: texts(:)
    character(*), intent(in), optional :: variable
    integer, intent(out), optional :: result_status
    call epochstore_define(writer, 'texts', EPOCHSTORE_STRING, [3])
    call epochstore_put(writer, 'texts', texts, start)
    call epochstore_set_attribute(writer, 'ab', texts, variable, result_status)
  end subroutine

  function get_text() result(text)
    character(:), allocatable :: text
    text = 'result'
  end function

end module

program descriptors
  use, intrinsic :: iso_fortran_env, only: int64
  use descriptor_tests
  implicit none
  integer(int64), parameter :: STACK_WORDS(4) = [0_int64, -1_int64, 16_int64, 2_int64**46]
  type(cell_t), target :: cells(6)
  integer, pointer :: numbers(:)
  integer :: word_index, buffer(4, 3)

  call epochstore_open_run('descriptors', run, create=.true.)
  do word_index = 1, size(STACK_WORDS)
    call fill_stack(STACK_WORDS(word_index))
    call test_assigned_arrays(STACK_WORDS(word_index) == 16 .and. compiler_version() >= 'GCC version 13')
    call fill_stack(STACK_WORDS(word_index))
    call test_assigned_extents()
  end do
  cells%number = [1, 2, 3, 4, 5, 6]
  numbers => cells%number
  call test_component_pointer(numbers)
  if (any(cells%padding /= -1)) error stop 'a get changed another component'
  call test_empty_sections(0, buffer)
  call fill_stack(16_int64)
  call test_optional_arguments()
  call test_names()
  call test_large_structures()
  call test_deferred_lengths()
  call test_transposed_expressions()
  call test_function_pointers()
  call test_negative_bounds()
end program
