// What one rank does in each phase, through the C API.

#ifndef PHASES_H
#define PHASES_H

#include <epochstore.h>

typedef struct {
    const char *container;
    int64_t variable_count, attribute_count, keep_count, is_root_defining, is_zero_copy;
} job_settings;

// In memory that the ranks of a host share. Rank 0 stores the handle that it exports.
typedef struct {
    int64_t step;
    size_t handle_length;
    unsigned char handle[EPOCHSTORE_EXPORT_BYTES_MAX];
} phase_arguments;

typedef void phase_action(phase_arguments *arguments);

// Allocates the rank's elements of all variables, and returns their size in bytes.
size_t initialize_rank(job_settings job, int64_t rank_index);

// Exits if `name` is unknown.
phase_action *find_phase(const char *name);

#endif
