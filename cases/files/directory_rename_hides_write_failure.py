"""A program whose queued file writes have failed must not exit with 0 and an empty stderr because it renamed a directory.

A C program queues a write to `results`, which the quota refuses. It then renames an unrelated directory, repeats that
rename if it fails, and returns from main without a close. The control leaves the rename out, and exits with 1.
Promises: FS1 (a successful exit syncs open files, or exits with 1), FS1 (only that handle's calls fail). Kind: a full quota.
"""

import fsspec

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process

DATA_BYTES = 3 << 20

SOURCE = r"""
#include <epochstore.h>
#include <epochstore_files.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char **arguments) {
    size_t byte_count = atol(arguments[1]);
    epochstore_handle tree, file;
    epochstore_file_span span = {.length = byte_count, .count = 1};
    if (epochstore_open_file_system(NULL, "run", NULL, 0, &tree) || epochstore_create_directories(tree, "lock.new") ||
        epochstore_open_file(tree, "results", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file) ||
        epochstore_write_file(file, &span, 1, calloc(byte_count, 1)))
        return 3;
    for (int index = 0; index < atoi(arguments[2]); index++) {
        int code = epochstore_rename_path(tree, "lock.new", "lock");
        printf("rename: code %d; ", code);
        if (code == EPOCHSTORE_OK) break;
    }
    return 0;
}
"""


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", "1MiB")
    result = run_process(compile_c_program(SOURCE), DATA_BYTES, 0 if IS_CONTROL else 2)
    assert_true(result.returncode in (0, 1), f"unexpected {describe_process(result)}")
    size = fsspec.filesystem("epochstore", container="run").size("results")
    description = f"{result.stdout}{describe_process(result)}; the file has {size} of {DATA_BYTES} bytes"
    assert_true(result.returncode == 1 or size == DATA_BYTES, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
