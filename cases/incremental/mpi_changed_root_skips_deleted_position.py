"""An MPI job whose last checkpoint was deleted has an unknown base, whichever rank begins its next one (CK16).

Both ranks open step 10, commit one element of step 11, and delete that step. They then write another element of step 12, on a
communicator with another rank 0. The commit must fail, or have the element of step 11. The control uses one communicator.
"""

from pathlib import Path

from harness.compilers import compile_program, get_link_flags
from support import IS_CONTROL, assert_equal, list_complete_steps, query_pkg_config, run_case, run_process

SOURCE = r"""
#include <epochstore_mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    int rank;
    MPI_Comm comms[2] = {MPI_COMM_NULL, MPI_COMM_WORLD};
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, 0, atoi(arguments[1]) * rank, &comms[0]);
    epochstore_handle run, checkpoint;
    if (epochstore_open_run(NULL, "run", 0, &run) ||
        epochstore_mpi_open_checkpoint(MPI_COMM_WORLD, run, &(epochstore_selector){EPOCHSTORE_BY_STEP, 10}, &checkpoint) ||
        epochstore_mpi_close(MPI_COMM_WORLD, checkpoint)) return fputs(epochstore_get_error_message(), stderr), 1;
    for (int64_t step = 11; step <= 12; step++) {
        int64_t shape = 4, start = step - 11, count = 1;
        epochstore_variable variable = {
            .name = "soil", .data_type = EPOCHSTORE_INT64, .dimension_count = 1, .shape = &shape, .is_incremental = 1};
        epochstore_selection selection = {.dimension_count = 1, .start = &start, .count = &count};
        if (epochstore_mpi_begin_checkpoint(comms[step % 2], run, step, NULL, &checkpoint) ||
            epochstore_define(checkpoint, &variable) ||
            (rank == 0 && epochstore_put(checkpoint, "soil", &selection, EPOCHSTORE_INT64, &step, sizeof step, 0)))
            return fputs(epochstore_get_error_message(), stderr), 1;
        if (epochstore_mpi_commit(comms[step % 2], checkpoint, EPOCHSTORE_OK)) puts(epochstore_get_error_message());
        if (step == 11 && rank == 0 && epochstore_delete_checkpoint(run, &(epochstore_selector){EPOCHSTORE_BY_STEP, 11}))
            return fputs(epochstore_get_error_message(), stderr), 1;
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(10) as checkpoint:
        checkpoint.define("soil", (4,), "i8", incremental=True)[:] = 10
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    program_path = compile_program("mpicc", "model.c", SOURCE, helper_path, *get_link_flags())
    result = run_process("mpirun", "-n", 2, program_path, 1 if IS_CONTROL else -1, check=True)
    if 12 not in list_complete_steps(run):
        return f"the commit was refused: {result.stdout}"
    with run.open_checkpoint(12) as checkpoint:
        assert_equal(checkpoint["soil"][:].tolist(), [11, 12, 10, 10], "step 12 after the deletion of step 11")
    return "each step continues the one before"


if __name__ == "__main__":
    run_case(check_behaviour)
