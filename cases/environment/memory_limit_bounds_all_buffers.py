"""A rank's buffers must stay within one bound, also with several open writers and stalled servers, and it must never abort.

The bound comes from EPOCHSTORE_MEMORY_LIMIT, from a launcher's count of ranks, or from a resource limit that the program
approaches only after it has opened its run. Promises: CF1. Kind: buffer bounds per handle, which ignore the job's limits.
"""

import os

from harness.compilers import compile_program, get_link_flags
from support import LocalPool, assert_incompressible, assert_true, describe_process, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#define CHECK(call) if (call) { fprintf(stderr, "error: %s\n", epochstore_get_error_message()); return 1; }

enum { WRITER_COUNT = 2, LENGTH = 96 << 20, LIMIT_MIB = 2048 };
static char values[LENGTH];
static pid_t server_id;

static void resume_server(int number) { kill(server_id, SIGCONT); }

static long read_mib(const char *field) {
    char text[8192] = {0};
    FILE *file = fopen("/proc/self/status", "r");
    fread(text, 1, sizeof text - 1, file);
    fclose(file);
    return atol(strstr(text, field) + strlen(field)) >> 10;
}

// Usage: rank SERVER_ID [VmData: | VmSize: HEADROOM_MIB]. Prints the growth of its resident memory in MiB.
int main(int argc, char **argv) {
    epochstore_handle runs[WRITER_COUNT], writers[WRITER_COUNT], reader;
    epochstore_variable variable = {
        .name = "t", .data_type = EPOCHSTORE_UINT8, .dimension_count = 1, .shape = &(int64_t){LENGTH}};
    unsigned long *words = (unsigned long *)values, multiplier = 0x9e3779b97f4a7c15;
    for (long index = 0; index < LENGTH / 8; index++) words[index] = index * index * multiplier;
    rlim_t limit = (rlim_t)LIMIT_MIB << 20;
    if (argc > 2) setrlimit(strcmp(argv[2], "VmData:") ? RLIMIT_AS : RLIMIT_DATA, &(struct rlimit){limit, limit});
    for (int index = 0; index < WRITER_COUNT; index++) {
        CHECK(epochstore_open_run(NULL, index ? "first" : "second", EPOCHSTORE_CREATE, &runs[index]));
        CHECK(epochstore_set_retention(runs[index], 1));
        CHECK(epochstore_begin_checkpoint(runs[index], 1, NULL, &writers[index]));
        CHECK(epochstore_define(writers[index], &variable));
    }
    if (argc > 2) {
        size_t length = (size_t)(LIMIT_MIB - read_mib(argv[2]) - atol(argv[3])) << 20;
        if (mmap(NULL, length, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) == MAP_FAILED) return 3;
    }
    long start_mib = read_mib("VmRSS:");
    if ((server_id = atoi(argv[1]))) {
        signal(SIGALRM, resume_server);
        kill(server_id, SIGSTOP);
        alarm(1);
    }
    for (int index = 0; index < WRITER_COUNT; index++)
        CHECK(epochstore_put(writers[index], "t", NULL, EPOCHSTORE_UINT8, values, LENGTH, 0));
    for (int index = 0; index < WRITER_COUNT; index++) CHECK(epochstore_commit(writers[index]));
    CHECK(epochstore_open_checkpoint(runs[0], NULL, &reader));
    CHECK(epochstore_get(reader, "t", NULL, EPOCHSTORE_UINT8, memset(values, 0, LENGTH), LENGTH));
    for (long index = 0; index < LENGTH / 8; index++)
        if (words[index] != index * index * multiplier) return 2;
    printf("%ld", read_mib("VmHWM:") - start_mib);
    if (server_id) resume_server(0);
}
"""
# The lowest bound of 32 MiB, the guaranteed buffers of each writer, and the library's code and heap.
GROWTH_MIB_MAX = 112


def check_behaviour(pool: LocalPool) -> str:
    program, growths = compile_program("cc", "main.c", SOURCE, "-O1", *get_link_flags()), {}
    for name, value in ("EPOCHSTORE_MEMORY_LIMIT", "32MiB"), ("SLURM_STEP_TASKS_PER_NODE", "100000(x2)"):
        result = run_process(program, pool.get_server_pid(1), env=os.environ | {name: value}, check=True)
        growths[name] = int(result.stdout)
    for field, limit_name in ("VmData:", "RLIMIT_DATA"), ("VmSize:", "RLIMIT_AS"):
        result = run_process(program, 0, field, 24)
        assert_true(result.returncode == 1 and limit_name in result.stderr, describe_process(result))
        growths[limit_name] = int(run_process(program, 0, field, 160, check=True).stdout)
    result = run_process(program, 0, env=os.environ | {"EPOCHSTORE_MEMORY_LIMIT": "512"})
    assert_true(result.returncode == 1 and "at least 32MiB" in result.stderr, describe_process(result))
    assert_incompressible(pool.open_run("first"))
    bounded_growths = [growth for name, growth in growths.items() if not name.startswith("RLIMIT")]
    assert_true(max(bounded_growths) <= GROWTH_MIB_MAX, f"growth in MiB: {growths}")
    return f"growth in MiB: {growths}"


if __name__ == "__main__":
    run_case(check_behaviour)
