"""A call from a signal handler that has interrupted another call must fail with a message that names the cause.

The interrupted call waits for a pool that does not answer. Promise: CF1. Kind: a reentrant call.
"""

from harness.compilers import compile_program, get_link_flags
from support import LocalPool, assert_equal, assert_true, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static epochstore_handle run;
static volatile sig_atomic_t handler_code = -1;
static const char *volatile handler_message;
static int server_count;
static char **server_ids;

static void signal_servers(int number) {
    for (int index = 0; index < server_count; index++) kill(atoi(server_ids[index]), number);
}

static void handle_alarm(int number) {
    size_t count;
    handler_code = epochstore_list_checkpoints(run, NULL, 0, &count);
    handler_message = epochstore_get_error_message();
    signal_servers(SIGCONT);
}

int main(int argc, char **argv) {
    size_t count;
    server_count = argc - 1, server_ids = argv + 1;
    if (epochstore_open_run(NULL, "run", EPOCHSTORE_CREATE, &run)) return 1;
    signal(SIGALRM, handle_alarm);
    signal_servers(SIGSTOP);
    sleep(1);
    alarm(1);
    int code = epochstore_list_checkpoints(run, NULL, 0, &count);
    printf("%d %d %s", code, handler_code == EPOCHSTORE_ERROR_IO, handler_message);
}
"""


def check_behaviour(pool: LocalPool) -> str:
    program = compile_program("cc", "main.c", SOURCE, *get_link_flags())
    output = run_process(program, *map(pool.get_server_pid, range(pool.server_count)), check=True).stdout
    assert_equal(output.split()[:2], ["0", "1"], "the interrupted call's code, and whether the handler's was refused")
    assert_true("a signal handler" in output, output)
    return output


if __name__ == "__main__":
    run_case(check_behaviour)
