"""Checkpoints must succeed while nothing reads the servers' standard error, as under one suspended launcher.

Each deletion by retention makes the voters log an audit record on their control threads, which then block.
Promises: FM8. Kind: synchronous logging on threads that serve requests and probes.
CASE_CONTROL=1 leaves room in the pipe.
"""

import contextlib
import os

from support import IS_CONTROL, MIB, assert_success, run_case, write_checkpoint


def fill_pipe(descriptor):
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")
    os.set_blocking(descriptor, True)


def check_behaviour(pool):
    pool.stop_servers()
    _, descriptor = os.pipe()
    for index in range(pool.server_count):
        pool.spawn_server(f"server-{index}/server.toml", stderr=descriptor)
    pool.run_command("wait", "--all-up")
    run = pool.open_run(timeout=15)
    run.set_retention(1)
    if not IS_CONTROL:
        fill_pipe(descriptor)
    for step in range(1, 6):
        with assert_success(f"step {step}"):
            write_checkpoint(run, step, MIB)
    return "5 checkpoints are committed"


if __name__ == "__main__":
    run_case(check_behaviour)
