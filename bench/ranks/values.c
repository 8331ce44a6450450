#include "values.h"

#include <epochstore.h>
#include <err.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static const struct {
    int64_t time_count, field_count, level_count, row_count, column_count;
    uint32_t elements[];  // The bits of float32 values.
} *sample;

void select_values(const char *path) {
    if (!*path) return;
    struct stat status;
    int descriptor = open(path, O_RDONLY);
    if (descriptor < 0 || fstat(descriptor, &status) != 0) err(1, "%s", path);
    sample = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
    if (sample == MAP_FAILED) err(1, "%s", path);
    close(descriptor);
}

const char *get_data_type(void) { return sample ? EPOCHSTORE_FLOAT32 : EPOCHSTORE_UINT64; }

size_t get_element_bytes(void) { return sample ? sizeof(uint32_t) : sizeof(uint64_t); }

// Returns the sample's row for the row of a volume that has the element `flat_index`. The sample repeats along each axis.
static const uint32_t *find_sample_row(const piece *part, int64_t variable, int64_t step, int64_t flat_index) {
    int64_t row = flat_index / part->shape[2], field = step % sample->time_count * sample->field_count + variable % sample->field_count;
    int64_t plane = field * sample->level_count + row / part->shape[1] % sample->level_count;
    return sample->elements + (plane * sample->row_count + row % part->shape[1] % sample->row_count) * sample->column_count;
}

// A hash depends on the element's row-major index in the variable, on the variable and on the step.
void visit_piece(const piece *part, int64_t variable, int64_t step, void *elements, bool is_verifying) {
    uint64_t seed = hash_pair(step, variable), *hashes = elements;
    uint32_t *samples = elements;
    int last_dimension = part->dimension_count - 1;
    for (int64_t row = 0, offset = 0; offset < part->element_count; row++) {
        int range = last_dimension == 0 ? row : last_dimension;
        int64_t first = part->start[range], stride = 1, quotient = row;
        for (int dimension = last_dimension - 1; dimension >= 0; quotient /= part->count[dimension--]) {
            stride *= part->shape[dimension + 1];
            first += (part->start[dimension] + quotient % part->count[dimension] * part->step[dimension]) * stride;
        }
        const uint32_t *sample_row = sample ? find_sample_row(part, variable, step, first) : NULL;
        for (int64_t column = 0; column < part->count[range]; column++, offset++) {
            uint64_t expected = sample ? sample_row[(part->start[range] + column) % sample->column_count]
                                       : hash_pair(first + column, seed);
            if (!is_verifying && sample) samples[offset] = expected;
            if (!is_verifying && !sample) hashes[offset] = expected;
            uint64_t actual = sample ? samples[offset] : hashes[offset];
            if (actual != expected)
                errx(1, "element %ld of variable %ld of step %ld is %#lx, expected %#lx", first + column, variable, step,
                     actual, expected);
        }
    }
}
