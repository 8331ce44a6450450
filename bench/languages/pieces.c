// Puts one block of each variable, commits, gets the blocks back and verifies them. See compare.py.

#include <epochstore.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define CHECK(call) ((call) == EPOCHSTORE_OK ? (void)0 : errx(1, "%s", epochstore_get_error_message()))

static void print_clocks(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    printf("%f %f\n", time.tv_sec + time.tv_nsec * 1e-9, (double)clock() / CLOCKS_PER_SEC);
}

// The driver starts each phase of all processes together.
static void start_phase(void) {
    puts("ready");
    fflush(stdout);
    getchar();
    print_clocks();
}

// Advances a xorshift generator, whose values no codec can reduce. The cleared bit excludes NaNs.
static double generate_value(uint64_t *state) {
    *state ^= *state << 13;
    *state ^= *state >> 7;
    *state ^= *state << 17;
    union { uint64_t bits; double value; } element = {*state & ~(1ull << 62)};
    return element.value;
}

static const char *format_name(int64_t index) {
    static char name[32];
    snprintf(name, sizeof name, "v%ld", index);
    return name;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) errx(2, "usage: CONTAINER VARIABLE_COUNT PLANE_COUNT");
    int64_t variable_count = atol(arguments[2]), start[3] = {0}, shape[3] = {atol(arguments[3]), 32, 32};
    size_t length = shape[0] * shape[1] * shape[2], total_length = length * variable_count;
    double *values = malloc(total_length * sizeof *values);
    if (!values) err(1, "allocation");
    uint64_t state = 1;
    for (size_t index = 0; index < total_length; index++) values[index] = generate_value(&state);
    epochstore_selection block = {.dimension_count = 3, .start = start, .count = shape};
    epochstore_variable variable = {.data_type = EPOCHSTORE_FLOAT64, .dimension_count = 3, .shape = shape};
    epochstore_handle run, checkpoint;
    CHECK(epochstore_open_run(NULL, arguments[1], EPOCHSTORE_CREATE, &run));

    start_phase();
    CHECK(epochstore_begin_checkpoint(run, 1, NULL, &checkpoint));
    for (int64_t index = 0; index < variable_count; index++) {
        variable.name = format_name(index);
        CHECK(epochstore_define(checkpoint, &variable));
        CHECK(epochstore_put(checkpoint, variable.name, &block, "float64", values + index * length, length * 8, 0));
    }
    CHECK(epochstore_commit(checkpoint));
    print_clocks();
    CHECK(epochstore_close(checkpoint));

    for (int is_blocking = 1; is_blocking >= 0; is_blocking--) {
        state = 1;
        memset(values, 0, total_length * sizeof *values);
        start_phase();
        CHECK(epochstore_open_checkpoint(run, NULL, &checkpoint));
        for (int64_t index = 0; index < variable_count; index++)
            CHECK((is_blocking ? epochstore_get : epochstore_start_get)(
                checkpoint, format_name(index), &block, "float64", values + index * length, length * 8));
        CHECK(epochstore_wait_for_gets(checkpoint));
        print_clocks();
        CHECK(epochstore_close(checkpoint));
        for (size_t index = 0; index < total_length; index++)
            if (values[index] != generate_value(&state)) errx(1, "element %zu is %f", index, values[index]);
    }
}
