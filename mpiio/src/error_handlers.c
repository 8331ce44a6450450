// Error handlers of pool files. MPI cannot call a handler for a file that it does not know, nor return a handler's
// function, so the functions are recorded when their handlers are created.

#include <pthread.h>

#include "file.h"
#include "interpose.h"
#include "write_order.h"

typedef void fortran_handler_function(MPI_Fint *handle, MPI_Fint *error);
typedef void stateful_handler_function(MPI_File handle, int error, void *state);

typedef struct {
    MPI_Errhandler handler;
    MPI_File_errhandler_function *c_function;
    fortran_handler_function *fortran_function;
    stateful_handler_function *stateful_function;
    void *state;
    // The references that the MPI library has not counted. MPI has no call that adds one.
    size_t extra_reference_count;
} handler_record;

static handler_record *records;
static size_t record_count;
static pthread_mutex_t handlers_mutex = PTHREAD_MUTEX_INITIALIZER;

static size_t find_record_index(MPI_Errhandler handler) {
    size_t index = 0;
    while (index < record_count && records[index].handler != handler) index++;
    return index;
}

static handler_record *find_or_add_record(MPI_Errhandler handler) {
    size_t index = find_record_index(handler);
    if (index == record_count) {
        records = resize_array(records, ++record_count, sizeof *records);
        records[index] = (handler_record){.handler = handler};
    }
    return &records[index];
}

static void record_handler(handler_record record) {
    pthread_mutex_lock(&handlers_mutex);
    *find_or_add_record(record.handler) = record;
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
    } else if (record.stateful_function) {
        record.stateful_function(handle, error, record.state);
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

// Stores a new reference to `handler`.
static int retain_handler(MPI_Errhandler handler, MPI_Errhandler *reference) {
    if (handler == MPI_ERRHANDLER_NULL) return report_error(MPI_ERR_ARG, "errhandler is MPI_ERRHANDLER_NULL");
    pthread_mutex_lock(&handlers_mutex);
    find_or_add_record(handler)->extra_reference_count++;
    pthread_mutex_unlock(&handlers_mutex);
    *reference = handler;
    return MPI_SUCCESS;
}

// Returns false if the MPI library has counted all remaining references, and so must free this one.
static bool release_extra_reference(MPI_Errhandler *reference) {
    pthread_mutex_lock(&handlers_mutex);
    size_t index = find_record_index(*reference);
    bool is_released = index < record_count && records[index].extra_reference_count > 0;
    if (is_released) records[index].extra_reference_count--;
    pthread_mutex_unlock(&handlers_mutex);
    if (is_released) *reference = MPI_ERRHANDLER_NULL;
    return is_released;
}

static int set_handler(pool_file *file, MPI_Errhandler handler) {
    RETURN_IF_ERROR(retain_handler(handler, &handler));
    MPI_Errhandler previous = __atomic_exchange_n(&file->error_handler, handler, __ATOMIC_SEQ_CST);
    return PMPI_Errhandler_free(&previous);
}

static int create_handler(MPI_File_errhandler_function *function, MPI_Errhandler *handler) {
    RETURN_IF_ERROR(FIND_NEXT(PMPI_File_create_errhandler)(function, handler));
    record_handler((handler_record){.handler = *handler, .c_function = function});
    return MPI_SUCCESS;
}

INTERPOSE(int, File_create_errhandler, (MPI_File_errhandler_function * function, MPI_Errhandler *handler),
          (function, handler), return create_handler(function, handler))
INTERPOSE(int, Errhandler_free, (MPI_Errhandler * handler), (handler),
          if (handler && release_extra_reference(handler)) return MPI_SUCCESS)
INTERPOSE_FILE(set_errhandler, (MPI_File handle, MPI_Errhandler handler), (handle, handler), set_handler(file, handler))
INTERPOSE_FILE(get_errhandler, (MPI_File handle, MPI_Errhandler *handler), (handle, handler),
               retain_handler(file->error_handler, handler))
INTERPOSE_FILE(call_errhandler, (MPI_File handle, int error), (handle, error),
               call_handler(file, file->error_handler, error))

#ifdef MPICH
// The Fortran bindings of MPICH 5 create their handlers with this extension.
#define INTERPOSE_STATEFUL_CREATE_HANDLER(symbol)                                                             \
    EXPORTED int symbol(stateful_handler_function *function, void (*destructor)(void *), void *state,         \
                        MPI_Errhandler *handler) {                                                            \
        RETURN_IF_ERROR(FIND_NEXT(symbol)(function, destructor, state, handler));                             \
        record_handler((handler_record){.handler = *handler, .stateful_function = function, .state = state}); \
        return MPI_SUCCESS;                                                                                   \
    }

INTERPOSE_STATEFUL_CREATE_HANDLER(MPIX_File_create_errhandler_x)
INTERPOSE_STATEFUL_CREATE_HANDLER(PMPIX_File_create_errhandler_x)
#endif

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
