"""A job of the MPI helper must commit across a restart of the whole pool, with one rank and with several.

All ranks except the root have closed before the restart.
Promises: CK1. Kind: a restarted pool. CASE_CONTROL=1 omits the restart.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from file_job_support import run_mpi
from harness.compilers import compile_program, get_link_flags
from support import IS_CONTROL, LocalPool, assert_equal, assert_true, query_pkg_config, run_case, wait_until

SOURCE = r"""
#include <epochstore_mpi.h>
#include <stdio.h>
#include <unistd.h>

static int rank, rank_count;

static void report_readiness(void) {
    char path[32];
    snprintf(path, sizeof path, "ready-%d-%d", rank_count, rank);
    fclose(fopen(path, "w"));
}

int __real_epochstore_close(epochstore_handle handle);

int __wrap_epochstore_close(epochstore_handle handle) {
    int status = __real_epochstore_close(handle);
    report_readiness();
    return status;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    uint64_t length = rank_count, start = rank, count = 1;
    double value = rank + 1;
    epochstore_variable variable = {.name = "field", .data_type = EPOCHSTORE_FLOAT64, .dimension_count = 1, .shape = &length};
    epochstore_selection element = {.dimension_count = 1, .start = &start, .count = &count};
    epochstore_handle run, checkpoint;
    epochstore_open_run(NULL, "run", 0, &run);
    epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, rank_count, NULL, &checkpoint);
    int status = epochstore_define(checkpoint, &variable);
    if (status == EPOCHSTORE_OK) status = epochstore_put(checkpoint, "field", &element, EPOCHSTORE_FLOAT64, &value, sizeof value, 0);
    if (rank == 0) {
        report_readiness();
        while (access(argv[1], F_OK) != 0) usleep(20000);
    }
    status = epochstore_mpi_commit(MPI_COMM_WORLD, checkpoint, status);
    if (status != EPOCHSTORE_OK && rank == 0) puts(epochstore_get_error_message());
    return MPI_Finalize();
}
"""


def check_behaviour(pool: LocalPool) -> str:
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    program = compile_program("mpicc", "job.c", SOURCE, helper_path, "-Wl,--wrap=epochstore_close", *get_link_flags())
    run = pool.open_run()
    for rank_count in (3, 1):
        restart_marker = Path(f"restarted-{rank_count}")
        job = ThreadPoolExecutor().submit(run_mpi, rank_count, program, restart_marker, is_preloaded=False)
        is_ready = wait_until(lambda: job.done() or len(list(Path().glob(f"ready-{rank_count}-*"))) == rank_count, 60)
        assert_true(is_ready, f"the ranks have not closed with {rank_count=}")
        if not IS_CONTROL:
            pool.stop_servers()
            pool.start_servers()
        restart_marker.touch()
        assert_equal(job.result().stdout, "", f"the commit's error with {rank_count=}")
        with run.open_checkpoint() as checkpoint:
            assert_equal(checkpoint["field"][:].tolist(), list(range(1, rank_count + 1)), "the values")
    return "both jobs commit"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
