// Moves bytes between a rank's memory and its view.
#pragma once

#include "view.h"

// The validated arguments of a read or write call, and its progress.
typedef struct {
    pool_file *file;
    const file_view *view;
    bool is_write;
    // Whether a read may miss the writes that no MPI call has ordered before it.
    bool uses_cache;
    // An integer, because offsets from MPI_BOTTOM are absolute addresses.
    uintptr_t buffer;
    byte_layout memory;
    // The position in the view of the first byte.
    int64_t position;
    int64_t byte_count;
    // Excludes the bytes that a read found beyond the end of the file.
    int64_t transferred_bytes;
} file_transfer;

// Copies `byte_count` bytes, from byte number `start` of the transfer, to `packed` for a write and from it for a read.
void copy_packed_bytes(const file_transfer *transfer, int64_t start, int64_t byte_count, char *packed);

// Reads up to the end of the file, and leaves the rest of the memory unchanged.
int read_view(file_transfer *transfer);

// Like read_view() for an ascending view, without regard to this process's queued writes.
int read_prefix(file_transfer *transfer);

// Queues all bytes. The caller orders them with earlier writes, and then commits them or calls mark_queued_writes().
int write_view(file_transfer *transfer);

// Transfers all bytes without communication between ranks.
int transfer_independently(file_transfer *transfer);
