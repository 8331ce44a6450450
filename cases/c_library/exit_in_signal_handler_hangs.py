"""A C program that calls exit(0) from its handler of a termination signal must end, also if it was writing a file.

Batch jobs commonly end like this at their time limit, and stdio tolerates it. The control sets a flag in the handler.
Promises: FS1 (a successful exit syncs open files, or exits with 1), FM8 (every call returns). Kind: plain use.
"""

import subprocess

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_true, run_case

JOB_COUNT, EXIT_TIMEOUT_SECONDS = 10, 95

SOURCE = r"""
#include <epochstore.h>
#include <epochstore_files.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t should_stop, exits_in_handler;

static void handle_signal(int number) {
    should_stop = 1;
    if (exits_in_handler) exit(0);
}

int main(int argument_count, char **arguments) {
    static char data[1 << 20];
    epochstore_handle tree, file;
    exits_in_handler = atoi(arguments[1]);
    if (epochstore_open_file_system(NULL, "run", NULL, 0, &tree) ||
        epochstore_open_file(tree, "output", EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE, 0, &file))
        return 3;
    signal(SIGALRM, handle_signal);
    ualarm(200000, 0);
    for (long index = 0; !should_stop; index++) {
        epochstore_file_span span = {.offset = index % 64 * sizeof data, .length = sizeof data, .count = 1};
        if (epochstore_write_file(file, &span, 1, data)) return 4;
    }
    return 0;
}
"""


def check_behaviour(pool):
    pool.open_run()
    program_path = compile_c_program(SOURCE)
    for index in range(JOB_COUNT):
        try:
            status = subprocess.run([program_path, str(int(not IS_CONTROL))], timeout=EXIT_TIMEOUT_SECONDS).returncode
        except subprocess.TimeoutExpired:
            assert_true(
                False, f"job {index} has not ended {EXIT_TIMEOUT_SECONDS} s after its exit(0), on a healthy pool"
            )
        assert_true(status in (0, 1), f"job {index} has the unexpected exit status {status}")
    return f"{JOB_COUNT} jobs have ended"


if __name__ == "__main__":
    run_case(check_behaviour)
