// Tests that all of at least three ranks get the same result and message from the MPI helper.

#include <epochstore_mpi.h>

#include "check.h"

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
    return MPI_Finalize();
}
