#include "transfer.h"

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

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
        error = convert_error(transfer->is_write
                                  ? epochstore_write_file(file->data, spans, span_count, data + batch_start)
                                  : epochstore_read_file(file->data, spans, span_count, data + batch_start, &length));
        if (!error) transfer->transferred_bytes += length;
    }
    free(spans);
    return error;
}

int transfer_independently(file_transfer *transfer) {
    int64_t byte_count = transfer->byte_count;
    if (byte_count == 0) return MPI_SUCCESS;
    if (!transfer->is_write && !(transfer->file->access_mode & MPI_MODE_RDONLY)) {
        // Drops the cached size and data, because another rank may have written since.
        RETURN_IF_ERROR(convert_error(epochstore_sync_file(transfer->file->data)));
    }
    byte_span first = find_span(&transfer->memory, 0, byte_count);
    if (first.length == byte_count) {
        return transfer_packed_bytes(transfer, 0, byte_count, (char *)(transfer->buffer + first.offset));
    }
    char *packed = resize_array(NULL, MIN(byte_count, PACKED_BYTES_MAX), 1);
    int error = MPI_SUCCESS;
    for (int64_t start = 0; start < byte_count && !error; start += PACKED_BYTES_MAX) {
        int64_t length = MIN(byte_count - start, PACKED_BYTES_MAX);
        if (transfer->is_write) copy_packed_bytes(transfer, start, length, packed);
        error = transfer_packed_bytes(transfer, start, length, packed);
        if (!transfer->is_write && !error) copy_packed_bytes(transfer, start, length, packed);
    }
    free(packed);
    return error;
}
