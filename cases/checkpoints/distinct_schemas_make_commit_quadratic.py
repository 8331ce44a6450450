"""A commit's CPU time must be linear in the writer count if each writer sets one attribute of its own.

The commit lists the keys of each distinct schema, and gets all later keys of that group too. These writers share
a connection, and so a group. Separate processes divide the quadratic part by the group count.
Promises: the main job. Kind: a query per writer whose reply grows with the writer count.
CASE_CONTROL=1 sets equal attributes.
"""

from harness.compilers import compile_program, get_link_flags
from support import IS_CONTROL, assert_true, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define CHECK(call) if (call) { fprintf(stderr, "%s\n", epochstore_get_error_message()); exit(1); }

int main(int argc, char **argv) {
    int writer_count = atoi(argv[1]);
    char exported[2048];
    size_t length;
    epochstore_handle run, checkpoint;
    CHECK(epochstore_open_run(NULL, argv[1], EPOCHSTORE_CREATE, &run));
    CHECK(epochstore_begin_checkpoint(run, 1, NULL, &checkpoint));
    CHECK(epochstore_export_checkpoint(checkpoint, exported, sizeof exported, &length));
#pragma omp parallel for num_threads(32)
    for (int index = 0; index < writer_count; index++) {
        char name[32];
        epochstore_handle writer;
        sprintf(name, "seed%d", IS_CONTROL ? 0 : index);
        epochstore_attribute attribute = {.name = name, .data_type = EPOCHSTORE_FLOAT64, .values = &(double){1}};
        CHECK(epochstore_attach_checkpoint(run, exported, length, &writer));
        CHECK(epochstore_set_attributes(writer, &attribute, 1));
        CHECK(epochstore_close(writer));
    }
    clock_t start_time = clock();
    CHECK(epochstore_commit(checkpoint));
    printf("%f\n", (double)(clock() - start_time) / CLOCKS_PER_SEC);
}
"""


def check_behaviour(pool):
    program = compile_program("cc", "main.c", SOURCE, "-fopenmp", f"-DIS_CONTROL={int(IS_CONTROL)}", *get_link_flags())
    small_seconds, large_seconds = (float(run_process(program, count, check=True).stdout) for count in (1000, 8000))
    summary = f"the commit took {small_seconds:.2f} CPU s for 1,000 writers, and {large_seconds:.2f} s for 8,000"
    assert_true(large_seconds < max(1, 16 * small_seconds), summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour)
