! Passes every layout of an array to every array argument of the Fortran module.
!
! The cases are macros, because a procedure would receive a copy that the compiler has made.

#define PUT_NUMBERS(array, data_type) \
  call define_variables(data_type); \
  call epochstore_put(writer, 'put', array); \
  call epochstore_put_zero_copy(writer, 'zero_copy', array); \
  call epochstore_put_extents(writer, 'extents', array, POINTS); \
  call epochstore_put_decomposed(writer, 'boxes', array, decomposition); \
  call epochstore_set_attribute(writer, 'attribute', array)

! gfortran 15.2 compiles `array = 0` wrongly for an `associate` name of a section.
#define GET_NUMBERS(array) \
  array = -NUMBERS; call epochstore_get(reader, 'put', array); call check_storage(__LINE__); \
  array = -NUMBERS; call epochstore_get_extents(reader, 'put', array, POINTS); call check_storage(__LINE__); \
  array = -NUMBERS; call epochstore_get_decomposed(reader, 'put', array, decomposition); call check_storage(__LINE__); \
  array = -NUMBERS; call epochstore_get_attribute(reader, 'attribute', array); call check_storage(__LINE__)

#define CHECK_REALS(array) \
  array = NUMBERS; PUT_NUMBERS(array, EPOCHSTORE_FLOAT32); call check_reals(__LINE__); GET_NUMBERS(array)

#define PUT_INTEGERS(array) \
  array = NUMBERS; PUT_NUMBERS(array, EPOCHSTORE_INT32); \
  call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, array, chunk_shape=array, fill_value=0); \
  call check_integers(__LINE__); \
  call epochstore_get(grid_reader, 'grid', box, start=array, count=array, stride=array, memory_start=array); \
  call check_box(__LINE__)

#define CHECK_INTEGERS(array) PUT_INTEGERS(array); GET_NUMBERS(array)

! An optional argument is refused if the compiler passes it as a pointer to a component.
#define CHECK_INTEGER_POINTER(array) \
  array = NUMBERS; PUT_NUMBERS(array, EPOCHSTORE_INT32); \
  call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, array, status=status); call check_refusal(__LINE__); \
  call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, NUMBERS, fill_value=0); \
  call check_integers(__LINE__); GET_NUMBERS(array); \
  call epochstore_get(grid_reader, 'grid', box, start=array, status=status); call check_refusal(__LINE__)

#define CHECK_TEXTS(array) CHECK_TEXTS_AND_NAMES(array, array)

#define CHECK_TEXTS_AND_NAMES(array, names) \
  array = TEXTS; call define_variables(EPOCHSTORE_STRING); \
  call epochstore_put(writer, 'put', array); \
  call epochstore_set_attribute(writer, 'attribute', array); \
  call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, NUMBERS, names, fill_value=0); \
  call check_texts(__LINE__); \
  array = ''; call epochstore_get(reader, 'put', array); call check_storage(__LINE__); \
  array = ''; call epochstore_get_attribute(reader, 'attribute', array); call check_storage(__LINE__)

program layouts
  use, intrinsic :: iso_fortran_env
  use epochstore
  implicit none

  integer, parameter :: NUMBERS(4) = [2, 3, 1, 4], POINTS(1, 4) = reshape([1, 2, 3, 4], [1, 4])
  character(4), parameter :: TEXTS(4) = ['east', 'n   ', 'up  ', 'time']
  character(9), parameter :: VARIABLES(4) = ['put      ', 'zero_copy', 'extents  ', 'boxes    ']

  type :: cell_t
    integer :: padding = -1, number = -2, vector(3) = -3
    character(4) :: label = '?'
    real :: salinity = -8
  end type
  type, extends(cell_t) :: wide_cell_t
    integer :: extension = -4
  end type
  type :: view_t
    integer, pointer :: numbers(:)
  end type

  integer, target :: matrix(8, 4) = -5
  real, target :: reals(8) = -9
  complex, target :: waves(4) = (-6, -7)
  character(8), target :: words(4) = '????????'
  type(cell_t), target :: cells(4)
  class(cell_t), allocatable, target :: wide_cells(:)
  type(view_t) :: view
  integer, pointer :: number_pointer(:)
  real, pointer :: real_pointer(:)
  character(4), pointer :: text_pointer(:)

  integer(epochstore_handle) :: run, writer, reader = 0, grid_reader, decomposition
  integer :: grid(4, 9, 1, 16), box(3, 5, 1, 7) = 0, step = 1, index, status
  integer, allocatable :: expected_storage(:)

  allocate (wide_cell_t :: wide_cells(4))
  grid = reshape([(index, index=1, size(grid))], shape(grid))
  call epochstore_open_run('layouts', run, create=.true.)
  call epochstore_create_decomposition(run, [4], decomposition, POINTS)
  call epochstore_begin_checkpoint(run, step, writer)
  call epochstore_define(writer, 'grid', EPOCHSTORE_INT32, shape(grid))
  call epochstore_put(writer, 'grid', grid)
  call commit_and_reopen()
  call epochstore_open_checkpoint(run, grid_reader)

  CHECK_INTEGERS(matrix(3:6, 2))
  CHECK_INTEGERS(matrix(2, :))
  CHECK_INTEGERS(matrix(8:1:-2, 3))
  PUT_INTEGERS(matrix(NUMBERS + 2, 4))
  CHECK_INTEGERS(cells%number)
  CHECK_INTEGERS(cells(4:1:-1)%vector(2))
  CHECK_INTEGERS(wide_cells%number)
  number_pointer => cells%vector(1)
  CHECK_INTEGERS(number_pointer)
  CHECK_INTEGERS(number_pointer(4:1:-1))
  view%numbers => cells%vector(3)
  CHECK_INTEGERS(view%numbers)
  associate (section => matrix(::2, 1), component => cells%number, reversed => cells(4:1:-1))
    CHECK_INTEGERS(section)
    CHECK_INTEGERS(component)
    CHECK_INTEGERS(reversed%number)
  end associate

  CHECK_REALS(waves%re)
  waves = (-6, -7)
  real_pointer => waves%im
  CHECK_REALS(real_pointer)

  CHECK_TEXTS(cells%label)
  CHECK_TEXTS(words(:)(3:6))
  text_pointer => cells%label
  CHECK_TEXTS(text_pointer)
  associate (section => words(4:1:-1))
    CHECK_TEXTS(section)
  end associate

  CHECK_REALS(cells%salinity)
  CHECK_REALS(wide_cells%salinity)
  CHECK_REALS(reals(8:1:-2))
  associate (section => reals(::2), component => cells%salinity, reversed => cells(4:1:-1))
    CHECK_REALS(section)
    CHECK_REALS(component)
    CHECK_REALS(reversed%salinity)
  end associate
  real_pointer => cells%salinity
  CHECK_REALS(real_pointer(4:1:-1))

  call test_pointer_arguments(number_pointer, real_pointer, text_pointer, view)
  call test_unaligned_strides()
  call test_array_results()
  call test_empty_arrays(0)
  call test_higher_ranks()
  call test_large_zero_copy_puts()

contains

  subroutine check_condition(condition, line)
    logical, intent(in) :: condition
    integer, intent(in) :: line
    if (condition) return
    write (error_unit, '(a,i0)') 'layouts.F90: wrong values in line ', line
    error stop
  end subroutine

  subroutine check_refusal(line)
    integer, intent(in) :: line
    character(*), parameter :: EXPECTED_PREFIX = 'invalid argument: gfortran passes no reliable layout'
    character(len(EXPECTED_PREFIX)) :: prefix
    prefix = epochstore_get_error_message()
    call check_condition(status == EPOCHSTORE_ERROR_INVALID_ARGUMENT .and. prefix == EXPECTED_PREFIX, line)
  end subroutine

  subroutine commit_and_reopen()
    call epochstore_commit(writer)
    call epochstore_close(writer)
    call epochstore_close(reader)
    call epochstore_open_checkpoint(run, reader)
    step = step + 1
  end subroutine

  ! Returns all the memory that the cases have their arrays in.
  function copy_storage() result(storage)
    integer, allocatable :: storage(:)
    storage = [matrix, transfer(waves, [0]), transfer(words, [0]), transfer(cells, [0]), wide_cells%padding, &
               wide_cells%number, wide_cells%vector(1), nint(wide_cells%salinity), nint(reals)]
  end function

  ! Checks that a get has restored the array, and has changed nothing around it.
  subroutine check_storage(line)
    integer, intent(in) :: line
    call check_condition(all(copy_storage() == expected_storage), line)
  end subroutine

  subroutine define_variables(data_type)
    character(*), intent(in) :: data_type
    expected_storage = copy_storage()
    call epochstore_begin_checkpoint(run, step, writer)
    do index = 1, merge(1, size(VARIABLES), data_type == EPOCHSTORE_STRING)
      call epochstore_define(writer, VARIABLES(index), data_type, [4])
    end do
  end subroutine

  subroutine check_integers(line)
    integer, intent(in) :: line
    integer :: actual(4, 5)
    integer(int64), allocatable :: lengths(:)
    call commit_and_reopen()
    do index = 1, size(VARIABLES)
      call epochstore_get(reader, VARIABLES(index), actual(:, index))
    end do
    call epochstore_get_attribute(reader, 'attribute', actual(:, 5))
    call epochstore_inquire_variable(reader, 'shape', shape=lengths)
    call check_condition(all(actual == spread(NUMBERS, 2, 5)) .and. all(lengths == NUMBERS), line)
  end subroutine

  subroutine check_reals(line)
    integer, intent(in) :: line
    real :: actual(4, 5)
    call commit_and_reopen()
    do index = 1, size(VARIABLES)
      call epochstore_get(reader, VARIABLES(index), actual(:, index))
    end do
    call epochstore_get_attribute(reader, 'attribute', actual(:, 5))
    call check_condition(all(actual == spread(NUMBERS, 2, 5)), line)
  end subroutine

  subroutine check_texts(line)
    integer, intent(in) :: line
    character(4) :: actual(4, 2)
    character(4), allocatable :: names(:)
    call commit_and_reopen()
    call epochstore_get(reader, 'put', actual(:, 1))
    call epochstore_get_attribute(reader, 'attribute', actual(:, 2))
    call epochstore_inquire_variable(reader, 'shape', dimension_names=names)
    call check_condition(all(actual == spread(TEXTS, 2, 2)) .and. all(names == TEXTS), line)
  end subroutine

  ! Checks a get whose start, count, stride and memory_start were all NUMBERS.
  subroutine check_box(line)
    integer, intent(in) :: line
    call check_condition(all(box(2:, 3:, :, 4:) == grid(2::2, 3::3, :, 4::4)) .and. count(box /= 0) == 24, line)
    box = 0
  end subroutine

  ! Here the compiler does not know that the targets are components, so it passes them without a copy.
  subroutine test_pointer_arguments(integers, salinities, labels, holder)
    integer, pointer :: integers(:)
    real, pointer :: salinities(:)
    character(4), pointer :: labels(:)
    type(view_t) :: holder
    CHECK_INTEGER_POINTER(integers)
    CHECK_INTEGER_POINTER(holder%numbers)
    CHECK_REALS(salinities)
    call epochstore_get(reader, 'put', salinities(:4), status=status); call check_refusal(__LINE__)
    call check_storage(__LINE__)
    CHECK_TEXTS_AND_NAMES(labels, TEXTS)
    call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, NUMBERS, labels, status=status)
    call check_refusal(__LINE__)
  end subroutine

  ! The size of the structure is no multiple of the size of its components.
  subroutine test_unaligned_strides()
    type :: mode_t
      character(7) :: label = '?'
      complex(real64) :: amplitude
    end type
    type(mode_t), target :: modes(3, 2)
    complex(real64), pointer :: amplitudes(:, :)
    character(7), pointer :: labels(:)
    modes%amplitude = reshape([(cmplx(index, -index, real64), index=1, 6)], [3, 2])
    modes(:, 1)%label = ['first ', 'second', 'third ']
    amplitudes => modes(::2, :)%amplitude
    labels => modes(:, 1)%label
    call transfer_modes(amplitudes, labels)
    call check_condition(all(nint(aimag([modes%amplitude])) == [(-index, index=1, 6)]), __LINE__)
    call check_condition(all(modes(:, 2)%label == '?'), __LINE__)
  end subroutine

  subroutine transfer_modes(amplitudes, labels)
    complex(real64), pointer :: amplitudes(:, :)
    character(7), pointer :: labels(:)
    complex(real64) :: actual(2, 2)
    call epochstore_begin_checkpoint(run, step, writer)
    call epochstore_define_variables(writer, labels, EPOCHSTORE_COMPLEX128, [2, 2], fill_value=(0d0, 0d0))
    call epochstore_put(writer, 'third', amplitudes)
    call commit_and_reopen()
    call epochstore_get(reader, 'third', actual)
    call check_condition(all(nint(real([actual])) == [1, 3, 4, 6]), __LINE__)
    amplitudes = 0
    call epochstore_get(reader, 'third', amplitudes)
  end subroutine

  ! The compiler's runtime library fills the descriptors of these arrays.
  subroutine test_array_results()
    type :: field_t
      real, allocatable :: values(:)
    end type
    type(field_t) :: field
    real, allocatable :: assigned(:), moved(:)
    integer, allocatable :: integers(:)
    assigned = pack(real(NUMBERS), step > 0)
    PUT_NUMBERS(assigned, EPOCHSTORE_FLOAT32); call check_reals(__LINE__)
    PUT_NUMBERS(cshift(assigned, 4 * step), EPOCHSTORE_FLOAT32); call check_reals(__LINE__)
    PUT_NUMBERS(assigned([1, 2, 3, 4]), EPOCHSTORE_FLOAT32); call check_reals(__LINE__)
    field = field_t(real(NUMBERS))
    PUT_NUMBERS(field%values, EPOCHSTORE_FLOAT32); call check_reals(__LINE__)
    call move_alloc(assigned, moved)
    PUT_NUMBERS(moved, EPOCHSTORE_FLOAT32); call check_reals(__LINE__)
    integers = pack(NUMBERS, step > 0)
    PUT_NUMBERS(integers, EPOCHSTORE_INT32)
    call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, integers, fill_value=0, status=status)
    if (__GNUC__ > 12 .and. status /= EPOCHSTORE_OK) then
      call check_refusal(__LINE__)
      call epochstore_define(writer, 'shape', EPOCHSTORE_INT32, integers + 0, fill_value=0)
    end if
    call check_integers(__LINE__)
  end subroutine

  ! A rank without cells passes empty temporaries, which gfortran describes almost like an assumed size.
  subroutine test_empty_arrays(cell_count)
    integer, intent(in) :: cell_count
    PUT_NUMBERS(real(NUMBERS), EPOCHSTORE_FLOAT32)
    call epochstore_put(writer, 'put', cells(:cell_count)%salinity)
    call epochstore_put(writer, 'put', 2 * reals(:cell_count))
    call epochstore_put(writer, 'put', reals(3:cell_count))
    call epochstore_put_extents(writer, 'put', pack(reals, .false.), POINTS(:, :cell_count) + 1, POINTS(:, :cell_count))
    call epochstore_define_variables(writer, TEXTS(:cell_count) // '_old', EPOCHSTORE_INT32)
    call check_reals(__LINE__)
    call epochstore_get(reader, 'put', cells(:cell_count)%salinity)
  end subroutine

  subroutine test_higher_ranks()
    type :: range_t
      integer(int64) :: length, first
    end type
    type(range_t) :: ranges(4, 2)
    integer(int8), allocatable :: bytes(:), interleaved(:, :)
    integer(epochstore_handle) :: attached
    integer :: actual(3)
    call epochstore_export_checkpoint(grid_reader, bytes)
    interleaved = spread(bytes, 1, 2)
    associate (exported => interleaved(2, :), interior => box(2:, 3:, :, 4:))
      call epochstore_attach_checkpoint(run, exported, attached)
      call epochstore_get(attached, 'grid', interior, start=NUMBERS, stride=NUMBERS)
    end associate
    call check_box(__LINE__)
    call epochstore_get(attached, 'grid', box(:, 2:4, :, 2:3))
    call check_condition(all(box(:, 2:4, :, 2:3) == grid(:3, :3, :, :2)) .and. count(box /= 0) == 18, __LINE__)
    ranges = range_t(1, 1)
    ranges(2, :) = [range_t(2, 5), range_t(1, 9)]
    call epochstore_get_extents(attached, 'grid', actual, ranges%first, ranges%length)
    call check_condition(all(actual == grid(1, [5, 6, 9], 1, 1)), __LINE__)
  end subroutine

  ! These arrays are large enough to be sent from their own memory, or from the compiler's temporary copy.
  subroutine test_large_zero_copy_puts()
    integer, parameter :: LENGTH = 2**21
    complex(real64), allocatable :: pairs(:)
    real(real64), allocatable :: values(:)
    allocate (values(LENGTH))
    do index = 1, LENGTH
      values(index) = index
    end do
    pairs = cmplx(-values, values, real64)
    call epochstore_begin_checkpoint(run, step, writer)
    call epochstore_define(writer, 'large', EPOCHSTORE_FLOAT64, [LENGTH, 2])
    call epochstore_put_zero_copy(writer, 'large', pairs%re, start=[1, 1])
    call epochstore_put_zero_copy(writer, 'large', values, start=[1, 2])
    values = 0
    call commit_and_reopen()
    call epochstore_get(reader, 'large', values, start=[1, 1])
    call check_condition(all(values == real(pairs)), __LINE__)
    call epochstore_get(reader, 'large', values, start=[1, 2])
    call check_condition(all(values == aimag(pairs)), __LINE__)
  end subroutine

end program
