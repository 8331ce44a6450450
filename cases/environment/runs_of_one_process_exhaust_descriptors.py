"""A C process must write 10 runs, such as ensemble members, to 20 servers with a hard limit of 128 open files.

Each `epochstore_open_run` has its own connections and thread. Python shares them.
Promises: one descriptor per server in every client, and one per client process on every server (docs/operations/operations.md).
Kind: connections per handle instead of per process. CASE_CONTROL=1 opens one run.
"""

import os

from harness.compilers import compile_program, get_link_flags
from support import IS_CONTROL, assert_incompressible, assert_true, describe_process, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <stdio.h>

#define CHECK(call) if (call) { fprintf(stderr, "%s: %s\n", name, epochstore_get_error_message()); return 1; }

int main(void) {
    static char values[8 << 20], name[32];
    // These values do not compress, so that they fill buffers and reach every server.
    for (uint64_t index = 0, state = 1; index < sizeof values; index++)
        values[index] = (state = state * 6364136223846793005u + 1) >> 56;
    epochstore_variable variable = {
        .name = "t", .data_type = EPOCHSTORE_UINT8, .dimension_count = 1, .shape = &(int64_t){sizeof values}};
    for (int index = 0; index < RUN_COUNT; index++) {
        epochstore_handle run, checkpoint;
        sprintf(name, "member%d", index);
        CHECK(epochstore_open_run(NULL, name, EPOCHSTORE_CREATE, &run));
        CHECK(epochstore_begin_checkpoint(run, 1, NULL, &checkpoint));
        CHECK(epochstore_define(checkpoint, &variable));
        CHECK(epochstore_put(checkpoint, "t", NULL, EPOCHSTORE_UINT8, values, sizeof values, 0));
        CHECK(epochstore_commit(checkpoint));
        CHECK(epochstore_close(checkpoint));
    }
}
"""


def check_behaviour(pool):
    program = compile_program("cc", "main.c", SOURCE, f"-DRUN_COUNT={1 if IS_CONTROL else 10}", *get_link_flags())
    result = run_process("prlimit", "--nofile=128", program, env=os.environ | {"EPOCHSTORE_TIMEOUT": "10"})
    assert_true(result.returncode == 0, describe_process(result))
    assert_incompressible(pool.open_run("member0"))
    return "every run has its checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20)
