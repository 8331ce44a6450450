"""A job that is suspended for longer than the timeout must continue, also if a rank was opening a variable.

The owner is stopped right after a define, and a rank half a second into its lookup of a variable that another rank has
flushed. The owner is resumed after 33 s, and the rank 2 s later. So the rank has waited for less than one second of its
own run time.
Promises: CK15, CK4. Kind: one suspended job. The control stops the rank before its lookup.
"""

import multiprocessing
import os
import signal
import time

import epochstore
from checkpoints_support import attach_copy
from support import IS_CONTROL, assert_equal, describe_error, run_case

SUSPENSION_SECONDS = 33
PROCESSES = multiprocessing.get_context("spawn")


def run_owner(pool, connection):
    checkpoint = pool.open_run().begin_checkpoint(1)
    connection.send(checkpoint)
    connection.recv()
    variable = checkpoint.define("time", (), "f8")
    os.kill(os.getpid(), signal.SIGSTOP)
    variable[...] = 1.0
    connection.recv()
    checkpoint.commit()


def run_rank(checkpoint, connection):
    connection.send("ready")
    connection.recv()
    try:
        checkpoint["ice"][1] = 2
        connection.send("success")
    except epochstore.Error as error:
        connection.send(describe_error(error))


def start_process(function, argument):
    connection, child_connection = multiprocessing.Pipe()
    process = PROCESSES.Process(target=function, args=(argument, child_connection))
    process.start()
    child_connection.close()
    return process, connection


def check_behaviour(pool):
    owner, owner_connection = start_process(run_owner, pool)
    checkpoint = owner_connection.recv()
    with attach_copy(checkpoint) as other_rank:
        other_rank.define("ice", 2, "i8")[0] = 1
    rank, rank_connection = start_process(run_rank, checkpoint)
    rank_connection.recv()

    owner_connection.send("define")
    os.waitid(os.P_PID, owner.pid, os.WSTOPPED)
    if IS_CONTROL:
        os.kill(rank.pid, signal.SIGSTOP)
    rank_connection.send("put")
    time.sleep(0.5)
    os.kill(rank.pid, signal.SIGSTOP)
    time.sleep(SUSPENSION_SECONDS)
    os.kill(owner.pid, signal.SIGCONT)
    time.sleep(2)
    os.kill(rank.pid, signal.SIGCONT)
    assert_equal(rank_connection.recv(), "success", "result of the rank's put")

    owner_connection.send("commit")
    owner.join()
    assert_equal(owner.exitcode, 0, "exit code of the owner")
    assert_equal(pool.open_run().open_checkpoint()["ice"][:].tolist(), [1, 2], "the variable")
    return "the resumed job committed"


if __name__ == "__main__":
    run_case(check_behaviour)
