"""`exit(0)` in the callback of epochstore_list_directory must sync open files, as it does on c6b619c.

A program writes a file, and exits in the callback of a listing. No signal is involved. The control returns from `main`
instead. Promise: FS1, and programs of the previous release keep working. Kind: plain use.
"""

from harness.compilers import compile_program, get_link_flags
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_equal, run_case, run_process

PROGRAM = r"""
#include <epochstore.h>
#include <epochstore_files.h>
#include <stdlib.h>

static void visit_entry(void *context, const char *name, int kind) {
    if (!IS_CONTROL) exit(0);
}

int main(void) {
    epochstore_handle tree, file;
    return epochstore_open_file_system(NULL, "run", NULL, EPOCHSTORE_CREATE, &tree) ||
           epochstore_open_file(tree, "log", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file) ||
           epochstore_write_file(file, &(epochstore_file_span){.length = 4, .count = 1}, 1, "data") ||
           epochstore_list_directory(tree, "/", visit_entry, NULL) ? 2 : 0;
}
"""


def check_behaviour(pool):
    result = run_process(compile_program("cc", "main.c", PROGRAM, f"-DIS_CONTROL={int(IS_CONTROL)}", *get_link_flags()))
    assert_equal((result.returncode, read_pool_file("log")), (0, b"data"), "exit status and contents")
    return "the exit synced the file"


if __name__ == "__main__":
    run_case(check_behaviour)
