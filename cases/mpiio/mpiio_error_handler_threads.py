"""Setting MPI_ERRORS_ARE_FATAL on one file must not make another thread's failed MPI_File_open abort the job.

Control: local files.
Kind: a process-wide setting is changed temporarily.
"""

from pathlib import Path

from file_job_support import run_mpi
from support import assert_true, run_case, run_process

SOURCE = r"""
#include <mpi.h>
#include <pthread.h>

static MPI_File output;
static _Atomic int is_finished;

static void *set_handlers(void *argument) {
    while (!is_finished) MPI_File_set_errhandler(output, MPI_ERRORS_ARE_FATAL);
    return argument;
}

int main(int argument_count, char **arguments) {
    int level;
    pthread_t thread;
    MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_MULTIPLE, &level);
    if (MPI_File_open(MPI_COMM_SELF, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &output)) return 1;
    pthread_create(&thread, NULL, set_handlers, NULL);
    for (int index = 0; index < 1000; index++) {
        MPI_File missing;
        MPI_File_open(MPI_COMM_SELF, arguments[2], MPI_MODE_RDONLY, MPI_INFO_NULL, &missing);
    }
    is_finished = 1;
    pthread_join(thread, NULL);
    MPI_File_close(&output);
    return MPI_Finalize();
}
"""


def check_behaviour(pool):
    Path("main.c").write_text(SOURCE)
    run_process("mpicc", "-pthread", "-o", "main", "main.c", check=True)
    control = run_mpi(1, "./main", "output", "missing", check=False)
    assert_true(control.returncode == 0, "unexpected failure of the control")
    result = run_mpi(1, "./main", "epochstore:run/output", "epochstore:run/missing", check=False)
    assert_true(result.returncode == 0, f"exit status {result.returncode}: {result.stderr[:80]!r}")
    return "the failed opens return their error"


if __name__ == "__main__":
    run_case(check_behaviour)
