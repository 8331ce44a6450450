// Error handlers of pool files. MPI cannot call a handler for a file that it does not know, nor return a handler's
// function, so the functions are recorded when their handlers are created.

#include <pthread.h>

#include "file.h"
#include "interpose.h"

typedef void fortran_handler_function(MPI_Fint *handle, MPI_Fint *error);

typedef struct {
    MPI_Errhandler handler;
    MPI_File_errhandler_function *c_function;
    fortran_handler_function *fortran_function;
} handler_record;

static handler_record *records;
static size_t record_count;
static pthread_mutex_t handlers_mutex = PTHREAD_MUTEX_INITIALIZER;

static size_t find_record_index(MPI_Errhandler handler) {
    size_t index = 0;
    while (index < record_count && records[index].handler != handler) index++;
    return index;
}

static void record_handler(handler_record record) {
    pthread_mutex_lock(&handlers_mutex);
    size_t index = find_record_index(record.handler);
    if (index == record_count) records = resize_array(records, ++record_count, sizeof *records);
    records[index] = record;
    pthread_mutex_unlock(&handlers_mutex);
}

static int call_handler(pool_file *file, MPI_Errhandler handler, int error) {
    pthread_mutex_lock(&handlers_mutex);
    size_t index = find_record_index(handler);
    handler_record record = index < record_count ? records[index] : (handler_record){0};
    pthread_mutex_unlock(&handlers_mutex);
    MPI_File handle = file ? (MPI_File)file : MPI_FILE_NULL;
    if (record.c_function) {
        record.c_function(&handle, &error);
    } else if (record.fortran_function) {
        record.fortran_function(&(MPI_Fint){PMPI_File_c2f(handle)}, &(MPI_Fint){error});
    } else if (handler != MPI_ERRORS_RETURN) {
        char text[MPI_MAX_ERROR_STRING] = "";
        PMPI_Error_string(error, text, &(int){0});
        PMPI_Abort(file ? file->communicator : MPI_COMM_WORLD, report_error(error, "fatal error: %s", text));
    }
    return MPI_SUCCESS;
}

int handle_error(pool_file *file, int error) {
    MPI_Errhandler handler;
    if (error && file) {
        call_handler(file, file->error_handler, error);
    } else if (error && PMPI_File_get_errhandler(MPI_FILE_NULL, &handler) == MPI_SUCCESS) {
        call_handler(NULL, handler, error);
        PMPI_Errhandler_free(&handler);
    }
    return error;
}

// Stores a new reference to `handler`. Only a get call creates one, so the handler is briefly set on MPI_FILE_NULL.
static int retain_handler(MPI_Errhandler handler, MPI_Errhandler *reference) {
    static pthread_mutex_t default_handler_mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&default_handler_mutex);
    MPI_Errhandler default_handler;
    int error = PMPI_File_get_errhandler(MPI_FILE_NULL, &default_handler);
    if (!error) {
        error = PMPI_File_set_errhandler(MPI_FILE_NULL, handler);
        if (!error) error = PMPI_File_get_errhandler(MPI_FILE_NULL, reference);
        PMPI_File_set_errhandler(MPI_FILE_NULL, default_handler);
        PMPI_Errhandler_free(&default_handler);
    }
    pthread_mutex_unlock(&default_handler_mutex);
    return error;
}

static int set_handler(pool_file *file, MPI_Errhandler handler) {
    MPI_Errhandler previous = file->error_handler;
    RETURN_IF_ERROR(retain_handler(handler, &file->error_handler));
    return PMPI_Errhandler_free(&previous);
}

static int create_handler(MPI_File_errhandler_function *function, MPI_Errhandler *handler) {
    RETURN_IF_ERROR(FIND_NEXT(PMPI_File_create_errhandler)(function, handler));
    record_handler((handler_record){.handler = *handler, .c_function = function});
    return MPI_SUCCESS;
}

INTERPOSE(int, File_create_errhandler, (MPI_File_errhandler_function * function, MPI_Errhandler *handler),
          (function, handler), return create_handler(function, handler))
INTERPOSE_FILE(set_errhandler, (MPI_File handle, MPI_Errhandler handler), (handle, handler), set_handler(file, handler))
INTERPOSE_FILE(get_errhandler, (MPI_File handle, MPI_Errhandler *handler), (handle, handler),
               retain_handler(file->error_handler, handler))
INTERPOSE_FILE(call_errhandler, (MPI_File handle, int error), (handle, error),
               call_handler(file, file->error_handler, error))

#ifdef OPEN_MPI
// This is the only file routine of Open MPI's Fortran bindings that does not call its C counterpart.
#define INTERPOSE_FORTRAN_CREATE_HANDLER(symbol)                                                                  \
    EXPORTED void symbol(fortran_handler_function *function, MPI_Fint *handler, MPI_Fint *error) {                \
        FIND_NEXT(symbol)(function, handler, error);                                                              \
        if (*error != MPI_SUCCESS) return;                                                                        \
        record_handler((handler_record){.handler = PMPI_Errhandler_f2c(*handler), .fortran_function = function}); \
    }

INTERPOSE_FORTRAN_CREATE_HANDLER(mpi_file_create_errhandler_)
INTERPOSE_FORTRAN_CREATE_HANDLER(ompi_file_create_errhandler_f)
#endif
