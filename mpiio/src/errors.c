#include "errors.h"

#include <epochstore.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>

#include "interpose.h"

int report_error(int error_class, const char *format, ...) {
    char message[2048];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(message, sizeof message, format, arguments);
    va_end(arguments);
    fprintf(stderr, "epochstore MPI-IO: %s\n", message);
    return error_class;
}

static int get_error_class(int code) {
    switch (code) {
        case EPOCHSTORE_OK:
            return MPI_SUCCESS;
        case EPOCHSTORE_ERROR_INVALID_ARGUMENT:
            return MPI_ERR_ARG;
        case EPOCHSTORE_ERROR_NOT_FOUND:
            return MPI_ERR_NO_SUCH_FILE;
        case EPOCHSTORE_ERROR_ALREADY_EXISTS:
            return MPI_ERR_FILE_EXISTS;
        case EPOCHSTORE_ERROR_PERMISSION_DENIED:
            return MPI_ERR_ACCESS;
        case EPOCHSTORE_ERROR_NO_SPACE:
            return MPI_ERR_NO_SPACE;
        default:
            return MPI_ERR_IO;
    }
}

int convert_error(int code) {
    int error = get_error_class(code);
    // HDF5 and others test whether a file exists by opening or deleting it.
    if (error == MPI_SUCCESS || error == MPI_ERR_NO_SUCH_FILE || error == MPI_ERR_FILE_EXISTS) return error;
    return report_error(error, "%s", epochstore_get_error_message());
}

int reduce_error(MPI_Comm communicator, int error) {
    EXPIRE_CACHES_ON_RETURN();
    RETURN_IF_ERROR(FIND_NEXT(PMPI_Allreduce)(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_MAX, communicator));
    return error;
}

void *resize_array(void *array, size_t count, size_t element_bytes) {
    array = reallocarray(array, count ? count : 1, element_bytes);
    if (!array) {
        report_error(MPI_ERR_NO_MEM, "cannot allocate %zu elements of %zu bytes", count, element_bytes);
        abort();
    }
    return array;
}
