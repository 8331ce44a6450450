#include "workload.h"

#include <err.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

// The ratios of the longest range to the shortest.
enum { PARTICLE_LENGTH_RATIO = 64, SCATTERED_LENGTH_RATIO = 1024 };

// Of each VARIABLE_CYCLE_LENGTH staggered variables, VOLUME_COUNT have LEVEL_COUNT levels, and the others one.
enum { LEVEL_COUNT = 32, VARIABLE_CYCLE_LENGTH = 16, VOLUME_COUNT = 5 };

enum { COLUMN_LEVEL_COUNT = 48 };

typedef piece decomposition(int64_t variable, int64_t rank);

static workload job;
static decomposition *decompose_variable;
static int64_t *particle_boundaries, *scattered_boundaries;

// Divides a variable with one dimension into `range_count` ranges of log-uniform length.
static int64_t *compute_uneven_boundaries(int64_t range_count, double length_ratio) {
    int64_t *boundaries = calloc(range_count + 1, sizeof *boundaries);
    if (!boundaries) err(1, "allocation of %ld boundaries", range_count);
    for (int64_t index = 0; index < range_count; index++)
        boundaries[index + 1] = boundaries[index] + 1024 * pow(length_ratio, hash_pair(range_count, index) * 0x1p-64);
    __int128 length = job.writer_count * job.piece_element_count;
    for (int64_t index = 1; index <= range_count; index++)
        boundaries[index] = length * boundaries[index] / boundaries[range_count];
    return boundaries;
}

// Factors `rank_count` into a grid that is close to a cube.
static void compute_grid(int64_t rank_count, int dimension_count, int64_t *grid) {
    for (int dimension = 0; dimension < dimension_count; rank_count /= grid[dimension++]) {
        grid[dimension] = pow(rank_count + 0.5, 1.0 / (dimension_count - dimension));
        while (rank_count % grid[dimension] != 0) grid[dimension]--;
    }
}

// Inner boundaries are shifted by a quarter of a block, so that no layout benefits from alignment.
static int64_t compute_block_boundary(int64_t length, int64_t block_count, int64_t index) {
    return length * index / block_count + (index % block_count == 0 ? 0 : length / block_count / 4);
}

static piece compute_block(int dimension_count, int64_t rank) {
    piece block = {.dimension_count = dimension_count, .extent_count = 1, .step = {1, 1, 1}};
    int64_t writer_grid[DIMENSION_COUNT_MAX], grid[DIMENSION_COUNT_MAX];
    compute_grid(job.writer_count, dimension_count, writer_grid);
    compute_grid(job.rank_count, dimension_count, grid);
    for (int dimension = dimension_count - 1; dimension >= 0; rank /= grid[dimension--]) {
        int64_t index = rank % grid[dimension], length = writer_grid[dimension] * lround(cbrt(job.piece_element_count));
        block.shape[dimension] = length;
        block.start[dimension] = compute_block_boundary(length, grid[dimension], index);
        block.count[dimension] = compute_block_boundary(length, grid[dimension], index + 1) - block.start[dimension];
    }
    return block;
}

// The variable has `extent_count` sections. Each has one range per rank, in an order that `seed` rotates.
static piece compute_ranges(const int64_t *boundaries, int extent_count, int64_t seed, int64_t rank) {
    piece ranges = {.dimension_count = 1, .extent_count = extent_count, .step = {1}};
    ranges.shape[0] = boundaries[extent_count * job.rank_count];
    for (int extent = 0; extent < extent_count; extent++) {
        int64_t index = extent * job.rank_count + (rank + (hash_pair(seed, extent) >> 1)) % job.rank_count;
        ranges.start[extent] = boundaries[index];
        ranges.count[extent] = boundaries[index + 1] - boundaries[index];
    }
    return ranges;
}

static piece decompose_blocks(int64_t variable, int64_t rank) {
    (void)variable;
    return compute_block(3, rank);
}

// A field on cell faces has one more element along `staggered_dimension`, which the last rank there owns.
static piece compute_column(int64_t level_count, int64_t edge_length, int staggered_dimension, int64_t rank) {
    piece column = {.dimension_count = 3, .extent_count = 1, .shape = {level_count}, .count = {level_count},
                    .step = {1, 1, 1}};
    int64_t writer_grid[2], grid[2];
    compute_grid(job.writer_count, 2, writer_grid);
    compute_grid(job.rank_count, 2, grid);
    for (int dimension = 2; dimension >= 1; dimension--) {
        int64_t tile_count = grid[dimension - 1], cell_count = writer_grid[dimension - 1] * edge_length;
        int64_t index = rank % tile_count, length = cell_count + (staggered_dimension == dimension);
        int64_t end = index == tile_count - 1 ? length : cell_count * (index + 1) / tile_count;
        column.shape[dimension] = length;
        column.start[dimension] = cell_count * index / tile_count;
        column.count[dimension] = end - column.start[dimension];
        rank /= tile_count;
    }
    return column;
}

static int64_t compute_column_edge(int64_t level_count) {
    return MAX(1, lround(sqrt(job.piece_element_count / level_count)));
}

static piece decompose_columns(int64_t variable, int64_t rank) {
    (void)variable;
    return compute_column(COLUMN_LEVEL_COUNT, compute_column_edge(COLUMN_LEVEL_COUNT), 0, rank);
}

static piece decompose_staggered(int64_t variable, int64_t rank) {
    int staggered_dimension = variable % 7;
    int64_t level_count = variable % VARIABLE_CYCLE_LENGTH < VOLUME_COUNT ? LEVEL_COUNT + (staggered_dimension == 0) : 1;
    return compute_column(level_count, compute_column_edge(LEVEL_COUNT), staggered_dimension, rank);
}

static piece decompose_records(int64_t variable, int64_t rank) {
    (void)variable;
    int64_t record_count = job.writer_count * MAX(1, job.piece_element_count / job.record_element_count);
    return (piece){.dimension_count = 2, .extent_count = 1, .shape = {record_count, job.record_element_count},
                   .start = {MIN(rank, record_count - 1), 0}, .step = {job.rank_count, 1},
                   .count = {(record_count - rank + job.rank_count - 1) / job.rank_count, job.record_element_count}};
}

static piece decompose_particles(int64_t variable, int64_t rank) {
    (void)variable;
    return compute_ranges(particle_boundaries, 1, 0, rank);
}

static piece decompose_scattered(int64_t variable, int64_t rank) {
    return compute_ranges(scattered_boundaries, EXTENT_COUNT_MAX, variable, rank);
}

// Cycles through volumes, surfaces, particles, profiles and records.
static piece decompose_mixed(int64_t variable, int64_t rank) {
    switch (variable % 5) {
        case 0: return compute_block(3, rank);
        case 1: return compute_block(2, rank);
        case 2: return decompose_particles(variable, rank);
        case 3: return compute_block(1, rank);
        default: return decompose_records(variable, rank);
    }
}

void select_workload(workload selected) {
    static const struct {
        const char *name;
        decomposition *decompose;
    } WORKLOADS[] = {
        {"blocks", decompose_blocks}, {"records", decompose_records},     {"particles", decompose_particles},
        {"mixed", decompose_mixed},   {"scattered", decompose_scattered}, {"staggered", decompose_staggered},
        {"columns", decompose_columns},
    };
    job = selected;
    for (size_t index = 0; index < sizeof WORKLOADS / sizeof *WORKLOADS; index++)
        if (strcmp(job.name, WORKLOADS[index].name) == 0) decompose_variable = WORKLOADS[index].decompose;
    if (!decompose_variable) errx(2, "unknown workload \"%s\"", job.name);
    particle_boundaries = compute_uneven_boundaries(job.rank_count, PARTICLE_LENGTH_RATIO);
    scattered_boundaries = compute_uneven_boundaries(job.rank_count * EXTENT_COUNT_MAX, SCATTERED_LENGTH_RATIO);
}

int64_t get_rank_count(void) { return job.rank_count; }

piece compute_piece(int64_t variable, int64_t rank) {
    piece part = decompose_variable(variable, rank);
    for (int extent = 0; extent < part.extent_count; extent++) part.element_count += part.count[extent];
    for (int dimension = 1; dimension < part.dimension_count; dimension++) part.element_count *= part.count[dimension];
    return part;
}
