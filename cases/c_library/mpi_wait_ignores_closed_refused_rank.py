"""The MPI wait must return the failure of a rank that cannot store it, also if that rank has closed its handle.

Fault: the pool refuses rank 1, which has a read-only credential. That rank closes its handle after the start of the commit,
and ignores the close's error. The control gives rank 1 a credential that can write.
Promises: CK12, CK27, FM8. Kind: one client cannot write; the whole job waits until its timeout.
"""

from pathlib import Path

from file_job_support import run_mpi
from harness.compilers import compile_program, get_link_flags
from support import IS_CONTROL, assert_equal, assert_true, query_pkg_config, run_case

SOURCE = r"""
#include <epochstore_mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    epochstore_handle run, checkpoint;
    if (epochstore_open_run(rank == 1 ? argv[1] : NULL, "run", 0, &run)) return 2;
    if (epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 1, NULL, &checkpoint)) return 2;
    if (epochstore_mpi_start_commit(MPI_COMM_WORLD, checkpoint, EPOCHSTORE_OK)) return 2;
    if (rank == 1) epochstore_close(checkpoint), checkpoint = 0;
    int status = epochstore_mpi_wait_for_commit(MPI_COMM_WORLD, &checkpoint, 10);
    if (rank == 0) puts(status == EPOCHSTORE_ERROR_TIMED_OUT ? "pending" : status ? "failed" : "complete");
    if (checkpoint > 0) epochstore_abort(checkpoint), epochstore_close(checkpoint);
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    program = compile_program("mpicc", "job.c", SOURCE, helper_path, *get_link_flags())
    pool.open_run()
    credential_path = pool.create_credential("run", *([] if IS_CONTROL else ["--read-only"]))
    result = run_mpi(2, program, credential_path, is_preloaded=False, check=False).stdout.strip()
    assert_true(result != "pending", "the commit is still pending after 10 s")
    assert_equal(result, "complete" if IS_CONTROL else "failed", "the result of the wait")
    return f"the wait returned {result}"


if __name__ == "__main__":
    run_case(check_behaviour)
