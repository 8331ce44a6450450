// Usage: threads POOL_FILE MISSING_POOL_FILE
//
// Tests that one file's error handler never applies to another thread's MPI_File_open.

#include <pthread.h>

#include "check.h"

static _Atomic bool is_finished;

static void *set_handlers(void *file) {
    while (!is_finished) {
        MPI_Errhandler handler;
        CHECK_OK(MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL));
        CHECK_OK(MPI_File_get_errhandler(file, &handler));
        CHECK(handler == MPI_ERRORS_ARE_FATAL);
        CHECK_OK(MPI_Errhandler_free(&handler));
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    int thread_level;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &thread_level);
    CHECK(argument_count == 3 && thread_level == MPI_THREAD_MULTIPLE);
    MPI_File file = open_file(MPI_COMM_SELF, arguments[1], MPI_MODE_RDWR | MPI_MODE_CREATE), missing_file;
    pthread_t thread;
    CHECK_OK(pthread_create(&thread, NULL, set_handlers, file));
    for (case_index = 0; case_index < 300; case_index++) {
        CHECK_EQUAL(MPI_File_open(MPI_COMM_SELF, arguments[2], MPI_MODE_RDONLY, MPI_INFO_NULL, &missing_file),
                    MPI_ERR_NO_SUCH_FILE);
    }
    is_finished = true;
    CHECK_OK(pthread_join(thread, NULL));
    CHECK_OK(MPI_File_close(&file));
    return MPI_Finalize();
}
