// Layouts: the bytes that a datatype selects, as strided spans in the order of its type map.
#pragma once

#include <mpi.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// `count` runs of `length` bytes. Run `i` starts at `offset + i * stride`.
typedef struct {
    int64_t offset, length, stride, count;
} byte_span;

typedef struct {
    byte_span span;
    // The count of selected bytes before the span.
    int64_t position;
} layout_entry;

// A zero-initialized layout is empty. It repeats every `extent` bytes, and each repetition selects `size` bytes.
typedef struct {
    layout_entry *entries;
    size_t entry_count, capacity;
    int64_t size, extent;
} byte_layout;

// Appends `span`, and merges it with the previous one if it continues it.
void append_span(byte_layout *layout, byte_span span);

// Appends `count` copies of `element`. Copy `i` is shifted by `offset + i * stride`.
void append_copies(byte_layout *layout, const byte_layout *element, int64_t offset, int64_t stride, int64_t count);

// Returns the longest span of at most `bytes_max` bytes that starts with the selected byte number `position` of the
// repeated layout. `layout->size` and `bytes_max` are positive.
byte_span find_span(const byte_layout *layout, int64_t position, int64_t bytes_max);

// Returns the count of leading bytes of the repeated layout that are known to ascend strictly, or INT64_MAX for all.
int64_t count_ascending_bytes(const byte_layout *layout);

// Returns the mean length of the runs of the repeated layout, or INT64_MAX if it is empty or contiguous.
int64_t compute_mean_run_length(const byte_layout *layout);

void free_layout(byte_layout *layout);
