"""A commit notices servers that die between its two rounds through the groups, although it searches beside the second one.

The pool has nine racks of four. The commit has its candidate, and waits for a rank's close. One rack and one more server then die,
and the rank closes at once. The control stops only the rack, and its commit must succeed.
Promises: P5, I9, CK9. Kind: failures beyond the redundancy.
"""

import pickle
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import epochstore
from rack_support import RackPool
from support import (
    IS_CONTROL,
    MIB,
    assert_equal,
    assert_true,
    capture_refusal,
    list_complete_steps,
    make_values,
    run_case,
    verify_checkpoint,
    wait_until,
)

SERVER_COUNT, RACK_SIZE = 36, 4
STREAM_COUNT = 48
RANK_SOURCE = """
import pickle, sys
with pickle.loads(bytes.fromhex(sys.argv[1])) as attempt:
    attempt.define("flag", 1, "i4")[:] = 1
    attempt.flush()
    print(flush=True)
    sys.stdin.readline()
"""


def has_candidate(pool, run):
    return "candidate" in pool.run_command("snapshot", "list", run.name).stdout


def check_behaviour(pool):
    servers = RackPool(pool).create_pool([index // RACK_SIZE for index in range(SERVER_COUNT)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    run, values = pool.open_run(timeout=15), make_values(1, STREAM_COUNT * 2 * MIB)
    attempt = run.begin_checkpoint(1, writer_count=2)
    field, length = attempt.define("field", values.shape, "u8"), len(values) // STREAM_COUNT
    for start in range(0, len(values), length):
        field[start : start + length] = values[start : start + length]
        attempt.flush()
    command = [sys.executable, "-c", RANK_SOURCE, pickle.dumps(attempt).hex()]
    rank = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    rank.stdout.readline()
    with ThreadPoolExecutor(1) as executor:
        commit = executor.submit(capture_refusal, attempt.commit, epochstore.DataUnreadableError)
        assert_true(wait_until(lambda: has_candidate(pool, run), 10), "the commit has no candidate")
        servers.stop_servers([0, 1, 2, 3] if IS_CONTROL else [0, 1, 2, 3, 18], signal.SIGKILL)
        print(file=rank.stdin, flush=True)
        error = commit.result()
    assert_equal(rank.wait(), 0, "exit status of the rank")
    assert_equal(list_complete_steps(run), [1] if IS_CONTROL else [], "the complete steps")
    if IS_CONTROL:
        verify_checkpoint(run, 1)
    else:
        assert_true(isinstance(error, epochstore.DataUnreadableError), f"the commit's error is {error!r}")
    return f"the commit's error is {error!r}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
