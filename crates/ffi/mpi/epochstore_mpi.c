// Collective checkpoint calls for MPI programs: see epochstore_mpi.h.

#include "epochstore_mpi.h"

#include <inttypes.h>
#include <limits.h>
#include <stdio.h>

enum { ROOT_RANK = 0, MESSAGE_BYTES_MAX = 2048, FAILURE_CHECK_INTERVAL_SECONDS = 1 };

// Converts the result of an MPI call. It is an error only if the communicator's error handler returns.
static int check_mpi(int mpi_status) {
    if (mpi_status == MPI_SUCCESS) return EPOCHSTORE_OK;
    char message[MPI_MAX_ERROR_STRING] = "an MPI call failed";
    int length;
    MPI_Error_string(mpi_status, message, &length);
    return epochstore_set_error(EPOCHSTORE_ERROR_IO, message);
}

static int get_rank(MPI_Comm comm) {
    int rank = -1;
    MPI_Comm_rank(comm, &rank);
    return rank;
}

// Closes `checkpoint` after a failure, and keeps that failure's message.
static int discard_checkpoint(epochstore_handle checkpoint, int status) {
    char message[MESSAGE_BYTES_MAX];
    snprintf(message, sizeof message, "%s", epochstore_get_error_message());
    epochstore_close(checkpoint);
    return epochstore_set_error(status, message);
}

int epochstore_mpi_share_status(MPI_Comm comm, int status) {
    struct {
        int status;
        char message[MESSAGE_BYTES_MAX];
    } failure = {status, ""};
    int rank = get_rank(comm), failed_rank = status == EPOCHSTORE_OK ? INT_MAX : rank;
    int mpi_status = check_mpi(MPI_Allreduce(MPI_IN_PLACE, &failed_rank, 1, MPI_INT, MPI_MIN, comm));
    if (mpi_status != EPOCHSTORE_OK || failed_rank == INT_MAX) return mpi_status;

    snprintf(failure.message, sizeof failure.message, "rank %d: %s", rank, epochstore_get_error_message());
    mpi_status = check_mpi(MPI_Bcast(&failure, sizeof failure, MPI_BYTE, failed_rank, comm));
    return mpi_status != EPOCHSTORE_OK ? mpi_status : epochstore_set_error(failure.status, failure.message);
}

// Attaches all ranks to the root's `opened`, which it obtained with `status`.
static int share_checkpoint(MPI_Comm comm, epochstore_handle run, epochstore_handle opened, int status,
                            epochstore_handle *checkpoint) {
    struct {
        size_t length;
        char bytes[EPOCHSTORE_EXPORT_BYTES_MAX];
    } exported = {0, ""};
    int is_root = get_rank(comm) == ROOT_RANK;
    int rank_count = 0;
    if (status == EPOCHSTORE_OK) status = check_mpi(MPI_Comm_size(comm, &rank_count));
    // An export with a writer count of 1 would declare writers that are not counted.
    if (is_root && status == EPOCHSTORE_OK && rank_count > 1) {
        status = epochstore_export_checkpoint(opened, exported.bytes, sizeof exported.bytes, &exported.length);
    }
    int mpi_status = check_mpi(MPI_Bcast(&exported, sizeof exported, MPI_BYTE, ROOT_RANK, comm));
    if (mpi_status != EPOCHSTORE_OK) status = mpi_status;
    // If the root has failed, this fails too, but the root's failure is the one that is shared.
    if (!is_root && status == EPOCHSTORE_OK) {
        status = epochstore_attach_checkpoint(run, exported.bytes, exported.length, &opened);
    }
    if (!checkpoint) status = epochstore_set_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, "checkpoint is NULL");

    status = epochstore_mpi_share_status(comm, status);
    if (checkpoint) *checkpoint = status == EPOCHSTORE_OK ? opened : 0;
    return status == EPOCHSTORE_OK ? status : discard_checkpoint(opened, status);
}

int epochstore_mpi_begin_checkpoint(MPI_Comm comm, epochstore_handle run, int64_t step, const epochstore_selector *base,
                                    epochstore_handle *checkpoint) {
    return epochstore_mpi_begin_checkpoint_with_flags(comm, run, step, base, 0, checkpoint);
}

int epochstore_mpi_begin_checkpoint_with_flags(MPI_Comm comm, epochstore_handle run, int64_t step,
                                               const epochstore_selector *base, int flags,
                                               epochstore_handle *checkpoint) {
    epochstore_handle opened = 0;
    int rank_count, status = check_mpi(MPI_Comm_size(comm, &rank_count));
    if (get_rank(comm) == ROOT_RANK && status == EPOCHSTORE_OK) {
        status = epochstore_begin_checkpoint_with_flags(run, step, base, flags, &opened);
        if (status == EPOCHSTORE_OK) status = epochstore_set_writer_count(opened, rank_count);
    }
    return share_checkpoint(comm, run, opened, status, checkpoint);
}

int epochstore_mpi_open_checkpoint(MPI_Comm comm, epochstore_handle run, const epochstore_selector *selector,
                                   epochstore_handle *checkpoint) {
    epochstore_handle opened = 0;
    int status = get_rank(comm) == ROOT_RANK ? epochstore_open_checkpoint(run, selector, &opened) : EPOCHSTORE_OK;
    return share_checkpoint(comm, run, opened, status, checkpoint);
}

int epochstore_mpi_commit(MPI_Comm comm, epochstore_handle checkpoint, int status) {
    if (status == EPOCHSTORE_OK && get_rank(comm) == ROOT_RANK) {
        status = epochstore_flush(checkpoint);
    } else if (status == EPOCHSTORE_OK) {
        // No put follows this flush, which therefore needs no ticket. Without a writer count, the close draws one.
        epochstore_start_shared_commit(checkpoint, EPOCHSTORE_OK);
        // Unlike a flush, a close tells the commit that this rank has finished its puts.
        status = epochstore_close(checkpoint);
        checkpoint = 0;
    }
    // The reduction is also the barrier that keeps the commit after every rank's flush.
    status = epochstore_mpi_share_status(comm, status);
    if (status == EPOCHSTORE_OK) {
        if (get_rank(comm) == ROOT_RANK) status = epochstore_commit(checkpoint);
        status = epochstore_mpi_share_status(comm, status);
    }
    // The outcome is decided, and all puts are flushed or worthless, so the result of closing changes nothing.
    if (status != EPOCHSTORE_OK) return discard_checkpoint(checkpoint, status);
    epochstore_close(checkpoint);
    return EPOCHSTORE_OK;
}

int epochstore_mpi_start_commit(MPI_Comm comm, epochstore_handle checkpoint, int status) {
    (void)comm;
    return epochstore_start_shared_commit(checkpoint, status);
}

// Makes the pending commit fail if a rank has failed. That rank may be unable to store its failure in the pool.
static void forward_failure(MPI_Comm comm, epochstore_handle checkpoint) {
    int is_root = get_rank(comm) == ROOT_RANK;
    int status = is_root ? EPOCHSTORE_OK : epochstore_check_failure(checkpoint);
    // A fence means that the attempt has ended or has all its writers, which the root detects by itself.
    status = epochstore_mpi_share_status(comm, status == EPOCHSTORE_ERROR_FENCED ? EPOCHSTORE_OK : status);
    if (is_root && status != EPOCHSTORE_OK) epochstore_start_shared_commit(checkpoint, status);
}

int epochstore_mpi_test_commit(MPI_Comm comm, epochstore_handle *checkpoint, int *is_done) {
    int status = epochstore_mpi_wait_for_commit(comm, checkpoint, 0);
    if (!is_done) return epochstore_set_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, "is_done is NULL");
    *is_done = checkpoint && !*checkpoint;
    return status == EPOCHSTORE_ERROR_TIMED_OUT ? EPOCHSTORE_OK : status;
}

int epochstore_mpi_wait_for_commit(MPI_Comm comm, epochstore_handle *checkpoint, double timeout_seconds) {
    struct {
        int status, is_last_interval;
        char message[MESSAGE_BYTES_MAX];
    } result = {EPOCHSTORE_OK, 0, ""};
    if (!checkpoint) return epochstore_set_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, "checkpoint is NULL");
    for (double remaining_seconds = timeout_seconds;; remaining_seconds -= FAILURE_CHECK_INTERVAL_SECONDS) {
        if (get_rank(comm) == ROOT_RANK && *checkpoint) {
            result.is_last_interval = !(timeout_seconds < 0 || remaining_seconds > FAILURE_CHECK_INTERVAL_SECONDS);
            double seconds = result.is_last_interval ? remaining_seconds : FAILURE_CHECK_INTERVAL_SECONDS;
            result.status = epochstore_wait_for_commit(*checkpoint, seconds);
            snprintf(result.message, sizeof result.message, "%s", epochstore_get_error_message());
            int64_t step;
            if (result.status == EPOCHSTORE_ERROR_TIMED_OUT && !epochstore_get_step(*checkpoint, &step)) {
                snprintf(result.message, sizeof result.message,
                         "the commit of step %" PRId64 " is still pending after timeout_seconds=%g: data is in flight, or "
                         "a rank has not started the commit; wait again, or abort it on rank 0",
                         step, timeout_seconds);
            }
        }
        int mpi_status = check_mpi(MPI_Bcast(&result, sizeof result, MPI_BYTE, ROOT_RANK, comm));
        if (mpi_status != EPOCHSTORE_OK) return mpi_status;
        if (result.status != EPOCHSTORE_ERROR_TIMED_OUT) break;
        forward_failure(comm, *checkpoint);
        if (result.is_last_interval) return epochstore_set_error(result.status, result.message);
    }
    // The outcome is decided, so the result of closing changes nothing.
    epochstore_close(*checkpoint);
    *checkpoint = 0;
    return result.status == EPOCHSTORE_OK ? EPOCHSTORE_OK : epochstore_set_error(result.status, result.message);
}

int epochstore_mpi_close(MPI_Comm comm, epochstore_handle checkpoint) {
    int is_root = get_rank(comm) == ROOT_RANK;
    int status = epochstore_mpi_share_status(comm, is_root ? EPOCHSTORE_OK : epochstore_close(checkpoint));
    if (status != EPOCHSTORE_OK) return is_root ? discard_checkpoint(checkpoint, status) : status;
    return epochstore_mpi_share_status(comm, is_root ? epochstore_close(checkpoint) : EPOCHSTORE_OK);
}

// The entry points of epochstore_mpi.f90, which passes a Fortran communicator.

int epochstore_mpi_fortran_share_status(int comm, int status) {
    return epochstore_mpi_share_status(MPI_Comm_f2c(comm), status);
}

int epochstore_mpi_fortran_begin_checkpoint(int comm, epochstore_handle run, int64_t step,
                                            const epochstore_selector *base, int flags, epochstore_handle *checkpoint) {
    return epochstore_mpi_begin_checkpoint_with_flags(MPI_Comm_f2c(comm), run, step, base, flags, checkpoint);
}

int epochstore_mpi_fortran_start_commit(int comm, epochstore_handle checkpoint, int status) {
    return epochstore_mpi_start_commit(MPI_Comm_f2c(comm), checkpoint, status);
}

int epochstore_mpi_fortran_test_commit(int comm, epochstore_handle *checkpoint, int *is_done) {
    return epochstore_mpi_test_commit(MPI_Comm_f2c(comm), checkpoint, is_done);
}

int epochstore_mpi_fortran_wait_for_commit(int comm, epochstore_handle *checkpoint, double timeout_seconds) {
    return epochstore_mpi_wait_for_commit(MPI_Comm_f2c(comm), checkpoint, timeout_seconds);
}

int epochstore_mpi_fortran_commit(int comm, epochstore_handle checkpoint, int status) {
    return epochstore_mpi_commit(MPI_Comm_f2c(comm), checkpoint, status);
}

int epochstore_mpi_fortran_open_checkpoint(int comm, epochstore_handle run, const epochstore_selector *selector,
                                           epochstore_handle *checkpoint) {
    return epochstore_mpi_open_checkpoint(MPI_Comm_f2c(comm), run, selector, checkpoint);
}

int epochstore_mpi_fortran_close(int comm, epochstore_handle checkpoint) {
    return epochstore_mpi_close(MPI_Comm_f2c(comm), checkpoint);
}
