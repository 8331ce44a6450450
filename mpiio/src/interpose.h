// Macros that define a function of the MPI library under both of its names, MPI_x and PMPI_x.
//
// The Fortran bindings of Open MPI, and MPICH's mpi_f08, call the PMPI_ names, so these definitions serve every
// language. Each forwards to the next definition of its own name, so a profiler works before or after this library.
#pragma once

#include <mpi.h>
#include <stdatomic.h>

#include "read_cache.h"
#include "reentry.h"

#define EXPORTED __attribute__((visibility("default")))
#define UNPARENTHESIZE(...) __VA_ARGS__
// Appends an item to a parenthesized list.
#define APPEND(list, item) (UNPARENTHESIZE list, item)

// Returns the definition of `name` that this library hides, and stores it in `cache`. Aborts if there is none.
void *find_next_symbol(const char *name, const void *caller, void *_Atomic *cache);

#define FIND_NEXT(symbol)                                                                    \
    ({                                                                                       \
        static void *_Atomic cache;                                                          \
        (__typeof__(&symbol))find_next_symbol(#symbol, __builtin_return_address(0), &cache); \
    })

#define DEFINE_WRAPPER(type, symbol, parameters, arguments, ...) \
    EXPORTED type symbol parameters {                            \
        __VA_ARGS__;                                             \
        return FIND_NEXT(symbol) arguments;                      \
    }

// Runs the statements that follow `arguments`, and then, unless they return, the MPI library's function.
#define INTERPOSE(type, name, parameters, arguments, ...)                \
    DEFINE_WRAPPER(type, MPI_##name, parameters, arguments, __VA_ARGS__) \
    DEFINE_WRAPPER(type, PMPI_##name, parameters, arguments, __VA_ARGS__)

// If the parameter `handle` is a pool file, evaluates `result` with that `file` and applies its error handler. A call
// on any other file can order ranks.
#define INTERPOSE_FILE(name, parameters, arguments, result)                                                         \
    INTERPOSE(int, File_##name, parameters, arguments, pool_file *file = find_pool_file(handle);                    \
              if (file) return file->is_open ? handle_error(file, EVALUATE_IN_CALL(result)) : reject_closed_file(); \
              EXPIRE_CACHES_ON_RETURN(); commit_queued_writes())
