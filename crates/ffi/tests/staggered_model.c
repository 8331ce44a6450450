// Linear shallow water on a staggered grid, with a checkpoint at every second step.
//
//     mpirun -n RANKS ./staggered_model FIRST_STEP LAST_STEP [ROW_COUNT COLUMN_COUNT]
//
// Unless FIRST_STEP is 0, it restarts from the latest checkpoint, which must have that step. Each rank also integrates
// the whole grid from step 0, and compares its block with that, bit for bit, after the restart and at the end.

#include <epochstore_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "check.h"

enum { HEIGHT, ROW_VELOCITY, COLUMN_VELOCITY, FIELD_COUNT, GHOST_WIDTH = 2, CHECKPOINT_INTERVAL = 2 };
static const char *const FIELD_NAMES[] = {"h", "v", "u"}, *const COORDINATE_NAMES[] = {"y", "x"};
static const double STEP_SECONDS = 30, CELL_METERS = 250, COURANT_NUMBER = 0.25;

// A box of cells. Each field has GHOST_WIDTH ghost cells on every side. A cell's velocities are at its lower faces.
typedef struct {
    int64_t start[2], count[2], memory_shape[2];
    double *fields[FIELD_COUNT];
} block;

// The elements of one field that a put, get or comparison covers.
typedef struct {
    int64_t shape[2], start[2], count[2], memory_start[2];
} region;

static int64_t grid_shape[2] = {61, 47};

static size_t count_field_bytes(const block *cells) {
    return cells->memory_shape[0] * cells->memory_shape[1] * sizeof(double);
}

static double *locate_element(const block *cells, int field, int64_t row, int64_t column) {
    row += GHOST_WIDTH - cells->start[0];
    column += GHOST_WIDTH - cells->start[1];
    return &cells->fields[field][row * cells->memory_shape[1] + column];
}

#define AT(field, row, column) (*locate_element(cells, field, row, column))
#define FOR_EACH_INDEX(box)                                                          \
    for (int64_t row = (box).start[0]; row < (box).start[0] + (box).count[0]; row++) \
        for (int64_t column = (box).start[1]; column < (box).start[1] + (box).count[1]; column++)

static block create_block(const int coordinates[2], const int process_grid[2]) {
    block cells;
    for (int axis = 0; axis < 2; axis++) {
        cells.start[axis] = coordinates[axis] * grid_shape[axis] / process_grid[axis];
        cells.count[axis] = (coordinates[axis] + 1) * grid_shape[axis] / process_grid[axis] - cells.start[axis];
        cells.memory_shape[axis] = cells.count[axis] + 2 * GHOST_WIDTH;
        CHECK(cells.count[axis] >= GHOST_WIDTH);
    }
    for (int field = 0; field < FIELD_COUNT; field++) CHECK((cells.fields[field] = calloc(1, count_field_bytes(&cells))));
    return cells;
}

// Returns the block's elements and `ghost_width` layers around them. Neighbours share a face of a staggered field.
static region select_region(const block *cells, int field, int ghost_width) {
    region box;
    for (int axis = 0; axis < 2; axis++) {
        int is_staggered = field == ROW_VELOCITY + axis;
        int64_t end = cells->start[axis] + cells->count[axis] + (ghost_width ? ghost_width : is_staggered);
        box.shape[axis] = grid_shape[axis] + is_staggered;
        box.start[axis] = cells->start[axis] == 0 ? 0 : cells->start[axis] - ghost_width;
        box.count[axis] = (end < box.shape[axis] ? end : box.shape[axis]) - box.start[axis];
        box.memory_start[axis] = box.start[axis] - cells->start[axis] + GHOST_WIDTH;
    }
    return box;
}

static epochstore_selection build_selection(const block *cells, const region *box) {
    return (epochstore_selection){.dimension_count = 2, .start = box->start, .count = box->count,
                                  .memory_shape = cells->memory_shape, .memory_start = box->memory_start};
}

static void set_initial_state(block *cells) {
    FOR_EACH_INDEX(*cells) AT(HEIGHT, row, column) = 100 + (row * 7919 + column * column * 31) % 1009 / 7.0;
}

static void exchange_ghost_cells(block *cells, int field, MPI_Comm comm) {
    if (comm == MPI_COMM_NULL) return;
    for (int axis = 0; axis < 2; axis++) {
        int lower, upper, row_length = cells->memory_shape[1], stride = axis == 0 ? row_length : 1;
        MPI_Datatype layer;
        MPI_Cart_shift(comm, axis, 1, &lower, &upper);
        MPI_Type_vector(axis == 0 ? 1 : cells->memory_shape[0], GHOST_WIDTH * stride, row_length, MPI_DOUBLE, &layer);
        MPI_Type_commit(&layer);
        double *lower_ghosts = cells->fields[field], *first_cells = lower_ghosts + GHOST_WIDTH * stride;
        double *last_cells = lower_ghosts + cells->count[axis] * stride, *upper_ghosts = last_cells + GHOST_WIDTH * stride;
        MPI_Sendrecv(first_cells, 1, layer, lower, 0, upper_ghosts, 1, layer, upper, 0, comm, MPI_STATUS_IGNORE);
        MPI_Sendrecv(last_cells, 1, layer, upper, 0, lower_ghosts, 1, layer, lower, 0, comm, MPI_STATUS_IGNORE);
        MPI_Type_free(&layer);
    }
}

// `comm` is MPI_COMM_NULL for a block that is the whole grid. Velocities at the walls stay zero.
static void advance_state(block *cells, MPI_Comm comm) {
    FOR_EACH_INDEX(*cells) {
        AT(HEIGHT, row, column) -=
            COURANT_NUMBER * (AT(ROW_VELOCITY, row + 1, column) - AT(ROW_VELOCITY, row, column) +
                              AT(COLUMN_VELOCITY, row, column + 1) - AT(COLUMN_VELOCITY, row, column));
    }
    exchange_ghost_cells(cells, HEIGHT, comm);
    FOR_EACH_INDEX(*cells) {
        double height = AT(HEIGHT, row, column);
        if (row > 0) AT(ROW_VELOCITY, row, column) -= COURANT_NUMBER * (height - AT(HEIGHT, row - 1, column));
        if (column > 0) AT(COLUMN_VELOCITY, row, column) -= COURANT_NUMBER * (height - AT(HEIGHT, row, column - 1));
    }
    exchange_ghost_cells(cells, ROW_VELOCITY, comm);
    exchange_ghost_cells(cells, COLUMN_VELOCITY, comm);
}

static void verify_state(const block *cells, const block *expected) {
    for (int field = 0; field < FIELD_COUNT; field++) {
        region box = select_region(cells, field, GHOST_WIDTH);
        FOR_EACH_INDEX(box) {
            CHECK(memcmp(&AT(field, row, column), locate_element(expected, field, row, column), sizeof(double)) == 0);
        }
    }
}

static void define_variable(epochstore_handle checkpoint, const char *name, int dimension_count, const int64_t *shape) {
    epochstore_variable variable = {
        .name = name, .data_type = EPOCHSTORE_FLOAT64, .dimension_count = dimension_count, .shape = shape};
    CHECK_OK(epochstore_define(checkpoint, &variable));
}

static void write_checkpoint(epochstore_handle run, const block *cells, int64_t step, MPI_Comm comm) {
    epochstore_handle checkpoint;
    CHECK_OK(epochstore_mpi_begin_checkpoint(comm, run, step, NULL, &checkpoint));
    for (int field = 0; field < FIELD_COUNT; field++) {
        // The heights include one layer of ghost cells, so their puts overlap those of up to eight neighbours.
        region box = select_region(cells, field, field == HEIGHT);
        epochstore_selection selection = build_selection(cells, &box);
        define_variable(checkpoint, FIELD_NAMES[field], 2, box.shape);
        CHECK_OK(epochstore_put(checkpoint, FIELD_NAMES[field], &selection, EPOCHSTORE_FLOAT64, cells->fields[field],
                                count_field_bytes(cells), 0));
    }
    for (int axis = 0; axis < 2; axis++) {
        define_variable(checkpoint, COORDINATE_NAMES[axis], 1, &grid_shape[axis]);
        if (cells->start[1 - axis] != 0) continue;
        double meters[cells->count[axis]];
        for (int64_t index = 0; index < cells->count[axis]; index++) {
            meters[index] = (cells->start[axis] + index) * CELL_METERS;
        }
        epochstore_selection range = {.dimension_count = 1, .start = &cells->start[axis], .count = &cells->count[axis]};
        CHECK_OK(epochstore_put(checkpoint, COORDINATE_NAMES[axis], &range, EPOCHSTORE_FLOAT64, meters, sizeof meters, 0));
    }
    define_variable(checkpoint, "time", 0, NULL);
    if (cells->start[0] == 0 && cells->start[1] == 0) {
        double seconds = step * STEP_SECONDS;
        CHECK_OK(epochstore_put(checkpoint, "time", NULL, EPOCHSTORE_FLOAT64, &seconds, sizeof seconds, 0));
    }
    CHECK_OK(epochstore_mpi_commit(comm, checkpoint, EPOCHSTORE_OK));
}

static void read_checkpoint(epochstore_handle run, block *cells, int64_t expected_step, MPI_Comm comm) {
    epochstore_handle checkpoint;
    double seconds;
    CHECK_OK(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint));
    for (int field = 0; field < FIELD_COUNT; field++) {
        region box = select_region(cells, field, GHOST_WIDTH);
        epochstore_selection selection = build_selection(cells, &box);
        CHECK_OK(epochstore_get(checkpoint, FIELD_NAMES[field], &selection, EPOCHSTORE_FLOAT64, cells->fields[field],
                                count_field_bytes(cells)));
    }
    for (int axis = 0; axis < 2; axis++) {
        double meters[grid_shape[axis]];
        CHECK_OK(epochstore_get(checkpoint, COORDINATE_NAMES[axis], NULL, EPOCHSTORE_FLOAT64, meters, sizeof meters));
        for (int64_t index = 0; index < grid_shape[axis]; index++) CHECK(meters[index] == index * CELL_METERS);
    }
    CHECK_OK(epochstore_get(checkpoint, "time", NULL, EPOCHSTORE_FLOAT64, &seconds, sizeof seconds));
    CHECK(seconds == expected_step * STEP_SECONDS);
    CHECK_OK(epochstore_mpi_close(comm, checkpoint));
}

int main(int argc, char **argv) {
    int rank, rank_count, process_grid[2] = {0, 0}, coordinates[2];
    MPI_Comm comm;
    MPI_Init(&argc, &argv);
    CHECK(argc == 3 || argc == 5);
    int64_t first_step = atoll(argv[1]), last_step = atoll(argv[2]);
    for (int axis = 0; axis < argc - 3; axis++) grid_shape[axis] = atoll(argv[3 + axis]);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_Dims_create(rank_count, 2, process_grid);
    MPI_Cart_create(MPI_COMM_WORLD, 2, process_grid, (int[]){0, 0}, 0, &comm);
    MPI_Comm_rank(comm, &rank);
    MPI_Cart_coords(comm, rank, 2, coordinates);

    epochstore_handle run;
    CHECK_OK(epochstore_open_run(NULL, "staggered", EPOCHSTORE_CREATE, &run));
    block cells = create_block(coordinates, process_grid), expected = create_block((int[]){0, 0}, (int[]){1, 1});
    set_initial_state(&expected);
    for (int64_t step = 1; step <= first_step; step++) advance_state(&expected, MPI_COMM_NULL);
    if (first_step == 0) {
        set_initial_state(&cells);
    } else {
        read_checkpoint(run, &cells, first_step, comm);
        verify_state(&cells, &expected);
    }
    for (int64_t step = first_step + 1; step <= last_step; step++) {
        advance_state(&cells, comm);
        advance_state(&expected, MPI_COMM_NULL);
        if (step % CHECKPOINT_INTERVAL == 0) write_checkpoint(run, &cells, step, comm);
    }
    verify_state(&cells, &expected);
    CHECK_OK(epochstore_close(run));
    MPI_Barrier(comm);
    if (rank == 0) printf("%d ranks verified step %lld\n", rank_count, (long long)last_step);
    return MPI_Finalize();
}
