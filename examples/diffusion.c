// Heat diffusion along a ring, with checkpoints. It resumes from the latest one, on any rank count.
//
//     EPOCHSTORE_POOL=pool.toml mpirun -n 4 ./diffusion LAST_STEP [CHECKPOINT_INTERVAL]

#include <epochstore_mpi.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

static const int64_t CELL_COUNT = 100003;

static void check_status(int status) {
    if (status == EPOCHSTORE_OK) return;
    fprintf(stderr, "diffusion: %s\n", epochstore_get_error_message());
    MPI_Abort(MPI_COMM_WORLD, 1);
}

// Advances t[1] to t[count] by one step. t[0] and t[count + 1] are halo cells.
static void advance_state(double *t, int64_t count, int left, int right) {
    MPI_Comm comm = MPI_COMM_WORLD;
    MPI_Sendrecv(&t[1], 1, MPI_DOUBLE, left, 0, &t[count + 1], 1, MPI_DOUBLE, right, 0, comm, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&t[count], 1, MPI_DOUBLE, right, 0, &t[0], 1, MPI_DOUBLE, left, 0, comm, MPI_STATUS_IGNORE);
    double previous = t[0];
    for (int64_t index = 1; index <= count; index++) {
        double current = t[index];
        t[index] = 0.4 * current + 0.3 * (previous + t[index + 1]);
        previous = current;
    }
}

// Waits for the background commit of `*checkpoint`, unless that is 0, and sets it to 0.
static void finish_checkpoint(epochstore_handle *checkpoint, int rank) {
    if (!*checkpoint) return;
    int64_t step;
    check_status(epochstore_get_step(*checkpoint, &step));
    check_status(epochstore_mpi_wait_for_commit(MPI_COMM_WORLD, checkpoint, -1));
    if (rank == 0) printf("committed step %" PRId64 "\n", step);
}

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    int64_t step = 0, last_step = argc > 1 ? atoll(argv[1]) : 100, interval = argc > 2 ? atoll(argv[2]) : 20;
    if (last_step < 1 || interval < 1) {
        fprintf(stderr, "usage: diffusion LAST_STEP [CHECKPOINT_INTERVAL]\n");
        MPI_Abort(MPI_COMM_WORLD, 2);
    }

    int64_t start = rank * CELL_COUNT / rank_count, count = (rank + 1) * CELL_COUNT / rank_count - start;
    size_t buffer_bytes = (count + 2) * sizeof(double);
    double *t = malloc(buffer_bytes);
    if (!t) MPI_Abort(MPI_COMM_WORLD, 1);
    epochstore_variable variable = {
        .name = "temperature", .data_type = EPOCHSTORE_FLOAT64, .dimension_count = 1, .shape = &CELL_COUNT};
    epochstore_selection interior = {.dimension_count = 1, .start = &start, .count = &count,
                                     .memory_shape = (int64_t[]){count + 2}, .memory_start = (int64_t[]){1}};

    epochstore_handle run, checkpoint;
    check_status(epochstore_open_run(NULL, "diffusion", EPOCHSTORE_CREATE, &run));
    int status = epochstore_mpi_open_checkpoint(MPI_COMM_WORLD, run, NULL, &checkpoint);
    if (status == EPOCHSTORE_ERROR_NOT_FOUND) {
        for (int64_t index = 0; index < count; index++) t[index + 1] = 250 + (start + index) % 97;
    } else {
        check_status(status);
        check_status(epochstore_get_step(checkpoint, &step));
        check_status(epochstore_mpi_begin_gets(MPI_COMM_WORLD, checkpoint));
        status = epochstore_start_get(checkpoint, "temperature", &interior, EPOCHSTORE_FLOAT64, t, buffer_bytes);
        check_status(epochstore_mpi_wait_for_gets(MPI_COMM_WORLD, checkpoint, status));
        check_status(epochstore_mpi_close(MPI_COMM_WORLD, checkpoint));
        checkpoint = 0;
        if (rank == 0) printf("restarted from step %" PRId64 "\n", step);
    }

    while (step < last_step) {
        advance_state(t, count, (rank + rank_count - 1) % rank_count, (rank + 1) % rank_count);
        if (++step % interval != 0 && step != last_step) continue;
        finish_checkpoint(&checkpoint, rank);
        int flags = EPOCHSTORE_ALL_RANKS_DEFINE;
        check_status(epochstore_mpi_begin_checkpoint_with_flags(MPI_COMM_WORLD, run, step, NULL, flags, &checkpoint));
        status = epochstore_define(checkpoint, &variable);
        if (status == EPOCHSTORE_OK) {
            status = epochstore_put(checkpoint, "temperature", &interior, EPOCHSTORE_FLOAT64, t, buffer_bytes, 0);
        }
        // The put has copied `t`, so the computation continues while the checkpoint is stored.
        check_status(epochstore_mpi_start_commit(MPI_COMM_WORLD, checkpoint, status));
    }

    finish_checkpoint(&checkpoint, rank);
    check_status(epochstore_close(run));
    free(t);
    return MPI_Finalize();
}
