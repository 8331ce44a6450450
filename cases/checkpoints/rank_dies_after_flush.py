"""A commit must fail if a C rank has died between a flush and its remaining puts, although the writer count is set.

The rank puts and flushes the first half of a variable that has a fill value, and is killed before the second half. With
keep_count=1, the incomplete checkpoint must not replace the complete one. Before that, a rank flushes all its puts and
closes its handle only after the commit, which must fail too.
Promises: CK1, CK9, CK18. Kind: one killed client. The control lets the rank finish and close its handle.
"""

import os
import signal

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_equal, assert_true, list_complete_steps, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(call) do { if (call) { fprintf(stderr, "%s\n", epochstore_get_error_message()); exit(3); } } while (0)

static const int64_t shape[] = {8};
static const double fill_value = -999;
static const epochstore_variable field = {"field", EPOCHSTORE_FLOAT64, 1, shape, NULL, &fill_value, 0, NULL};

static void put_half(epochstore_handle checkpoint, int64_t start) {
    const double values[] = {1, 2, 3, 4};
    const int64_t count = 4;
    const epochstore_selection selection = {1, &start, &count, NULL, NULL, NULL};
    CHECK(epochstore_put(checkpoint, "field", &selection, EPOCHSTORE_FLOAT64, values, sizeof values, 0));
    CHECK(epochstore_flush(checkpoint));
}

static int run_rank(epochstore_handle run, const char *mode) {
    char exported[EPOCHSTORE_EXPORT_BYTES_MAX];
    FILE *file = fopen("handle", "rb");
    size_t length = fread(exported, 1, sizeof exported, file);
    epochstore_handle checkpoint;
    CHECK(epochstore_attach_checkpoint(run, exported, length, &checkpoint));
    put_half(checkpoint, 0);
    if (strcmp(mode, "die") == 0) raise(SIGKILL);
    put_half(checkpoint, 4);
    if (strcmp(mode, "close_after_commit") == 0) {
        fclose(stdout);
        while (access("committed", F_OK) != 0) usleep(10000);
        epochstore_close(checkpoint);
        return 0;
    }
    CHECK(epochstore_close(checkpoint));
    return 0;
}

static int write_checkpoint(epochstore_handle run, int64_t step, const char *rank_command) {
    char exported[EPOCHSTORE_EXPORT_BYTES_MAX];
    size_t length;
    epochstore_handle checkpoint;
    CHECK(epochstore_begin_checkpoint(run, step, NULL, &checkpoint));
    CHECK(epochstore_set_writer_count(checkpoint, 2));
    CHECK(epochstore_define(checkpoint, &field));
    CHECK(epochstore_export_checkpoint(checkpoint, exported, sizeof exported, &length));
    FILE *file = fopen("handle", "wb");
    fwrite(exported, 1, length, file);
    fclose(file);
    unlink("committed");
    // The rank's output ends when it has exited, or waits for the commit.
    FILE *rank_output = popen(rank_command, "r");
    while (fgetc(rank_output) != EOF) {}
    int code = epochstore_commit(checkpoint);
    if (code) fprintf(stderr, "step %d: %s\n", (int)step, epochstore_get_error_message());
    fclose(fopen("committed", "w"));
    int status = pclose(rank_output);
    printf("%d\n", WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
    epochstore_close(checkpoint);
    return code;
}

int main(int argument_count, char **arguments) {
    epochstore_handle run;
    CHECK(epochstore_open_run(NULL, "run", EPOCHSTORE_CREATE, &run));
    if (strcmp(arguments[1], "rank") == 0) return run_rank(run, arguments[2]);
    CHECK(epochstore_set_retention(run, 1));
    CHECK(write_checkpoint(run, 1, "exec ./main rank finish"));
    CHECK(write_checkpoint(run, 2, "exec ./main rank close_after_commit") != EPOCHSTORE_ERROR_INCOMPLETE);
    CHECK(write_checkpoint(run, 2, "exec ./main rank finish"));
    write_checkpoint(run, 3, strcmp(arguments[2], "die") == 0 ? "exec ./main rank die" : "exec ./main rank finish");
    return 0;
}
"""


def check_behaviour(pool):
    # The commit waits this long for a close.
    os.environ["EPOCHSTORE_TIMEOUT"] = "5"
    result = run_process(compile_c_program(SOURCE), "owner", "finish" if IS_CONTROL else "die", check=True)
    expected_statuses = ["0", "0", "0", "0" if IS_CONTROL else str(signal.SIGKILL.value)]
    assert_equal(result.stdout.split(), expected_statuses, "statuses of the ranks")
    run = pool.open_run()
    steps = list_complete_steps(run)
    with run.open_checkpoint() as latest:
        values = latest["field"][:].tolist()
    assert_true(values == [1, 2, 3, 4] * 2, f"the complete steps are {steps}, and the latest has {values}")
    return f"the complete steps are {steps}"


if __name__ == "__main__":
    run_case(check_behaviour)
