"""A copy that is made after the owner has started a shared commit sees its definitions, and overwrites its puts.

Promises: CK4, CK7.
"""

import multiprocessing

from checkpoints_support import compile_c_program
from support import assert_equal, make_values, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(call) if (call) { fprintf(stderr, "%s\n", epochstore_get_error_message()); exit(1); }

int main(void) {
    static long values[4 << 20];
    for (size_t index = 0; index < 4 << 20; index++) values[index] = random() << 32 | random();
    char exported[EPOCHSTORE_EXPORT_BYTES_MAX];
    size_t length;
    epochstore_handle run, checkpoint, writer;
    epochstore_variable large = {.name = "large", .data_type = EPOCHSTORE_INT64, .dimension_count = 1, .shape = (uint64_t[]){4 << 20}};
    epochstore_variable small = {.name = "small", .data_type = EPOCHSTORE_INT64};
    CHECK(epochstore_open_run(NULL, "native", EPOCHSTORE_CREATE, &run));
    CHECK(epochstore_begin_checkpoint(run, 1, NULL, &checkpoint) || epochstore_set_writer_count(checkpoint, 2));
    CHECK(epochstore_define(checkpoint, &large) || epochstore_define(checkpoint, &small));
    CHECK(epochstore_put(checkpoint, "large", NULL, EPOCHSTORE_INT64, values, sizeof values, EPOCHSTORE_ZERO_COPY));
    CHECK(epochstore_start_shared_commit(checkpoint, EPOCHSTORE_OK));
    CHECK(epochstore_export_checkpoint(checkpoint, exported, sizeof exported, &length));
    CHECK(epochstore_attach_checkpoint(run, exported, length, &writer));
    int status = epochstore_put(writer, "small", NULL, EPOCHSTORE_INT64, &(long){7}, sizeof(long), 0);
    CHECK(epochstore_start_shared_commit(writer, status));
    CHECK(epochstore_wait_for_commit(checkpoint, 60));
}
"""


def overwrite_element(checkpoint):
    with checkpoint:
        checkpoint["field"][0] = 7
        checkpoint.start_shared_commit()


def check_behaviour(pool):
    run, values = pool.open_run(), make_values(1, 64)
    for step, start_method in enumerate(["spawn", "fork"]):
        checkpoint = run.begin_checkpoint(step, writer_count=2)
        checkpoint.define("field", values.shape, "u8")[:] = values
        commit = checkpoint.start_shared_commit()
        multiprocessing.get_context(start_method).Process(target=overwrite_element, args=[checkpoint]).start()
        commit.wait(60)
        assert_equal(run.open_checkpoint(step)["field"][:2].tolist(), [7, values[1]], f"the values with {start_method}")

    run_process(compile_c_program(SOURCE), check=True)
    assert_equal(int(pool.open_run("native").open_checkpoint()["small"][()]), 7, "the put of the attached handle")
    return "the copies' puts are in the checkpoints"


if __name__ == "__main__":
    run_case(check_behaviour)
