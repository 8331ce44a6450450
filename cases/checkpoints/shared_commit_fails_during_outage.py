"""All writers must learn the result of a shared commit that has failed during an outage.

Fault: all servers are paused for longer than the timeout of the process that began the attempt. Promises: CK1, CK9.
"""

import signal

import epochstore
from checkpoints_support import attach_copy
from support import assert_equal, assert_true, list_complete_steps, run_case

SERVER_COUNT = 6
WAIT_SECONDS = 60


def describe_failure(commit):
    try:
        commit.wait(WAIT_SECONDS)
    except epochstore.Error as error:
        return f"{type(error).__name__}: {error}"
    return "success"


def signal_servers(pool, signal_number):
    for index in range(SERVER_COUNT):
        pool.signal_server(index, signal_number)


def check_behaviour(pool):
    checkpoint = pool.open_run(timeout=5).begin_checkpoint(1, writer_count=3, all_ranks_define=True)
    rank_commit = attach_copy(checkpoint).start_shared_commit()
    signal_servers(pool, signal.SIGSTOP)
    checkpoint.define("field", 1, "i4")[0] = 1
    expected = describe_failure(checkpoint.start_shared_commit())
    signal_servers(pool, signal.SIGCONT)
    assert_true(expected.startswith(("UnavailableError", "OutcomeUnknownError")), f"the owner's result is {expected}")
    assert_equal(describe_failure(rank_commit), expected, "the result of a rank after the outage")
    assert_equal(list_complete_steps(pool.open_run()), [], "the complete steps")
    return "the rank got the owner's result"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT)
