"""A commit's memory must not grow with writers x variables if each writer also defines one variable of its own.

Each writer then has its own list of all variables, which the commit loads and stores in the manifest.
Promises: the main job. CASE_CONTROL=1 gives the writers' own variables one name.
"""

from harness.compilers import compile_program, get_link_flags
from support import IS_CONTROL, assert_true, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

#define CHECK(call) if (call) { fprintf(stderr, "%s\n", epochstore_get_error_message()); exit(1); }

static void define_scalar(epochstore_handle writer, const char *prefix, int index) {
    char name[32];
    sprintf(name, "%s%d", prefix, index);
    CHECK(epochstore_define(writer, &(epochstore_variable){.name = name, .data_type = EPOCHSTORE_FLOAT64}));
}

static long get_peak_kib(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

int main(void) {
    char exported[EPOCHSTORE_EXPORT_BYTES_MAX];
    size_t length;
    epochstore_handle run, checkpoint, writer;
    CHECK(epochstore_open_run(NULL, "run", EPOCHSTORE_CREATE, &run));
    CHECK(epochstore_begin_checkpoint(run, 1, NULL, &checkpoint) || epochstore_set_writer_count(checkpoint, 1001));
    CHECK(epochstore_export_checkpoint(checkpoint, exported, sizeof exported, &length));
    for (int writer_index = 0; writer_index < 1000; writer_index++) {
        CHECK(epochstore_attach_checkpoint(run, exported, length, &writer));
        for (int index = 0; index < 400; index++) define_scalar(writer, "shared", index);
        define_scalar(writer, "own", IS_CONTROL ? 0 : writer_index);
        CHECK(epochstore_close(writer));
    }
    long earlier_kib = get_peak_kib();
    CHECK(epochstore_commit(checkpoint));
    printf("%ld\n", (get_peak_kib() - earlier_kib) >> 10);
}
"""


def check_behaviour(pool):
    program = compile_program("cc", "main.c", SOURCE, f"-DIS_CONTROL={int(IS_CONTROL)}", *get_link_flags())
    growth_mib = int(run_process(program, check=True).stdout)
    summary = f"the commit of 1,000 writers with 401 variables took {growth_mib} MiB"
    assert_true(growth_mib < 24, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour)
