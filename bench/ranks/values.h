// The values of the rank benchmark's elements: hashes, which no codec can reduce, or a model's fields.

#ifndef VALUES_H
#define VALUES_H

#include <stdbool.h>
#include <stddef.h>

#include "workload.h"

// Selects the fields in the file that fields.py has written to `path`, or hashes if `path` is empty.
void select_values(const char *path);

const char *get_data_type(void);

size_t get_element_bytes(void);

// Stores the piece's values in `elements`, or with `is_verifying` exits unless `elements` has them.
void visit_piece(const piece *part, int64_t variable, int64_t step, void *elements, bool is_verifying);

#endif
