// Commits a rank's queued writes before each call that can order it with another rank.
//
// HDF5 and PnetCDF write on one rank, call a barrier or a broadcast, and read on another rank, without MPI_File_sync.
// A rank can learn of another's write only from a call that follows it, so this makes such reads correct, while
// consecutive writes are still packed. That includes a receive, which completes the other rank's MPI_Ssend.

#include "interpose.h"
#include "mpi_declarations.h"
#include "write_order.h"

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

#define COMMIT_BEFORE(name, parameters, arguments)                                                      \
    DEFINE_WRAPPER(int, name, parameters, arguments, EXPIRE_CACHES_ON_RETURN(); commit_queued_writes()) \
    DEFINE_WRAPPER(int, P##name, parameters, arguments, EXPIRE_CACHES_ON_RETURN(); commit_queued_writes())

// mpiio/build generates this from mpi.h, so a function of a later MPI version commits by default.
#include "ordering_calls.inc"
