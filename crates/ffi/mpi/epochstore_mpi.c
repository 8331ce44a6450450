// Collective checkpoint calls for MPI programs: see epochstore_mpi.h.

#ifndef _POSIX_C_SOURCE
#define _POSIX_C_SOURCE 200809L
#endif

#include "epochstore_mpi.h"

#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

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

// Makes the pending commit of the attempt `id` fail if a rank has failed. That rank may be unable to store its failure in the
// pool, and may have closed its handle. Without a `checkpoint`, it takes any open handle of the attempt.
static void forward_failure(MPI_Comm comm, uint64_t id, epochstore_handle checkpoint) {
    epochstore_handle oldest_handle = 0;
    int is_root = get_rank(comm) == ROOT_RANK, status = epochstore_find_attempt(id, &oldest_handle);
    if (!checkpoint) checkpoint = oldest_handle;
    if (status == EPOCHSTORE_OK && !is_root && checkpoint) status = epochstore_check_failure(checkpoint);
    // A fence means that the attempt has ended or has all its writers, which the root detects by itself.
    status = epochstore_mpi_share_status(comm, status == EPOCHSTORE_ERROR_FENCED ? EPOCHSTORE_OK : status);
    if (is_root && status != EPOCHSTORE_OK) epochstore_start_shared_commit(checkpoint, status);
}

// Returns once no shared commit of the root's `run` lacks a writer. The root must not wait for one inside its beginning,
// where no other rank's failure can reach it.
static int wait_for_writers(MPI_Comm comm, epochstore_handle run) {
    for (;;) {
        uint64_t id = 0;
        // The beginning reports an invalid `run`.
        if (get_rank(comm) == ROOT_RANK) epochstore_find_pending_commit(run, FAILURE_CHECK_INTERVAL_SECONDS, &id);
        int status = check_mpi(MPI_Bcast(&id, sizeof id, MPI_BYTE, ROOT_RANK, comm));
        if (status != EPOCHSTORE_OK || id == 0) return status;
        forward_failure(comm, id, 0);
    }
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
    if (status == EPOCHSTORE_OK) status = wait_for_writers(comm, run);
    if (get_rank(comm) == ROOT_RANK && status == EPOCHSTORE_OK) {
        status = epochstore_begin_checkpoint_with_flags(run, step, base, flags, &opened);
        if (status == EPOCHSTORE_OK) status = epochstore_set_writer_count(opened, rank_count);
    }
    status = share_checkpoint(comm, run, opened, status, checkpoint);
    if (checkpoint && status != EPOCHSTORE_OK) *checkpoint = -status;
    return status;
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

int epochstore_mpi_test_commit(MPI_Comm comm, epochstore_handle *checkpoint, int *is_done) {
    int status = epochstore_mpi_wait_for_commit(comm, checkpoint, 0);
    if (!is_done) return epochstore_set_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, "is_done is NULL");
    *is_done = checkpoint && *checkpoint <= 0;
    return status == EPOCHSTORE_ERROR_TIMED_OUT ? EPOCHSTORE_OK : status;
}

int epochstore_mpi_wait_for_commit(MPI_Comm comm, epochstore_handle *checkpoint, double timeout_seconds) {
    struct {
        uint64_t id;
        int status, is_last_interval;
        char message[MESSAGE_BYTES_MAX];
    } result = {0, EPOCHSTORE_OK, 0, ""};
    if (!checkpoint) return epochstore_set_error(EPOCHSTORE_ERROR_INVALID_ARGUMENT, "checkpoint is NULL");
    for (double remaining_seconds = timeout_seconds;; remaining_seconds -= FAILURE_CHECK_INTERVAL_SECONDS) {
        if (get_rank(comm) == ROOT_RANK && *checkpoint < 0) {
            result.status = *checkpoint > -EPOCHSTORE_ERROR_TIMED_OUT ? (int)-*checkpoint : EPOCHSTORE_ERROR_INVALID_ARGUMENT;
            snprintf(result.message, sizeof result.message,
                     "the beginning or the commit of this checkpoint has failed earlier, with status=%d", result.status);
        } else if (get_rank(comm) == ROOT_RANK && *checkpoint) {
            result.is_last_interval = !(timeout_seconds < 0 || remaining_seconds > FAILURE_CHECK_INTERVAL_SECONDS);
            double seconds = result.is_last_interval ? remaining_seconds : FAILURE_CHECK_INTERVAL_SECONDS;
            result.status = epochstore_wait_for_commit(*checkpoint, seconds);
            snprintf(result.message, sizeof result.message, "%s", epochstore_get_error_message());
            if (result.status == EPOCHSTORE_ERROR_TIMED_OUT) epochstore_get_attempt_id(*checkpoint, &result.id);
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
        forward_failure(comm, result.id, *checkpoint);
        if (result.is_last_interval) return epochstore_set_error(result.status, result.message);
    }
    // The outcome is decided, so the result of closing changes nothing.
    epochstore_close(*checkpoint);
    *checkpoint = -result.status;
    return result.status == EPOCHSTORE_OK ? EPOCHSTORE_OK : epochstore_set_error(result.status, result.message);
}

int epochstore_mpi_begin_gets(MPI_Comm comm, epochstore_handle checkpoint) {
    (void)comm;
    return epochstore_defer_gets(checkpoint);
}

// A rank takes no further message while this many, or this many bytes, have not been received.
enum { SEND_COUNT_MAX = 64, SEND_BYTES_MAX = 16 << 20 };
// A rank without work sleeps, because its background thread may share its core. The interval doubles up to the second value.
static const double POLL_SECONDS_MIN = 25e-6, POLL_SECONDS_MAX = 4e-3;

// One rank's state in the exchange of collective gets.
typedef struct {
    MPI_Comm comm;
    epochstore_handle checkpoint;
    // The first failure of this rank. It then sends nothing more, and discards what it receives.
    int status;
    int send_count;
    size_t send_bytes;
    MPI_Request requests[SEND_COUNT_MAX];
    epochstore_message messages[SEND_COUNT_MAX];
    char *buffer;
    int buffer_bytes;
} exchange_state;

// Records the failure of an MPI call, and returns whether it succeeded.
static int record_mpi_status(exchange_state *state, int mpi_status) {
    if (state->status == EPOCHSTORE_OK) state->status = check_mpi(mpi_status);
    return mpi_status == MPI_SUCCESS;
}

// Receives the messages that have arrived, and returns their count.
static int receive_messages(exchange_state *state) {
    for (int count = 0;; count++) {
        int has_message = 0, length = 0;
        MPI_Status envelope;
        record_mpi_status(state, MPI_Iprobe(MPI_ANY_SOURCE, 0, state->comm, &has_message, &envelope));
        if (!has_message || count == SEND_COUNT_MAX) return count;
        MPI_Get_count(&envelope, MPI_BYTE, &length);
        if (length > state->buffer_bytes) {
            free(state->buffer);
            state->buffer = (char *)malloc(length);
            state->buffer_bytes = state->buffer ? length : 0;
        }
        // Without memory, the truncated receive fails this rank and still completes the send.
        int sender = envelope.MPI_SOURCE;
        record_mpi_status(state, MPI_Recv(state->buffer, state->buffer_bytes, MPI_BYTE, sender, 0, state->comm, &envelope));
        if (state->status == EPOCHSTORE_OK) {
            state->status = epochstore_receive_message(state->checkpoint, sender, state->buffer, length);
        }
    }
}

// Frees the messages that have been received, and returns their count.
static int complete_sends(exchange_state *state) {
    int old_count = state->send_count;
    for (int index = old_count - 1; index >= 0; index--) {
        int is_done = 0;
        if (record_mpi_status(state, MPI_Test(&state->requests[index], &is_done, MPI_STATUS_IGNORE)) && !is_done) continue;
        state->send_bytes -= state->messages[index].length;
        epochstore_free_message(&state->messages[index]);
        state->send_count--;
        state->requests[index] = state->requests[state->send_count];
        state->messages[index] = state->messages[state->send_count];
    }
    return old_count - state->send_count;
}

// Starts the send of a message that is ready within `timeout_seconds`, and returns whether there was one.
static int send_message(exchange_state *state, double timeout_seconds, int *is_finished) {
    epochstore_message *message = &state->messages[state->send_count];
    state->status = epochstore_take_message(state->checkpoint, timeout_seconds, message, is_finished);
    if (!message->bytes) return 0;
    int length = message->length > INT_MAX ? -1 : (int)message->length;
    MPI_Request *request = &state->requests[state->send_count];
    if (record_mpi_status(state, MPI_Issend(message->bytes, length, MPI_BYTE, message->rank, 0, state->comm, request))) {
        state->send_count++;
        state->send_bytes += message->length;
    } else {
        epochstore_free_message(message);
    }
    return 1;
}

// Returns when all ranks' messages of one phase have been received. A rank enters the barrier once its own have been.
static void run_exchange_phase(exchange_state *state) {
    MPI_Request barrier = MPI_REQUEST_NULL;
    double poll_seconds = 0;
    for (int is_finished = 0, is_done = 0; !is_done;) {
        int event_count = receive_messages(state) + complete_sends(state);
        double timeout_seconds = event_count ? 0 : poll_seconds;
        is_finished |= state->status != EPOCHSTORE_OK;
        if (!is_finished && state->send_count < SEND_COUNT_MAX && state->send_bytes < SEND_BYTES_MAX) {
            event_count += send_message(state, timeout_seconds, &is_finished);
        } else if (barrier == MPI_REQUEST_NULL && is_finished && state->send_count == 0) {
            is_done = !record_mpi_status(state, MPI_Ibarrier(state->comm, &barrier));
            event_count++;
        } else {
            if (barrier != MPI_REQUEST_NULL && !record_mpi_status(state, MPI_Test(&barrier, &is_done, MPI_STATUS_IGNORE))) return;
            struct timespec interval = {0, (long)(timeout_seconds * 1e9)};
            if (!is_done && timeout_seconds > 0) nanosleep(&interval, NULL);
        }
        poll_seconds = event_count ? 0 : 2 * poll_seconds + POLL_SECONDS_MIN;
        if (poll_seconds > POLL_SECONDS_MAX) poll_seconds = POLL_SECONDS_MAX;
    }
}

// Runs the exchange of the deferred gets, and returns the same status on all ranks.
static int exchange_gets(MPI_Comm comm, epochstore_handle checkpoint, int status) {
    exchange_state state = {.checkpoint = checkpoint, .status = status};
    // The application's messages cannot match those of a duplicate.
    int rank_count = 0, mpi_status = MPI_Comm_dup(comm, &state.comm);
    if (mpi_status != MPI_SUCCESS) return check_mpi(mpi_status);
    record_mpi_status(&state, MPI_Comm_set_errhandler(state.comm, MPI_ERRORS_RETURN));
    record_mpi_status(&state, MPI_Comm_size(comm, &rank_count));
    if (state.status == EPOCHSTORE_OK) state.status = epochstore_begin_exchange(checkpoint, get_rank(comm), rank_count);
    for (int is_last = 0; !is_last;) {
        run_exchange_phase(&state);
        // A failure comes first, because it leaves the other ranks without some messages. The reduction also keeps the
        // next phase's messages from a rank that is still in this one.
        state.status = epochstore_mpi_share_status(comm, state.status);
        if (state.status == EPOCHSTORE_OK) {
            state.status = epochstore_mpi_share_status(comm, epochstore_advance_exchange(checkpoint, &is_last));
        }
        is_last |= state.status != EPOCHSTORE_OK;
    }
    free(state.buffer);
    MPI_Comm_free(&state.comm);
    return state.status;
}

int epochstore_mpi_wait_for_gets(MPI_Comm comm, epochstore_handle checkpoint, int status) {
    status = exchange_gets(comm, checkpoint, status);
    if (status == EPOCHSTORE_OK) return epochstore_mpi_share_status(comm, epochstore_wait_for_gets(checkpoint));
    char message[MESSAGE_BYTES_MAX];
    snprintf(message, sizeof message, "%s", epochstore_get_error_message());
    // An unfinished exchange drops the gets that are still deferred. The wait releases the buffers of all.
    epochstore_begin_exchange(checkpoint, 0, 1);
    epochstore_wait_for_gets(checkpoint);
    return epochstore_set_error(status, message);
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

int epochstore_mpi_fortran_begin_gets(int comm, epochstore_handle checkpoint) {
    return epochstore_mpi_begin_gets(MPI_Comm_f2c(comm), checkpoint);
}

int epochstore_mpi_fortran_wait_for_gets(int comm, epochstore_handle checkpoint, int status) {
    return epochstore_mpi_wait_for_gets(MPI_Comm_f2c(comm), checkpoint, status);
}

int epochstore_mpi_fortran_close(int comm, epochstore_handle checkpoint) {
    return epochstore_mpi_close(MPI_Comm_f2c(comm), checkpoint);
}
