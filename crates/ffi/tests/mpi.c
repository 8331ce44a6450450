// Tests that all of at least three ranks get the same result and message from the MPI helper.

#include <epochstore_mpi.h>

#include "check.h"

static void begin_and_put(MPI_Comm comm, epochstore_handle run, int32_t step, epochstore_handle *checkpoint) {
    int rank, rank_count;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &rank_count);
    epochstore_variable variable = {
        .name = "step", .data_type = EPOCHSTORE_INT32, .dimension_count = 1, .shape = INDEXES(rank_count)};
    epochstore_selection selection = {.dimension_count = 1, .start = INDEXES(rank), .count = INDEXES(1)};
    CHECK_OK(epochstore_mpi_begin_checkpoint_with_flags(comm, run, step, NULL, EPOCHSTORE_ALL_RANKS_DEFINE, checkpoint));
    CHECK_OK(epochstore_define(*checkpoint, &variable));
    CHECK_OK(epochstore_put(*checkpoint, "step", &selection, EPOCHSTORE_INT32, &step, sizeof step, 0));
}

static void test_background_commits(MPI_Comm comm, int rank) {
    epochstore_handle run, checkpoint, next_checkpoint;
    int is_done;
    CHECK_OK(epochstore_open_run(NULL, "mpi-background", EPOCHSTORE_CREATE, &run));

    // The commit is pending until rank 2 starts it. The next beginning then waits for it.
    begin_and_put(comm, run, 1, &checkpoint);
    CHECK_ERROR(epochstore_test_commit(checkpoint, &is_done), INVALID_ARGUMENT, "has not started the commit");
    if (rank != 2) CHECK_OK(epochstore_mpi_start_commit(comm, checkpoint, EPOCHSTORE_OK));
    CHECK(!epochstore_mpi_test_commit(comm, &checkpoint, &is_done) && !is_done);
    CHECK_ERROR(epochstore_mpi_wait_for_commit(comm, &checkpoint, 0.2), TIMED_OUT, "step 1 is still pending");
    if (rank == 2) CHECK_OK(epochstore_mpi_start_commit(comm, checkpoint, EPOCHSTORE_OK));
    begin_and_put(comm, run, 2, &next_checkpoint);
    CHECK_OK(epochstore_wait_for_commit(checkpoint, -1));
    CHECK(!epochstore_mpi_test_commit(comm, &checkpoint, &is_done) && is_done && !checkpoint);
    CHECK_OK(epochstore_mpi_wait_for_commit(comm, &checkpoint, -1));

    // The failure of rank 1 fails the commit, although rank 2 never starts it.
    int status = rank == 1 ? epochstore_set_error(EPOCHSTORE_ERROR_IO, "the model diverged") : EPOCHSTORE_OK;
    if (rank != 2) CHECK_OK(epochstore_mpi_start_commit(comm, next_checkpoint, status));
    CHECK_ERROR(epochstore_mpi_wait_for_commit(comm, &next_checkpoint, -1), INCOMPLETE, "the model diverged");
    CHECK_ERROR(epochstore_mpi_test_commit(comm, &next_checkpoint, &is_done), INCOMPLETE, "has failed earlier");
    CHECK(is_done && !epochstore_close(next_checkpoint));

    int32_t value;
    epochstore_selection selection = {.dimension_count = 1, .start = INDEXES(rank), .count = INDEXES(1)};
    CHECK_OK(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint));
    CHECK(!epochstore_get(checkpoint, "step", &selection, EPOCHSTORE_INT32, &value, sizeof value) && value == 1);
    CHECK(!epochstore_mpi_close(comm, checkpoint) && !epochstore_close(run));
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm comm = MPI_COMM_WORLD;
    MPI_Comm_rank(comm, &rank);
    epochstore_handle run, checkpoint;
    CHECK_OK(epochstore_open_run(NULL, "mpi", EPOCHSTORE_CREATE, &run));
    CHECK_ERROR(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint), NOT_FOUND, "rank 0: not found");
    CHECK_ERROR(epochstore_mpi_begin_checkpoint(comm, rank == 1 ? 0 : run, 1, NULL, &checkpoint), INVALID_ARGUMENT,
                "rank 1: invalid argument: handle 0");

    // Rank 2 puts outside the variable.
    epochstore_variable variable = {
        .name = "rank", .data_type = EPOCHSTORE_INT32, .dimension_count = 1, .shape = INDEXES(2)};
    epochstore_selection selection = {.dimension_count = 1, .start = INDEXES(rank), .count = INDEXES(1)};
    CHECK_OK(epochstore_mpi_begin_checkpoint(comm, run, 2, NULL, &checkpoint));
    CHECK_OK(epochstore_define(checkpoint, &variable));
    int status = epochstore_put(checkpoint, "rank", &selection, EPOCHSTORE_INT32, &rank, sizeof rank, 0);
    CHECK_ERROR(epochstore_mpi_commit(comm, checkpoint, status), INVALID_ARGUMENT, "rank 2: invalid argument: start");

    // Rank 0 commits alone, after the close of rank 1 only.
    CHECK_OK(epochstore_mpi_begin_checkpoint(comm, run, 2, NULL, &checkpoint));
    CHECK_ERROR(epochstore_set_writer_count(checkpoint, 0), INVALID_ARGUMENT, "writer_count=0 must be");
    CHECK_ERROR(epochstore_set_writer_count(checkpoint, 1), INVALID_ARGUMENT, "before it exports");
    if (rank == 1) CHECK_OK(epochstore_close(checkpoint));
    MPI_Barrier(comm);
    status = rank == 0 ? epochstore_commit(checkpoint) : EPOCHSTORE_OK;
    CHECK_ERROR(epochstore_mpi_share_status(comm, status), INCOMPLETE, "only 2 writers have closed");
    if (rank != 1) epochstore_close(checkpoint);

    // Another job takes the run over before the close of rank 1.
    CHECK_OK(epochstore_mpi_begin_checkpoint(comm, run, 3, NULL, &checkpoint));
    CHECK_OK(epochstore_mpi_share_status(comm, epochstore_flush(checkpoint)));
    if (rank == 1) {
        epochstore_handle newer_checkpoint;
        CHECK(!epochstore_begin_checkpoint(run, 4, NULL, &newer_checkpoint) && !epochstore_close(newer_checkpoint));
    }
    CHECK_ERROR(epochstore_mpi_commit(comm, checkpoint, EPOCHSTORE_OK), FENCED, "rank 1: ");
    CHECK_ERROR(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint), NOT_FOUND, "no complete checkpoint");

    // Step 2 has the element of rank 0. The run starts again, and step 1 has only that of rank 1.
    epochstore_selector no_base = {EPOCHSTORE_NO_BASE, 0};
    variable.is_incremental = 1;
    CHECK(!epochstore_close(run) && !epochstore_open_run(NULL, "mpi", 0, &run));
    for (int writer_rank = 0; writer_rank < 2; writer_rank++) {
        int32_t step = 2 - writer_rank;
        CHECK_OK(epochstore_mpi_begin_checkpoint(comm, run, step, &no_base, &checkpoint));
        CHECK_OK(epochstore_define(checkpoint, &variable));
        if (rank == writer_rank) {
            CHECK_OK(epochstore_put(checkpoint, "rank", &selection, EPOCHSTORE_INT32, &step, sizeof step, 0));
        }
        CHECK_OK(epochstore_mpi_commit(comm, checkpoint, EPOCHSTORE_OK));
    }
    int32_t values[2];
    CHECK_OK(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint));
    CHECK_OK(epochstore_get(checkpoint, "rank", NULL, EPOCHSTORE_INT32, values, sizeof values));
    CHECK(values[0] == 0 && values[1] == 1);
    CHECK(!epochstore_mpi_close(comm, checkpoint) && !epochstore_close(run));
    test_background_commits(comm, rank);
    return MPI_Finalize();
}
