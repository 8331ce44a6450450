#include "write_order.h"

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/param.h>

#include "interpose.h"
#include "requests.h"

enum { TREE_DEGREE = 16 };

static LIST_HEAD(, pool_file) handles;
static atomic_bool has_any_queued_writes;
// Guards `handles`, and the `queue` and `next_handle` of each.
static pthread_mutex_t order_mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;

#define FOR_EACH_OTHER_HANDLE(other, file) \
    for (pool_file *other = (file)->next_handle; other != (file); other = other->next_handle)

static void exit_immediately(void) {
    fflush(stdout);
    _Exit(EXIT_FAILURE);
}

void lock_or_exit(pthread_mutex_t *mutex) {
    if (pthread_mutex_lock(mutex) == 0) return;
    report_error(MPI_ERR_IO, "aborting the job, because a signal handler has interrupted a commit with an MPI call");
    exit_immediately();
}

static void lock_order_mutex(void) {
    lock_or_exit(&order_mutex);
}

// A forked child cannot commit its parent's writes, and may have inherited `order_mutex` in the locked state.
static void clear_queued_flag(void) {
    has_any_queued_writes = false;
}

__attribute__((constructor)) static void register_fork_handler(void) {
    pthread_atfork(NULL, NULL, clear_queued_flag);
}

bool has_queued_writes(uint64_t inode_number) {
    const pool_file *file;
    for (size_t index = 0; has_any_queued_writes && (file = get_table_entry(index)); index++) {
        bool may_match = !inode_number || !file->inode_number || file->inode_number == inode_number;
        if (may_match && file->queue != QUEUE_EMPTY) return true;
    }
    return false;
}

void track_handle(pool_file *file) {
    lock_order_mutex();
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
    lock_order_mutex();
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
    lock_order_mutex();
    file->queue = MAX(file->queue, kind);
    has_any_queued_writes = true;
    pthread_mutex_unlock(&order_mutex);
}

void mark_failed_write(pool_file *file, int error) {
    file->write_error = error;
    mark_queued_writes(file, QUEUE_INDEPENDENT);
}

static int sync_handle(pool_file *file) {
    // This keeps the read-ahead, whose bytes each later read validates.
    if (!is_writable(file)) return convert_error(epochstore_expire_file_cache(file->data));
    RETURN_IF_ERROR(convert_error(epochstore_sync_file(file->data)));
    return file->write_error;
}

// Commits the queue of `file` if its state is at least `state_min`. The caller holds `order_mutex`. A failed queue keeps
// its state, so every later commit repeats the failure until mark_failure_reported().
static int commit_queue(pool_file *file, queue_state state_min) {
    if (file->queue < state_min) return MPI_SUCCESS;
    int error = sync_handle(file);
    // The readers of a deleted file fail too.
    if (error == MPI_SUCCESS || error == MPI_ERR_NO_SUCH_FILE) file->queue = QUEUE_EMPTY;
    return error;
}

int commit_other_handles(pool_file *file) {
    int error = MPI_SUCCESS;
    lock_order_mutex();
    FOR_EACH_OTHER_HANDLE(other, file) {
        if (!error) error = commit_queue(other, QUEUE_COLLECTIVE);
    }
    pthread_mutex_unlock(&order_mutex);
    return error;
}

bool has_writable_handle(pool_file *file) {
    bool is_found = is_writable(file);
    lock_order_mutex();
    FOR_EACH_OTHER_HANDLE(other, file) is_found |= is_writable(other);
    pthread_mutex_unlock(&order_mutex);
    return is_found;
}

int sync_rank(pool_file *file) {
    RETURN_IF_ERROR(commit_other_handles(file));
    return sync_handle(file);
}

void mark_failure_reported(pool_file *file) {
    lock_order_mutex();
    // A call can also fail while the queued writes are intact. The program gets an error in either case.
    if (file->queue != QUEUE_EMPTY) epochstore_sync_file(file->data);
    file->queue = QUEUE_EMPTY;
    pthread_mutex_unlock(&order_mutex);
}

static void abort_job(const pool_file *file, int error) {
    report_error(error, "aborting the job, because a queued write to \"%s\" failed", file->path);
    // MPI_Abort may call exit(), and the program's exit handlers would wait for the caller's mutex.
    atexit(exit_immediately);
    PMPI_Abort(file->communicator, EXIT_FAILURE);
    exit_immediately();
}

// The caller holds `order_mutex`, so no other thread can send a message between a failure and the abort.
static void commit_or_abort(const pool_file *excluded_file) {
    pool_file *file;
    LIST_FOREACH(file, &handles, list_entry) {
        if (file == excluded_file) continue;
        int error = commit_queue(file, QUEUE_COLLECTIVE);
        if (file->queue != QUEUE_EMPTY) abort_job(file, error);
    }
}

void commit_queued_writes(void) {
    if (!has_any_queued_writes) return;
    ENTER_CALL();
    lock_order_mutex();
    commit_or_abort(NULL);
    // Cleared last, so that another thread cannot send a message during the commits.
    has_any_queued_writes = false;
    pthread_mutex_unlock(&order_mutex);
}

int sync_all_ranks(pool_file *file) {
    finish_requests(file->communicator);
    file->collective_range = file->rank_range = EMPTY_RANGE;
    int error = sync_rank(file);
    lock_order_mutex();
    pool_file *other;
    LIST_FOREACH(other, &handles, list_entry) {
        if (other == file && error) continue;
        int other_error = commit_queue(other, QUEUE_COLLECTIVE);
        if (!error && other->queue != QUEUE_EMPTY) error = other_error;
    }
    pthread_mutex_unlock(&order_mutex);
    return reduce_error(file->communicator, error);
}

// Describes a collective write of consecutive ranks.
typedef struct {
    int64_t error;
    // These contain the ranks' bytes of this call, and those of this call and the queued ones.
    byte_range current, accumulated;
    // Whether each rank's `accumulated` range is below those of all higher ranks.
    int64_t is_ascending;
} write_summary;

static void merge_summaries(write_summary *lower, const write_summary *higher) {
    lower->is_ascending &= higher->is_ascending && lower->accumulated.end <= higher->accumulated.start;
    lower->error = MAX(lower->error, higher->error);
    lower->current = merge_ranges(lower->current, higher->current);
    lower->accumulated = merge_ranges(lower->accumulated, higher->accumulated);
}

// These bypass this library's own functions, which would commit every queue.
static void send_summary(const pool_file *file, int peer, const write_summary *summary) {
    FIND_NEXT(PMPI_Send)(summary, sizeof *summary, MPI_BYTE, peer, SUMMARY_TAG, file->communicator);
}

static write_summary receive_summary(const pool_file *file, int peer) {
    write_summary summary;
    FIND_NEXT(PMPI_Recv)(&summary, sizeof summary, MPI_BYTE, peer, SUMMARY_TAG, file->communicator, MPI_STATUS_IGNORE);
    return summary;
}

// Reduces along a tree whose subtrees are consecutive ranks. This rank's `summary` covers `stride` of them. For an
// operation that does not commute, MPI_Allreduce would send log2(rank_count) messages per rank instead of 2.
static void reduce_summary(const pool_file *file, write_summary *summary, int64_t stride) {
    if (stride >= file->rank_count) return;
    int parent = file->rank - file->rank % (stride * TREE_DEGREE);
    if (parent != file->rank) {
        send_summary(file, parent, summary);
        *summary = receive_summary(file, parent);
        return;
    }
    int64_t end = MIN(parent + stride * TREE_DEGREE, file->rank_count);
    for (int64_t child = parent + stride; child < end; child += stride) {
        write_summary higher = receive_summary(file, child);
        merge_summaries(summary, &higher);
    }
    reduce_summary(file, summary, stride * TREE_DEGREE);
    for (int64_t child = parent + stride; child < end; child += stride) send_summary(file, child, summary);
}

// Collective writes commute unless two ranks write the same byte, so they stay queued and small ones are still packed.
// That is certain if the calls advance through the file, or if each rank stays within its own segment.
int order_collective_write(pool_file *file, byte_range range) {
    EXPIRE_CACHES_ON_RETURN();
    finish_requests(file->communicator);
    int error = commit_other_handles(file);
    lock_order_mutex();
    if (!error) error = commit_queue(file, QUEUE_INDEPENDENT);
    commit_or_abort(file);
    pthread_mutex_unlock(&order_mutex);

    write_summary summary = {error, range, merge_ranges(file->rank_range, range), true};
    reduce_summary(file, &summary, 1);
    RETURN_IF_ERROR(summary.error);
    if (!summary.is_ascending && have_overlap(summary.current, file->collective_range)) {
        RETURN_IF_ERROR(sync_all_ranks(file));
    }
    file->collective_range = merge_ranges(file->collective_range, summary.current);
    file->rank_range = merge_ranges(file->rank_range, range);
    return MPI_SUCCESS;
}
