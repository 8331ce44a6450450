! Usage: include_file POOL_FILE
!
! Tests an error handler through mpif.h, which, unlike the modules, works with any version of the compiler.

subroutine record_error(file, error)
    implicit none
    integer :: file, error, handled_file, handled_error
    common /handled/ handled_file, handled_error
    handled_file = file
    handled_error = error
end subroutine

program include_file
    implicit none
    include 'mpif.h'
    external :: record_error
    character(4096) :: name
    integer :: file, handler, error, handled_file, handled_error
    common /handled/ handled_file, handled_error

    handled_error = MPI_SUCCESS
    call MPI_Init(error)
    call get_command_argument(1, name)
    call MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_WRONLY + MPI_MODE_CREATE, MPI_INFO_NULL, file, error)
    call MPI_File_create_errhandler(record_error, handler, error)
    call MPI_File_set_errhandler(file, handler, error)
    call MPI_Errhandler_free(handler, error)
    call MPI_File_call_errhandler(file, MPI_ERR_IO, error)
    if (handled_error /= MPI_ERR_IO .or. handled_file /= file) error stop "the error handler was not called"
    call MPI_File_close(file, error)
    call MPI_Finalize(error)
end program
