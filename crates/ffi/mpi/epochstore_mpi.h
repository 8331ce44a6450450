// Collective checkpoint calls for MPI programs. Compile epochstore_mpi.c with the application.
//
// Every rank of `comm` calls each function, and all get the same code and the same epochstore_get_error_message().
// Rank 0 begins, commits and opens. The others attach to its handle, which needs no request to the pool.

#ifndef EPOCHSTORE_MPI_H
#define EPOCHSTORE_MPI_H

#include <epochstore.h>
#include <mpi.h>

#ifdef __cplusplus
extern "C" {
#endif

// Returns the `status` and sets the message of the lowest rank whose `status` is an error, or returns EPOCHSTORE_OK.
int epochstore_mpi_share_status(MPI_Comm comm, int status);

// Like epochstore_begin_checkpoint(), with rank 0's `step` and `base`. Every rank gets a handle, and the writer count is
// the size of `comm`.
int epochstore_mpi_begin_checkpoint(MPI_Comm comm, epochstore_handle run, int64_t step, const epochstore_selector *base,
                                    epochstore_handle *checkpoint);

// Flushes on every rank, commits if all succeeded and aborts otherwise, and closes the handles. `status` is the result
// of this rank's defines and puts: any error aborts the checkpoint.
int epochstore_mpi_commit(MPI_Comm comm, epochstore_handle checkpoint, int status);

// Like epochstore_open_checkpoint(). All ranks get the same checkpoint, even if another is committed meanwhile.
int epochstore_mpi_open_checkpoint(MPI_Comm comm, epochstore_handle run, const epochstore_selector *selector,
                                   epochstore_handle *checkpoint);

// Closes a checkpoint once all ranks have finished with it, since rank 0's handle keeps it from retention.
int epochstore_mpi_close(MPI_Comm comm, epochstore_handle checkpoint);

#ifdef __cplusplus
}
#endif

#endif
