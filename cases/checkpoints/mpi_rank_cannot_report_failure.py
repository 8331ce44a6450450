"""An MPI job's background commit must fail on all ranks if one of them can store neither its data nor its failure.

Fault: rank 1 has a read-only credential. The job waits without a timeout, or only tests. Promises: CK1, CK9.
"""

from pathlib import Path

from file_job_support import run_mpi
from harness.compilers import compile_program, get_link_flags
from support import assert_equal, assert_true, list_complete_steps, query_pkg_config, run_case

SOURCE = r"""
#include <epochstore_mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    alarm(90);
    char output_path[32];
    snprintf(output_path, sizeof output_path, "results-%d", rank);
    if (!freopen(output_path, "w", stdout)) return 1;
    uint64_t length = 3, start = rank, count = 1;
    epochstore_variable variable = {.name = "field", .data_type = EPOCHSTORE_INT32, .dimension_count = 1, .shape = &length};
    epochstore_selection element = {.dimension_count = 1, .start = &start, .count = &count};
    epochstore_handle run, checkpoint;
    if (epochstore_open_run(rank == 1 ? argv[1] : NULL, "run", 0, &run)) return 1;
    // At step 2, rank 1 makes no call before the start, so only its background close fails.
    for (int step = 0; step < 3; step++) {
        if (epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, step, NULL, &checkpoint)) return 1;
        int status = EPOCHSTORE_OK, is_done = 0;
        if (step < 2 || rank != 1) {
            status = epochstore_define(checkpoint, &variable);
            if (!status) status = epochstore_put(checkpoint, "field", &element, EPOCHSTORE_INT32, &rank, sizeof rank, 0);
        }
        if (epochstore_mpi_start_commit(MPI_COMM_WORLD, checkpoint, status)) return 1;
        if (step == 1) {
            while (!is_done && !usleep(1000)) status = epochstore_mpi_test_commit(MPI_COMM_WORLD, &checkpoint, &is_done);
        } else {
            status = epochstore_mpi_wait_for_commit(MPI_COMM_WORLD, &checkpoint, -1);
        }
        printf("%d %s\n", status == EPOCHSTORE_ERROR_INCOMPLETE && checkpoint == -status, epochstore_get_error_message());
    }
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    program = compile_program("mpicc", "job.c", SOURCE, helper_path, *get_link_flags())
    run = pool.open_run()
    run_mpi(3, program, pool.create_credential("run", "--read-only"), is_preloaded=False)
    results = [Path(f"results-{rank}").read_text().splitlines() for rank in range(3)]
    assert_equal(results[1:], [results[0]] * 2, "the results of ranks 1 and 2")
    assert_equal(len(results[0]), 3, "the result count")
    for line in results[0]:
        assert_true(line[0] == "1" and "rank 1: " in line and "permission denied" in line, f"the result is {line!r}")
    assert_equal(list_complete_steps(run), [], "the complete steps")
    return "all ranks got the failure of rank 1"


if __name__ == "__main__":
    run_case(check_behaviour)
