"""Collective gets must return the exact bytes with two failed servers, and one error on all ranks with three.

Fault: rank 0 kills one server and pauses another in the first exchange, and kills a third in the second. Each signal
precedes the phase that fetches the parts. Promises: CK31, P5.
"""

import os
import signal
from pathlib import Path

from file_job_support import run_mpi
from harness.compilers import compile_program, get_link_flags
from support import assert_equal, assert_incompressible, assert_true, make_values, query_pkg_config, run_case

RANK_COUNT = 3
SHAPE = (1200, 1500)

SOURCE = r"""
#include <epochstore_mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

enum { ROW_COUNT = 1200, COLUMN_COUNT = 500, PHASE_COUNT = 4 };
static int rank, advance_count;
static char **arguments;

int __real_epochstore_advance_exchange(epochstore_handle, int *);

int __wrap_epochstore_advance_exchange(epochstore_handle checkpoint, int *is_last) {
    advance_count++;
    if (rank == 0 && advance_count == 2) kill(atoi(arguments[1]), SIGKILL), kill(atoi(arguments[2]), SIGSTOP);
    if (rank == 0 && advance_count == 2 + PHASE_COUNT) kill(atoi(arguments[3]), SIGKILL), kill(atoi(arguments[2]), SIGKILL);
    return __real_epochstore_advance_exchange(checkpoint, is_last);
}

int main(int argc, char **argv) {
    static uint64_t values[ROW_COUNT * COLUMN_COUNT];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    arguments = argv;
    int64_t start[] = {0, rank * COLUMN_COUNT}, count[] = {ROW_COUNT, COLUMN_COUNT};
    epochstore_selection columns = {.dimension_count = 2, .start = start, .count = count};
    epochstore_handle run, checkpoint;
    if (epochstore_open_run(NULL, "run", 0, &run)) return 1;
    if (epochstore_mpi_open_checkpoint(MPI_COMM_WORLD, run, NULL, &checkpoint)) return 1;
    for (int index = 0; index < 2; index++) {
        if (epochstore_mpi_begin_gets(MPI_COMM_WORLD, checkpoint)) return 1;
        int status = epochstore_start_get(checkpoint, "field", &columns, EPOCHSTORE_UINT64, values, sizeof values);
        status = epochstore_mpi_wait_for_gets(MPI_COMM_WORLD, checkpoint, status);
        char path[32];
        snprintf(path, sizeof path, "result-%d-%d", index, rank);
        FILE *file = fopen(path, "w");
        if (status) fprintf(file, "%d %s", status, epochstore_get_error_message());
        if (!status) fwrite(values, sizeof values, 1, file);
        fclose(file);
    }
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    flags = [*get_link_flags(), "-Wl,--wrap=epochstore_advance_exchange"]
    program = compile_program("mpicc", "job.c", SOURCE, helper_path, *flags)
    run, values = pool.open_run(), make_values(1, 8 * SHAPE[0] * SHAPE[1]).reshape(SHAPE)
    with run.begin_checkpoint(1) as checkpoint:
        field = checkpoint.define("field", SHAPE, "u8")
        for row in range(0, SHAPE[0], 100):
            field[row : row + 100] = values[row : row + 100]
    assert_incompressible(run)
    os.environ["EPOCHSTORE_TIMEOUT"] = "10"
    try:
        run_mpi(RANK_COUNT, program, *map(pool.get_server_pid, (5, 6, 7)), is_preloaded=False)
    finally:
        if pool.is_server_running(6):
            pool.signal_server(6, signal.SIGKILL)
    for rank, expected in enumerate(values.reshape(SHAPE[0], RANK_COUNT, -1).swapaxes(0, 1)):
        actual = Path(f"result-0-{rank}").read_bytes()
        assert_true(actual == expected.tobytes(), f"rank {rank} got {actual[:200]!r} with two failed servers")
    errors = [Path(f"result-1-{rank}").read_bytes()[:2000] for rank in range(RANK_COUNT)]
    assert_equal(errors[1:], errors[:1] * (RANK_COUNT - 1), "the errors of the other ranks")
    assert_true(errors[0].startswith((b"6 rank ", b"7 rank ")), f"the result is {errors[0][:200]!r}")
    return f"all ranks got {errors[0][:100]!r}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
