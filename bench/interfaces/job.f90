! Usage: PROGRAM {epochstore,netcdf,records} {write,read} NAME VARIABLE_COUNT NZ NY NX. Prints the seconds.
program transfer_fields
  use, intrinsic :: iso_fortran_env
  use epochstore
  use netcdf
  implicit none
  real(real64), allocatable :: fields(:, :, :, :), noise(:, :, :)
  character(4096) :: arguments(7)
  character(16), allocatable :: names(:)
  integer :: variable_count, nx, ny, nz, index
  integer(int64) :: start_ticks, end_ticks, ticks_per_second
  logical :: is_write

  do index = 1, size(arguments)
    call get_command_argument(index, arguments(index))
  end do
  read (arguments(4:7), *) variable_count, nz, ny, nx
  is_write = arguments(2) == 'write'
  allocate (fields(-1:nx + 2, -1:ny + 2, nz, variable_count), noise(nx, ny, nz), names(variable_count))
  call random_init(repeatable=.true., image_distinct=.false.)
  call random_number(noise)
  fields = -1
  do index = 1, variable_count
    write (names(index), '("v", i0)') index
    if (is_write) fields(1:nx, 1:ny, :, index) = noise * index
  end do
  call system_clock(start_ticks, ticks_per_second)
  if (arguments(1) == 'epochstore') call transfer_native()
  if (arguments(1) == 'netcdf') call transfer_netcdf()
  if (arguments(1) == 'records') call transfer_records()
  call system_clock(end_ticks)
  print *, real(end_ticks - start_ticks, real64) / ticks_per_second
  do index = 1, variable_count
    if (any(fields(1:nx, 1:ny, :, index) /= noise * index)) error stop 'elements differ from the expected values'
  end do

contains

  subroutine transfer_native()
    integer(epochstore_handle) :: run, checkpoint
    call epochstore_open_run(arguments(3), run)
    if (is_write) call epochstore_begin_checkpoint(run, 1, checkpoint)
    if (.not. is_write) call epochstore_open_checkpoint(run, checkpoint)
    do index = 1, variable_count
      if (is_write) call epochstore_define(checkpoint, names(index), EPOCHSTORE_FLOAT64, [nx, ny, nz])
      if (is_write) call epochstore_put(checkpoint, names(index), fields(1:nx, 1:ny, :, index))
      if (.not. is_write) call epochstore_get(checkpoint, names(index), fields(1:nx, 1:ny, :, index))
    end do
    if (is_write) call epochstore_commit(checkpoint)
    call epochstore_close(checkpoint)
  end subroutine

  subroutine transfer_netcdf()
    integer :: file, dimension_ids(3), variable_id, old_mode
    if (is_write) then
      call check_status(nf90_create(trim(arguments(3)), NF90_NETCDF4, file))
      call check_status(nf90_set_fill(file, NF90_NOFILL, old_mode))
      do index = 1, 3
        call check_status(nf90_def_dim(file, 'xyz'(index:index), size(noise, index), dimension_ids(index)))
      end do
      do index = 1, variable_count
        call check_status(nf90_def_var(file, trim(names(index)), NF90_DOUBLE, dimension_ids, variable_id))
      end do
    else
      call check_status(nf90_open(trim(arguments(3)), NF90_NOWRITE, file))
    end if
    do index = 1, variable_count
      if (is_write) call check_status(nf90_put_var(file, index, fields(1:nx, 1:ny, :, index)))
      if (.not. is_write) call check_status(nf90_get_var(file, index, fields(1:nx, 1:ny, :, index)))
    end do
    call check_status(nf90_close(file))
  end subroutine

  ! Each level is one unformatted sequential record.
  subroutine transfer_records()
    integer :: unit, level
    open (newunit=unit, file=trim(arguments(3)), form='unformatted', action=trim(arguments(2)))
    do index = 1, variable_count
      do level = 1, nz
        if (is_write) write (unit) fields(1:nx, 1:ny, level, index)
        if (.not. is_write) read (unit) fields(1:nx, 1:ny, level, index)
      end do
    end do
    close (unit)
  end subroutine

  subroutine check_status(status)
    integer, intent(in) :: status
    if (status /= NF90_NOERR) error stop trim(nf90_strerror(status))
  end subroutine
end program
