"""A rank must be able to put a variable that another rank has defined and flushed, while the owner is paused.

The process that began the attempt is stopped by SIGSTOP right after a define of an unrelated variable has returned. A
second rank defines and flushes `ice`. Further ranks then put `ice`, get its fill value, open the owner's variable, and
open an undefined name. None may wait for the owner. The stop must come within milliseconds, so there are three trials.
Promises: CK4, CK6, FM5, B6. Kind: one paused client. The control stops the owner one second later.
"""

import multiprocessing
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import epochstore
from checkpoints_support import attach_copy
from support import IS_CONTROL, CaseFailure, assert_equal, assert_success, assert_true, run_case

LOOKUP_SECONDS_MAX = 4
TRIAL_COUNT = 3


def run_owner(pool, step, connection):
    checkpoint = pool.open_run().begin_checkpoint(step)
    connection.send(checkpoint)
    variable = checkpoint.define("time", (), "f8")
    if IS_CONTROL:
        time.sleep(1)
    os.kill(os.getpid(), signal.SIGSTOP)
    variable[...] = 1.0
    checkpoint.commit()


def put_flushed_variable(rank):
    rank["ice"][1] = 2


def get_fill_value(rank):
    assert_equal(rank["ice"].fill_value, None, "the fill value")


def open_variable_of_owner(rank):
    assert_equal(rank["time"].shape, (), "the shape of the owner's variable")


def open_undefined_name(rank):
    try:
        rank["undefined"]
    except (epochstore.NotFoundError, epochstore.InvalidArgumentError):
        return
    raise CaseFailure("unexpected success of opening an undefined name")


def run_rank(function, checkpoint):
    with assert_success(function.__name__), attach_copy(checkpoint) as rank:
        function(rank)


def run_trial(pool, step):
    connection, child_connection = multiprocessing.Pipe()
    owner = multiprocessing.get_context("spawn").Process(target=run_owner, args=(pool, step, child_connection))
    owner.start()
    checkpoint = connection.recv()
    os.waitid(os.P_PID, owner.pid, os.WSTOPPED)

    with attach_copy(checkpoint) as second_rank:
        second_rank.define("ice", 2, "i8")[0] = 1
    functions = (put_flushed_variable, get_fill_value, open_variable_of_owner, open_undefined_name)
    executor = ThreadPoolExecutor(len(functions))
    futures = {function.__name__: executor.submit(run_rank, function, checkpoint) for function in functions}
    pending_futures = wait(futures.values(), timeout=LOOKUP_SECONDS_MAX).not_done
    blocked_names = [name for name, future in futures.items() if future in pending_futures]
    assert_true(
        not blocked_names, f"step {step}: {blocked_names} waited over {LOOKUP_SECONDS_MAX} s for the paused owner"
    )
    for future in futures.values():
        future.result()

    os.kill(owner.pid, signal.SIGCONT)
    owner.join()
    assert_equal(owner.exitcode, 0, "exit code of the owner")
    assert_equal(pool.open_run().open_checkpoint(step)["ice"][:].tolist(), [1, 2], "the variable")


def check_behaviour(pool):
    for step in range(TRIAL_COUNT):
        run_trial(pool, step)
    return f"no lookup waited for the owner in {TRIAL_COUNT} trials"


if __name__ == "__main__":
    run_case(check_behaviour)
