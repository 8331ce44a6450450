"""An MPI job must be able to open files of a container that was deleted and created again after its earlier output.

The job has no file open while the container is replaced. The control leaves the container as it is.
Promises: IO10 (MPI_MODE_CREATE creates the directories and the container), IO1, FM8. Kind: plain use.
"""

from file_job_support import run_mpi_python
from support import IS_CONTROL, assert_equal, run_case

PROGRAM = """
import os, subprocess, sys, time
from mpi4py import MPI

def write_file(name):
    try:
        file = MPI.File.Open(MPI.COMM_WORLD, name, MPI.MODE_CREATE | MPI.MODE_WRONLY)
        file.Write(b"data")
        file.Close()
    except MPI.Exception as error:
        return error.Get_error_string()
    return "written"

results = [write_file("epochstore:scratch/first")]
for action in ["delete", "create"] * (sys.argv[1] == "0"):
    subprocess.run(["epochstore", "container", action, "scratch"], env=os.environ | {"LD_PRELOAD": ""}, check=True, capture_output=True)
for index in range(2):
    time.sleep(2)
    results.append(write_file("epochstore:scratch/second"))
print(*results, sep=", ")
"""


def check_behaviour(pool):
    assert_equal(
        run_mpi_python(1, PROGRAM, int(IS_CONTROL)), "written, written, written", "the results of three outputs"
    )
    return "all outputs are written"


if __name__ == "__main__":
    run_case(check_behaviour)
