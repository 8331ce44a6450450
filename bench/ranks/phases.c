#define _GNU_SOURCE
#include "phases.h"

#include <err.h>
#include <math.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

#include "workload.h"

#define CHECK(call) \
    ((call) == EPOCHSTORE_OK ? (void)0 : errx(1, "rank %ld: %s: %s", rank, __func__, epochstore_get_error_message()))

enum { NAME_BYTES_MAX = 32 };

typedef struct {
    int64_t index, step;
    char name[NAME_BYTES_MAX];
    piece part;
    uint64_t *elements;
    size_t byte_count;
    epochstore_selection selection;
    epochstore_extents extents;
} variable_view;

static job_settings settings;
static int64_t rank;
static uint64_t *payload;
static epochstore_handle run, checkpoint;

double read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

size_t initialize_rank(job_settings job, int64_t rank_index) {
    settings = job;
    rank = rank_index;
    size_t byte_count = 0;
    for (int64_t index = 0; index < settings.variable_count; index++)
        byte_count += compute_piece(index, rank).element_count * sizeof *payload;
    payload = mmap(NULL, byte_count + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    if (payload == MAP_FAILED) err(1, "rank %ld: allocation of %zu bytes", rank, byte_count);
    return byte_count;
}

// Adds the duration of each visit to `latency_counts`, unless that is NULL.
static void measure_variables(int64_t step, void (*visit)(const variable_view *), _Atomic long *latency_counts) {
    for (variable_view view = {.step = step, .elements = payload}; view.index < settings.variable_count; view.index++) {
        const piece *part = &view.part;
        snprintf(view.name, sizeof view.name, "variable_%ld", view.index);
        view.part = compute_piece(view.index, rank);
        view.byte_count = part->element_count * sizeof *payload;
        view.selection =
            (epochstore_selection){part->dimension_count, part->start, part->count, part->step, NULL, NULL};
        view.extents = (epochstore_extents){part->dimension_count, part->extent_count, part->start, part->count};
        double start_time = read_clock(CLOCK_MONOTONIC);
        visit(&view);
        double microseconds = fmax(1, (read_clock(CLOCK_MONOTONIC) - start_time) * 1e6);
        int bucket = fmin(LATENCY_BUCKET_COUNT - 1, ceil(log2(microseconds) * LATENCY_BUCKETS_PER_DOUBLING));
        if (latency_counts) latency_counts[bucket]++;
        view.elements += part->element_count;
    }
}

static void visit_variables(int64_t step, void (*visit)(const variable_view *)) {
    measure_variables(step, visit, NULL);
}

static int64_t format_attribute(const variable_view *view, int64_t index, char name[NAME_BYTES_MAX]) {
    snprintf(name, NAME_BYTES_MAX, "attribute_%ld", index);
    // Readers have another variable_count than writers.
    return (view->step << 40) + view->index * settings.attribute_count + index;
}

static void define_variable(const variable_view *view) {
    epochstore_variable definition = {.name = view->name, .data_type = EPOCHSTORE_UINT64,
                                      .dimension_count = view->part.dimension_count, .shape = view->part.shape};
    CHECK(epochstore_define(checkpoint, &definition));
    for (int64_t index = 0; index < settings.attribute_count; index++) {
        char name[NAME_BYTES_MAX];
        int64_t value = format_attribute(view, index, name);
        epochstore_attribute attribute = {view->name, name, EPOCHSTORE_INT64, &value, 0, NULL};
        CHECK(epochstore_set_attributes(checkpoint, &attribute, 1));
    }
}

static void put_variable(const variable_view *view) {
    int flags = settings.is_zero_copy ? EPOCHSTORE_ZERO_COPY : 0;
    const char *name = view->name, *type = EPOCHSTORE_UINT64;
    CHECK(view->part.extent_count > 1
              ? epochstore_put_extents(checkpoint, name, &view->extents, type, view->elements, view->byte_count, flags)
              : epochstore_put(checkpoint, name, &view->selection, type, view->elements, view->byte_count, flags));
}

static void get_variable(const variable_view *view) {
    const char *name = view->name, *type = EPOCHSTORE_UINT64;
    CHECK(view->part.extent_count > 1
              ? epochstore_get_extents(checkpoint, name, &view->extents, type, view->elements, view->byte_count)
              : epochstore_get(checkpoint, name, &view->selection, type, view->elements, view->byte_count));
}

static void generate_variable(const variable_view *view) {
    visit_piece(&view->part, view->index, view->step, view->elements, false);
}

static void verify_variable(const variable_view *view) {
    visit_piece(&view->part, view->index, view->step, view->elements, true);
    for (int64_t index = 0; rank == 0 && index < settings.attribute_count; index++) {
        char name[NAME_BYTES_MAX];
        int64_t expected = format_attribute(view, index, name);
        epochstore_attribute attribute;
        CHECK(epochstore_find_attribute(checkpoint, view->name, name, &attribute));
        if (memcmp(attribute.values, &expected, sizeof expected) != 0)
            errx(1, "%s of %s differs from %ld", name, view->name, expected);
    }
}

static void export_checkpoint(phase_arguments *arguments) {
    CHECK(epochstore_export_checkpoint(checkpoint, arguments->handle, sizeof arguments->handle,
                                       &arguments->handle_length));
}

static void attach_checkpoint(const phase_arguments *arguments) {
    if (rank != 0) CHECK(epochstore_attach_checkpoint(run, arguments->handle, arguments->handle_length, &checkpoint));
}

static void open_run(phase_arguments *arguments) {
    (void)arguments;
    CHECK(epochstore_open_run(NULL, settings.container, EPOCHSTORE_CREATE, &run));
    if (rank == 0 && settings.keep_count) CHECK(epochstore_set_retention(run, settings.keep_count));
}

static void generate_variables(phase_arguments *arguments) { visit_variables(arguments->step, generate_variable); }

static void begin_checkpoint(phase_arguments *arguments) {
    if (rank != 0) return;
    CHECK(epochstore_begin_checkpoint(run, arguments->step, NULL, &checkpoint));
    export_checkpoint(arguments);
}

static void define_variables(phase_arguments *arguments) {
    attach_checkpoint(arguments);
    if (rank == 0 || !settings.is_root_defining) visit_variables(arguments->step, define_variable);
}

static void put_variables(phase_arguments *arguments) {
    measure_variables(arguments->step, put_variable, arguments->latency_counts);
    CHECK(epochstore_flush(checkpoint));
}

static void commit_checkpoint(phase_arguments *arguments) {
    (void)arguments;
    if (rank == 0) CHECK(epochstore_commit(checkpoint));
}

static void open_checkpoint(phase_arguments *arguments) {
    if (rank != 0) return;
    CHECK(epochstore_open_checkpoint(run, &(epochstore_selector){EPOCHSTORE_BY_STEP, arguments->step}, &checkpoint));
    export_checkpoint(arguments);
}

static void get_variables(phase_arguments *arguments) {
    attach_checkpoint(arguments);
    measure_variables(arguments->step, get_variable, arguments->latency_counts);
}

static void verify_variables(phase_arguments *arguments) { visit_variables(arguments->step, verify_variable); }

// This phase exists for the sample of the usage that follows every phase.
static void skip_action(phase_arguments *arguments) { (void)arguments; }

static void close_checkpoint(phase_arguments *arguments) {
    (void)arguments;
    CHECK(epochstore_close(checkpoint));
}

static void close_run(phase_arguments *arguments) {
    (void)arguments;
    CHECK(epochstore_close(run));
}

phase_action *find_phase(const char *name) {
    static const struct {
        const char *name;
        phase_action *action;
    } PHASES[] = {
        {"connect", open_run},               {"generate", generate_variables}, {"begin", begin_checkpoint},
        {"attach_define", define_variables}, {"put_flush", put_variables},     {"commit", commit_checkpoint},
        {"open", open_checkpoint},           {"read", get_variables},          {"verify", verify_variables},
        {"idle", skip_action},               {"close", close_checkpoint},      {"disconnect", close_run},
    };
    for (size_t index = 0; index < sizeof PHASES / sizeof *PHASES; index++)
        if (strcmp(name, PHASES[index].name) == 0) return PHASES[index].action;
    errx(2, "unknown phase \"%s\"", name);
}
