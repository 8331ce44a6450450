"""With PnetCDF 1.15, ncmpi_create of a prefixed name must replace the pool's file, or fail and leave the old file.

That release calls open(2) itself unless the hint nc_driver is mpiio. If `pnetcdf-config` is older or missing, a mock
with this rule stands for it. Control: the hint in PNETCDF_HINTS.
Kind: a dependency no longer uses the intercepted interface, and a destructive step precedes the failure.
"""

import re
import shutil
from pathlib import Path

from epochstore.files import FileSystem
from file_job_support import run_mpi
from support import assert_true, run_case, run_process

SOURCE = r"""
#include <mpi.h>

int ncmpi_create(MPI_Comm, const char *, int, MPI_Info, int *), ncmpi_close(int);

int main(int argument_count, char **arguments) {
    int id;
    MPI_Init(&argument_count, &arguments);
    int has_failed = ncmpi_create(MPI_COMM_WORLD, arguments[1], 0, MPI_INFO_NULL, &id) || ncmpi_close(id);
    MPI_Finalize();
    return has_failed ? 3 : 0;
}
"""

MOCK_SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

const char *ncmpi_inq_libvers(void) { return "1.15.0"; }
int ncmpi_close(int id) { return 0; }

int ncmpi_create(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id) {
    char driver[32] = "", *hints = getenv("PNETCDF_HINTS");
    if (info != MPI_INFO_NULL) MPI_Info_get(info, "nc_driver", sizeof driver - 1, driver, &(int){0});
    if (strcmp(driver, "mpiio") != 0 && !(hints && strstr(hints, "nc_driver=mpiio"))) {
        FILE *stream = fopen(name, "w");
        return stream ? fclose(stream) : -220;
    }
    MPI_File file;
    if (MPI_File_open(communicator, name, MPI_MODE_CREATE | MPI_MODE_RDWR, info, &file)) return -204;
    MPI_File_write_at(file, 0, "CDF\1", 4, MPI_BYTE, MPI_STATUS_IGNORE);
    return MPI_File_close(&file) ? -204 : 0;
}
"""


def build_program():
    """Return a description of the library that the program links."""
    version = run_process("pnetcdf-config", "--version").stdout.strip() if shutil.which("pnetcdf-config") else ""
    if [int(number) for number in re.findall(r"\d+", version)] >= [1, 15]:
        directory = run_process("pnetcdf-config", "--libdir").stdout.strip()
    else:
        version, directory = "the mock of PnetCDF 1.15", Path.cwd()
        Path("mock.c").write_text(MOCK_SOURCE)
        run_process("mpicc", "-shared", "-fPIC", "-o", "libpnetcdf.so", "mock.c", check=True)
    Path("main.c").write_text(SOURCE)
    run_process("mpicc", "-o", "main", "main.c", f"-L{directory}", f"-Wl,-rpath,{directory}", "-lpnetcdf", check=True)
    return version


def check_creation(file_system, hints, label):
    file_system.pipe_file("restart.nc", b"old")
    exit_status = run_mpi(1, f"PNETCDF_HINTS={hints}", "./main", "epochstore:run/restart.nc", check=False).returncode
    signature = file_system.cat_file("restart.nc")[:3] if file_system.exists("restart.nc") else None
    state = "has been deleted" if signature is None else f"starts with {signature!r}"
    is_correct = (exit_status, signature) in ((0, b"CDF"), (3, b"old"))
    assert_true(is_correct, f"{label}: exit status {exit_status}, and the pool's file {state}")


def check_behaviour(pool):
    file_system, version = FileSystem(pool.open_run()), build_program()
    check_creation(file_system, "nc_driver=mpiio", "unexpected failure of the control")
    check_creation(file_system, "", version)
    return f"{version} replaces the file or leaves it"


if __name__ == "__main__":
    run_case(check_behaviour)
