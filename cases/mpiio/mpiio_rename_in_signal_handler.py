"""A signal handler may call rename, which POSIX makes async-signal-safe, while the program writes a pool file.

The handler renames a marker file, as a job does to acknowledge the scheduler's warning. The marker is local in one job,
and on a mount in another. A local rename outside a handler must remain an ordering call: a rank that is killed after it
has its write committed. The control renames the markers from the main loop instead, and the handler only sets a flag.
Promises: IO1, IO4, FM8 (every call returns). Kind: plain use. The preloaded `rename` takes the mutex, and enters the
runtime, that the interrupted call holds.
"""

from pathlib import Path

from file_job_support import mount_container, run_mpi
from harness.compilers import compile_program
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, assert_true, run_case

SOURCE = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>

static volatile sig_atomic_t signal_count, renames_in_handler;
static const char *source, *target;

static void handle_signal(int signal_number) {
    if (renames_in_handler) rename(source, target);
    signal_count++;
}

int main(int argument_count, char **arguments) {
    static char data[1 << 20];
    MPI_File file;
    MPI_Init(&argument_count, &arguments);
    renames_in_handler = arguments[2][0] == '1';
    source = arguments[3];
    target = arguments[4];
    if (MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 3;
    if (arguments[2][0] == 'k') {
        if (MPI_File_write_at(file, 0, "values", 6, MPI_BYTE, MPI_STATUS_IGNORE) || rename(source, target)) return 4;
        raise(SIGKILL);
    }
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 100000}, {0, 100000}}, NULL);
    while (signal_count < 5) {
        if (MPI_File_write_at(file, 0, data, sizeof data, MPI_BYTE, MPI_STATUS_IGNORE)) return 4;
        if (!renames_in_handler && signal_count > 0) rename(source, target);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    if (!renames_in_handler) rename(source, target);
    if (MPI_File_close(&file)) return 5;
    puts("finished");
    return MPI_Finalize();
}
"""

TIMEOUT_SECONDS_PER_JOB = 40


def run_job(program_path, name, mode, marker_directory):
    """Return the job's result, and whether the marker was renamed."""
    source, target = marker_directory / "running", marker_directory / "stopping"
    source.touch()
    target.unlink(missing_ok=True)
    result = run_mpi(
        1, "timeout", "--signal=KILL", TIMEOUT_SECONDS_PER_JOB, program_path, name, mode, source, target, check=False
    )
    return result, target.exists()


def check_behaviour(pool):
    program_path, mode, violations = compile_program("mpicc", "main.c", SOURCE), int(not IS_CONTROL), []
    result, _ = run_job(program_path, "local.dat", mode, Path.cwd())
    assert_true(result.stdout.strip() == "finished", "unexpected failure with a local file")
    _, is_renamed = run_job(program_path, "epochstore:run/killed.dat", "kill", Path.cwd())
    assert_true(is_renamed, "unexpected failure of the job that is killed after its rename")
    assert_equal(read_pool_file("/killed.dat"), b"values", "the write before a local rename")

    with mount_container(pool, "mount") as mount_path:
        for label, marker_directory in (("local", Path.cwd()), ("mount", mount_path)):
            result, is_renamed = run_job(program_path, f"epochstore:run/{label}.dat", mode, marker_directory)
            if result.stdout.strip() != "finished":
                symptom = (
                    "panicked" if "panicked" in result.stderr else f"did not finish within {TIMEOUT_SECONDS_PER_JOB} s"
                )
                violations.append(f"{label} marker: the job {symptom}, exit status {result.returncode}")
            elif not is_renamed:
                violations.append(f"{label} marker: it was not renamed")
    assert_true(not violations, "; ".join(violations))
    return "both jobs finished and renamed their markers, and a local rename commits"


if __name__ == "__main__":
    run_case(check_behaviour)
