// A rank writes its part at once, because it must not wait for the others. So another rank's part of an earlier collective
// write can take effect later. If their ranges overlap, the rank reads its part back when both are committed.
// The ranks also gather their commits' epochs. A write that follows a rank's wait is above all of those, and is no loss.
//
// MPI has no callback for the progress of a generalized request, so the calls that test requests poll the barriers.

#include "requests.h"

#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>

#include "errors.h"
#include "expected_bytes.h"
#include "interpose.h"
#include "write_order.h"

// Contain one rank's bytes of the queued blocking collective writes, and of the non-blocking one that follows them.
typedef struct {
    byte_range queued, current;
    // At least the epoch of each of these writes.
    uint64_t commit_epoch;
} written_ranges;

typedef struct pending_request {
    struct pending_request *next;
    pool_file *file;
    MPI_Comm communicator;
    // The barrier is null until this rank has written its part.
    MPI_Request barrier, request;
    // The barrier gathers each rank's `own_ranges` in `all_ranges`.
    written_ranges own_ranges, *all_ranges;
    // Whether this rank's part overlaps an earlier collective write that may have been uncommitted at its start.
    bool has_conflict;
    // This rank's part. It is empty if no earlier write can overlap it.
    expected_bytes expected;
} pending_request;

// In the order of their starts.
static pending_request *pending_requests;
static atomic_bool has_pending_requests;
static pthread_mutex_t requests_mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;

// Returns the oldest request of `file`, or NULL. The caller holds `requests_mutex`.
static pending_request *find_first_request(const pool_file *file) {
    pending_request *entry = pending_requests;
    while (entry && entry->file != file) entry = entry->next;
    return entry;
}

static pending_request *add_request(const file_transfer *transfer) {
    pool_file *file = transfer->file;
    byte_range range = find_file_range(transfer->view, transfer->position, transfer->byte_count);
    bool overlaps_queue = have_overlap(range, file->collective_range);
    pending_request *entry = resize_array(NULL, 1, sizeof *entry), **link = &pending_requests;
    *entry = (pending_request){.file = file,
                               .communicator = file->communicator,
                               .barrier = MPI_REQUEST_NULL,
                               .own_ranges = {.queued = file->rank_range, .current = range},
                               .all_ranges = resize_array(NULL, file->rank_count, sizeof(written_ranges))};
    file->collective_range = file->rank_range = EMPTY_RANGE;
    lock_or_exit(&requests_mutex);
    if (transfer->byte_count > 0 && (find_first_request(file) || overlaps_queue)) {
        entry->expected = allocate_expected_bytes(transfer);
    }
    while (*link) link = &(*link)->next;
    *link = entry;
    has_pending_requests = true;
    pthread_mutex_unlock(&requests_mutex);
    return entry;
}

int start_collective_write(file_transfer *transfer, MPI_Request request) {
    pending_request *entry = add_request(transfer);
    int error = transfer_independently(transfer);
    if (error || (error = sync_rank(entry->file))) mark_failure_reported(entry->file);
    epochstore_advance_file_epoch(entry->file->data, 0, &entry->own_ranges.commit_epoch);
    MPI_Request barrier;
    PMPI_Iallgather(&entry->own_ranges, sizeof(written_ranges), MPI_BYTE, entry->all_ranges, sizeof(written_ranges),
                    MPI_BYTE, entry->communicator, &barrier);
    lock_or_exit(&requests_mutex);
    if (error) free_expected_bytes(&entry->expected);
    entry->request = error ? MPI_REQUEST_NULL : request;
    entry->barrier = barrier;
    pthread_mutex_unlock(&requests_mutex);
    return error;
}

int write_spans(pool_file *file, const epochstore_file_span *spans, size_t span_count, const char *data) {
    RETURN_IF_ERROR(file->write_error);
    if (!has_pending_requests) return convert_error(epochstore_write_file(file->data, spans, span_count, data));
    lock_or_exit(&requests_mutex);
    int error = convert_error(epochstore_write_file(file->data, spans, span_count, data));
    for (pending_request *entry = pending_requests; entry && !error; entry = entry->next) {
        int is_same = entry->file == file;
        if (!entry->expected.data) continue;
        if (!is_same) epochstore_is_same_file(file->data, entry->file->data, &is_same);
        if (is_same) apply_write(&entry->expected, spans, span_count, data);
    }
    pthread_mutex_unlock(&requests_mutex);
    return error;
}

// Compares the ranges that `entry` has gathered with this rank's parts of it and of the file's later requests.
static void mark_conflicts(pending_request *entry) {
    for (pending_request *later = entry; later; later = later->next) {
        if (later->file != entry->file || !later->expected.data) continue;
        byte_range range = later->own_ranges.current;
        for (int rank = 0; rank < entry->file->rank_count && !later->has_conflict; rank++) {
            if (rank == entry->file->rank) continue;
            written_ranges other = entry->all_ranges[rank];
            later->has_conflict =
                have_overlap(range, other.queued) || (later != entry && have_overlap(range, other.current));
        }
    }
}

// The barrier of `entry` and those of the file's earlier requests have ended. The caller holds `requests_mutex`.
static void complete_request(pending_request *entry) {
    uint64_t epoch = 0;
    for (int rank = 0; rank < entry->file->rank_count; rank++) epoch = MAX(epoch, entry->all_ranges[rank].commit_epoch);
    EVALUATE_IN_CALL(epochstore_advance_file_epoch(entry->file->data, epoch, &(uint64_t){0}));
    mark_conflicts(entry);
    if (entry->expected.data && entry->has_conflict) {
        int error = EVALUATE_IN_CALL(verify_bytes(entry->file, &entry->expected, epoch));
        if (error) mark_failed_write(entry->file, error);
    }
    if (entry->request != MPI_REQUEST_NULL) PMPI_Grequest_complete(entry->request);
    free_expected_bytes(&entry->expected);
    free(entry->all_ranges);
    free(entry);
}

// Completes the requests whose barriers have ended. Returns whether one of `communicator` remains, or with MPI_COMM_NULL
// whether any does.
static bool poll_barriers(MPI_Comm communicator) {
    if (!has_pending_requests) return false;
    bool is_pending = false;
    lock_or_exit(&requests_mutex);
    for (pending_request **link = &pending_requests, *entry; (entry = *link);) {
        int is_complete = false;
        if (entry->barrier != MPI_REQUEST_NULL && entry == find_first_request(entry->file)) {
            FIND_NEXT(PMPI_Test)(&entry->barrier, &is_complete, MPI_STATUS_IGNORE);
        }
        if (is_complete) {
            *link = entry->next;
            complete_request(entry);
        } else {
            is_pending |= communicator == MPI_COMM_NULL || communicator == entry->communicator;
            link = &entry->next;
        }
    }
    has_pending_requests = pending_requests != NULL;
    pthread_mutex_unlock(&requests_mutex);
    return is_pending;
}

void finish_requests(MPI_Comm communicator) {
    while (poll_barriers(communicator)) continue;
}

#define DEFINE_TEST(name, parameters, arguments) \
    INTERPOSE(int, name, parameters, arguments, EXPIRE_CACHES_ON_RETURN(); poll_barriers(MPI_COMM_NULL))

// Repeats `test`, which sets `is_complete`, instead of blocking while a barrier needs polling.
#define DEFINE_WAIT(name, parameters, arguments, test)                     \
    INTERPOSE(int, name, parameters, arguments, EXPIRE_CACHES_ON_RETURN(); \
              for (int is_complete; poll_barriers(MPI_COMM_NULL);) {       \
                  RETURN_IF_ERROR(test);                                   \
                  if (is_complete) return MPI_SUCCESS;                     \
              })

static int test_some(int count, MPI_Request *requests, int *complete_count, int *indexes, int *is_complete,
                     MPI_Status *statuses) {
    RETURN_IF_ERROR(PMPI_Testsome(count, requests, complete_count, indexes, statuses));
    *is_complete = *complete_count != 0;
    return MPI_SUCCESS;
}

// clang-format off
DEFINE_TEST(Test, (MPI_Request *request, int *flag, MPI_Status *status), (request, flag, status))
DEFINE_TEST(Request_get_status, (MPI_Request request, int *flag, MPI_Status *status), (request, flag, status))

#define DEFINE_ARRAY_TESTS(prefix, request_type) \
    DEFINE_TEST(prefix##all, (int count, request_type requests[], int *flag, MPI_Status statuses[]), \
                (count, requests, flag, statuses)) \
    DEFINE_TEST(prefix##any, (int count, request_type requests[], int *index, int *flag, MPI_Status *status), \
                (count, requests, index, flag, status)) \
    DEFINE_TEST(prefix##some, \
                (int count, request_type requests[], int *complete_count, int indexes[], MPI_Status statuses[]), \
                (count, requests, complete_count, indexes, statuses))

DEFINE_ARRAY_TESTS(Test, MPI_Request)
#if MPI_VERSION * 10 + MPI_SUBVERSION >= 41
DEFINE_ARRAY_TESTS(Request_get_status_, const MPI_Request)
#endif

DEFINE_WAIT(Wait, (MPI_Request *request, MPI_Status *status), (request, status),
            PMPI_Test(request, &is_complete, status))
DEFINE_WAIT(Waitall, (int count, MPI_Request requests[], MPI_Status statuses[]), (count, requests, statuses),
            PMPI_Testall(count, requests, &is_complete, statuses))
DEFINE_WAIT(Waitany, (int count, MPI_Request requests[], int *index, MPI_Status *status),
            (count, requests, index, status), PMPI_Testany(count, requests, index, &is_complete, status))
DEFINE_WAIT(Waitsome, (int count, MPI_Request requests[], int *complete_count, int indexes[], MPI_Status statuses[]),
            (count, requests, complete_count, indexes, statuses),
            test_some(count, requests, complete_count, indexes, &is_complete, statuses))
// clang-format on
