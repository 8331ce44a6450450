"""A shared commit completes without a further call, stays pending without a writer, and gives all writers one result.

Faults: a server dies while the data drains; a rank is paused, killed or fails; the owner is killed and a new job takes
the run over; a writer exceeds the writer count. Promises: CK1, CK9, CK12, CK14, CK15.
"""

import multiprocessing
import os
import signal

import numpy

import epochstore
from support import assert_equal, assert_true, capture_refusal, list_complete_steps, run_case, wait_until

ROW_LENGTH = 1 << 20
WAIT_SECONDS = 60


def make_row(step, index):
    return numpy.random.default_rng([step, index]).integers(0, 1 << 32, ROW_LENGTH, dtype="u4")


def put_row(checkpoint, index):
    checkpoint.define("field", (3, ROW_LENGTH), "u4", fill_value=0)[index] = make_row(checkpoint.step, index)


def describe_result(commit):
    try:
        return commit.wait(WAIT_SECONDS)
    except epochstore.Error as error:
        return f"{type(error).__name__}: {error}"


def run_rank(checkpoint, index, mode, connection):
    with checkpoint:
        put_row(checkpoint, index)
        if mode == "stop":
            os.kill(os.getpid(), signal.SIGSTOP)
        if mode == "fail":
            checkpoint._get_native().native.record_interruption()
        commit = checkpoint.start_shared_commit()
    connection.send("started")
    if mode != "exit":
        connection.recv()
        connection.send(describe_result(commit))


class Rank:
    def __init__(self, checkpoint, index, mode="wait"):
        self.connection, connection = multiprocessing.Pipe()
        context = multiprocessing.get_context("spawn")
        self.process = context.Process(target=run_rank, args=(checkpoint, index, mode, connection), daemon=True)
        self.process.start()
        connection.close()
        if mode == "stop":
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)
        else:
            self.connection.recv()

    def get_result(self):
        self.connection.send("wait")
        result = self.connection.recv()
        self.process.join()
        assert_equal(self.process.exitcode, 0, "the exit code of a rank that has received the result")
        return result


def start_owner(run, step, writer_count=3):
    checkpoint = run.begin_checkpoint(step, writer_count=writer_count, all_ranks_define=True)
    put_row(checkpoint, 0)
    return checkpoint, checkpoint.start_shared_commit()


def verify_rows(pool, step):
    with pool.open_run().open_checkpoint(step) as checkpoint:
        for index in range(3):
            assert_true((checkpoint["field"][index] == make_row(step, index)).all(), f"row {index} of step {step}")


def assert_pending(commit):
    assert_true(capture_refusal(lambda: commit.wait(1), epochstore.CommitPendingError), "the commit is not pending")


def check_completion_without_calls(pool, run):
    checkpoint, commit = start_owner(run, 1)
    rank = Rank(checkpoint, 1)
    pool.kill_server(1)
    Rank(checkpoint, 2, "exit")
    assert_true(wait_until(lambda: list_complete_steps(pool.open_run()) == [1], WAIT_SECONDS), "no checkpoint")
    verify_rows(pool, 1)
    expected = commit.wait()
    assert_equal(rank.get_result(), expected, "the result of a rank")


def check_paused_rank(pool, run):
    checkpoint, commit = start_owner(run, 2)
    first_rank, paused_rank = Rank(checkpoint, 1), Rank(checkpoint, 2, "stop")
    assert_pending(commit)
    os.kill(paused_rank.process.pid, signal.SIGCONT)
    # The beginning waits for the pending commit.
    run.begin_checkpoint(3).abort()
    paused_rank.connection.recv()
    assert_equal([first_rank.get_result(), paused_rank.get_result()], [commit.wait()] * 2, "the results of the ranks")
    verify_rows(pool, 2)


def check_failure(commit, ranks, *expected_texts):
    expected = describe_result(commit)
    assert_true(any(text in str(expected) for text in expected_texts), f"expected {expected_texts}, got {expected}")
    assert_equal([rank.get_result() for rank in ranks], [expected] * len(ranks), "the results of the ranks")


def check_failed_ranks(pool, run):
    checkpoint, commit = start_owner(run, 4)
    first_rank, paused_rank = Rank(checkpoint, 1), Rank(checkpoint, 2, "stop")
    assert_pending(commit)
    checkpoint.abort()
    check_failure(commit, [first_rank], "was aborted")
    paused_rank.process.kill()

    # The owner's periodic check of its host's processes (CK28) can precede the abort.
    checkpoint, commit = start_owner(run, 4)
    first_rank, killed_rank = Rank(checkpoint, 1), Rank(checkpoint, 2, "stop")
    killed_rank.process.kill()
    death_text = f"process {killed_rank.process.pid} has ended without closing"
    error = capture_refusal(lambda: commit.wait(1), epochstore.Error)
    is_pending = isinstance(error, epochstore.CommitPendingError)
    assert_true(is_pending or death_text in str(error), f"the wait after the rank's death gave {error!r}")
    checkpoint.abort()
    check_failure(commit, [first_rank], "was aborted", death_text)

    checkpoint, commit = start_owner(run, 5)
    check_failure(commit, [Rank(checkpoint, 1), Rank(checkpoint, 2, "fail")], "a rank has failed")

    checkpoint, commit = start_owner(run, 6)
    rank = Rank(checkpoint, 1)
    pool.open_run().begin_checkpoint(7).abort()
    check_failure(commit, [rank], "FencedError")


def run_killed_owner(pool, connection):
    checkpoint, _ = start_owner(pool.open_run(), 8)
    connection.send(checkpoint)
    signal.pause()


def check_killed_owner(pool):
    connection, owner_connection = multiprocessing.Pipe()
    owner = multiprocessing.get_context("spawn").Process(target=run_killed_owner, args=(pool, owner_connection))
    owner.start()
    checkpoint = connection.recv()
    owner.kill()
    put_row(checkpoint, 1)
    commit = checkpoint.start_shared_commit()
    assert_pending(commit)
    pool.open_run().begin_checkpoint(9).abort()
    result = describe_result(commit)
    assert_true("step 8 has no checkpoint" in str(result), f"the result after the takeover is {result}")


def check_surplus_writer(pool):
    checkpoint, commit = start_owner(pool.open_run(), 10, writer_count=2)
    rank = Rank(checkpoint, 1)
    assert_equal(rank.get_result(), commit.wait(), "the result of the counted rank")
    with multiprocessing.get_context("spawn").Pool(1) as workers:
        result = workers.apply(join_late, [checkpoint])
    assert_true(str(result).startswith("FencedError"), f"the result of the surplus writer is {result}")


def join_late(checkpoint):
    return describe_result(checkpoint.start_shared_commit())


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(0) as checkpoint:
        refusal = capture_refusal(checkpoint.start_shared_commit, epochstore.InvalidArgumentError)
        assert_true("writer count" in str(refusal), f"a start without a writer count gave {refusal}")
    run.delete_checkpoint(0)
    check_completion_without_calls(pool, run)
    check_paused_rank(pool, run)
    check_failed_ranks(pool, run)
    check_killed_owner(pool)
    check_surplus_writer(pool)
    assert_equal(list_complete_steps(pool.open_run()), [1, 2, 10], "the complete steps")
    return "all writers got the same results"


if __name__ == "__main__":
    run_case(check_behaviour)
