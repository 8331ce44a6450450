"""A child that is forked while its parent has unfinished `start_get` calls must be able to use the library.

About 1 fork in 400 hits the race, so four parents fork for up to 70 s. In the control they wait for their gets first.
Kind: a fork copies a process-wide mutex that a background thread holds.
"""

import multiprocessing
import os
import random
import signal
import time

import numpy

import epochstore
from support import assert_equal, run_case, write_checkpoint

PARENT_COUNT, GET_COUNT, CHILD_TIMEOUT_SECONDS = 4, 1000, 20


def fork_reader(checkpoint, variable):
    if pid := os.fork():
        return pid
    try:
        signal.alarm(CHILD_TIMEOUT_SECONDS)
        variable.start_get(slice(0, 8), numpy.empty(8, "u8"))
        checkpoint.wait_for_gets()
        os._exit(0)
    finally:
        os._exit(1)


def fork_readers(is_control, duration_seconds):
    """Return the exit code of each child."""
    run, deadline = epochstore.connect().container("run"), time.monotonic() + duration_seconds
    pids, exit_codes = set(), []
    while (is_forking := time.monotonic() < deadline and not any(exit_codes)) or pids:
        if is_forking:
            with run.open_checkpoint() as checkpoint:
                variable = checkpoint["field"]
                variable.start_get(..., numpy.empty(variable.shape, "u8"))
                for output in numpy.empty((GET_COUNT, 1), "u8"):
                    variable.start_get(slice(0, 1), output)
                if is_control:
                    checkpoint.wait_for_gets()
                for _ in range(4):
                    time.sleep(random.random() / 1000)
                    pids.add(fork_reader(checkpoint, variable))
        while pids and (result := os.waitpid(-1, os.WNOHANG if is_forking else 0))[0]:
            pids.remove(result[0])
            exit_codes.append(os.waitstatus_to_exitcode(result[1]))
    return exit_codes


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1, 1 << 20)
    with multiprocessing.get_context("spawn").Pool(PARENT_COUNT) as parents:
        for is_control, duration_seconds in ((True, 5), (False, 70)):
            exit_codes = sum(parents.starmap(fork_readers, [(is_control, duration_seconds)] * PARENT_COUNT), [])
            label = f"is_control={is_control}: exit codes other than 0 of {len(exit_codes)} children (-14 is a timeout)"
            assert_equal([code for code in exit_codes if code], [], label)
    return f"all {len(exit_codes)} children finish"


if __name__ == "__main__":
    run_case(check_behaviour)
