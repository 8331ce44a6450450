"""Writes are durable after a successful exit, also if an `atexit` handler closes the file or writes to it (FS1, CF1, CF7).

The destructor of a static C++ object runs at the same point. One handler closes the file. Another is registered before
the first open, so it runs after any handler of the library, and writes without closing. In both, a call with an invalid
handle must set the error message. The pool is healthy, so the exit status must be 0. Control: `main` calls the same
functions before it returns.
Kind: plain use; a call after the thread's variables are destroyed panics, and has already released the handle.
"""

import shlex
from pathlib import Path

from files_support import CFileSystem
from support import IS_CONTROL, assert_true, query_pkg_config, run_case, run_process

SOURCE = r"""
#include <epochstore_files.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static epochstore_handle tree, file;

static void check_result(int code) {
    if (code != EPOCHSTORE_OK) printf("code %d \"%s\"; ", code, epochstore_get_error_message());
    if (epochstore_sync_file(987654321) == EPOCHSTORE_OK || !*epochstore_get_error_message())
        printf("no message for an invalid handle");
}

static void close_log(void) {
    check_result(epochstore_close(file));
}

static void write_trailer(void) {
    check_result(epochstore_write_file(file, &(epochstore_file_span){.offset = 6, .length = 4, .count = 1}, 1, " end"));
}

int main(int argument_count, char **arguments) {
    epochstore_file_span span = {.length = 6, .count = 1};
    int should_close = strcmp(arguments[1], "close") == 0, is_control = arguments[2][0] == '1';
    if (!is_control && !should_close) atexit(write_trailer);
    if (epochstore_open_file_system(NULL, "run", NULL, EPOCHSTORE_CREATE, &tree)) abort();
    if (epochstore_open_file(tree, arguments[1], EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file)) abort();
    if (!is_control && should_close) atexit(close_log);
    if (epochstore_write_file(file, &span, 1, "values")) abort();
    // This creates the thread's message, which exit() destroys before it calls the handlers.
    check_result(EPOCHSTORE_OK);
    if (is_control) (should_close ? close_log : write_trailer)();
    return 0;
}
"""
EXPECTED_CONTENTS = {"close": b"values", "write": b"values end"}


def check_behaviour(pool):
    Path("main.c").write_text(SOURCE)
    flags = [
        *shlex.split(query_pkg_config("--cflags", "--libs")),
        f"-Wl,-rpath,{query_pkg_config('--variable=libdir')}",
    ]
    run_process("cc", "-o", "main", "main.c", *flags, check=True)
    violations = []
    for variant, expected in EXPECTED_CONTENTS.items():
        result, library = run_process("./main", variant, int(IS_CONTROL), timeout=60), CFileSystem()
        contents = library.read_file(library.open_file(variant), 0, 100)
        if (result.returncode, contents, result.stdout) != (0, expected, ""):
            violations.append(
                f"{variant}: exit status {result.returncode}, contents {contents!r} for {expected!r}, output {result.stdout!r}"
            )
    assert_true(not violations, "; ".join(violations))
    return "both files have all bytes, and the error message is set"


if __name__ == "__main__":
    run_case(check_behaviour)
