"""A C program must be able to commit a checkpoint, and to write and close a file, in an atexit handler.

The destructor of a static C++ object runs in the same state. One handler commits and closes. Another is registered
before the first open, so it runs after any handler of the library; it starts the commit and writes without closing, and
the exit must wait for both. In both, a call with an invalid handle must set the error message. The control calls the
same functions at the end of main.
Promises: CF1 (every call works from any thread), CK1, CK12, CF7, FS1. Kind: plain use. Every call that needs the
runtime panics once exit() has destroyed the thread-local variables, and returns EPOCHSTORE_ERROR_INTERNAL.
"""

import os

from harness.compilers import compile_program, get_link_flags
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_true, list_complete_steps, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <epochstore_files.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define REPORT(call) do { int code = (call); if (code) printf("%.24s: code %d; ", #call, code); } while (0)

static epochstore_handle run, checkpoint, file_system, file;

static void check_error_message(void) {
    if (epochstore_flush(987654321) == EPOCHSTORE_OK || !*epochstore_get_error_message()) printf("no error message; ");
}

static void start_output(void) {
    REPORT(epochstore_start_commit(checkpoint));
    REPORT(epochstore_write_file(file, &(epochstore_file_span){4, 4, 0, 1}, 1, "tail"));
    check_error_message();
}

static void finish_output(void) {
    REPORT(epochstore_commit(checkpoint));
    REPORT(epochstore_close(checkpoint));
    REPORT(epochstore_write_file(file, &(epochstore_file_span){4, 4, 0, 1}, 1, "tail"));
    REPORT(epochstore_close(file));
    check_error_message();
}

int main(int argument_count, char **arguments) {
    double value = 42;
    int should_close = strcmp(arguments[1], "close") == 0, is_control = arguments[2][0] == '1';
    if (!is_control && !should_close) atexit(start_output);
    REPORT(epochstore_open_run(NULL, arguments[1], EPOCHSTORE_CREATE, &run));
    REPORT(epochstore_open_file_system(NULL, arguments[1], NULL, 0, &file_system));
    REPORT(epochstore_open_file(file_system, "/log", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file));
    REPORT(epochstore_write_file(file, &(epochstore_file_span){0, 4, 0, 1}, 1, "head"));
    REPORT(epochstore_begin_checkpoint(run, 1, NULL, &checkpoint));
    REPORT(epochstore_define(checkpoint, &(epochstore_variable){.name = "value", .data_type = EPOCHSTORE_FLOAT64}));
    REPORT(epochstore_put(checkpoint, "value", NULL, EPOCHSTORE_FLOAT64, &value, sizeof value, 0));
    // This creates the thread's message, which exit() destroys before it calls the handlers.
    check_error_message();
    if (!is_control && should_close) atexit(finish_output);
    if (is_control) (should_close ? finish_output : start_output)();
    return 0;
}
"""


def check_behaviour(pool):
    os.environ.pop("RUST_BACKTRACE", None)
    program_path, violations = compile_program("cc", "main.c", SOURCE, *get_link_flags()), []
    for variant in ("close", "start"):
        result = run_process(program_path, variant, int(IS_CONTROL), timeout=60)
        steps, contents = list_complete_steps(pool.open_run(variant)), read_pool_file("/log", variant)
        if (steps, contents, result.stdout, result.returncode) != ([1], b"headtail", "", 0):
            violations.append(
                f"{variant}: complete steps {steps}, file {contents}, exit status {result.returncode}, "
                f"panic={'panicked' in result.stderr}, stdout {result.stdout!r}"
            )
    assert_true(not violations, "; ".join(violations))
    return "both checkpoints are complete, and both files have all bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
