// Usage: outage POOL_FILE barrier|sync COMMAND
//
// Rank 0 runs the shell COMMAND, which stops the pool, and queues a write. With `barrier`, every rank must read it
// after a barrier. With `sync`, every rank must get an error from MPI_File_sync and be able to continue.

#include "check.h"

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK_EQUAL(argument_count, 4);
    MPI_File file = open_file(MPI_COMM_WORLD, arguments[1], MPI_MODE_RDWR | MPI_MODE_CREATE | MPI_MODE_EXCL);
    if (rank == 0) {
        unsetenv("LD_PRELOAD");
        unsetenv("EPOCHSTORE_TIMEOUT");
        CHECK_OK(system(arguments[3]));
        CHECK_OK(MPI_File_write_at(file, 0, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    }
    bool expects_error = strcmp(arguments[2], "sync") == 0;
    if (expects_error) CHECK_EQUAL(MPI_File_sync(file), MPI_ERR_IO);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!expects_error) {
        char byte = 0;
        CHECK_OK(MPI_File_read_at(file, 0, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE));
        CHECK_EQUAL(byte, 'x');
    }
    CHECK_EQUAL(MPI_File_close(&file), expects_error ? MPI_ERR_IO : MPI_SUCCESS);
    return MPI_Finalize();
}
