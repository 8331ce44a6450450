"""A shared commit must fail if a restore loses a rank's puts between its last unit and its flush record.

A proxy holds that record until the servers are killed, and later the rank's report of the loss. The control starts the servers
from their current disks.
Promises: CK1, FM11. Kind: an operator's procedure that the manual calls invalid, and that the pool accepts.
"""

import contextlib
import itertools
import multiprocessing
import os
import shutil
import signal

import epochstore
from harness.namespaces import enter_network_namespace
from harness.servers import ServerProcesses
from python_support import start_process
from request_delay_support import RequestDelay, is_commit_request
from support import IS_CONTROL, MIB, assert_true, capture_refusal, make_values, run_case, run_process, wait_until


def run_rank(group_id, connection, has_block):
    os.setgid(group_id)
    attempt = connection.recv()
    with contextlib.suppress(epochstore.Error):
        with attempt if has_block else contextlib.nullcontext():
            soil = attempt["soil"]
            soil[:1] = make_values(1, MIB)[:1]
            connection.send("registered")
            connection.recv()
            soil[:] = make_values(1, MIB)
            connection.send("returned")
            connection.recv()
            commit = attempt.start_shared_commit()
        commit.wait()


def define_soil(attempt):
    return attempt.define("soil", make_values(0, MIB).shape, "u8", incremental=True, compression="none")


def check_commit(pool, has_block):
    servers, indexes, delay = ServerProcesses(pool).adopt_cluster(), range(pool.server_count), RequestDelay(pool)
    run, (connection, rank_connection) = pool.open_run(), multiprocessing.Pipe()
    start_process(run_rank, delay.group_id, rank_connection, has_block, start_method="spawn")
    rank_connection.close()
    with run.begin_checkpoint(0) as attempt:
        define_soil(attempt)[:] = make_values(0, MIB)
    attempt = run.begin_checkpoint(1, writer_count=2)
    define_soil(attempt)
    connection.send(attempt)
    connection.recv()
    with servers.pause_servers(indexes):
        for index in indexes:
            run_process("cp", "-a", servers.list_directories(index)[0], f"copy-{index}", check=True)
    connection.send("put")
    connection.recv()
    if has_block:
        assert_true(wait_until(lambda: pool.get_live_bytes("run") >= 2 * MIB, 60), "the put was not stored")
        # The first commit of the close is the last unit.
        commit_indexes = itertools.count()
        delay.delay_requests(lambda message: is_commit_request(message) and next(commit_indexes) > 0)
        connection.send("close")
        delay.wait_for_request(60)
    servers.stop_servers(signal_number=signal.SIGKILL)
    delay.delay_requests(lambda message: b"lack puts" in message)
    for index in () if IS_CONTROL else indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"copy-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    if not has_block:
        connection.send("close")
    commit = attempt.start_shared_commit()
    assert_true(wait_until(lambda: commit.is_done() or delay.delay_event.is_set(), 120), "the rank has not closed")
    wait_until(commit.is_done, 3)
    delay.release_requests()
    if error := capture_refusal(commit.wait, epochstore.ConditionFailedError):
        assert_true(not IS_CONTROL and "lack puts" in str(error), f"the commit failed with {error}")
        return "the commit fails with the rank's report"
    with run.open_checkpoint(step=1) as checkpoint:
        assert_true((checkpoint["soil"][:] == make_values(1, MIB)).all(), "step 1 has committed without the put")
    return "step 1 has the put"


def check_behaviour(pool):
    return check_commit(pool, has_block=True)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5)
