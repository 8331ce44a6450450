#include "file.h"

#include <pthread.h>

#include "interpose.h"
#include "write_order.h"

// The MPI libraries number their own Fortran file handles from 0.
enum { FILE_COUNT_MAX = 16384, FIRST_FORTRAN_HANDLE = 1 << 30 };

static pool_file files[FILE_COUNT_MAX];
// The entries from this index on have never been used.
static _Atomic size_t used_count;
static pthread_mutex_t table_mutex = PTHREAD_MUTEX_INITIALIZER;

int register_file(const pool_file *contents, pool_file **file) {
    pthread_mutex_lock(&table_mutex);
    size_t index = 0;
    while (index < used_count && files[index].is_open) index++;
    if (index < FILE_COUNT_MAX) {
        files[index] = *contents;
        files[index].is_open = true;
        if (index == used_count) used_count++;
        *file = &files[index];
        track_handle(*file);
    }
    pthread_mutex_unlock(&table_mutex);
    return index < FILE_COUNT_MAX ? MPI_SUCCESS : report_error(MPI_ERR_IO, "%d files are already open", FILE_COUNT_MAX);
}

void unregister_file(pool_file *file) {
    untrack_handle(file);
    pthread_mutex_lock(&table_mutex);
    *file = (pool_file){0};
    pthread_mutex_unlock(&table_mutex);
}

const pool_file *get_table_entry(size_t index) {
    return index < used_count ? &files[index] : NULL;
}

pool_file *find_pool_file(MPI_File handle) {
    return (uintptr_t)handle - (uintptr_t)files < sizeof files ? (pool_file *)handle : NULL;
}

int check_access(const pool_file *file, bool is_write) {
    if (!(file->access_mode & (is_write ? MPI_MODE_RDONLY : MPI_MODE_WRONLY))) return MPI_SUCCESS;
    return is_write ? report_error(MPI_ERR_READ_ONLY, "the file is open with MPI_MODE_RDONLY")
                    : report_error(MPI_ERR_ACCESS, "the file is open with MPI_MODE_WRONLY");
}

int reject_closed_file(void) {
    return handle_error(NULL, report_error(MPI_ERR_FILE, "the file is closed"));
}

static bool is_pool_fortran_handle(MPI_Fint handle) {
    return handle >= FIRST_FORTRAN_HANDLE && handle < FIRST_FORTRAN_HANDLE + FILE_COUNT_MAX;
}

#define DEFINE_CONVERSIONS(integer_type, to_integer, from_integer)                                        \
    INTERPOSE(integer_type, to_integer, (MPI_File handle), (handle),                                      \
              if (find_pool_file(handle)) return FIRST_FORTRAN_HANDLE + (find_pool_file(handle) - files)) \
    INTERPOSE(MPI_File, from_integer, (integer_type handle), (handle),                                    \
              if (is_pool_fortran_handle(handle)) return (MPI_File)(files + (handle - FIRST_FORTRAN_HANDLE)))

DEFINE_CONVERSIONS(MPI_Fint, File_c2f, File_f2c)
#if MPI_VERSION >= 5
DEFINE_CONVERSIONS(int, File_toint, File_fromint)
#endif
