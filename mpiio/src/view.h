// Views and file pointers. A position counts the bytes that a view selects; an MPI offset counts its etypes.
#pragma once

#include "file.h"

int create_view(MPI_Offset displacement, MPI_Datatype etype, MPI_Datatype filetype, const char *representation,
                file_view *view);
void free_view(file_view *view);

// Converts `offset` to a position, and checks that `byte_count` bytes from there have valid file offsets.
int find_position(const file_view *view, MPI_Offset offset, int64_t byte_count, int64_t *position);

// Like find_span(), with an offset in the file and a stride that is not negative.
byte_span find_file_span(const file_view *view, int64_t position, int64_t bytes_max);

// Returns the bytes from `position` on that precede the first one whose file offset is at least `end_offset`.
byte_layout select_prefix(const file_view *view, int64_t position, int64_t bytes_max, int64_t end_offset);

// Returns the smallest range of file offsets that contains `byte_count` bytes from `position`.
byte_range find_file_range(const file_view *view, int64_t position, int64_t byte_count);
