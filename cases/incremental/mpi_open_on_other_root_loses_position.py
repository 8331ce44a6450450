"""An MPI job that restarts from an older step must not continue its incremental variables from a newer one (CK16).

All ranks open step 10 of a run whose latest step is 20. They then write a part of step 25 on a communicator whose rank 0 is
another process, as that of an I/O server is. The commit must fail, or continue step 10. The control uses one communicator.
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
    MPI_Comm writers;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, 0, atoi(arguments[1]) * rank, &writers);
    epochstore_handle run, checkpoint;
    int64_t shape = 4, start = rank, count = 1, value = 25;
    if (epochstore_open_run(NULL, "run", 0, &run) ||
        epochstore_mpi_open_checkpoint(MPI_COMM_WORLD, run, &(epochstore_selector){EPOCHSTORE_BY_STEP, 10}, &checkpoint) ||
        epochstore_mpi_close(MPI_COMM_WORLD, checkpoint) ||
        epochstore_mpi_begin_checkpoint(writers, run, 25, NULL, &checkpoint)) return 1;
    epochstore_variable variable = {
        .name = "soil", .data_type = EPOCHSTORE_INT64, .dimension_count = 1, .shape = &shape, .is_incremental = 1};
    epochstore_selection selection = {.dimension_count = 1, .start = &start, .count = &count};
    if (epochstore_define(checkpoint, &variable) ||
        epochstore_put(checkpoint, "soil", &selection, EPOCHSTORE_INT64, &value, sizeof value, 0)) return 1;
    if (epochstore_mpi_commit(writers, checkpoint, EPOCHSTORE_OK) && rank == 0) puts(epochstore_get_error_message());
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    run = pool.open_run()
    for step in (10, 20):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("soil", (4,), "i8", incremental=True)[:] = step
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    program_path = compile_program("mpicc", "model.c", SOURCE, helper_path, *get_link_flags())
    result = run_process("mpirun", "-n", 2, program_path, 1 if IS_CONTROL else -1, check=True)
    if 25 not in list_complete_steps(run):
        return f"the commit was refused: {result.stdout}"
    with run.open_checkpoint(25) as checkpoint:
        assert_equal(checkpoint["soil"][:].tolist(), [25, 25, 10, 10], "step 25 after a restart from step 10")
    return "step 25 continues step 10"


if __name__ == "__main__":
    run_case(check_behaviour)
