#include "write_order.h"

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/param.h>

#include "interpose.h"

static LIST_HEAD(, pool_file) handles;
static atomic_bool has_any_queued_writes;
// Guards `handles`, and the `queue` and `next_handle` of each.
static pthread_mutex_t order_mutex = PTHREAD_MUTEX_INITIALIZER;

#define FOR_EACH_OTHER_HANDLE(other, file) \
    for (pool_file *other = (file)->next_handle; other != (file); other = other->next_handle)

// A forked child cannot commit its parent's writes, and may have inherited `order_mutex` in the locked state.
static void clear_queued_flag(void) {
    has_any_queued_writes = false;
}

__attribute__((constructor)) static void register_fork_handler(void) {
    pthread_atfork(NULL, NULL, clear_queued_flag);
}

void track_handle(pool_file *file) {
    pthread_mutex_lock(&order_mutex);
    pool_file *other;
    LIST_FOREACH(other, &handles, list_entry) {
        int is_same;
        if (epochstore_is_same_file(file->data, other->data, &is_same) == EPOCHSTORE_OK && is_same) break;
    }
    file->next_handle = other ? other->next_handle : file;
    if (other) other->next_handle = file;
    LIST_INSERT_HEAD(&handles, file, list_entry);
    pthread_mutex_unlock(&order_mutex);
}

void untrack_handle(pool_file *file) {
    pthread_mutex_lock(&order_mutex);
    pool_file *previous = file;
    FOR_EACH_OTHER_HANDLE(other, file) {
        // A read-only handle may use its cache again, so this drops what precedes the writes. It sends no request.
        if (is_writable(file) && !is_writable(other)) epochstore_sync_file(other->data);
        previous = other;
    }
    previous->next_handle = file->next_handle;
    LIST_REMOVE(file, list_entry);
    pthread_mutex_unlock(&order_mutex);
}

void mark_queued_writes(pool_file *file, queue_state kind) {
    pthread_mutex_lock(&order_mutex);
    file->queue = MAX(file->queue, kind);
    has_any_queued_writes = true;
    pthread_mutex_unlock(&order_mutex);
}

// Commits the queue of `file` if its state is at least `state_min`. The caller holds `order_mutex`.
static int commit_queue(pool_file *file, queue_state state_min) {
    if (file->queue < state_min) return MPI_SUCCESS;
    file->queue = QUEUE_EMPTY;
    return convert_error(epochstore_sync_file(file->data));
}

int commit_other_handles(pool_file *file) {
    int error = MPI_SUCCESS;
    pthread_mutex_lock(&order_mutex);
    FOR_EACH_OTHER_HANDLE(other, file) {
        if (!error) error = commit_queue(other, QUEUE_COLLECTIVE);
    }
    pthread_mutex_unlock(&order_mutex);
    return error;
}

bool has_writable_handle(pool_file *file) {
    bool is_found = is_writable(file);
    pthread_mutex_lock(&order_mutex);
    FOR_EACH_OTHER_HANDLE(other, file) is_found |= is_writable(other);
    pthread_mutex_unlock(&order_mutex);
    return is_found;
}

void reset_known_sizes(pool_file *file) {
    pthread_mutex_lock(&order_mutex);
    file->known_size = 0;
    FOR_EACH_OTHER_HANDLE(other, file) other->known_size = 0;
    pthread_mutex_unlock(&order_mutex);
}

int sync_rank(pool_file *file) {
    RETURN_IF_ERROR(commit_other_handles(file));
    int error = convert_error(epochstore_sync_file(file->data));
    if (!error) return MPI_SUCCESS;
    pthread_mutex_lock(&order_mutex);
    file->queue = QUEUE_EMPTY;
    pthread_mutex_unlock(&order_mutex);
    return error;
}

static void exit_immediately(void) {
    fflush(stdout);
    _Exit(EXIT_FAILURE);
}

// The caller holds `order_mutex`, so no other thread can send a message between a failure and the abort.
static void commit_or_abort(queue_state state_min) {
    pool_file *file;
    LIST_FOREACH(file, &handles, list_entry) {
        int error = commit_queue(file, state_min);
        // The readers of a deleted file fail too.
        if (error == MPI_SUCCESS || error == MPI_ERR_NO_SUCH_FILE) continue;
        report_error(error, "aborting the job, because a queued write to \"%s\" failed", file->path);
        // MPI_Abort may call exit(), and the program's exit handlers would wait for `order_mutex`.
        atexit(exit_immediately);
        PMPI_Abort(file->communicator, EXIT_FAILURE);
        exit_immediately();
    }
}

void commit_queued_writes(void) {
    if (!has_any_queued_writes) return;
    pthread_mutex_lock(&order_mutex);
    commit_or_abort(QUEUE_COLLECTIVE);
    // Cleared last, so that another thread cannot send a message during the commits.
    has_any_queued_writes = false;
    pthread_mutex_unlock(&order_mutex);
}

int sync_all_ranks(pool_file *file) {
    file->collective_range = file->rank_range = EMPTY_RANGE;
    return reduce_error(file->communicator, sync_rank(file));
}

static byte_range merge_ranges(byte_range left, byte_range right) {
    return (byte_range){MIN(left.start, right.start), MAX(left.end, right.end)};
}

// Describes a collective write of consecutive ranks.
typedef struct {
    int64_t error;
    // These contain the ranks' bytes of this call, and those of this call and the queued ones.
    byte_range current, accumulated;
    // Whether each rank's `accumulated` range is below those of all higher ranks.
    int64_t is_ascending;
} write_summary;

static void merge_summaries(void *lower_ranks, void *higher_ranks, int *count, MPI_Datatype *type) {
    (void)type;
    write_summary *lower = lower_ranks, *higher = higher_ranks;
    for (int index = 0; index < *count; index++, lower++, higher++) {
        higher->is_ascending &= lower->is_ascending && lower->accumulated.end <= higher->accumulated.start;
        higher->error = MAX(lower->error, higher->error);
        higher->current = merge_ranges(lower->current, higher->current);
        higher->accumulated = merge_ranges(lower->accumulated, higher->accumulated);
    }
}

// The datatype and the operation are freed at once, because MPICH reports those that remain at MPI_Finalize.
static void reduce_summary(const pool_file *file, write_summary *summary) {
    MPI_Datatype type;
    MPI_Op operation;
    PMPI_Type_contiguous(sizeof *summary / sizeof(int64_t), MPI_INT64_T, &type);
    PMPI_Type_commit(&type);
    PMPI_Op_create(merge_summaries, false, &operation);
    // This library's own PMPI_Allreduce would commit every queue.
    FIND_NEXT(PMPI_Allreduce)(MPI_IN_PLACE, summary, 1, type, operation, file->communicator);
    PMPI_Op_free(&operation);
    PMPI_Type_free(&type);
}

// Collective writes commute unless two ranks write the same byte, so they stay queued and small ones are still packed.
// That is certain if the calls advance through the file, or if each rank stays within its own segment.
int order_collective_write(pool_file *file, byte_range range) {
    int error = commit_other_handles(file);
    pthread_mutex_lock(&order_mutex);
    if (!error) error = commit_queue(file, QUEUE_INDEPENDENT);
    commit_or_abort(QUEUE_INDEPENDENT);
    pthread_mutex_unlock(&order_mutex);

    write_summary summary = {error, range, merge_ranges(file->rank_range, range), true};
    reduce_summary(file, &summary);
    RETURN_IF_ERROR(summary.error);
    byte_range current = summary.current, queued = file->collective_range;
    if (!summary.is_ascending && current.start < queued.end && queued.start < current.end) {
        RETURN_IF_ERROR(sync_all_ranks(file));
    }
    file->collective_range = merge_ranges(file->collective_range, current);
    file->rank_range = merge_ranges(file->rank_range, range);
    return MPI_SUCCESS;
}
