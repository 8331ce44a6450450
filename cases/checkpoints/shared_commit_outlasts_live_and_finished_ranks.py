"""A shared commit must wait for a suspended rank and beside a process that has closed and exited, and fail after a kill.

The killed rank has an unflushed put, and its parent has not collected its status.
Promises: CK27, CK28. Kind: a suspended client, and a killed one.
"""

import os
import signal

import epochstore
from python_support import start_process
from support import assert_equal, assert_true, capture_refusal, run_case

# Above the interval at which a commit checks its writers' processes.
PENDING_SECONDS = 6


def put_and_exit(attempt):
    for index in (1, 2):
        with attempt:
            attempt["field"][index] = index
            attempt.flush()


def put_and_stop(attempt):
    with attempt:
        attempt["field"][3] = 3
        os.kill(os.getpid(), signal.SIGSTOP)
    attempt.start_shared_commit().wait()


def start_commit(run, step):
    attempt = run.begin_checkpoint(step, writer_count=2)
    attempt.define("field", 4, "i4")[0] = 0
    start_process(put_and_exit, attempt, start_method="spawn").join()
    rank = start_process(put_and_stop, attempt, start_method="spawn")
    os.waitid(os.P_PID, rank.pid, os.WSTOPPED)
    return attempt.start_shared_commit(), rank


def check_behaviour(pool):
    run = pool.open_run()
    commit, rank = start_commit(run, 1)
    assert_true(not commit.is_done(PENDING_SECONDS), "the commit has ended while its rank was suspended")
    os.kill(rank.pid, signal.SIGCONT)
    commit.wait(60)
    rank.join()
    assert_equal(run.open_checkpoint()["field"][:].tolist(), [0, 1, 2, 3], "the values of step 1")

    commit, rank = start_commit(run, 2)
    rank.kill()
    error = capture_refusal(lambda: commit.wait(30), epochstore.Error)
    assert_true(f"process {rank.pid} has ended" in str(error), f"the wait after the kill gave {error!r}")
    return "only the kill fails the commit"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
