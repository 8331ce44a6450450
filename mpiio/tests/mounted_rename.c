// Usage: mounted_rename, in a directory of a mount
//
// Tests that a rename of an open file follows its queued writes.

#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

static void check_size(const char *name, off_t expected_size) {
    struct stat status;
    CHECK_OK(stat(name, &status));
    CHECK_EQUAL(status.st_size, expected_size);
}

int main(void) {
    initialize_mpi();
    MPI_File file = open_file(MPI_COMM_SELF, "first", MPI_MODE_WRONLY | MPI_MODE_CREATE);
    CHECK_OK(MPI_File_write(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    // A forked child has no queued writes.
    int child_status;
    if (fork() == 0) _exit(rename("missing", "second") == 0);
    CHECK(wait(&child_status) > 0);
    CHECK_OK(child_status);
    CHECK_OK(rename("first", "second"));
    check_size("second", 1);
    CHECK_OK(MPI_File_write(file, "b", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK_OK(renameat(AT_FDCWD, "second", AT_FDCWD, "first"));
    check_size("first", 2);
    CHECK_OK(MPI_File_write(file, "c", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK_OK(renameat2(AT_FDCWD, "first", AT_FDCWD, "second", 0));
    check_size("second", 3);
    CHECK_OK(MPI_File_close(&file));
    CHECK_OK(unlink("second"));
    return MPI_Finalize();
}
