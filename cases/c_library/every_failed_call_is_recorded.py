"""A failure of any C call that adds to an attempt, or starts a get, must fail the later calls and the commit or the wait.

Each such function fails in turn, for lack of memory and as a call from a signal handler. The failed writer is the owner, or
an attached handle that the writer count omits and that has no other put. Every function of the header that takes a checkpoint
must be classified here. Promises: CK8, CK1, CF10. Kind: a resource limit, or a signal. The control injects no failure.
"""

import re
from pathlib import Path

from checkpoints_support import compile_c_program
from failed_call_support import C_PRELUDE
from support import IS_CONTROL, assert_equal, query_pkg_config, run_case, run_process

BUFFER = "EPOCHSTORE_INT32, &value, sizeof value"
WRITES = {
    "define": "&other",
    "define_variables": "&other, 1",
    "define_with_compression": '&other, 1, "none"',
    "set_attributes": "&attribute, 1",
    "put": f'"field", NULL, {BUFFER}, 0',
    "put_extents": f'"field", &extents, {BUFFER}, EPOCHSTORE_ZERO_COPY',
    "put_decomposed": f'"field", boxes, {BUFFER}, 0',
    "put_strings": '"text", NULL, &text, 1',
}
STARTS = {"start_get": f'"field", NULL, {BUFFER}', "start_get_decomposed": f'"field", boxes, {BUFFER}'}
# These leave no work for a later commit or wait, or belong to that commit or wait.
OTHER_FUNCTIONS = """
    abort advance_exchange begin_exchange check_coverage check_failure commit defer_gets export_checkpoint find_attribute
    find_variable flush get get_attempt_id get_decomposed get_extents get_step get_strings list_attributes list_variables
    receive_message
    record_failure select_attributes set_writer_count start_commit start_shared_commit take_message test_commit
    wait_for_commit wait_for_gets
"""
SOURCE = r"""
#include <signal.h>
#include <sys/time.h>

#define REQUIRE(call) if (call) fprintf(stderr, "%s: %s\n", #call, epochstore_get_error_message()), exit(2)

static int32_t value = 7;
static const char *text = "text";
static int64_t zero = 0, one = 1;
static epochstore_variable variables[] = {
    {.name = "field", .data_type = EPOCHSTORE_INT32, .dimension_count = 1, .shape = &one},
    {.name = "text", .data_type = EPOCHSTORE_STRING, .dimension_count = 1, .shape = &one}};
static epochstore_variable other = {.name = "other", .data_type = EPOCHSTORE_INT32};
static epochstore_attribute attribute = {.name = "units", .data_type = EPOCHSTORE_INT32, .values = &value};
static epochstore_extents extents = {1, 1, &zero, &one};
static epochstore_handle run, pending, boxes, handle;
static volatile sig_atomic_t function_index, handler_status;

static int call_function(void) {
    switch (function_index) { CASES }
    exit(2);
}

// Repeats until the signal has interrupted a call, in which even the close of 0 fails.
static void handle_signal(int number) {
    if (handler_status < 0 && (IS_CONTROL || epochstore_close(0))) handler_status = call_function();
}

static int call_with_failure(int is_in_handler) {
    if (is_in_handler && !IS_CONTROL) {
        handler_status = -1;
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL);
        while (handler_status < 0) epochstore_wait_for_commit(pending, 0.02);
        setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
        return handler_status;
    }
    allocate_work_array();
    int status = call_function();
    free_work_array();
    return status;
}

static void check_write(int is_in_handler, int is_attached) {
    epochstore_handle owner;
    char bytes[EPOCHSTORE_EXPORT_BYTES_MAX];
    size_t length;
    REQUIRE(epochstore_begin_checkpoint(run, 1, NULL, &owner) || epochstore_set_writer_count(owner, 1));
    REQUIRE(epochstore_define_variables(owner, variables, 2));
    REQUIRE(epochstore_put(owner, "field", NULL, EPOCHSTORE_INT32, &value, sizeof value, 0));
    REQUIRE(epochstore_put_strings(owner, "text", NULL, &text, 1));
    REQUIRE(epochstore_export_checkpoint(owner, bytes, sizeof bytes, &length));
    handle = owner;
    if (is_attached) REQUIRE(epochstore_attach_checkpoint(run, bytes, length, &handle));
    printf("%d", !!call_with_failure(is_in_handler));
    printf("%d", !!epochstore_put(handle, "field", NULL, EPOCHSTORE_INT32, &value, sizeof value, 0));
    printf("%d", !!(is_attached ? epochstore_close(handle) : epochstore_flush(handle)));
    printf("%d\n", !!epochstore_commit(owner));
    epochstore_close(owner);
}

static void check_start(int is_in_handler) {
    int32_t second_value;
    REQUIRE(epochstore_open_checkpoint(run, NULL, &handle));
    printf("%d", !!call_with_failure(is_in_handler));
    printf("%d", !!epochstore_start_get(handle, "field", NULL, EPOCHSTORE_INT32, &second_value, sizeof second_value));
    printf("%d", !!epochstore_wait_for_gets(handle));
    printf("%d\n", !!epochstore_close(handle));
}

int main(int argc, char **argv) {
    epochstore_handle pending_run;
    limit_address_space();
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART}, NULL);
    REQUIRE(epochstore_open_run(NULL, "run", 0, &run) || epochstore_create_decomposition(run, &one, &extents, &boxes));
    REQUIRE(epochstore_open_run(NULL, "pending", EPOCHSTORE_CREATE, &pending_run));
    REQUIRE(epochstore_begin_checkpoint(pending_run, 1, NULL, &pending) || epochstore_set_writer_count(pending, 2));
    REQUIRE(epochstore_start_shared_commit(pending, EPOCHSTORE_OK));
    for (function_index = 0; function_index < FUNCTION_COUNT; function_index++) {
        for (int is_in_handler = 0; is_in_handler < 2; is_in_handler++) {
            for (int is_attached = 0; is_attached < 2; is_attached++) {
                function_index < WRITE_COUNT ? check_write(is_in_handler, is_attached) : check_start(is_in_handler);
            }
        }
    }
    return epochstore_abort(pending);
}
"""


def check_behaviour(pool):
    calls = WRITES | STARTS
    header = (Path(query_pkg_config("--variable=includedir")) / "epochstore.h").read_text()
    names = re.findall(r"^int epochstore_(\w+)\(\s*epochstore_handle checkpoint", header, re.MULTILINE)
    assert_equal(set(names) - set(calls) - set(OTHER_FUNCTIONS.split()), set(), "the unclassified functions")
    with pool.open_run().begin_checkpoint(0) as checkpoint:
        checkpoint.define("field", 1, "i4")[:] = 7
    cases = [f"case {index}: return epochstore_{name}(handle, {calls[name]});" for index, name in enumerate(calls)]
    macros = {
        "CASES": " ".join(cases),
        "FUNCTION_COUNT": len(calls),
        "WRITE_COUNT": len(WRITES),
        "IS_CONTROL": +IS_CONTROL,
    }
    definitions = "".join(f"#define {name} {value}\n" for name, value in macros.items())
    lines = run_process(compile_c_program(C_PRELUDE + definitions + SOURCE), check=True).stdout.split()
    labels = [
        f"{name}, {cause}, {role}" for name in calls for cause in ("memory", "signal") for role in ("owner", "attached")
    ]
    expected = "0000" if IS_CONTROL else "1111"
    unexpected = {label: line for label, line in zip(labels, lines, strict=True) if line != expected}
    assert_equal(unexpected, {}, f"the failures of the call and the three later ones that are not {expected}")
    return f"{len(lines)} calls had the expected results"


if __name__ == "__main__":
    run_case(check_behaviour)
