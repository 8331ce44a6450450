// Writes or restarts one checkpoint of a model with one process per rank, verifies a restart, and prints one line of JSON.
// Needs Linux, -pthread and EPOCHSTORE_POOL.
#include "usage.h"
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

static const char USAGE[] =
    "usage: [OPTIONS] CONTAINER columns|patches|particles|random-mesh|curve-mesh\n"
    "  -n WRITER_COUNT  -v VARIABLE_COUNT  -s STEP  -r READER_COUNT (restart instead of writing)\n"
    "  -e EDGE  -l LEVEL_COUNT  a writer has about EDGE x EDGE columns or cells, or patches of that size\n"
    "  -f COUNT  columns: only the first COUNT variables have EDGE, and the others have an edge of 2\n"
    "  -p COUNT  puts per 3-D field: slabs of levels, or patches    -h HALO_WIDTH\n"
    "  -d COUNT  distinct decompositions of patches or particles\n"
    "  -c COUNT  ranks that exist at once; with fewer than all, only counts and the commit's figures are meaningful\n"
    "  -a 1  zero-copy puts or started gets    -b BUFFER_MIB  -t THREAD_COUNT  see epochstore_options\n"
    "  -x COMMAND  runs when all ranks are ready, before the timed part";

enum { COLUMNS, PATCHES, PARTICLES, RANDOM_MESH, CURVE_MESH, WORKLOAD_COUNT, TRACER_COUNT = 4 };
static const char *WORKLOAD_NAMES[] = {"columns", "patches", "particles", "random-mesh", "curve-mesh"};
typedef int64_t coordinates[DIMENSION_COUNT];

typedef struct {
    char name[16];
    const char *dimension_names[DIMENSION_COUNT];
    int dimension_count;
    coordinates shape;
} variable_layout;

// One call. A mesh has one per variable, and its third dimension indexes `cells`.
typedef struct {
    int variable;
    coordinates start, count, memory_shape, memory_start;
    size_t offset;
} piece_layout;

typedef struct {
    double start_time, end_time, blocked_seconds, cpu_seconds, caller_cpu_seconds, peak_mib, byte_count, received_bytes;
    int socket_count, piece_count;
} process_usage;

static struct {
    pthread_barrier_t barrier;
    sem_t exported, finished;
    size_t handle_length;
    char handle[EPOCHSTORE_EXPORT_BYTES_MAX];
    process_usage begin, commit, ranks[];
} *shared;

static int writer_count = 64, reader_count, variable_count = 400, step = 1, edge = 16, level_count = 16, halo_width = 3;
static int fine_count = 1 << 30, put_count = 1, decomposition_count = 1, concurrency = 1 << 30, is_asynchronous;
static int buffer_mib, thread_count, workload, rank_count, piece_count;
static const char *container, *ready_command;
static variable_layout *variables;
static piece_layout *pieces;
static int64_t (*cells)[2];
static size_t element_count;

static int64_t multiply_lengths(const int64_t *shape) { return shape[0] * shape[1] * shape[2] * shape[3]; }

static int count_grid_rows(int process_count) {
    int row_count = sqrt(process_count);
    while (process_count % row_count) row_count--;
    return row_count;
}

// A pseudo-random permutation of 0..count, by cycle walking.
static uint64_t permute_index(uint64_t index, uint64_t count, uint64_t seed) {
    int bit_count = 64 - __builtin_clzll(count | 2);
    do
        for (int round = 0; round < 4; round++) {
            index = (index * 0x9e3779b97f4a7c15 + (seed + 1) * (0x632be5ab + round)) & ((1ull << bit_count) - 1);
            index ^= index >> (bit_count / 2);
        }
    while (index >= count);
    return index;
}

static void add_dense_piece(piece_layout piece) {
    memcpy(piece.memory_shape, piece.count, sizeof piece.count);
    piece.offset = element_count;
    element_count += multiply_lengths(piece.count);
    pieces[piece_count++] = piece;
}

// Of 20 variables, 10 are 2-D, 5 are 3-D, 3 are staggered in x, y or z, one has 4 soil levels and one is 4-D.
static void add_columns(int variable, int rank) {
    static const char *NAMES[2][4] = {{"y2", "y2_face", "x2", "x2_face"}, {"y", "y_face", "x", "x_face"}};
    int kind = variable % 20, is_fine = variable < fine_count, is_staggered[] = {0, kind == 7, kind == 5, kind == 3};
    int writer_rows = count_grid_rows(writer_count), row_count = count_grid_rows(rank_count);
    int writer_grid[] = {0, 0, writer_rows, writer_count / writer_rows}, grid[] = {0, 0, row_count, rank_count / row_count};
    variable_layout *layout = &variables[variable];
    *layout = (variable_layout){
        .dimension_names = {"tracer", kind == 7 ? "z_face" : kind == 9 ? "soil" : "z", NAMES[is_fine][kind == 5],
                            NAMES[is_fine][2 + (kind == 3)]},
        .dimension_count = kind == 19 ? 4 : 2 + kind % 2,
        .shape = {kind == 19 ? TRACER_COUNT : 1, kind % 2 == 0 ? 1 : kind == 9 ? 4 : level_count + is_staggered[1]}};
    piece_layout piece = {variable, .memory_shape = {layout->shape[0], layout->shape[1]}, .offset = element_count};
    for (int axis = 2; axis < DIMENSION_COUNT; axis++) {
        // The remainder makes the tiles unequal.
        int64_t length = writer_grid[axis] * (is_fine ? edge : 2) + is_fine * writer_grid[axis] / 3;
        int index = axis == 2 ? rank / grid[3] : rank % grid[3];
        layout->shape[axis] = length + is_staggered[axis];
        piece.start[axis] = length * index / grid[axis];
        piece.count[axis] = (index + 1 < grid[axis] ? length * (index + 1) / grid[axis] : layout->shape[axis]) - piece.start[axis];
        piece.memory_start[axis] = is_fine * halo_width;
        piece.memory_shape[axis] = piece.count[axis] + 2 * piece.memory_start[axis];
    }
    element_count += multiply_lengths(piece.memory_shape);
    int slab_count = reader_count ? 1 : MIN(put_count, layout->shape[1]);
    for (int tracer = 0; tracer < layout->shape[0]; tracer++)
        for (int slab = 0; slab < slab_count; slab++) {
            piece.start[0] = piece.memory_start[0] = tracer;
            piece.start[1] = piece.memory_start[1] = layout->shape[1] * slab / slab_count;
            piece.count[0] = 1;
            piece.count[1] = layout->shape[1] * (slab + 1) / slab_count - piece.start[1];
            pieces[piece_count++] = piece;
        }
}

// Each decomposition assigns the patches to ranks at random, as a knapsack load balancer does.
static void add_patches(int variable, int rank) {
    int64_t patch_count = writer_count * put_count, column_count = patch_count / count_grid_rows(patch_count);
    variables[variable] = (variable_layout){
        .dimension_count = 3, .shape = {1, level_count, patch_count / column_count * edge, column_count * edge}};
    for (int64_t index = patch_count * rank / rank_count; index < patch_count * (rank + 1) / rank_count; index++) {
        int64_t patch = permute_index(index, patch_count, variable * decomposition_count / variable_count);
        add_dense_piece((piece_layout){variable, .start = {0, 0, patch / column_count * edge, patch % column_count * edge},
                                       .count = {1, level_count, edge, edge}});
    }
}

// The boundaries are cubic in a rank's random position, so the lengths range from 0 to 3 times the mean.
static void add_particles(int variable, int rank) {
    int64_t length = (int64_t)writer_count * edge * edge * level_count;
    double position = permute_index(rank, rank_count, variable * decomposition_count / variable_count);
    int64_t start = length * pow(position / rank_count, 3), end = length * pow((position + 1) / rank_count, 3);
    variables[variable] = (variable_layout){.dimension_count = 1, .shape = {1, 1, 1, length}};
    add_dense_piece((piece_layout){variable, .start = {0, 0, 0, start}, .count = {1, 1, 1, end - start}});
}

// A rank has one range of a curve through the mesh, so a reader needs only the few writers with overlapping ranges. The
// cells are numbered at random, or in row-major order under a curve that follows strips of `edge` columns.
static void add_mesh(int variable, int rank) {
    int64_t cell_count = (int64_t)writer_count * edge * edge, row_count = count_grid_rows(writer_count) * edge;
    int64_t first = cell_count * rank / rank_count, own_count = cell_count * (rank + 1) / rank_count - first;
    if (variable == 0) cells = calloc(own_count, sizeof *cells);
    for (int64_t index = first; variable == 0 && index < first + own_count; index++)
        cells[index - first][0] = workload == RANDOM_MESH ? (int64_t)permute_index(index, cell_count, 0)
            : index / edge % row_count * (cell_count / row_count) + index / edge / row_count * edge + index % edge;
    variables[variable] = (variable_layout){.dimension_count = 2, .shape = {1, 1, cell_count, level_count}};
    add_dense_piece((piece_layout){variable, .count = {1, 1, own_count, level_count}});
}

// Generates the piece's elements, or verifies them after a restart.
static void visit_piece(const piece_layout *piece, float *payload) {
    const int64_t *shape = variables[piece->variable].shape, *count = piece->count;
    for (int64_t row = 0; row < count[0] * count[1] * count[2]; row++) {
        int64_t index[] = {row / count[2] / count[1], row / count[2] % count[1], row % count[2], 0}, flat_index = 0, offset = 0;
        for (int axis = 0; axis < DIMENSION_COUNT; axis++) {
            flat_index = flat_index * shape[axis] + (cells && axis == 2 ? cells[index[2]][0] : piece->start[axis] + index[axis]);
            offset = offset * piece->memory_shape[axis] + piece->memory_start[axis] + index[axis];
        }
        float *elements = payload + piece->offset + offset;
        int is_different = 0;
        for (int64_t x = 0; x < count[3]; x++)
            if (reader_count) is_different |= elements[x] != compute_value(step, piece->variable, flat_index + x);
            else elements[x] = compute_value(step, piece->variable, flat_index + x);
        if (is_different) errx(1, "variable %d differs in the row at flat_index=%ld", piece->variable, flat_index);
    }
}

static void transfer_piece(epochstore_handle checkpoint, epochstore_handle mesh, const piece_layout *piece, float *payload) {
    const char *name = variables[piece->variable].name, *type = EPOCHSTORE_FLOAT32;
    int first = DIMENSION_COUNT - variables[piece->variable].dimension_count, flags = is_asynchronous * EPOCHSTORE_ZERO_COPY;
    epochstore_selection selection = {DIMENSION_COUNT - first, piece->start + first, piece->count + first, NULL,
                                      piece->memory_shape + first, piece->memory_start + first};
    size_t byte_count = multiply_lengths(piece->memory_shape) * sizeof *payload;
    payload += piece->offset;
    if (mesh && reader_count) return CHECK(epochstore_get_decomposed(checkpoint, name, mesh, type, payload, byte_count));
    if (mesh) return CHECK(epochstore_put_decomposed(checkpoint, name, mesh, type, payload, byte_count, flags));
    if (reader_count && is_asynchronous) return CHECK(epochstore_start_get(checkpoint, name, &selection, type, payload, byte_count));
    CHECK(reader_count ? epochstore_get(checkpoint, name, &selection, type, payload, byte_count)
                       : epochstore_put(checkpoint, name, &selection, type, payload, byte_count, flags));
}

static epochstore_handle open_run(void) {
    epochstore_handle run;
    epochstore_options options = {(int64_t)buffer_mib << 20, (int64_t)buffer_mib << 20, thread_count};
    CHECK(epochstore_open_run_with_options(NULL, container, EPOCHSTORE_CREATE, &options, &run));
    return run;
}

static process_usage start_usage(void) {
    return (process_usage){read_clock(CLOCK_MONOTONIC), .cpu_seconds = -read_clock(CLOCK_PROCESS_CPUTIME_ID),
                           .caller_cpu_seconds = -read_clock(CLOCK_THREAD_CPUTIME_ID)};
}

static process_usage finish_usage(process_usage usage) {
    usage.end_time = read_clock(CLOCK_MONOTONIC);
    usage.cpu_seconds += read_clock(CLOCK_PROCESS_CPUTIME_ID);
    usage.caller_cpu_seconds += read_clock(CLOCK_THREAD_CPUTIME_ID);
    usage.peak_mib = measure_peak_mib(element_count * sizeof(float));
    usage.socket_count = count_sockets(&usage.received_bytes);
    return usage;
}

static void wait_for_ranks(void) {
    if (concurrency >= rank_count) pthread_barrier_wait(&shared->barrier);
}

static void run_rank(int rank) {
    variables = calloc(variable_count, sizeof *variables);
    pieces = calloc((size_t)variable_count * put_count * MAX(TRACER_COUNT, writer_count / rank_count + 2), sizeof *pieces);
    void (*add_variable[])(int, int) = {add_columns, add_patches, add_particles, add_mesh, add_mesh};
    for (int variable = 0; variable < variable_count; variable++) {
        add_variable[workload](variable, rank);
        sprintf(variables[variable].name, "v%d", variable);
    }
    float *payload = allocate_payload(element_count * sizeof *payload);
    for (int index = 0; index < piece_count && !reader_count; index++) visit_piece(&pieces[index], payload);
    epochstore_handle run = open_run(), checkpoint, mesh = 0;
    if (cells) {
        int64_t (*counts)[2] = calloc(pieces->count[2], sizeof *counts);
        for (int64_t index = 0; index < pieces->count[2]; index++) counts[index][0] = 1, counts[index][1] = level_count;
        CHECK(epochstore_create_decomposition(run, variables->shape + 2, &(epochstore_extents){2, pieces->count[2], *cells, *counts}, &mesh));
    }
    wait_for_ranks();
    wait_for_ranks();
    process_usage usage = start_usage();
    CHECK(epochstore_attach_checkpoint(run, shared->handle, shared->handle_length, &checkpoint));
    for (variable_layout *layout = variables; layout < variables + variable_count && !reader_count; layout++) {
        int first = DIMENSION_COUNT - layout->dimension_count;
        CHECK(epochstore_define(checkpoint, &(epochstore_variable){layout->name, EPOCHSTORE_FLOAT32, layout->dimension_count,
            layout->shape + first, .dimension_names = workload == COLUMNS ? layout->dimension_names + first : NULL}));
    }
    for (const piece_layout *piece = pieces; piece < pieces + piece_count; piece++, usage.piece_count++) {
        transfer_piece(checkpoint, mesh, piece, payload);
        usage.byte_count += multiply_lengths(piece->count) * sizeof *payload;
    }
    usage.blocked_seconds = read_clock(CLOCK_MONOTONIC) - usage.start_time;
    if (!reader_count) CHECK(epochstore_flush(checkpoint));
    CHECK(epochstore_close(checkpoint));
    shared->ranks[rank] = finish_usage(usage);
    wait_for_ranks();
    for (int index = 0; index < piece_count && reader_count; index++) visit_piece(&pieces[index], payload);
}

// A process of its own begins and commits, so that its memory and CPU time are those of the merge alone.
static void run_owner(int unused_rank) {
    (void)unused_rank;
    epochstore_handle run = open_run(), checkpoint;
    process_usage usage = start_usage();
    CHECK(reader_count ? epochstore_open_checkpoint(run, &(epochstore_selector){EPOCHSTORE_BY_STEP, step}, &checkpoint)
                       : epochstore_begin_checkpoint(run, step, NULL, &checkpoint));
    if (!reader_count) CHECK(epochstore_set_writer_count(checkpoint, 1 + writer_count));
    CHECK(epochstore_export_checkpoint(checkpoint, shared->handle, sizeof shared->handle, &shared->handle_length));
    shared->begin = finish_usage(usage);
    sem_post(&shared->exported);
    sem_wait(&shared->finished);
    usage = start_usage();
    if (!reader_count) CHECK(epochstore_commit(checkpoint));
    shared->commit = finish_usage(usage);
    CHECK(epochstore_close(checkpoint));
}

static sem_t exited;

// A failed child ends the parent, and PR_SET_PDEATHSIG then ends the other children.
static void reap_children(int signal_number) {
    (void)signal_number;
    for (int status; waitpid(-1, &status, WNOHANG) > 0; sem_post(&exited))
        if (status != 0) _exit(1);
}

static void acquire_semaphore(sem_t *semaphore) {
    while (sem_wait(semaphore) != 0) continue;
}

static void start_child(void (*function)(int), int rank) {
    pid_t parent = getpid(), child = fork();
    if (child < 0) err(1, "fork of rank %d", rank);
    if (child > 0) return;
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
    prctl(PR_SET_NAME, rank < 0 ? "owner" : "rank");
    function(rank);
    _exit(0);
}

static void print_usage(const char *name, const process_usage *usages, int count, const char *suffix) {
    process_usage total = {.start_time = usages->start_time};
    for (const process_usage *usage = usages; usage < usages + count; usage++)
        total = (process_usage){MIN(total.start_time, usage->start_time), MAX(total.end_time, usage->end_time),
            MAX(total.blocked_seconds, usage->blocked_seconds), total.cpu_seconds + usage->cpu_seconds,
            total.caller_cpu_seconds + usage->caller_cpu_seconds, MAX(total.peak_mib, usage->peak_mib),
            total.byte_count + usage->byte_count, total.received_bytes + usage->received_bytes,
            MAX(total.socket_count, usage->socket_count), MAX(total.piece_count, usage->piece_count)};
    printf("\"%s\": {\"start_time\": %.4f, \"seconds\": %.4f, \"cpu_seconds\": %.3f, \"peak_mib\": %.1f, \"sockets\": %d, "
           "\"received_mib\": %.1f", name, total.start_time, total.end_time - total.start_time, total.cpu_seconds,
           total.peak_mib, total.socket_count, total.received_bytes / 1048576);
    if (total.piece_count)
        printf(", \"gib\": %.4f, \"pieces\": %d, \"blocked_seconds\": %.4f, \"caller_cpu_seconds\": %.3f",
               total.byte_count / (1 << 30), total.piece_count, total.blocked_seconds, total.caller_cpu_seconds);
    printf("}%s", suffix);
}

int main(int argument_count, char **arguments) {
    int *integer_options[] = {['n'] = &writer_count, ['r'] = &reader_count, ['v'] = &variable_count, ['s'] = &step,
        ['e'] = &edge, ['l'] = &level_count, ['f'] = &fine_count, ['p'] = &put_count, ['h'] = &halo_width,
        ['d'] = &decomposition_count, ['c'] = &concurrency, ['a'] = &is_asynchronous, ['b'] = &buffer_mib, ['t'] = &thread_count};
    for (int option; (option = getopt(argument_count, arguments, "n:r:v:s:e:l:f:p:h:d:c:a:b:t:x:")) != -1;) {
        if (option == '?') errx(2, "%s", USAGE);
        else if (option == 'x') ready_command = optarg;
        else *integer_options[option] = atoi(optarg);
    }
    if (optind + 2 != argument_count) errx(2, "%s", USAGE);
    container = arguments[optind];
    while (strcmp(WORKLOAD_NAMES[workload], arguments[optind + 1]) != 0)
        if (++workload == WORKLOAD_COUNT) errx(2, "%s", USAGE);
    rank_count = reader_count ? reader_count : writer_count;
    shared = mmap(NULL, sizeof *shared + rank_count * sizeof(process_usage), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) err(1, "mmap for rank_count=%d", rank_count);
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->barrier, &attributes, rank_count + 1);
    sem_init(&shared->exported, 1, 0), sem_init(&shared->finished, 1, 0), sem_init(&exited, 0, 0);
    signal(SIGCHLD, reap_children);
    start_child(run_owner, -1);
    acquire_semaphore(&shared->exported);
    for (int rank = 0; rank < rank_count; rank++) {
        if (rank >= concurrency) acquire_semaphore(&exited);
        start_child(run_rank, rank);
    }
    wait_for_ranks();
    if (ready_command && system(ready_command) != 0) errx(1, "the command \"%s\" failed", ready_command);
    wait_for_ranks();
    wait_for_ranks();
    for (int index = 0; index < MIN(concurrency, rank_count); index++) acquire_semaphore(&exited);
    sem_post(&shared->finished);
    acquire_semaphore(&exited);
    printf("{");
    print_usage(reader_count ? "open" : "begin", &shared->begin, 1, ", ");
    if (!reader_count) print_usage("commit", &shared->commit, 1, ", ");
    print_usage("ranks", shared->ranks, rank_count, "}\n");
}
