! Heat diffusion in a box, with checkpoints. It resumes from the latest one, on any rank count up to 48.
!
!     EPOCHSTORE_POOL=pool.toml mpirun -n 4 ./stencil LAST_STEP [CHECKPOINT_INTERVAL]
program stencil
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use epochstore
  use epochstore_mpi
  implicit none

  integer, parameter :: nx = 96, ny = 64, nz = 48
  type(MPI_Comm), parameter :: comm = MPI_COMM_WORLD
  real(real64), parameter :: diffusivity = 0.125_real64

  ! This rank's planes first_z to first_z + plane_count - 1, with one halo cell on every side.
  real(real64), allocatable, target :: t(:, :, :)
  integer :: rank, rank_count, first_z, plane_count
  integer(int64) :: step, last_step, checkpoint_interval
  ! `pending` is the checkpoint whose commit runs in the background, or 0.
  integer(epochstore_handle) :: run, pending = 0

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  if (rank_count > nz) error stop 'stencil: there are more ranks than planes'
  last_step = read_argument(1, 100)
  checkpoint_interval = read_argument(2, 20)
  first_z = rank * nz / rank_count + 1
  plane_count = (rank + 1) * nz / rank_count + 1 - first_z
  allocate (t(0:nx + 1, 0:ny + 1, 0:plane_count + 1), source=0.0_real64)

  call epochstore_open_run('stencil', run, create=.true.)
  if (rank == 0) call epochstore_set_retention(run, 10)
  call load_state()
  do while (step < last_step)
    call advance_state()
    step = step + 1
    if (mod(step, checkpoint_interval) == 0 .or. step == last_step) call write_checkpoint()
  end do
  call finish_checkpoint()
  call epochstore_close(run)
  call MPI_Finalize()

contains

  subroutine write_checkpoint()
    integer(epochstore_handle) :: checkpoint
    call finish_checkpoint()
    call epochstore_mpi_begin_checkpoint(comm, run, step, checkpoint, all_ranks_define=.true.)
    call epochstore_define(checkpoint, 'temperature', EPOCHSTORE_FLOAT64, [nx, ny, nz], dimension_names=['x', 'y', 'z'])
    if (rank == 0) call epochstore_set_attribute(checkpoint, 'units', 'K', variable='temperature')
    call epochstore_put(checkpoint, 'temperature', t(1:nx, 1:ny, 1:plane_count), start=[1, 1, first_z])
    ! The put has copied `t`, so the computation continues while the checkpoint is stored.
    call epochstore_mpi_start_commit(comm, checkpoint)
    pending = checkpoint
  end subroutine

  subroutine finish_checkpoint()
    integer(int64) :: pending_step
    if (pending == 0) return
    call epochstore_get_step(pending, pending_step)
    call epochstore_mpi_wait_for_commit(comm, pending)
    if (rank == 0) print '(a,i0)', 'committed step ', pending_step
  end subroutine

  ! Reads the latest checkpoint, or sets the initial state if there is none.
  subroutine load_state()
    integer(epochstore_handle) :: checkpoint
    integer :: status
    call epochstore_mpi_open_checkpoint(comm, run, checkpoint, status=status)
    if (status == EPOCHSTORE_ERROR_NOT_FOUND) then
      call initialize_state()
    else if (status /= EPOCHSTORE_OK) then
      error stop epochstore_get_error_message()
    else
      call epochstore_get_step(checkpoint, step)
      call epochstore_mpi_begin_gets(comm, checkpoint)
      call epochstore_start_get(checkpoint, 'temperature', t, start=[1, 1, first_z], count=[nx, ny, plane_count], &
                                memory_start=[2, 2, 2])
      call epochstore_mpi_wait_for_gets(comm, checkpoint)
      call epochstore_mpi_close(comm, checkpoint)
      if (rank == 0) print '(a,i0)', 'restarted from step ', step
    end if
  end subroutine

  ! A hot sphere, off the centre.
  subroutine initialize_state()
    integer :: x, y, z
    step = 0
    do concurrent (z = 1:plane_count, y = 1:ny, x = 1:nx)
      if ((x - 36)**2 + (y - 28)**2 + (first_z + z - 23)**2 < 15**2) t(x, y, z) = 300
    end do
  end subroutine

  subroutine advance_state()
    integer :: below, above, n
    n = plane_count
    below = merge(rank - 1, MPI_PROC_NULL, rank > 0)
    above = merge(rank + 1, MPI_PROC_NULL, rank < rank_count - 1)
    call MPI_Sendrecv(t(:, :, 1), size(t(:, :, 1)), MPI_REAL8, below, 0, &
                      t(:, :, n + 1), size(t(:, :, 1)), MPI_REAL8, above, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(t(:, :, n), size(t(:, :, 1)), MPI_REAL8, above, 0, &
                      t(:, :, 0), size(t(:, :, 1)), MPI_REAL8, below, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    t(1:nx, 1:ny, 1:n) = (1 - 6 * diffusivity) * t(1:nx, 1:ny, 1:n) + diffusivity * ( &
        (t(0:nx - 1, 1:ny, 1:n) + t(2:nx + 1, 1:ny, 1:n)) + &
        (t(1:nx, 0:ny - 1, 1:n) + t(1:nx, 2:ny + 1, 1:n)) + &
        (t(1:nx, 1:ny, 0:n - 1) + t(1:nx, 1:ny, 2:n + 1)))
  end subroutine

  integer function read_argument(position, default_value) result(number)
    integer, intent(in) :: position, default_value
    character(32) :: text
    integer :: status
    number = default_value
    if (command_argument_count() < position) return
    call get_command_argument(position, text)
    read (text, *, iostat=status) number
    if (status /= 0 .or. number < 1) error stop 'usage: stencil LAST_STEP [CHECKPOINT_INTERVAL]'
  end function

end program
