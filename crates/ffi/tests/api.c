// Tests the C interface against the pool in EPOCHSTORE_POOL. Run names start with argv[1].

#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

enum { THREAD_COUNT = 8, ROW_LENGTH = 50000 };

static const char *run_prefix;
static const int32_t FILL = -1;
static const epochstore_variable ROW = {
    .name = "row", .data_type = EPOCHSTORE_INT32, .dimension_count = 1, .shape = INDEXES(4), .fill_value = &FILL};

static epochstore_handle open_run(const char *suffix) {
    char name[128];
    snprintf(name, sizeof name, "%s-%s", run_prefix, suffix);
    epochstore_handle run;
    CHECK_OK(epochstore_open_run(NULL, name, EPOCHSTORE_CREATE, &run));
    return run;
}

static epochstore_handle begin_checkpoint(epochstore_handle run, int64_t step, const epochstore_variable *variable) {
    epochstore_handle checkpoint;
    CHECK_OK(epochstore_begin_checkpoint(run, step, NULL, &checkpoint));
    CHECK_OK(epochstore_define(checkpoint, variable));
    return checkpoint;
}

static epochstore_handle commit_and_reopen(epochstore_handle run, epochstore_handle checkpoint) {
    CHECK_OK(epochstore_commit(checkpoint));
    CHECK_OK(epochstore_close(checkpoint));
    CHECK_OK(epochstore_open_checkpoint(run, NULL, &checkpoint));
    return checkpoint;
}

static epochstore_handle attach_checkpoint(epochstore_handle run, epochstore_handle checkpoint) {
    char bytes[EPOCHSTORE_EXPORT_BYTES_MAX];
    size_t length;
    CHECK_ERROR(epochstore_export_checkpoint(checkpoint, bytes, 1, &length), INVALID_ARGUMENT, "capacity=1");
    CHECK_OK(epochstore_export_checkpoint(checkpoint, bytes, sizeof bytes, &length));
    CHECK(epochstore_attach_checkpoint(run, bytes, length / 2, &checkpoint) != EPOCHSTORE_OK && checkpoint == 0);
    CHECK_OK(epochstore_attach_checkpoint(run, bytes, length, &checkpoint));
    return checkpoint;
}

static int put_element(epochstore_handle checkpoint, int64_t index, int32_t value) {
    epochstore_selection selection = {.dimension_count = 1, .start = &index, .count = INDEXES(1)};
    return epochstore_put(checkpoint, "row", &selection, EPOCHSTORE_INT32, &value, sizeof value, 0);
}

static int has_row(epochstore_handle checkpoint, const int32_t *expected) {
    int32_t row[4];
    CHECK_OK(epochstore_get(checkpoint, "row", NULL, EPOCHSTORE_INT32, row, sizeof row));
    return !memcmp(row, expected, sizeof row);
}

// Compares the listing with a text such as "1p 2 3?", in which p marks pinned and ? incomplete entries.
static int has_listing(epochstore_handle run, const char *expected) {
    epochstore_checkpoint_entry entries[16];
    size_t count, total_count;
    char text[256] = "";
    CHECK_OK(epochstore_list_checkpoints(run, NULL, 0, &total_count));
    CHECK_OK(epochstore_list_checkpoints(run, entries, 16, &count));
    for (size_t index = 0; index < count; index++) {
        const char *mark = entries[index].is_pinned ? "p" : entries[index].is_complete ? "" : "?";
        sprintf(text + strlen(text), "%s%d%s", index ? " " : "", (int)entries[index].step, mark);
    }
    return count == total_count && !strcmp(text, expected);
}

static void test_selections(void) {
    epochstore_variable grid = {.name = "grid", .data_type = EPOCHSTORE_INT32, .dimension_count = 2,
                                .shape = INDEXES(4, 5), .fill_value = &FILL, .chunk_shape = INDEXES(3, 2)};
    epochstore_handle run = open_run("selections"), checkpoint = begin_checkpoint(run, 1, &grid);
    int32_t haloed[4][4] = {{9, 9, 9, 9}, {9, 1, 2, 9}, {9, 3, 4, 9}, {9, 9, 9, 9}}, shared[3] = {5, 6, 7};
    epochstore_selection interior = {2, INDEXES(0, 1), INDEXES(2, 2), NULL, INDEXES(4, 4), INDEXES(1, 1)};
    epochstore_selection stepped = {2, INDEXES(2, 0), INDEXES(1, 3), INDEXES(1, 2), NULL, NULL};
    epochstore_selection dense = {2, INDEXES(3, 0), INDEXES(1, 3), NULL, NULL, NULL};
    epochstore_selection empty = {2, INDEXES(4, 0), INDEXES(0, 5), NULL, NULL, NULL};
    epochstore_extents points = {2, 3, INDEXES(0, 4, 3, 4, 0, 4), NULL};
    CHECK_OK(epochstore_put(checkpoint, "grid", &interior, EPOCHSTORE_INT32, haloed, sizeof haloed, 0));
    CHECK_OK(epochstore_put(checkpoint, "grid", &stepped, EPOCHSTORE_INT32, shared, 12, EPOCHSTORE_ZERO_COPY));
    CHECK_OK(epochstore_put(checkpoint, "grid", &dense, EPOCHSTORE_INT32, shared, 12, EPOCHSTORE_ZERO_COPY));
    CHECK_OK(epochstore_put(checkpoint, "grid", &empty, EPOCHSTORE_INT32, NULL, 0, 0));
    CHECK_OK(epochstore_put_extents(checkpoint, "grid", &points, EPOCHSTORE_INT32, shared, 12, 0));
    memset(haloed, 0, sizeof haloed);
    checkpoint = commit_and_reopen(run, checkpoint);

    int32_t actual[4][5], expected[4][5] = {{-1, 1, 2, -1, 7}, {-1, 3, 4, -1, -1}, {5, -1, 6, -1, 7}, {5, 6, 7, -1, 6}};
    CHECK_OK(epochstore_get(checkpoint, "grid", NULL, EPOCHSTORE_INT32, actual, sizeof actual));
    CHECK(!memcmp(actual, expected, sizeof actual));
    CHECK_OK(epochstore_get(checkpoint, "grid", &interior, EPOCHSTORE_INT32, haloed, sizeof haloed));
    CHECK(!memcmp(haloed, (int32_t[4][4]){{0}, {0, 1, 2, 0}, {0, 3, 4, 0}, {0}}, sizeof haloed));
    epochstore_extents boxes = {2, 2, INDEXES(3, 4, 0, 1), INDEXES(1, 1, 2, 1)};
    CHECK_OK(epochstore_get_extents(checkpoint, "grid", &boxes, EPOCHSTORE_INT32, shared, sizeof shared));
    CHECK(shared[0] == 6 && shared[1] == 1 && shared[2] == 3);
    int64_t unwritten_count;
    CHECK_OK(epochstore_check_coverage(checkpoint, "grid", &unwritten_count));
    CHECK(unwritten_count == 8);
    CHECK_OK(epochstore_close(run));
    CHECK_OK(epochstore_close(checkpoint));
}

static void test_strings_attributes_and_inquiry(void) {
    const char *texts[] = {"höhe", ""};
    epochstore_variable labels = {.name = "labels", .data_type = EPOCHSTORE_STRING, .dimension_count = 1,
                                  .shape = INDEXES(3), .dimension_names = texts, .fill_value = "none"};
    epochstore_attribute attributes[] = {
        {NULL, "title", EPOCHSTORE_STRING, "storm", 0, NULL},
        {"labels", "list", EPOCHSTORE_STRING, texts, 1, INDEXES(2)},
        {"labels", "range", EPOCHSTORE_FLOAT64, (double[]){0.5, -2}, 1, INDEXES(2)},
    };
    epochstore_handle run = open_run("inquiry"), checkpoint = begin_checkpoint(run, -7, &labels);
    CHECK_OK(epochstore_define(checkpoint, &(epochstore_variable){.name = "code", .data_type = "S4"}));
    CHECK_OK(epochstore_put(checkpoint, "code", NULL, "S4", "abc", 4, 0));
    epochstore_selection first_two = {.dimension_count = 1, .start = INDEXES(0), .count = INDEXES(2)};
    CHECK_OK(epochstore_put_strings(checkpoint, "labels", &first_two, texts, 2));
    CHECK_OK(epochstore_set_attributes(checkpoint, attributes, 3));
    attributes[0].values = "calm";
    CHECK_ERROR(epochstore_set_attributes(checkpoint, attributes, 1), ALREADY_EXISTS, "title");
    checkpoint = commit_and_reopen(run, checkpoint);

    char **stored, code[4];
    CHECK_OK(epochstore_get_strings(checkpoint, "labels", NULL, &stored));
    CHECK(!strcmp(stored[0], "höhe") && !strcmp(stored[1], "") && !strcmp(stored[2], "none") && !stored[3]);
    free(stored);
    CHECK(epochstore_get(checkpoint, "code", NULL, "S4", code, 4) == EPOCHSTORE_OK && !strcmp(code, "abc"));
    int64_t step;
    CHECK(epochstore_get_step(checkpoint, &step) == EPOCHSTORE_OK && step == -7);

    const epochstore_variable *variables;
    const epochstore_attribute *listed;
    size_t count;
    CHECK(epochstore_list_variables(checkpoint, &variables, &count) == EPOCHSTORE_OK && count == 2);
    CHECK(!strcmp(variables[1].name, "code") && !strcmp(variables[1].data_type, "S4") && !variables[1].fill_value);
    CHECK_OK(epochstore_find_variable(checkpoint, "labels", &labels));
    CHECK(labels.shape[0] == 3 && !strcmp(labels.dimension_names[0], "höhe") && !strcmp(labels.fill_value, "none"));
    CHECK(epochstore_list_attributes(checkpoint, &listed, &count) == EPOCHSTORE_OK && count == 3);
    CHECK(!listed[0].variable && !strcmp(listed[0].values, "storm"));
    CHECK(!strcmp(((const char *const *)listed[1].values)[0], "höhe"));
    CHECK(epochstore_select_attributes(checkpoint, NULL, &listed, &count) == EPOCHSTORE_OK && count == 1);
    CHECK(epochstore_select_attributes(checkpoint, "absent", &listed, &count) == EPOCHSTORE_OK && count == 0);
    CHECK(epochstore_select_attributes(checkpoint, "labels", &listed, &count) == EPOCHSTORE_OK && count == 2);
    CHECK(!strcmp(listed[1].name, "range"));
    CHECK_OK(epochstore_find_attribute(checkpoint, "labels", "range", attributes));
    CHECK(attributes->shape[0] == 2 && ((const double *)attributes->values)[1] == -2);
    CHECK_ERROR(epochstore_find_attribute(checkpoint, NULL, "range", attributes), NOT_FOUND, "range");
    CHECK_ERROR(epochstore_find_variable(checkpoint, "absent", &labels), NOT_FOUND, "absent");
    CHECK(!epochstore_close(checkpoint) && !epochstore_close(run));
}

static void test_bad_arguments(void) {
    epochstore_handle run = open_run("arguments"), other = 5;
    CHECK_ERROR(epochstore_open_checkpoint(run, NULL, &other), NOT_FOUND, "no complete checkpoint");
    CHECK(other == 0);
    CHECK_ERROR(epochstore_open_run(NULL, "absent", 0, &other), NOT_FOUND, "absent");
    CHECK_OK(epochstore_create_container(NULL, "three-parities", "15+3"));
    CHECK_OK(epochstore_create_container(NULL, "three-parities", "15+3"));
    CHECK_ERROR(epochstore_create_container(NULL, "three-parities", "16+2"), ALREADY_EXISTS, "redundancy=15+3");
    CHECK_ERROR(epochstore_create_container(NULL, "absent", "16+3"), INVALID_ARGUMENT, "K+3");
    CHECK_ERROR(epochstore_create_container(NULL, "absent", NULL), INVALID_ARGUMENT, "redundancy is NULL");
    CHECK_ERROR(epochstore_open_run(NULL, NULL, 0, &other), INVALID_ARGUMENT, "name is NULL");
    CHECK_ERROR(epochstore_open_run(NULL, "\xff", 0, &other), INVALID_ARGUMENT, "UTF-8");
    CHECK_ERROR(epochstore_open_run(NULL, "absent", 0, NULL), INVALID_ARGUMENT, "run is NULL");
    CHECK(epochstore_open_run("absent.toml", "run", 0, &other) != EPOCHSTORE_OK);
    CHECK(strstr(epochstore_get_error_message(), "absent.toml"));
    CHECK_ERROR(epochstore_open_checkpoint(run, &(epochstore_selector){9, 0}, &other), INVALID_ARGUMENT, "kind=9");
    CHECK_ERROR(epochstore_set_retention(run, -1), INVALID_ARGUMENT, "keep_count=-1");
    CHECK_ERROR(epochstore_delete_checkpoint(run, NULL), INVALID_ARGUMENT, "selector is NULL");
    CHECK_ERROR(epochstore_flush(run), INVALID_ARGUMENT, "open for writing");

    epochstore_handle checkpoint = begin_checkpoint(run, 1, &ROW);
    epochstore_variable variable = ROW;
    CHECK_ERROR(epochstore_define(checkpoint, NULL), INVALID_ARGUMENT, "variable is NULL");
    variable.shape = INDEXES(5);
    CHECK_ERROR(epochstore_define(checkpoint, &variable), ALREADY_EXISTS, "differs");
    variable.shape = NULL;
    CHECK_ERROR(epochstore_define(checkpoint, &variable), INVALID_ARGUMENT, "shape is NULL");
    variable.dimension_count = 9;
    CHECK_ERROR(epochstore_define(checkpoint, &variable), INVALID_ARGUMENT, "dimension_count=9");
    variable = (epochstore_variable){.name = "huge", .data_type = "S4000000000", .fill_value = ""};
    CHECK_ERROR(epochstore_define(checkpoint, &variable), INVALID_ARGUMENT, "S4000000000");

    int32_t row[4] = {0};
    CHECK_ERROR(put_element(checkpoint, 4, 0), INVALID_ARGUMENT, "outside variable \"row\"");
    CHECK_ERROR(put_element(checkpoint, -1, 0), INVALID_ARGUMENT, "negative");
    CHECK_ERROR(epochstore_put(checkpoint, "row", NULL, EPOCHSTORE_FLOAT32, row, 16, 0), INVALID_ARGUMENT, "float32");
    CHECK_ERROR(epochstore_put(checkpoint, "row", NULL, "real", row, 16, 0), INVALID_ARGUMENT, "real");
    CHECK_ERROR(epochstore_put(checkpoint, "row", NULL, EPOCHSTORE_INT32, row, 12, 0), INVALID_ARGUMENT, "12 bytes");
    CHECK_ERROR(epochstore_put(checkpoint, "row", NULL, EPOCHSTORE_INT32, NULL, 16, 0), INVALID_ARGUMENT, "NULL");
    CHECK_ERROR(epochstore_put(checkpoint, "row", NULL, EPOCHSTORE_INT32, row, 16, 8), INVALID_ARGUMENT, "flags=8");
    CHECK_ERROR(epochstore_put(checkpoint, "absent", NULL, EPOCHSTORE_INT32, row, 16, 0), NOT_FOUND, "absent");
    CHECK_ERROR(epochstore_put_extents(checkpoint, "row", NULL, "int32", row, 16, 0), INVALID_ARGUMENT, "NULL");
    CHECK_ERROR(epochstore_get(checkpoint, "row", NULL, EPOCHSTORE_INT32, row, 16), INVALID_ARGUMENT, "for reading");

    epochstore_handle reader = commit_and_reopen(run, checkpoint);
    CHECK(has_row(reader, (int32_t[]){-1, -1, -1, -1}));
    CHECK_ERROR(epochstore_close(checkpoint), INVALID_ARGUMENT, "is not open");
    CHECK(!epochstore_close(0) && !epochstore_close(reader) && !epochstore_close(run));
}

static void test_attempts_and_retention(void) {
    epochstore_handle run = open_run("attempts"), other_run = open_run("attempts");
    epochstore_handle checkpoint = begin_checkpoint(run, 1, &ROW), rank = attach_checkpoint(other_run, checkpoint);
    CHECK_OK(put_element(rank, 0, 10));
    CHECK_ERROR(epochstore_commit(checkpoint), INCOMPLETE, "not flushed");
    CHECK_ERROR(epochstore_commit(rank), INVALID_ARGUMENT, "only the process");
    CHECK_ERROR(epochstore_close(checkpoint), INCOMPLETE, "not flushed");
    // The put is refused at once or in the background.
    put_element(rank, 1, 10);
    CHECK_ERROR(epochstore_close(rank), FENCED, "fence");

    // With an incremental variable, each beginning waits for the commit in the background.
    epochstore_variable incremental = ROW;
    incremental.is_incremental = 1;
    epochstore_handle pending[3];
    for (int index = 0; index < 3; index++) {
        pending[index] = begin_checkpoint(run, 2 + index, &incremental);
        CHECK_OK(epochstore_set_writer_count(pending[index], 2));
        rank = attach_checkpoint(other_run, pending[index]);
        CHECK(!put_element(rank, index, 20 + index) && !epochstore_close(rank));
        CHECK_OK(epochstore_start_commit(pending[index]));
        CHECK_ERROR(put_element(pending[index], 3, 0), INVALID_ARGUMENT, "already committed");
    }
    for (int index = 0; index < 3; index++) {
        CHECK(!epochstore_commit(pending[index]) && !epochstore_close(pending[index]));
    }
    checkpoint = begin_checkpoint(run, 5, &incremental);
    CHECK(!put_element(checkpoint, 3, 50) && !epochstore_abort(checkpoint) && !epochstore_close(checkpoint));
    CHECK(has_listing(run, "1? 2 3 4 5?"));

    epochstore_selector step_2 = {EPOCHSTORE_BY_STEP, 2}, step_3 = {EPOCHSTORE_BY_STEP, 3};
    CHECK_OK(epochstore_open_checkpoint(run, &step_3, &checkpoint));
    CHECK(!epochstore_set_pinned(run, &step_2, 1) && !epochstore_set_retention(run, 1));
    rank = attach_checkpoint(other_run, checkpoint);
    CHECK(has_listing(run, "1? 2p 3 4 5?") && has_row(rank, (int32_t[]){20, 21, -1, -1}));
    CHECK(!epochstore_close(rank) && !epochstore_close(checkpoint));
    CHECK_OK(epochstore_begin_checkpoint(other_run, 3, &step_2, &checkpoint));
    CHECK_OK(epochstore_define(checkpoint, &incremental));
    checkpoint = commit_and_reopen(other_run, checkpoint);
    CHECK(has_listing(run, "1? 2p 4 5? 3") && has_row(checkpoint, (int32_t[]){20, -1, -1, -1}));
    CHECK_ERROR(epochstore_begin_checkpoint(run, 6, NULL, &rank), FENCED, "fence");
    CHECK_ERROR(epochstore_delete_checkpoint(run, &step_2), INVALID_ARGUMENT, "pinned");
    CHECK(!epochstore_set_pinned(run, &step_2, 0) && !epochstore_delete_checkpoint(run, &step_2));
    CHECK(has_listing(run, "1? 4 5? 3"));
    CHECK_OK(epochstore_close(checkpoint));

    epochstore_selector no_base = {EPOCHSTORE_NO_BASE, 0};
    CHECK_ERROR(epochstore_delete_checkpoint(run, &no_base), INVALID_ARGUMENT, "only as the base");
    CHECK_OK(epochstore_begin_checkpoint(other_run, 4, &no_base, &checkpoint));
    CHECK(!epochstore_define(checkpoint, &incremental) && !put_element(checkpoint, 1, 40));
    checkpoint = commit_and_reopen(other_run, checkpoint);
    CHECK(has_row(checkpoint, (int32_t[]){-1, 40, -1, -1}));
    CHECK(!epochstore_close(checkpoint) && !epochstore_close(run) && !epochstore_close(other_run));
}

static epochstore_handle shared_checkpoint;
static int64_t matrix[THREAD_COUNT][ROW_LENGTH], matrix_copy[THREAD_COUNT][ROW_LENGTH];

static void *put_matrix_row(void *argument) {
    int64_t row = (intptr_t)argument;
    CHECK(!strcmp(epochstore_get_error_message(), ""));
    for (int64_t column = 0; column < ROW_LENGTH; column++) matrix[row][column] = row * ROW_LENGTH + column;
    epochstore_selection selection = {.dimension_count = 2, .start = INDEXES(row, 0), .count = INDEXES(1, ROW_LENGTH)};
    CHECK_OK(epochstore_put(shared_checkpoint, "matrix", &selection, EPOCHSTORE_INT64, matrix[row], sizeof *matrix, 0));
    CHECK_OK(epochstore_flush(shared_checkpoint));
    return NULL;
}

static void test_threads_and_fork(void) {
    epochstore_variable variable = {.name = "matrix", .data_type = EPOCHSTORE_INT64, .dimension_count = 2,
                                    .shape = INDEXES(THREAD_COUNT, ROW_LENGTH)};
    epochstore_handle run = open_run("threads");
    shared_checkpoint = begin_checkpoint(run, 1, &variable);
    pthread_t threads[THREAD_COUNT];
    for (intptr_t row = 0; row < THREAD_COUNT; row++) {
        CHECK(!pthread_create(&threads[row], NULL, put_matrix_row, (void *)row));
    }
    pid_t child = fork();
    if (child == 0) {
        CHECK_ERROR(epochstore_flush(shared_checkpoint), FORKED, "forked");
        CHECK_ERROR(epochstore_close(run), FORKED, "forked");
        exit(0);
    }
    int child_status;
    CHECK(waitpid(child, &child_status, 0) == child && child_status == 0);
    for (int row = 0; row < THREAD_COUNT; row++) CHECK(!pthread_join(threads[row], NULL));
    epochstore_handle checkpoint = commit_and_reopen(run, shared_checkpoint);
    CHECK_OK(epochstore_get(checkpoint, "matrix", NULL, EPOCHSTORE_INT64, matrix_copy, sizeof matrix_copy));
    CHECK(!memcmp(matrix, matrix_copy, sizeof matrix));
    CHECK(!epochstore_close(checkpoint) && !epochstore_close(run));
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    run_prefix = argv[1];
    CHECK_ERROR(epochstore_flush(1), INVALID_ARGUMENT, "handle 1 is not open");
    test_selections();
    test_strings_attributes_and_inquiry();
    test_bad_arguments();
    test_attempts_and_retention();
    test_threads_and_fork();
    return 0;
}
