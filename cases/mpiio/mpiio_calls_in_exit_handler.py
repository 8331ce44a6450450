"""An MPI program that writes and closes a file in the destructor of a static object must store the same bytes as on a local file.

Frameworks call MPI_Finalize from such a destructor or from an atexit handler, and close their output files just before.
The object is constructed before the first open, so its destructor runs after any handler of the library. After the
close, its open of a missing file must return MPI_ERR_NO_SUCH_FILE. In a second job it leaves the file open, and
MPI_Finalize must commit it. The control calls the same function at the end of main.
Promises: IO1, IO2. Kind: plain use. Every call into the pool panics once exit() has destroyed the thread-local
variables.
"""

import os
from pathlib import Path

from file_job_support import run_mpi
from harness.compilers import compile_program
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, assert_true, run_case

SOURCE = r"""
#define OMPI_SKIP_MPICXX
#include <mpi.h>
#include <cstdio>
#include <string>

struct Output {
    MPI_File file = MPI_FILE_NULL;
    int rank = 0;
    bool should_close = true;
    std::string missing_name;

    void finish() {
        if (file == MPI_FILE_NULL) return;
        int write_error = MPI_File_write_at(file, 8 + 4 * rank, "tail", 4, MPI_BYTE, MPI_STATUS_IGNORE);
        int close_error = should_close ? MPI_File_close(&file) : MPI_SUCCESS;
        file = MPI_FILE_NULL;
        if (write_error || close_error) std::printf("write_error=%d close_error=%d\n", write_error, close_error);
        if (should_close) open_missing_file();
        MPI_Finalize();
    }

    void open_missing_file() {
        MPI_File missing_file;
        int error = MPI_File_open(MPI_COMM_SELF, missing_name.c_str(), MPI_MODE_RDONLY, MPI_INFO_NULL, &missing_file);
        MPI_Error_class(error, &error);
        if (error != MPI_ERR_NO_SUCH_FILE) std::printf("open_error=%d\n", error);
    }

    ~Output() { finish(); }
};

static Output output;

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &output.rank);
    output.should_close = std::string(arguments[3]) == "close";
    output.missing_name = std::string(arguments[1]) + ".missing";
    if (MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &output.file)) return 3;
    MPI_File_write_at(output.file, 4 * output.rank, "head", 4, MPI_BYTE, MPI_STATUS_IGNORE);
    if (arguments[2][0] == '1') output.finish();
    return 0;
}
"""


def check_behaviour(pool):
    os.environ.pop("RUST_BACKTRACE", None)
    program_path, violations = compile_program("mpicxx", "main.cpp", SOURCE), []
    run_mpi(2, program_path, "local.dat", int(IS_CONTROL), "close")
    expected = Path("local.dat").read_bytes()
    assert_equal(expected, b"headheadtailtail", "unexpected contents of the local file")
    for variant in ("close", "finalize"):
        result = run_mpi(2, program_path, f"epochstore:run/{variant}.dat", int(IS_CONTROL), variant, check=False)
        actual = read_pool_file(f"/{variant}.dat")
        if (actual, result.stdout, result.returncode) != (expected, "", 0):
            violations.append(
                f"{variant}: got {actual}, exit status {result.returncode}, panic={'panicked' in result.stderr}, "
                f"stdout {result.stdout!r}"
            )
    assert_true(not violations, f"expected {expected}; {'; '.join(violations)}")
    return "both files equal the local one"


if __name__ == "__main__":
    run_case(check_behaviour)
