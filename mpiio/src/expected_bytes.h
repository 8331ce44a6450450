// The bytes that a part of a file has unless another rank overwrites them.
#pragma once

#include "transfer.h"

// A zero-initialized value is empty.
typedef struct {
    // Ascending file offsets.
    byte_layout layout;
    char *data;
} expected_bytes;

// Allocates the bytes that `transfer` selects. They are undefined until apply_write() has set them.
expected_bytes allocate_expected_bytes(const file_transfer *transfer);
void free_expected_bytes(expected_bytes *expected);

// Applies the arguments of a successful epochstore_write_file().
void apply_write(expected_bytes *expected, const epochstore_file_span *spans, size_t span_count, const char *data);

// Reads the bytes from `file`, and fails if one differs that has not changed since `commit_epoch`.
int verify_bytes(pool_file *file, const expected_bytes *expected, uint64_t commit_epoch);
