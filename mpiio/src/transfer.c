#include "transfer.h"

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "read_cache.h"
#include "requests.h"
#include "write_order.h"

// Upper bounds of the packed copy of noncontiguous memory, and of the runs of one call into the library.
enum { PACKED_BYTES_MAX = 16 << 20, RUN_COUNT_MAX = 1 << 16 };

void copy_packed_bytes(const file_transfer *transfer, int64_t start, int64_t byte_count, char *packed) {
    for (int64_t end = start + byte_count; start < end;) {
        byte_span span = find_span(&transfer->memory, start, end - start);
        for (int64_t index = 0; index < span.count; index++, packed += span.length) {
            char *run = (char *)(transfer->buffer + span.offset + index * span.stride);
            memcpy(transfer->is_write ? packed : run, transfer->is_write ? run : packed, span.length);
        }
        start += span.length * span.count;
    }
}

// Transfers `byte_count` contiguous bytes of `data`, which start at byte number `start` of the transfer.
static int transfer_packed_bytes(file_transfer *transfer, int64_t start, int64_t byte_count, char *data) {
    pool_file *file = transfer->file;
    epochstore_file_span *spans = NULL;
    size_t capacity = 0;
    int error = MPI_SUCCESS;
    for (int64_t batch_end = 0; batch_end < byte_count && !error;) {
        int64_t batch_start = batch_end;
        size_t span_count = 0;
        for (int64_t run_count = 0; batch_end < byte_count && run_count < RUN_COUNT_MAX;) {
            byte_span span =
                find_file_span(transfer->view, transfer->position + start + batch_end, byte_count - batch_end);
            span.count = MIN(span.count, RUN_COUNT_MAX - run_count);
            if (span_count == capacity) spans = resize_array(spans, capacity = 2 * capacity + 1, sizeof *spans);
            spans[span_count++] = (epochstore_file_span){span.offset, span.length, span.stride, span.count};
            run_count += span.count;
            batch_end += span.length * span.count;
        }
        size_t length = batch_end - batch_start;
        __auto_type read_file = transfer->uses_cache ? epochstore_read_file_cached : epochstore_read_file;
        error = transfer->is_write
                    ? write_spans(file, spans, span_count, data + batch_start)
                    : convert_error(read_file(file->data, spans, span_count, data + batch_start, &length));
        if (!error) transfer->transferred_bytes += length;
        // Later batches could find bytes that were appended since, and the count would include this one's zeros.
        if ((int64_t)length < batch_end - batch_start) break;
    }
    free(spans);
    return error;
}

static bool is_ascending(const file_transfer *transfer) {
    return transfer->position + transfer->byte_count <= transfer->view->ascending_bytes;
}

// Transfers the first `byte_count` bytes, and stops at the end of the file. epochstore_read_file() zeroes the rest of
// its buffer, so a read that `may_be_short` goes through a packed copy even if the memory is contiguous.
static int transfer_prefix(file_transfer *transfer, int64_t byte_count, bool may_be_short) {
    transfer->transferred_bytes = 0;
    if (byte_count == 0) return MPI_SUCCESS;
    byte_span first = find_span(&transfer->memory, 0, byte_count);
    if (first.length == byte_count && !may_be_short) {
        return transfer_packed_bytes(transfer, 0, byte_count, (char *)(transfer->buffer + first.offset));
    }
    char *packed = resize_array(NULL, MIN(byte_count, PACKED_BYTES_MAX), 1);
    int error = MPI_SUCCESS;
    for (int64_t start = 0; start < byte_count && !error; start += PACKED_BYTES_MAX) {
        int64_t length = MIN(byte_count - start, PACKED_BYTES_MAX);
        if (transfer->is_write) copy_packed_bytes(transfer, start, length, packed);
        error = transfer_packed_bytes(transfer, start, length, packed);
        int64_t transferred_length = transfer->transferred_bytes - start;
        if (!transfer->is_write && (transferred_length == length || is_ascending(transfer))) {
            copy_packed_bytes(transfer, start, transferred_length, packed);
        }
        if (transferred_length < length) break;
    }
    free(packed);
    return error;
}

// Reads the bytes that precede the first one beyond the end of the file. In a view that does not ascend, others follow.
static int read_unordered_prefix(file_transfer *transfer) {
    MPI_Offset size;
    RETURN_IF_ERROR(get_size(transfer->file, &size));
    byte_layout prefix = select_prefix(transfer->view, transfer->position, transfer->byte_count, size);
    int64_t byte_count = prefix.size;
    free_layout(&prefix);
    RETURN_IF_ERROR(transfer_prefix(transfer, byte_count, false));
    if (transfer->transferred_bytes == byte_count) return MPI_SUCCESS;
    return report_error(MPI_ERR_IO, "\"%s\" was truncated during a read", transfer->file->path);
}

// Finds out whether the file is now shorter than `size`. Unlike a size query, this normally involves one group.
static int probe_size(pool_file *file, int64_t size, bool *is_shorter) {
    epochstore_file_span span = {.offset = size - 1, .length = 1, .count = 1};
    size_t byte_count;
    RETURN_IF_ERROR(convert_error(epochstore_read_file(file->data, &span, 1, &(char){0}, &byte_count)));
    *is_shorter = byte_count == 0;
    return MPI_SUCCESS;
}

int read_prefix(file_transfer *transfer) {
    int64_t byte_count = transfer->byte_count;
    bool may_be_short = true;
    if (byte_count > PACKED_BYTES_MAX) {
        int64_t end_offset = find_file_range(transfer->view, transfer->position, byte_count).end;
        RETURN_IF_ERROR(probe_size(transfer->file, end_offset, &may_be_short));
    }
    return transfer_prefix(transfer, byte_count, may_be_short);
}

int read_view(file_transfer *transfer) {
    if (transfer->byte_count == 0) return MPI_SUCCESS;
    if (!has_writable_handle(transfer->file)) {
        // A short read is repeated without the cache, so that a rank can poll a growing file.
        transfer->uses_cache = prepare_cached_read(transfer->file);
        int error = read_prefix(transfer);
        transfer->uses_cache = false;
        RETURN_IF_ERROR(error);
        if (transfer->transferred_bytes == transfer->byte_count) return MPI_SUCCESS;
    }
    RETURN_IF_ERROR(sync_rank(transfer->file));
    RETURN_IF_ERROR(read_prefix(transfer));
    if (transfer->transferred_bytes == transfer->byte_count || is_ascending(transfer)) return MPI_SUCCESS;
    return read_unordered_prefix(transfer);
}

int write_view(file_transfer *transfer) {
    return transfer_prefix(transfer, transfer->byte_count, false);
}

int transfer_independently(file_transfer *transfer) {
    if (!transfer->is_write) return read_view(transfer);
    if (transfer->byte_count == 0) return MPI_SUCCESS;
    RETURN_IF_ERROR(commit_other_handles(transfer->file));
    RETURN_IF_ERROR(write_view(transfer));
    mark_queued_writes(transfer->file, QUEUE_INDEPENDENT);
    return MPI_SUCCESS;
}
