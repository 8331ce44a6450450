"""The commit of sparse, scattered variables with a fill value must not load every rank's points into the owner.

A C rank puts 30% of the points of 4 variables, then 31% in step 2. Without a writer count, that commit is refused.
The owner puts nothing. Its peak memory in step 2 must not exceed that of step 1 by more than 192 MiB.
Promise: LI14 (checkpoint metadata stays within 192 MiB). Fault: none. The control sets the writer count in both steps.
"""

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_true, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(call) do { if (call) { fprintf(stderr, "%s\n", epochstore_get_error_message()); exit(3); } } while (0)

enum { VARIABLE_COUNT = 4, ELEMENT_COUNT = 40000000 };
static const int64_t shape[] = {ELEMENT_COUNT};
static const uint8_t fill_value = 255;
static int64_t points[ELEMENT_COUNT];
static uint8_t values[ELEMENT_COUNT];

// Two ranks write one checkpoint, and the owner prints its peak memory in MiB. The arguments are step and has_count.
int main(int argument_count, char **arguments) {
    const int64_t step = atoi(arguments[1]);
    char exported[EPOCHSTORE_EXPORT_BYTES_MAX], byte = 0;
    int sockets[2], has_count = atoi(arguments[2]);
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets);
    const int rank = fork() == 0, peer = sockets[rank];
    close(sockets[!rank]);
    epochstore_handle run, checkpoint;
    size_t length;
    CHECK(epochstore_open_run(NULL, "run", 0, &run));
    if (rank == 0) {
        CHECK(epochstore_begin_checkpoint(run, step, NULL, &checkpoint));
        if (has_count) CHECK(epochstore_set_writer_count(checkpoint, 2));
        CHECK(epochstore_export_checkpoint(checkpoint, exported, sizeof exported, &length));
        if (write(peer, exported, length) < 0 || read(peer, &byte, 1) != 1) return 4;
        CHECK(epochstore_commit(checkpoint) != (has_count ? EPOCHSTORE_OK : EPOCHSTORE_ERROR_INCOMPLETE));
        close(peer);
        wait(NULL);
        struct rusage usage;
        getrusage(RUSAGE_SELF, &usage);
        printf("%ld\n", usage.ru_maxrss / 1024);
        return 0;
    }
    length = read(peer, exported, sizeof exported);
    CHECK(epochstore_attach_checkpoint(run, exported, length, &checkpoint));
    for (int index = 0; index < VARIABLE_COUNT; index++) {
        const char name[] = {'a' + index, 0};
        const epochstore_variable field = {name, EPOCHSTORE_UINT8, 1, shape, NULL, &fill_value, 0, NULL};
        epochstore_extents extents = {.dimension_count = 1, .starts = points};
        for (int64_t point = 0; point < ELEMENT_COUNT; point++)
            if (rand() % 100 < 29 + step) points[extents.extent_count++] = point;
        CHECK(epochstore_define(checkpoint, &field));
        CHECK(epochstore_put_extents(checkpoint, name, &extents, EPOCHSTORE_UINT8, values, extents.extent_count, 0));
    }
    CHECK(epochstore_close(checkpoint));
    if (write(peer, &byte, 1) != 1 || read(peer, &byte, 1) != 0) return 4;
    return 0;
}
"""


def check_behaviour(pool):
    pool.open_run()
    program = compile_c_program(SOURCE)
    first_mib, second_mib = (
        int(run_process(program, step, int(IS_CONTROL or step == 1), check=True).stdout) for step in (1, 2)
    )
    description = f"the owner's peak memory is {first_mib} MiB in step 1 and {second_mib} MiB in step 2"
    assert_true(second_mib - first_mib <= 192, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
