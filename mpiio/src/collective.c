// Each run of a file costs an extent in the pool's index. If the ranks' views interleave short runs, a collective call
// therefore exchanges them in rounds: in each, rank `i` aggregates window `i` of the file, and transfers its long runs.

#include "collective.h"

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "write_order.h"

enum { WINDOW_BYTES_MIN = 1 << 20, WINDOW_BYTES_MAX = 4 << 20 };
// A call that selects less than one in this many bytes of its range is not aggregated, because windows cost their size.
enum { SPARSENESS_MAX = 1024 };
// An aggregator reads across gaps of up to this size.
enum { READ_GAP_BYTES_MAX = 4096 };

// The part of this rank's transfer that lies in one aggregator's window.
typedef struct {
    int aggregator;
    // The count of the transfer's bytes before this part.
    int64_t start;
    // Relative to the window.
    byte_layout layout;
    char *packed;
    MPI_Request layout_request, data_request;
} transfer_part;

// The part of another rank's transfer that lies in this rank's window.
typedef struct {
    int peer;
    byte_layout layout;
} peer_part;

typedef struct {
    file_transfer *transfer;
    int64_t window_bytes;
    // The file offset of rank 0's window in the current round.
    int64_t round_offset;
    // The count of the transfer's bytes that have been assigned to parts.
    int64_t assigned_bytes;
} exchange_state;

// Returns the file offset of the first unassigned byte, or INT64_MAX.
static int64_t find_next_offset(const exchange_state *state) {
    const file_transfer *transfer = state->transfer;
    if (state->assigned_bytes == transfer->byte_count) return INT64_MAX;
    return find_file_span(transfer->view, transfer->position + state->assigned_bytes, 1).offset;
}

// Starts the messages of the next part. Returns false if no further byte lies in this round's windows.
static bool start_part(exchange_state *state, transfer_part *part) {
    const file_transfer *transfer = state->transfer;
    MPI_Comm communicator = transfer->file->communicator;
    int64_t offset = find_next_offset(state), aggregator = (offset - state->round_offset) / state->window_bytes;
    if (offset == INT64_MAX || aggregator >= transfer->file->rank_count) return false;

    file_view window_view = *transfer->view;
    window_view.displacement -= state->round_offset + aggregator * state->window_bytes;
    int64_t start = state->assigned_bytes;
    byte_layout layout =
        select_prefix(&window_view, transfer->position + start, transfer->byte_count - start, state->window_bytes);
    *part = (transfer_part){.aggregator = aggregator, .start = start, .layout = layout};
    part->packed = resize_array(NULL, layout.size, 1);
    state->assigned_bytes += layout.size;

    PMPI_Issend(layout.entries, layout.entry_count * sizeof *layout.entries, MPI_BYTE, aggregator, LAYOUT_TAG,
                communicator, &part->layout_request);
    if (transfer->is_write) {
        copy_packed_bytes(transfer, start, layout.size, part->packed);
        PMPI_Isend(part->packed, layout.size, MPI_BYTE, aggregator, DATA_TAG, communicator, &part->data_request);
    } else {
        PMPI_Irecv(part->packed, layout.size, MPI_BYTE, aggregator, DATA_TAG, communicator, &part->data_request);
    }
    return true;
}

static void finish_part(file_transfer *transfer, transfer_part *part) {
    MPI_Status status;
    int byte_count = part->layout.size;
    PMPI_Wait(&part->data_request, &status);
    if (!transfer->is_write) {
        // The aggregator omits the bytes beyond the end of the file.
        PMPI_Get_count(&status, MPI_BYTE, &byte_count);
        copy_packed_bytes(transfer, part->start, byte_count, part->packed);
    }
    transfer->transferred_bytes += byte_count;
    free(part->packed);
    free_layout(&part->layout);
}

static byte_layout receive_layout(MPI_Comm communicator, const MPI_Status *status) {
    int source = status->MPI_SOURCE, byte_count;
    PMPI_Get_count(status, MPI_BYTE, &byte_count);
    size_t entry_count = byte_count / sizeof(layout_entry);
    layout_entry *entries = resize_array(NULL, entry_count, sizeof *entries), *last = &entries[entry_count - 1];
    PMPI_Recv(entries, byte_count, MPI_BYTE, source, LAYOUT_TAG, communicator, MPI_STATUS_IGNORE);
    return (byte_layout){entries, entry_count, entry_count, last->position + last->span.length * last->span.count, 0};
}

// Collective. Returns the count of the parts that the ranks send to this one, and stores them in `peer_parts`.
//
// A rank enters a barrier once its own layouts have been received, and receives until that barrier ends. Unlike an
// MPI_Alltoall of counts, this costs nothing for the pairs of ranks that exchange no data.
static int receive_parts(MPI_Comm communicator, transfer_part *parts, int part_count, peer_part **peer_parts) {
    MPI_Request barrier = MPI_REQUEST_NULL;
    int peer_count = 0, capacity = 0;
    for (int sent_count = 0, is_complete = false; !is_complete;) {
        MPI_Status status;
        int is_ready;
        PMPI_Iprobe(MPI_ANY_SOURCE, LAYOUT_TAG, communicator, &is_ready, &status);
        if (is_ready) {
            if (peer_count == capacity)
                *peer_parts = resize_array(*peer_parts, capacity = 2 * capacity + 1, sizeof **peer_parts);
            (*peer_parts)[peer_count++] = (peer_part){status.MPI_SOURCE, receive_layout(communicator, &status)};
        } else if (sent_count < part_count) {
            do PMPI_Test(&parts[sent_count].layout_request, &is_ready, MPI_STATUS_IGNORE);
            while (is_ready && ++sent_count < part_count);
        } else if (barrier == MPI_REQUEST_NULL) {
            PMPI_Ibarrier(communicator, &barrier);
        } else {
            PMPI_Test(&barrier, &is_complete, MPI_STATUS_IGNORE);
        }
    }
    return peer_count;
}

// Returns the union of `parts`, and of the gaps in it that have at most `gap_bytes_max` bytes.
static byte_layout merge_layouts(const peer_part *parts, int part_count, int64_t window_bytes, int64_t gap_bytes_max) {
    // One flag for each byte of the window, and a final zero that ends the last run.
    char *flags = memset(resize_array(NULL, window_bytes + 1, 1), 0, window_bytes + 1);
    for (const peer_part *part = parts; part < parts + part_count; part++) {
        for (size_t index = 0; index < part->layout.entry_count; index++) {
            byte_span span = part->layout.entries[index].span;
            for (int64_t run = 0; run < span.count; run++)
                memset(flags + span.offset + run * span.stride, 1, span.length);
        }
    }
    byte_layout merged = {0};
    for (char *start, *end = flags; (start = memchr(end, 1, flags + window_bytes - end));) {
        char *first = merged.size > 0 && start - end <= gap_bytes_max ? end : start;
        end = start + strlen(start);
        append_span(&merged, (byte_span){first - flags, end - first, 0, 1});
    }
    free(flags);
    return merged;
}

// Receives the bytes of `layout` from `peer` into `window`, or sends it those below `end_offset`.
static void exchange_data(const file_transfer *window, int peer, byte_layout layout, int64_t end_offset, char *packed) {
    MPI_Comm communicator = window->file->communicator;
    file_transfer copy = {.is_write = !window->is_write, .buffer = window->buffer, .memory = layout};
    if (window->is_write) PMPI_Recv(packed, layout.size, MPI_BYTE, peer, DATA_TAG, communicator, MPI_STATUS_IGNORE);
    copy_packed_bytes(&copy, 0, layout.size, packed);
    if (window->is_write) return;
    int byte_count = layout.size;
    if (end_offset != INT64_MAX) {
        byte_layout prefix = select_prefix(&(file_view){.layout = layout}, 0, layout.size, end_offset);
        byte_count = prefix.size;
        free_layout(&prefix);
    }
    PMPI_Send(packed, byte_count, MPI_BYTE, peer, DATA_TAG, communicator);
}

// Transfers the `parts` of this rank's window. It completes all messages even after an error.
// Its blocking calls cannot deadlock, because every rank has already started the matching ones.
static int transfer_window(const exchange_state *state, const peer_part *parts, int part_count) {
    pool_file *file = state->transfer->file;
    bool is_write = state->transfer->is_write;
    byte_layout merged = merge_layouts(parts, part_count, state->window_bytes, is_write ? 0 : READ_GAP_BYTES_MAX);
    char *data = resize_array(NULL, state->window_bytes, 1), *packed = resize_array(NULL, merged.size, 1);
    file_view view = {.displacement = state->round_offset + file->rank * state->window_bytes,
                      .ascending_bytes = merged.size,
                      .layout = merged};
    file_transfer window = {.file = file,
                            .view = &view,
                            .is_write = is_write,
                            .buffer = (uintptr_t)data,
                            .memory = merged,
                            .byte_count = merged.size};

    int error = is_write ? MPI_SUCCESS : read_view(&window);
    bool is_short = !is_write && window.transferred_bytes < merged.size;
    int64_t end_offset = is_short ? find_span(&merged, window.transferred_bytes, 1).offset : INT64_MAX;
    for (const peer_part *part = parts; part < parts + part_count; part++)
        exchange_data(&window, part->peer, part->layout, end_offset, packed);
    if (is_write) error = write_view(&window);
    free(packed);
    free(data);
    free_layout(&merged);
    return error;
}

static int run_round(exchange_state *state) {
    transfer_part *parts = NULL, part;
    int part_count = 0, capacity = 0;
    while (start_part(state, &part)) {
        if (part_count == capacity) parts = resize_array(parts, capacity = 2 * capacity + 1, sizeof *parts);
        parts[part_count++] = part;
    }
    peer_part *peer_parts = NULL;
    int peer_count = receive_parts(state->transfer->file->communicator, parts, part_count, &peer_parts);
    int error = peer_count > 0 ? transfer_window(state, peer_parts, peer_count) : MPI_SUCCESS;
    for (int index = 0; index < peer_count; index++) free_layout(&peer_parts[index].layout);
    for (int index = 0; index < part_count; index++) finish_part(state->transfer, &parts[index]);
    free(peer_parts);
    free(parts);
    return error;
}

// Collective. Chooses the first round's windows, or returns false if the call is not to be aggregated.
static bool plan_exchange(exchange_state *state) {
    const file_transfer *transfer = state->transfer;
    int64_t total_bytes = transfer->byte_count, end_position = transfer->position + total_bytes;
    enum { NEGATED_START, END, IS_UNORDERED, FIELD_COUNT };
    int64_t maxima[FIELD_COUNT] = {[NEGATED_START] = -find_next_offset(state)};
    if (total_bytes > 0) {
        maxima[END] = find_file_span(transfer->view, end_position - 1, 1).offset + 1;
        maxima[IS_UNORDERED] = end_position > transfer->view->ascending_bytes;
    }
    PMPI_Allreduce(MPI_IN_PLACE, maxima, FIELD_COUNT, MPI_INT64_T, MPI_MAX, transfer->file->communicator);
    PMPI_Allreduce(MPI_IN_PLACE, &total_bytes, 1, MPI_INT64_T, MPI_SUM, transfer->file->communicator);
    state->round_offset = -maxima[NEGATED_START];
    int64_t range_bytes = maxima[END] - state->round_offset;
    state->window_bytes = MIN(MAX(range_bytes / transfer->file->rank_count + 1, WINDOW_BYTES_MIN), WINDOW_BYTES_MAX);
    return !maxima[IS_UNORDERED] && total_bytes > 0 && total_bytes >= range_bytes / SPARSENESS_MAX;
}

static int write_long_runs(file_transfer *transfer) {
    byte_range range = find_file_range(transfer->view, transfer->position, transfer->byte_count);
    RETURN_IF_ERROR(order_collective_write(transfer->file, range));
    RETURN_IF_ERROR(write_view(transfer));
    if (transfer->byte_count > 0) mark_queued_writes(transfer->file, QUEUE_COLLECTIVE);
    return MPI_SUCCESS;
}

int transfer_collectively(file_transfer *transfer) {
    pool_file *file = transfer->file;
    exchange_state state = {.transfer = transfer};
    if (file->rank_count == 1) return transfer_independently(transfer);
    if (transfer->is_write && !file->has_short_runs) return write_long_runs(transfer);
    // An aggregator reads for other ranks, so it must see what those have written through any handle.
    if (is_writable(file) || file->has_short_runs) RETURN_IF_ERROR(sync_all_ranks(file));
    if (!file->has_short_runs || !plan_exchange(&state)) return transfer_independently(transfer);
    int error = MPI_SUCCESS;
    while (state.round_offset != INT64_MAX && !error) {
        int64_t maxima[2] = {run_round(&state)};
        maxima[1] = -find_next_offset(&state);
        PMPI_Allreduce(MPI_IN_PLACE, maxima, 2, MPI_INT64_T, MPI_MAX, file->communicator);
        error = maxima[0];
        state.round_offset = -maxima[1];
    }
    // This rank's bytes are in other ranks' queues, which its later reads, writes and messages would not wait for.
    int sync_error = transfer->is_write ? sync_all_ranks(file) : MPI_SUCCESS;
    return error ? error : sync_error;
}
