! The same job as pieces.c.
program pieces
  use, intrinsic :: iso_fortran_env
  use epochstore
  implicit none
  type :: field_t
    real(real64), allocatable :: values(:, :, :)
    character(16) :: name
  end type
  type(field_t), allocatable, target :: fields(:)
  real(real64), allocatable :: expected(:, :, :)
  integer(int64) :: state = 1
  integer(epochstore_handle) :: run, checkpoint
  character(64) :: arguments(3)
  integer :: variable_count, plane_count, index, pass

  do index = 1, 3
    call get_command_argument(index, arguments(index))
  end do
  read (arguments(2:3), *) variable_count, plane_count
  allocate (fields(variable_count), expected(32, 32, plane_count))
  do index = 1, variable_count
    call generate_values(size(expected), expected)
    fields(index)%values = expected
    write (fields(index)%name, '("v", i0)') index - 1
  end do
  call epochstore_open_run(arguments(1), run, create=.true.)

  call start_phase()
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  do index = 1, variable_count
    call epochstore_define(checkpoint, fields(index)%name, EPOCHSTORE_FLOAT64, shape(expected))
    call epochstore_put(checkpoint, fields(index)%name, fields(index)%values, start=[1, 1, 1])
  end do
  call epochstore_commit(checkpoint)
  call print_clocks()
  call epochstore_close(checkpoint)

  do pass = 1, 2
    do index = 1, variable_count
      fields(index)%values = 0
    end do
    call start_phase()
    call epochstore_open_checkpoint(run, checkpoint)
    do index = 1, variable_count
      if (pass == 1) call epochstore_get(checkpoint, fields(index)%name, fields(index)%values, start=[1, 1, 1])
      if (pass == 2) call epochstore_start_get(checkpoint, fields(index)%name, fields(index)%values, start=[1, 1, 1])
    end do
    call epochstore_wait_for_gets(checkpoint)
    call print_clocks()
    call epochstore_close(checkpoint)
    state = 1
    do index = 1, variable_count
      call generate_values(size(expected), expected)
      if (any(fields(index)%values /= expected)) error stop 'wrong elements'
    end do
  end do

contains

  subroutine generate_values(element_count, values)
    integer, intent(in) :: element_count
    real(real64), intent(out) :: values(element_count)
    integer :: element
    do element = 1, element_count
      state = ieor(state, ishft(state, 13))
      state = ieor(state, ishft(state, -7))
      state = ieor(state, ishft(state, 17))
      values(element) = transfer(ibclr(state, 62), 0.0_real64)
    end do
  end subroutine

  subroutine start_phase()
    print '(a)', 'ready'
    flush (output_unit)
    read (*, *)
    call print_clocks()
  end subroutine

  subroutine print_clocks()
    integer(int64) :: tick_count, ticks_per_second
    real(real64) :: cpu_seconds
    call system_clock(tick_count, ticks_per_second)
    call cpu_time(cpu_seconds)
    print *, real(tick_count, real64) / ticks_per_second, cpu_seconds
  end subroutine
end program
