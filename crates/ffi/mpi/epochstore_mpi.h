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
// the size of `comm`. After a failure `*checkpoint` is the negated error code, which a test or wait returns again.
int epochstore_mpi_begin_checkpoint(MPI_Comm comm, epochstore_handle run, int64_t step, const epochstore_selector *base,
                                    epochstore_handle *checkpoint);

// Like epochstore_mpi_begin_checkpoint(), with rank 0's `flags` of epochstore_begin_checkpoint_with_flags().
int epochstore_mpi_begin_checkpoint_with_flags(MPI_Comm comm, epochstore_handle run, int64_t step,
                                               const epochstore_selector *base, int flags,
                                               epochstore_handle *checkpoint);

// Flushes on every rank, commits if all succeeded and aborts otherwise, and closes the handles. `status` is the result
// of this rank's defines and puts: any error aborts the checkpoint.
int epochstore_mpi_commit(MPI_Comm comm, epochstore_handle checkpoint, int status);

// Like epochstore_mpi_commit(), but returns at once, and the commit completes without a further call once all ranks have
// called this. It sends no MPI message, so it returns only this rank's invalid arguments. The next checkpoint's
// beginning waits while the commit is pending.
int epochstore_mpi_start_commit(MPI_Comm comm, epochstore_handle checkpoint, int status);

// Stores in `is_done` whether the commit has ended, with one broadcast. If so, it returns the commit's result, closes
// the handle and sets `*checkpoint` to the negated result, which later tests and waits return again. So the handle 0 has
// succeeded. Otherwise one reduction passes on the failure of a rank that cannot store it in the pool.
int epochstore_mpi_test_commit(MPI_Comm comm, epochstore_handle *checkpoint, int *is_done);

// Like epochstore_mpi_test_commit(), but waits for the end. After rank 0's `timeout_seconds`, unless that is negative,
// it returns EPOCHSTORE_ERROR_TIMED_OUT, and the commit stays pending. Rank 0 can end it with epochstore_abort().
int epochstore_mpi_wait_for_commit(MPI_Comm comm, epochstore_handle *checkpoint, double timeout_seconds);

// Like epochstore_open_checkpoint(). All ranks get the same checkpoint, even if another is committed meanwhile.
int epochstore_mpi_open_checkpoint(MPI_Comm comm, epochstore_handle run, const epochstore_selector *selector,
                                   epochstore_handle *checkpoint);

// Begins collective gets: the gets that this rank now starts, with epochstore_start_get() or
// epochstore_start_get_decomposed(), run in epochstore_mpi_wait_for_gets(). It sends no MPI message, so it returns only
// this rank's invalid arguments.
int epochstore_mpi_begin_gets(MPI_Comm comm, epochstore_handle checkpoint);

// Like epochstore_wait_for_gets(), but one rank fetches and decodes each stored piece, and sends its parts to the others.
// Ranks may have started different gets, or none. `status` is the result of this rank's starts: any error fails all ranks.
int epochstore_mpi_wait_for_gets(MPI_Comm comm, epochstore_handle checkpoint, int status);

// Closes a checkpoint once all ranks have finished with it, since rank 0's handle keeps it from retention.
int epochstore_mpi_close(MPI_Comm comm, epochstore_handle checkpoint);

#ifdef __cplusplus
}
#endif

#endif
