#include "expected_bytes.h"

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

enum { READ_BYTES_MAX = 16 << 20 };

static int compare_starts(const void *left, const void *right) {
    int64_t left_start = ((const byte_range *)left)->start, right_start = ((const byte_range *)right)->start;
    return (left_start > right_start) - (left_start < right_start);
}

// Replaces `layout` with the ascending union of its runs.
static void sort_layout(byte_layout *layout) {
    size_t run_count = 0;
    for (size_t index = 0; index < layout->entry_count; index++) run_count += layout->entries[index].span.count;
    byte_range *runs = resize_array(NULL, run_count, sizeof *runs), *run = runs;
    for (size_t index = 0; index < layout->entry_count; index++) {
        for (byte_span span = layout->entries[index].span; span.count > 0; span.count--) {
            int64_t start = span.offset + (span.count - 1) * span.stride;
            *run++ = (byte_range){start, start + span.length};
        }
    }
    qsort(runs, run_count, sizeof *runs, compare_starts);
    free_layout(layout);
    int64_t end = 0;
    for (run = runs; run < runs + run_count; run++) {
        int64_t start = MAX(run->start, end);
        end = MAX(run->end, end);
        append_span(layout, (byte_span){start, end - start, 0, 1});
    }
    free(runs);
}

expected_bytes allocate_expected_bytes(const file_transfer *transfer) {
    byte_layout layout = select_prefix(transfer->view, transfer->position, transfer->byte_count, INT64_MAX);
    if (count_ascending_bytes(&layout) < layout.size) sort_layout(&layout);
    return (expected_bytes){layout, resize_array(NULL, layout.size, 1)};
}

void free_expected_bytes(expected_bytes *expected) {
    free_layout(&expected->layout);
    free(expected->data);
    expected->data = NULL;
}

// Returns the count of the bytes of the ascending `layout` that precede `offset`.
static int64_t count_preceding_bytes(const byte_layout *layout, int64_t offset) {
    size_t low = 0, high = layout->entry_count;
    while (low < high) {
        size_t middle = low + (high - low) / 2;
        if (layout->entries[middle].span.offset < offset) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    if (low == 0) return 0;
    const layout_entry *entry = &layout->entries[low - 1];
    byte_span span = entry->span;
    int64_t distance = offset - span.offset, run = span.count > 1 ? MIN(distance / span.stride, span.count - 1) : 0;
    return entry->position + run * span.length + MIN(distance - run * span.stride, span.length);
}

static void apply_run(expected_bytes *expected, int64_t offset, int64_t length, const char *data) {
    int64_t end = count_preceding_bytes(&expected->layout, offset + length);
    for (int64_t position = count_preceding_bytes(&expected->layout, offset); position < end;) {
        byte_span span = find_span(&expected->layout, position, end - position);
        memcpy(expected->data + position, data + (span.offset - offset), span.length);
        position += span.length;
    }
}

void apply_write(expected_bytes *expected, const epochstore_file_span *spans, size_t span_count, const char *data) {
    for (const epochstore_file_span *span = spans; span < spans + span_count; span++) {
        int64_t end = span->offset + (span->count - 1) * span->stride + span->length;
        if (count_preceding_bytes(&expected->layout, span->offset) < count_preceding_bytes(&expected->layout, end)) {
            for (uint64_t run = 0; run < span->count; run++)
                apply_run(expected, span->offset + run * span->stride, span->length, data + run * span->length);
        }
        data += span->count * span->length;
    }
}

// Returns whether each byte that `latest` has read equals `expected`, or was different at `epoch`. It is false if the pool
// no longer has that epoch.
static bool are_differences_later(const file_transfer *latest, const char *expected, uint64_t epoch) {
    pool_file earlier_file = {0};
    if (epochstore_open_file_at_epoch(latest->file->data, epoch, &earlier_file.data) != EPOCHSTORE_OK) return false;
    char *earlier = resize_array(NULL, latest->byte_count, 1), *actual = (char *)latest->buffer;
    file_transfer transfer = *latest;
    transfer.file = &earlier_file;
    transfer.buffer = (uintptr_t)earlier;
    bool is_later = read_prefix(&transfer) == MPI_SUCCESS;
    for (int64_t index = 0; index < transfer.transferred_bytes && is_later; index++)
        is_later = actual[index] == expected[index] || actual[index] != earlier[index];
    free(earlier);
    epochstore_close(earlier_file.data);
    return is_later;
}

int verify_bytes(pool_file *file, const expected_bytes *expected, uint64_t commit_epoch) {
    int64_t byte_count = expected->layout.size, buffer_bytes = MIN(byte_count, READ_BYTES_MAX);
    char *actual = resize_array(NULL, buffer_bytes, 1);
    file_view view = {.ascending_bytes = byte_count, .layout = expected->layout};
    file_transfer transfer = {.file = file, .view = &view, .buffer = (uintptr_t)actual};
    append_span(&transfer.memory, (byte_span){0, buffer_bytes, 0, 1});
    int error = MPI_SUCCESS;
    for (; transfer.position < byte_count && !error; transfer.position += buffer_bytes) {
        int64_t length = transfer.byte_count = MIN(byte_count - transfer.position, buffer_bytes);
        if ((error = read_view(&transfer))) break;
        const char *data = expected->data + transfer.position;
        if (transfer.transferred_bytes < length ||
            (memcmp(actual, data, length) != 0 && !are_differences_later(&transfer, data, commit_epoch))) {
            error = report_error(MPI_ERR_IO,
                                 "another rank has overwritten a pending collective write of rank %d to \"%s\"; call "
                                 "MPI_File_sync between overlapping collective writes",
                                 file->rank, file->path);
        }
    }
    free_layout(&transfer.memory);
    free(actual);
    return error;
}
