// The read and write calls: their arguments, positioning, statuses and requests.

#include <stdlib.h>

#include "collective.h"
#include "datatype.h"
#include "interpose.h"
#include "requests.h"
#include "write_order.h"

// Without AT_OFFSET or ORDERED, a call uses the individual file pointer.
enum { READ = 0, WRITE = 1, COLLECTIVE = 2, AT_OFFSET = 4, ORDERED = 8 };

typedef struct {
    int flags;
    MPI_Offset offset;
    const void *buffer;
    MPI_Count count;
    MPI_Datatype type;
} access_call;

static int describe_memory(const access_call *call, file_transfer *transfer) {
    RETURN_IF_ERROR(check_access(transfer->file, transfer->is_write));
    RETURN_IF_ERROR(flatten_datatype(call->type, &transfer->memory));
    int64_t byte_count, etype_bytes = transfer->file->view.etype_bytes;
    if (call->count < 0 || __builtin_mul_overflow(call->count, transfer->memory.size, &byte_count)) {
        return report_error(MPI_ERR_COUNT, "count %lld is negative or too large", (long long)call->count);
    }
    if (byte_count % etype_bytes != 0) {
        return report_error(MPI_ERR_TYPE, "%lld bytes are not a multiple of the etype's %lld bytes",
                            (long long)byte_count, (long long)etype_bytes);
    }
    if (byte_count > 0 && !call->buffer && find_span(&transfer->memory, 0, 1).offset == 0) {
        return report_error(MPI_ERR_BUFFER, "the buffer for %lld bytes is NULL", (long long)byte_count);
    }
    transfer->byte_count = byte_count;
    return MPI_SUCCESS;
}

// Returns the offset at which `call` starts, and moves the pointer that it uses by `etype_count`.
static MPI_Offset advance_pointer(pool_file *file, const access_call *call, int64_t etype_count) {
    if (call->flags & AT_OFFSET) return call->offset;
    if (!(call->flags & ORDERED)) return atomic_fetch_add(&file->individual_pointer, etype_count);
    int64_t end, total;
    PMPI_Scan(&etype_count, &end, 1, MPI_INT64_T, MPI_SUM, file->communicator);
    PMPI_Allreduce(&etype_count, &total, 1, MPI_INT64_T, MPI_SUM, file->communicator);
    return atomic_fetch_add(&file->shared_pointer, total) + end - etype_count;
}

// After a failure, `transfer` is empty. The caller frees its `memory` in either case.
static int prepare_transfer(pool_file *file, const access_call *call, file_transfer *transfer) {
    *transfer = (file_transfer){
        .file = file, .view = &file->view, .is_write = call->flags & WRITE, .buffer = (uintptr_t)call->buffer};
    int error = describe_memory(call, transfer);
    MPI_Offset offset = advance_pointer(file, call, transfer->byte_count / file->view.etype_bytes);
    if (!error) error = find_position(&file->view, offset, transfer->byte_count, &transfer->position);
    if (error) transfer->byte_count = 0;
    return error;
}

static int run_access(pool_file *file, access_call call, int64_t *transferred_bytes) {
    file_transfer transfer;
    int error = prepare_transfer(file, &call, &transfer);
    int transfer_error = call.flags & COLLECTIVE ? transfer_collectively(&transfer) : transfer_independently(&transfer);
    // The program can then tell other ranks of the error without aborting the job.
    if (transfer_error && transfer.is_write) mark_failure_reported(file);
    free_layout(&transfer.memory);
    *transferred_bytes = transfer.transferred_bytes;
    return error ? error : transfer_error;
}

// Open MPI and MPICH store a byte count, from which they derive the count and the elements of any datatype.
static int set_status(MPI_Status *status, int64_t byte_count) {
    if (status == MPI_STATUS_IGNORE) return MPI_SUCCESS;
    RETURN_IF_ERROR(PMPI_Status_set_cancelled(status, false));
    return PMPI_Status_set_elements_x(status, MPI_BYTE, byte_count);
}

static int run_blocking(pool_file *file, access_call call, MPI_Status *status) {
    int64_t byte_count;
    int error = run_access(file, call, &byte_count);
    RETURN_IF_ERROR(set_status(status, byte_count));
    return error;
}

static int query_request(void *byte_count, MPI_Status *status) {
    status->MPI_SOURCE = status->MPI_TAG = MPI_UNDEFINED;
    status->MPI_ERROR = MPI_SUCCESS;
    return set_status(status, *(int64_t *)byte_count);
}

static int free_request(void *byte_count) {
    free(byte_count);
    return MPI_SUCCESS;
}

static int ignore_cancellation(void *byte_count, int is_complete) {
    (void)byte_count, (void)is_complete;
    return MPI_SUCCESS;
}

// The request of a collective write completes once every rank has committed its part, so that later writes follow it.
// Any other request is already complete, and its write continues in the background.
static int run_nonblocking(pool_file *file, access_call call, MPI_Request *request) {
    *request = MPI_REQUEST_NULL;
    int64_t *byte_count = resize_array(NULL, 1, sizeof *byte_count);
    int error = PMPI_Grequest_start(query_request, free_request, ignore_cancellation, byte_count, request);
    if (error) {
        free(byte_count);
        return error;
    }
    if (call.flags & COLLECTIVE && call.flags & WRITE && file->rank_count > 1) {
        file_transfer transfer;
        error = prepare_transfer(file, &call, &transfer);
        *byte_count = transfer.byte_count;
        int write_error = start_collective_write(&transfer, error ? MPI_REQUEST_NULL : *request);
        free_layout(&transfer.memory);
        if (!error && !(error = write_error)) return MPI_SUCCESS;
    } else {
        // A non-blocking collective call must not wait for other ranks.
        call.flags &= ~COLLECTIVE;
        error = run_access(file, call, byte_count);
    }
    RETURN_IF_ERROR(PMPI_Grequest_complete(*request));
    if (error) PMPI_Request_free(request);
    return error;
}

static int begin_split(pool_file *file, access_call call) {
    if (file->has_split_transfer) return report_error(MPI_ERR_IO, "a split collective call is already active");
    RETURN_IF_ERROR(run_access(file, call, &file->split_transfer_bytes));
    file->has_split_transfer = true;
    return MPI_SUCCESS;
}

static int end_split(pool_file *file, MPI_Status *status) {
    if (!file->has_split_transfer) return report_error(MPI_ERR_IO, "no split collective call is active");
    file->has_split_transfer = false;
    return set_status(status, file->split_transfer_bytes);
}

static int reject_shared_pointer(const char *function) {
    return report_error(MPI_ERR_UNSUPPORTED_OPERATION,
                        "%s is not supported: only collective calls move the shared file pointer", function);
}

// clang-format off
#define CALL(flags, offset) ((access_call){flags, offset, buffer, count, type})

#define DEFINE_BLOCKING(name, parameters, arguments, call) \
    INTERPOSE_FILE(name, APPEND(parameters, MPI_Status *status), APPEND(arguments, status), \
                   run_blocking(file, call, status))

#define DEFINE_NONBLOCKING(name, parameters, arguments, call) \
    INTERPOSE_FILE(name, APPEND(parameters, MPI_Request *request), APPEND(arguments, request), \
                   run_nonblocking(file, call, request))

// For the `name` read_at: read_at, iread_at, read_at_all, iread_at_all and read_at_all_begin.
#define DEFINE_VARIANTS(name, suffix, parameters, arguments, flags, offset) \
    DEFINE_BLOCKING(name##suffix, parameters, arguments, CALL(flags, offset)) \
    DEFINE_NONBLOCKING(i##name##suffix, parameters, arguments, CALL(flags, offset)) \
    DEFINE_BLOCKING(name##_all##suffix, parameters, arguments, CALL(flags | COLLECTIVE, offset)) \
    DEFINE_NONBLOCKING(i##name##_all##suffix, parameters, arguments, CALL(flags | COLLECTIVE, offset)) \
    INTERPOSE_FILE(name##_all_begin##suffix, parameters, arguments, begin_split(file, CALL(flags | COLLECTIVE, offset)))

#define DEFINE_POINTER_CALLS(verb, suffix, parameters, arguments, flags) \
    DEFINE_VARIANTS(verb, suffix, parameters, arguments, flags, 0) \
    DEFINE_BLOCKING(verb##_ordered##suffix, parameters, arguments, CALL(flags | COLLECTIVE | ORDERED, 0)) \
    INTERPOSE_FILE(verb##_ordered_begin##suffix, parameters, arguments, \
                   begin_split(file, CALL(flags | COLLECTIVE | ORDERED, 0))) \
    INTERPOSE_FILE(verb##_shared##suffix, APPEND(parameters, MPI_Status *status), APPEND(arguments, status), \
                   reject_shared_pointer(__func__)) \
    INTERPOSE_FILE(i##verb##_shared##suffix, APPEND(parameters, MPI_Request *request), APPEND(arguments, request), \
                   reject_shared_pointer(__func__))

// Every call of one direction that takes a count.
#define DEFINE_CALLS(verb, suffix, buffer_type, count_type, flags) \
    DEFINE_POINTER_CALLS(verb, suffix, (MPI_File handle, buffer_type buffer, count_type count, MPI_Datatype type), \
                         (handle, buffer, count, type), flags) \
    DEFINE_VARIANTS(verb##_at, suffix, \
                    (MPI_File handle, MPI_Offset offset, buffer_type buffer, count_type count, MPI_Datatype type), \
                    (handle, offset, buffer, count, type), flags | AT_OFFSET, offset)

#define DEFINE_SPLIT_END(name, buffer_type) \
    INTERPOSE_FILE(name, (MPI_File handle, buffer_type buffer, MPI_Status *status), (handle, buffer, status), \
                   end_split(file, status))
// clang-format on

DEFINE_CALLS(read, , void *, int, READ)
DEFINE_CALLS(write, , const void *, int, WRITE)
#if MPI_VERSION >= 4
DEFINE_CALLS(read, _c, void *, MPI_Count, READ)
DEFINE_CALLS(write, _c, const void *, MPI_Count, WRITE)
#endif
DEFINE_SPLIT_END(read_all_end, void *)
DEFINE_SPLIT_END(read_at_all_end, void *)
DEFINE_SPLIT_END(read_ordered_end, void *)
DEFINE_SPLIT_END(write_all_end, const void *)
DEFINE_SPLIT_END(write_at_all_end, const void *)
DEFINE_SPLIT_END(write_ordered_end, const void *)
