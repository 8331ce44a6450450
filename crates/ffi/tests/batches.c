// Tests options, batched defines, decompositions and non-blocking gets against the pool in EPOCHSTORE_POOL.

#include <dirent.h>

#include "check.h"

// The large variable exceeds the smallest put buffer, and one batch of gets.
enum { VARIABLE_COUNT = 40, ROW_COUNT = 6, COLUMN_COUNT = 50, LARGE_COUNT = 3 << 20, FILL_VALUE = -7, HALO_VALUE = -1 };

static char names[VARIABLE_COUNT][16];
static int32_t large[LARGE_COUNT];

static int count_threads(void) {
    DIR *directory = opendir("/proc/self/task");
    int count = 0;
    for (struct dirent *entry; (entry = readdir(directory));) count += entry->d_name[0] != '.';
    closedir(directory);
    return count;
}

static int open_run(epochstore_options options, epochstore_handle *run) {
    return epochstore_open_run_with_options(NULL, "batches", EPOCHSTORE_CREATE, &options, run);
}

// Selects rows 4 and 1, in that order.
static epochstore_handle create_decomposition(epochstore_handle run) {
    epochstore_extents rows = {2, 2, INDEXES(4, 0, 1, 0), INDEXES(1, COLUMN_COUNT, 1, COLUMN_COUNT)};
    epochstore_handle decomposition;
    CHECK_ERROR(epochstore_create_decomposition(run, INDEXES(4, COLUMN_COUNT), &rows, &decomposition), INVALID_ARGUMENT,
                "outside shape");
    CHECK_OK(epochstore_create_decomposition(run, INDEXES(ROW_COUNT, COLUMN_COUNT), &rows, &decomposition));
    return decomposition;
}

// Variable 3 is never written.
static int32_t compute_element(int variable, int row, int column) {
    return variable != 3 && (row == 1 || row == 4) ? (variable * ROW_COUNT + row) * COLUMN_COUNT + column : FILL_VALUE;
}

static void generate_rows(int variable, int32_t rows[2][COLUMN_COUNT]) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
        rows[0][column] = compute_element(variable, 4, column);
        rows[1][column] = compute_element(variable, 1, column);
    }
}

static void test_invalid_options(void) {
    epochstore_handle run;
    CHECK_ERROR(open_run((epochstore_options){.put_buffer_bytes = 99}, &run), INVALID_ARGUMENT, "put_buffer_bytes=99");
    CHECK_ERROR(open_run((epochstore_options){.get_buffer_bytes = -1}, &run), INVALID_ARGUMENT, "get_buffer_bytes=-1");
    CHECK_ERROR(open_run((epochstore_options){.thread_count = 9999}, &run), INVALID_ARGUMENT, "thread_count=9999");
}

static void test_batched_defines_and_puts(void) {
    epochstore_handle run, writer;
    CHECK_OK(open_run((epochstore_options){.put_buffer_bytes = 8 << 20, .thread_count = 5}, &run));
    CHECK(count_threads() >= 6);
    CHECK_OK(epochstore_begin_checkpoint(run, 1, NULL, &writer));
    const int64_t shape[] = {ROW_COUNT, COLUMN_COUNT};
    int32_t fill_value = FILL_VALUE, rows[2][COLUMN_COUNT] = {{0}};
    epochstore_variable list[VARIABLE_COUNT + 1] = {
        [VARIABLE_COUNT] = {.name = "", .data_type = "int32", .dimension_count = 1, .shape = INDEXES(LARGE_COUNT)}};
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        sprintf(names[variable], "v%d", variable);
        list[variable] =
            (epochstore_variable){names[variable], "int32", 2, shape, NULL, &fill_value, variable % 16 == 5, NULL};
    }
    epochstore_handle decomposition = create_decomposition(run);
    CHECK_ERROR(epochstore_define_variables(writer, list, VARIABLE_COUNT + 1), INVALID_ARGUMENT, "name");
    CHECK_ERROR(epochstore_put_decomposed(writer, "v0", decomposition, "int32", rows, sizeof rows, 0), NOT_FOUND, "v0");
    list[VARIABLE_COUNT].name = "large";
    CHECK_OK(epochstore_define_variables(writer, list, VARIABLE_COUNT + 1));
    CHECK_OK(epochstore_define_with_compression(writer, list, 1, NULL));
    CHECK_ERROR(epochstore_define_with_compression(writer, list, 1, "max"), ALREADY_EXISTS, "Some(Max)");
    CHECK_ERROR(epochstore_define_with_compression(writer, list, 1, "zstd"), INVALID_ARGUMENT, "auto, none or max");
    CHECK_ERROR(epochstore_put_decomposed(writer, "large", decomposition, "int32", rows, sizeof rows, 0),
                INVALID_ARGUMENT, "the decomposition is for shape");
    CHECK_ERROR(epochstore_put_decomposed(writer, "v0", run, "int32", rows, sizeof rows, 0), INVALID_ARGUMENT,
                "not a decomposition");
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        generate_rows(variable, rows);
        if (variable == 3) continue;
        CHECK_OK(epochstore_put_decomposed(writer, names[variable], decomposition, "int32", rows, sizeof rows, 0));
    }
    for (int index = 0; index < LARGE_COUNT; index++) large[index] = (int32_t)hash_index(index);
    CHECK_OK(epochstore_put(writer, "large", NULL, "int32", large, sizeof large, 0));
    CHECK_OK(epochstore_commit(writer));
    CHECK_OK(epochstore_close(decomposition) || epochstore_close(writer) || epochstore_close(run));
}

static void test_nonblocking_gets(int64_t get_buffer_bytes, int (*finish_gets)(epochstore_handle)) {
    epochstore_handle run, reader;
    CHECK_OK(open_run((epochstore_options){.get_buffer_bytes = get_buffer_bytes}, &run));
    CHECK_OK(epochstore_open_checkpoint(run, NULL, &reader));
    epochstore_handle decomposition = create_decomposition(run);
    static int32_t haloed[VARIABLE_COUNT][ROW_COUNT][COLUMN_COUNT + 1], rows[VARIABLE_COUNT][2][COLUMN_COUNT];
    memset(haloed, HALO_VALUE, sizeof haloed);
    memset(rows, 0, sizeof rows);
    memset(large, 0, sizeof large);
    epochstore_selection interior = {2, INDEXES(0, 0), INDEXES(ROW_COUNT, COLUMN_COUNT), NULL,
                                     INDEXES(ROW_COUNT, COLUMN_COUNT + 1), INDEXES(0, 1)};
    CHECK_OK(epochstore_wait_for_gets(reader));
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        const char *name = names[variable];
        CHECK_OK(epochstore_start_get(reader, name, &interior, "int32", haloed[variable], sizeof *haloed));
        CHECK_OK(epochstore_start_get_decomposed(reader, name, decomposition, "int32", rows[variable], sizeof *rows));
        if (variable == 20) CHECK_OK(epochstore_start_get(reader, "large", NULL, "int32", large, sizeof large));
    }
    // Neither a refused start nor a blocking get affects the gets in progress.
    CHECK_ERROR(epochstore_start_get(reader, "large", NULL, "int32", large, 4), INVALID_ARGUMENT, "buffer of 4 bytes");
    int32_t expected[2][COLUMN_COUNT], actual[2][COLUMN_COUNT];
    for (int variable = 0; variable < 4; variable++) {
        CHECK_OK(epochstore_get_decomposed(reader, names[variable], decomposition, "int32", actual, sizeof actual));
        generate_rows(variable, expected);
        CHECK(memcmp(actual, expected, sizeof expected) == 0);
    }
    CHECK_OK(epochstore_close(decomposition) || epochstore_close(run) || finish_gets(reader));

    for (int index = LARGE_COUNT - 1; index >= 0; index--) CHECK(large[index] == (int32_t)hash_index(index));
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        generate_rows(variable, expected);
        CHECK(memcmp(rows[variable], expected, sizeof expected) == 0);
        for (int row = 0; row < ROW_COUNT; row++) {
            CHECK(haloed[variable][row][0] == HALO_VALUE);
            for (int column = 0; column < COLUMN_COUNT; column++)
                CHECK(haloed[variable][row][column + 1] == compute_element(variable, row, column));
        }
    }
}

int main(void) {
    test_invalid_options();
    test_batched_defines_and_puts();
    test_nonblocking_gets(0, epochstore_wait_for_gets);
    test_nonblocking_gets(1, epochstore_wait_for_gets);
    test_nonblocking_gets(1000, epochstore_close);
    return 0;
}
