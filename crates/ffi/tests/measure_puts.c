// Measures one process's puts and gets against the pool in EPOCHSTORE_POOL, and verifies what it reads.
//
//     cc -O2 measure_puts.c $(pkg-config --cflags --libs epochstore) -o measure_puts
//     ./measure_puts RUN copy|zero-copy MIB      pieces of 4 MiB, and gets of 64 MiB
//     ./measure_puts RUN extents DIMENSIONS      60,000 scattered one-element extents in 1 or 3 dimensions

#include <time.h>

#include "check.h"

enum { PUT_BYTES = 4 << 20, GET_BYTES = 64 << 20, EXTENT_COUNT = 60000, EDGE_LENGTH = 256 };

static double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void measure_pieces(epochstore_handle run, int flags, int64_t byte_count) {
    CHECK(byte_count > 0 && byte_count % GET_BYTES == 0);
    uint64_t *words = malloc(byte_count), state = time(NULL);
    char *source = (char *)words, *copy = malloc(byte_count);
    CHECK(words && copy);
    for (int64_t index = 0; index < byte_count / 8; index++) words[index] = state = state * 6364136223846793005u + 1;
    memset(copy, 1, byte_count);
    int64_t start;
    epochstore_handle checkpoint;
    epochstore_variable bytes = {
        .name = "v", .data_type = EPOCHSTORE_UINT8, .dimension_count = 1, .shape = &byte_count};
    epochstore_selection piece = {.dimension_count = 1, .start = &start, .count = INDEXES(PUT_BYTES)};

    double put_time = read_clock();
    CHECK(!epochstore_begin_checkpoint(run, 0, NULL, &checkpoint) && !epochstore_define(checkpoint, &bytes));
    for (start = 0; start < byte_count; start += PUT_BYTES) {
        CHECK_OK(epochstore_put(checkpoint, "v", &piece, EPOCHSTORE_UINT8, source + start, PUT_BYTES, flags));
    }
    CHECK(!epochstore_commit(checkpoint) && !epochstore_close(checkpoint));
    double get_time = read_clock();
    CHECK_OK(epochstore_open_checkpoint(run, NULL, &checkpoint));
    piece.count = INDEXES(GET_BYTES);
    for (start = 0; start < byte_count; start += GET_BYTES) {
        CHECK_OK(epochstore_get(checkpoint, "v", &piece, EPOCHSTORE_UINT8, copy + start, GET_BYTES));
    }
    double end_time = read_clock(), gib = byte_count / 1073741824.0;
    CHECK(!memcmp(source, copy, byte_count) && !epochstore_close(checkpoint));
    printf("put %.2f GiB/s, get %.2f GiB/s\n", gib / (get_time - put_time), gib / (end_time - get_time));
}

static void measure_extents(epochstore_handle run, int dimension_count) {
    static int64_t starts[EXTENT_COUNT * 3], values[EXTENT_COUNT], copy[EXTENT_COUNT];
    CHECK(dimension_count == 1 || dimension_count == 3);
    int64_t element_count = EDGE_LENGTH * EDGE_LENGTH * EDGE_LENGTH;
    int64_t length = dimension_count == 1 ? element_count : EDGE_LENGTH;
    for (int64_t index = 0; index < EXTENT_COUNT; index++) {
        // An odd multiplier permutes the elements.
        int64_t element = values[index] = index * 10368889 % element_count;
        for (int dimension = dimension_count - 1; dimension >= 0; dimension--, element /= length) {
            starts[index * dimension_count + dimension] = element % length;
        }
    }
    epochstore_handle checkpoint;
    epochstore_variable variable = {.name = "v", .data_type = EPOCHSTORE_INT64, .dimension_count = dimension_count,
                                    .shape = INDEXES(length, length, length)};
    epochstore_extents extents = {dimension_count, EXTENT_COUNT, starts, NULL};
    CHECK(!epochstore_begin_checkpoint(run, 0, NULL, &checkpoint) && !epochstore_define(checkpoint, &variable));
    double put_time = read_clock();
    CHECK_OK(epochstore_put_extents(checkpoint, "v", &extents, EPOCHSTORE_INT64, values, sizeof values, 0));
    double flush_time = read_clock();
    CHECK_OK(epochstore_flush(checkpoint));
    double end_time = read_clock();
    CHECK(!epochstore_commit(checkpoint) && !epochstore_close(checkpoint));
    CHECK_OK(epochstore_open_checkpoint(run, NULL, &checkpoint));
    CHECK_OK(epochstore_get_extents(checkpoint, "v", &extents, EPOCHSTORE_INT64, copy, sizeof copy));
    CHECK(!memcmp(values, copy, sizeof copy) && !epochstore_close(checkpoint));
    printf("put %.1f ms, with flush %.1f ms\n", 1e3 * (flush_time - put_time), 1e3 * (end_time - put_time));
}

int main(int argc, char **argv) {
    epochstore_handle run;
    CHECK(argc == 4);
    CHECK_OK(epochstore_open_run(NULL, argv[1], EPOCHSTORE_CREATE, &run));
    if (!strcmp(argv[2], "extents")) {
        measure_extents(run, atoi(argv[3]));
    } else {
        measure_pieces(run, strcmp(argv[2], "zero-copy") ? 0 : EPOCHSTORE_ZERO_COPY, atoll(argv[3]) << 20);
    }
    return epochstore_close(run);
}
