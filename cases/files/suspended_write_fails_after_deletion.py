"""An MPI job that is suspended for 35 s during its writes must continue, also if another file is deleted meanwhile.

All servers are healthy, and nobody touches the job's file. The control suspends the job without the deletion.
Promises: FM5, FM8 (every error has a documented cause), OB12 (retries continue until 30 s pass without progress), IO1.
Kind: one ordinary fault, a suspended client. Once the deleted file's tombstone has expired, a commit is answered with
StaleHandle. The client revalidates its handle, and then gives up, because its retry timer started before the first attempt.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import fsspec

from file_job_support import MPI_ENVIRONMENT, run_mpi_python
from harness.compilers import compile_program
from support import IS_CONTROL, assert_true, query_pkg_config, run_case

RANK_COUNT, SUSPENSION_SECONDS = 4, 35

OLD_JOB_SOURCE = """
from mpi4py import MPI

file = MPI.File.Open(MPI.COMM_WORLD, "epochstore:run/old_restart", MPI.MODE_CREATE | MPI.MODE_WRONLY)
file.Write(b"old")
file.Close()
"""

SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    enum { BLOCK_BYTES = 1 << 20, BLOCK_COUNT = 8 };
    static char data[BLOCK_BYTES];
    MPI_File file;
    int rank, error;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    error = MPI_File_open(MPI_COMM_WORLD, "epochstore:run/restart", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (error) return 3;
    printf("%d\n", getpid());
    fflush(stdout);
    for (long index = 0; !error && access("stop", F_OK) != 0; index++) {
        MPI_Offset offset = (rank * BLOCK_COUNT + index % BLOCK_COUNT) * BLOCK_BYTES;
        error = MPI_File_write_at(file, offset, data, BLOCK_BYTES, MPI_BYTE, MPI_STATUS_IGNORE);
    }
    error |= MPI_File_close(&file);
    MPI_Finalize();
    return error != 0;
}
"""


def check_behaviour(pool):
    run_mpi_python(1, OLD_JOB_SOURCE)
    file_system = fsspec.filesystem("epochstore", container="run")
    preload = f"LD_PRELOAD={query_pkg_config('--variable=libdir')}/libepochstore_mpiio.so"
    command = ["mpirun", "-n", str(RANK_COUNT), "env", preload, compile_program("mpicc", "main.c", SOURCE)]
    job = subprocess.Popen(
        command, env=os.environ | MPI_ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    process_ids = [int(job.stdout.readline()) for _ in range(RANK_COUNT)]
    time.sleep(0.3)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        if not IS_CONTROL:
            file_system.rm_file("/old_restart")
        time.sleep(SUSPENSION_SECONDS)
        Path("stop").touch()
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    errors = [line for line in job.communicate(timeout=100)[1].splitlines() if line.startswith("epochstore")]
    assert_true(job.returncode == 0, f"the resumed job failed with exit status {job.returncode}: {errors[:1]}")
    return "the resumed job wrote and closed its file"


if __name__ == "__main__":
    run_case(check_behaviour)
