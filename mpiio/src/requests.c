// MPI has no callback for the progress of a generalized request, so the calls that test requests poll the barriers.

#include "requests.h"

#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>

#include "errors.h"
#include "interpose.h"

typedef struct pending_request {
    struct pending_request *next;
    MPI_Comm communicator;
    MPI_Request barrier, request;
} pending_request;

static pending_request *pending_requests;
static atomic_bool has_pending_requests;
static pthread_mutex_t requests_mutex = PTHREAD_MUTEX_INITIALIZER;

void complete_after_barrier(MPI_Comm communicator, MPI_Request request) {
    MPI_Request barrier;
    PMPI_Ibarrier(communicator, &barrier);
    pending_request *entry = resize_array(NULL, 1, sizeof *entry);
    pthread_mutex_lock(&requests_mutex);
    *entry = (pending_request){pending_requests, communicator, barrier, request};
    pending_requests = entry;
    has_pending_requests = true;
    pthread_mutex_unlock(&requests_mutex);
}

// Completes the requests whose barriers have ended. Returns whether one of `communicator` remains, or with MPI_COMM_NULL
// whether any does.
static bool poll_barriers(MPI_Comm communicator) {
    if (!has_pending_requests) return false;
    bool is_pending = false;
    pthread_mutex_lock(&requests_mutex);
    for (pending_request **link = &pending_requests, *entry; (entry = *link);) {
        int is_complete = false;
        FIND_NEXT(PMPI_Test)(&entry->barrier, &is_complete, MPI_STATUS_IGNORE);
        if (is_complete) {
            if (entry->request != MPI_REQUEST_NULL) PMPI_Grequest_complete(entry->request);
            *link = entry->next;
            free(entry);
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
    INTERPOSE(int, name, parameters, arguments, poll_barriers(MPI_COMM_NULL))

// Repeats `test`, which sets `is_complete`, instead of blocking while a barrier needs polling.
#define DEFINE_WAIT(name, parameters, arguments, test)                                                \
    INTERPOSE(int, name, parameters, arguments, for (int is_complete; poll_barriers(MPI_COMM_NULL);) { \
        RETURN_IF_ERROR(test);                                                                        \
        if (is_complete) return MPI_SUCCESS;                                                          \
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
