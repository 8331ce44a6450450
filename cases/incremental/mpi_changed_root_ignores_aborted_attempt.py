"""An aborted attempt must leave an MPI job's position as it is, whichever rank begins the next one (CK16).

This is mpi_changed_root_keeps_position, with an attempt of the first root that is aborted after step 11.
"""

from pathlib import Path

from mpi_changed_root_keeps_position import SOURCE

from harness.compilers import compile_program, get_link_flags
from support import assert_equal, query_pkg_config, run_case, run_process

COMMIT_SOURCE = "EPOCHSTORE_OK)) puts(epochstore_get_error_message());"
ABORT_SOURCE = """
        if (step == 11 && (epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 12, NULL, &checkpoint) ||
                           epochstore_mpi_close(MPI_COMM_WORLD, checkpoint))) return 1;"""


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(10) as checkpoint:
        checkpoint.define("soil", (4,), "i8", incremental=True)[:] = 10
    helper_path = Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c"
    source = SOURCE.replace(COMMIT_SOURCE, COMMIT_SOURCE + ABORT_SOURCE)
    result = run_process("mpirun", "-n", 2, compile_program("mpicc", "model.c", source, helper_path, *get_link_flags()))
    assert_equal(
        [(info.step, info.is_complete) for info in run.list_checkpoints()],
        [(10, True), (11, True), (12, False), (12, True)],
        f"the attempts after the output {result.stdout + result.stderr!r}",
    )
    with run.open_checkpoint(12) as checkpoint:
        assert_equal(checkpoint["soil"][:].tolist(), [11, 12, 10, 10], "step 12")
    return "step 12 continues step 11"


if __name__ == "__main__":
    run_case(check_behaviour)
