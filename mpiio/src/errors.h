// Errors. Every `int` result in this library is MPI_SUCCESS or an MPI error class.
#pragma once

#include <mpi.h>
#include <stddef.h>

#define RETURN_IF_ERROR(call)                             \
    do {                                                  \
        int call_error = (call);                          \
        if (call_error != MPI_SUCCESS) return call_error; \
    } while (0)

// Prints the cause to stderr and returns `error_class`.
int report_error(int error_class, const char *format, ...) __attribute__((format(printf, 2, 3)));

// Converts the result of this thread's latest epochstore call, and prints a cause that the class does not state.
int convert_error(int code);

// Collective. Returns the same class on every rank, which is MPI_SUCCESS only if every `error` is. It commits no
// queued write.
int reduce_error(MPI_Comm communicator, int error);

// Like reallocarray(), but aborts if memory is exhausted, as libepochstore does.
void *resize_array(void *array, size_t count, size_t element_bytes);
