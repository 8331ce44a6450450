"""A rename in a signal handler must not report success while the renamed file lacks the rank's earlier writes.

A rank writes `restart.new` with MPI-IO, and then reads another file. A timer's handler renames `restart.new` to `restart` and
calls `_exit`. Afterwards `restart` must be the new file, or the old one if the rename has failed. In the control the signal
arrives outside the read. Promise: IO4. Kind: a signal, as before a batch system's time limit.
"""

from file_job_support import mount_container, run_mpi
from harness.compilers import compile_program
from mpi_support import read_pool_file
from support import IS_CONTROL, MIB, assert_equal, run_case

PROGRAM = r"""
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static char buffer[8 << 20];
static pthread_t main_thread;

static void publish_restart(int signal_number) {
    _exit(rename("mount/restart.new", "mount/restart") == 0 ? 10 : 11);
}

static void *send_signal(void *unused) {
    usleep(2000);
    pthread_kill(main_thread, SIGUSR1);
    return NULL;
}

int main(void) {
    MPI_File input, output;
    pthread_t timer_thread;
    MPI_Init(NULL, NULL);
    main_thread = pthread_self();
    signal(SIGUSR1, publish_restart);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, "mount/input", MPI_MODE_RDWR, MPI_INFO_NULL, &input);
    MPI_File_open(MPI_COMM_WORLD, "mount/restart.new", MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &output);
    MPI_File_write_at(output, 0, "new", 3, MPI_BYTE, MPI_STATUS_IGNORE);
    pthread_create(&timer_thread, NULL, send_signal, NULL);
    while (IS_CONTROL) pause();
    for (;;) MPI_File_read_at(input, 0, buffer, sizeof buffer, MPI_BYTE, MPI_STATUS_IGNORE);
}
"""


def check_behaviour(pool):
    program_path = compile_program("mpicc", "main.c", PROGRAM, "-pthread", f"-DIS_CONTROL={int(IS_CONTROL)}")
    with mount_container(pool, "mount") as mount:
        (mount / "input").write_bytes(b"x" * 8 * MIB)
        for _ in range(3):
            (mount / "restart").write_bytes(b"old")
            exit_status = run_mpi(1, program_path, check=False).returncode
            expected = {10: b"new", 11: b"old"}.get(exit_status)
            assert_equal(
                read_pool_file("restart"), expected, f"restart after exit status {exit_status} (10 if renamed)"
            )
    return "the restart file was complete"


if __name__ == "__main__":
    run_case(check_behaviour)
