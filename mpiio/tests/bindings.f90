! Usage: bindings POOL_FILE
!
! Writes a file through the module mpi, and verifies it through the module mpi_f08.

module legacy_binding
    use mpi
    implicit none
    private
    public :: write_file
    integer :: handled_error = MPI_SUCCESS
contains
    subroutine record_error(file, error)
        integer :: file, error
        handled_error = error
    end subroutine

    subroutine write_file(name, rank, rank_count)
        character(*), intent(in) :: name
        integer, intent(in) :: rank, rank_count
        integer :: file, filetype, handler, error, index, values(100)

        values = [(rank + index * rank_count, index = 0, 99)]
        call MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_WRONLY + MPI_MODE_CREATE, MPI_INFO_NULL, file, error)
        if (error /= MPI_SUCCESS) error stop "MPI_File_open failed"
        call MPI_File_create_errhandler(record_error, handler, error)
        call MPI_File_set_errhandler(file, handler, error)
        call MPI_Errhandler_free(handler, error)
        call MPI_Type_create_subarray(2, [rank_count, 100], [1, 100], [rank, 0], MPI_ORDER_FORTRAN, MPI_INTEGER, &
                                      filetype, error)
        call MPI_Type_commit(filetype, error)
        call MPI_File_set_view(file, 0_MPI_OFFSET_KIND, MPI_INTEGER, filetype, "native", MPI_INFO_NULL, error)
        call MPI_Type_free(filetype, error)
        call MPI_File_write_all(file, values, 100, MPI_INTEGER, MPI_STATUS_IGNORE, error)
        if (handled_error /= MPI_SUCCESS) error stop "MPI_File_set_view or MPI_File_write_all failed"
        call MPI_File_set_atomicity(file, .true., error)
        if (handled_error /= MPI_ERR_UNSUPPORTED_OPERATION) error stop "the error handler was not called"
        call MPI_File_close(file, error)
        if (error /= MPI_SUCCESS .or. file /= MPI_FILE_NULL) error stop "MPI_File_close failed"
    end subroutine
end module

module modern_binding
    use mpi_f08
    implicit none
    private
    public :: test_order_and_handler
    integer :: handled_error = MPI_SUCCESS
contains
    subroutine record_error(file, error)
        type(MPI_File) :: file
        integer :: error
        handled_error = error
    end subroutine

    subroutine test_order_and_handler(name, rank)
        character(*), intent(in) :: name
        integer, intent(in) :: rank
        type(MPI_File) :: file
        type(MPI_Comm) :: communicator
        type(MPI_Errhandler) :: handler
        integer :: value, unit, error
        logical :: has_read

        call MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR, MPI_INFO_NULL, file)
        if (rank == 0) call MPI_File_write(file, -7, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
        call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, communicator)
        if (rank == 1) then
            call MPI_File_read(file, value, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
            if (value /= -7) error stop "MPI_Comm_split_type did not commit the write"
            open (newunit=unit, file="fortran.marker", status="new")
        end if
        ! Any further MPI call of rank 0 would commit the write too.
        do
            inquire (file="fortran.marker", exist=has_read)
            if (has_read) exit
        end do
        call MPI_File_create_errhandler(record_error, handler)
        call MPI_File_set_errhandler(file, handler)
        call MPI_Errhandler_free(handler)
        call MPI_File_set_atomicity(file, .true., error)
        if (handled_error /= MPI_ERR_UNSUPPORTED_OPERATION) error stop "the mpi_f08 error handler was not called"
        call MPI_File_close(file)
    end subroutine
end module

program bindings
    use mpi_f08
    use modern_binding
    use legacy_binding
    implicit none
    character(4096) :: name
    integer :: rank, rank_count, read_count, index
    integer, allocatable, asynchronous :: values(:)
    type(MPI_File) :: file
    type(MPI_Request) :: request
    type(MPI_Status) :: status

    call MPI_Init()
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
    call get_command_argument(1, name)
    call write_file(name, rank, rank_count)

    allocate (values(100 * rank_count + 5))
    call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL)
    call MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDONLY, MPI_INFO_NULL, file)
    call MPI_File_iread_at(file, 0_MPI_OFFSET_KIND, values, size(values), MPI_INTEGER, request)
    call MPI_Wait(request, status)
    call MPI_Get_count(status, MPI_INTEGER, read_count)
    if (read_count /= 100 * rank_count) error stop "the status has the wrong count"
    if (any(values(:read_count) /= [(index, index = 0, read_count - 1)])) error stop "the values differ"
    call MPI_File_close(file)
    call test_order_and_handler(name, rank)
    if (rank == 0) call MPI_File_delete(name, MPI_INFO_NULL)
    call MPI_Finalize()
end program
