"""Ranks that each create their own file in the same new directory must all succeed.

This is a file-per-process checkpoint, with one directory per step and a healthy pool. In the control, rank 0 creates
its file, and with it the directories, before the other ranks do.
Promises: IO10 (MPI_MODE_CREATE creates directories), IO1; epochstore_files.h: "Any number of processes may do so at once".
Kind: plain use. A rank sees the name of another rank's new directory in one group, and then reads a second group that has
not applied the same commit yet, so it takes the directory for removed and returns MPI_ERR_NO_SUCH_FILE.
"""

from file_job_support import run_mpi
from harness.compilers import compile_program
from support import IS_CONTROL, assert_true, run_case

RANK_COUNT = 4

SOURCE = r"""
#include <mpi.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    int rank, step = 0, failure_count = 0, is_finished = 0;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int is_serialized = arguments[1][0] == '1';
    double start_time = MPI_Wtime();
    while (!is_finished) {
        char name[100];
        MPI_File file;
        snprintf(name, sizeof name, "epochstore:run/step_%d/ocean/restart/rank_%d", step++, rank);
        if (is_serialized && rank != 0) MPI_Barrier(MPI_COMM_WORLD);
        int error = MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        if (is_serialized && rank == 0) MPI_Barrier(MPI_COMM_WORLD);
        if (!error) error = MPI_File_close(&file);
        if (error && failure_count++ == 0) {
            char message[MPI_MAX_ERROR_STRING];
            MPI_Error_string(error, message, &(int){0});
            printf("%s: %s\n", name, message);
        }
        is_finished = failure_count > 0 || step == 1000 || MPI_Wtime() - start_time > 60;
        MPI_Allreduce(MPI_IN_PLACE, &is_finished, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d steps\n", step);
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    pool.open_run()
    output = run_mpi(RANK_COUNT, compile_program("mpicc", "main.c", SOURCE), int(IS_CONTROL)).stdout
    assert_true("epochstore:" not in output, f"MPI_File_open with MPI_MODE_CREATE failed: {output}")
    return f"all opens succeeded in {output}"


if __name__ == "__main__":
    run_case(check_behaviour)
