// dump_variable RUN NAME: writes the fully written float64 variable NAME of RUN's latest checkpoint to stdout, and its
// step and shape to stderr.

#include "check.h"

int main(int argc, char **argv) {
    epochstore_handle run, checkpoint;
    epochstore_variable variable;
    int64_t step, unwritten_count;
    CHECK(argc == 3);
    CHECK(!epochstore_open_run(NULL, argv[1], 0, &run) && !epochstore_open_checkpoint(run, NULL, &checkpoint));
    CHECK(!epochstore_get_step(checkpoint, &step) && !epochstore_find_variable(checkpoint, argv[2], &variable));
    CHECK(!epochstore_check_coverage(checkpoint, argv[2], &unwritten_count) && unwritten_count == 0);
    size_t byte_count = sizeof(double);
    fprintf(stderr, "step %d shape", (int)step);
    for (int dimension = 0; dimension < variable.dimension_count; dimension++) {
        fprintf(stderr, " %d", (int)variable.shape[dimension]);
        byte_count *= variable.shape[dimension];
    }
    void *buffer = malloc(byte_count);
    CHECK_OK(epochstore_get(checkpoint, argv[2], NULL, EPOCHSTORE_FLOAT64, buffer, byte_count));
    CHECK(fwrite(buffer, byte_count, 1, stdout) == 1);
    return epochstore_close(checkpoint);
}
