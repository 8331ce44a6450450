"""A quota that `set_quota` has acknowledged must stay until the next `set_quota`.

Each of 48 connections raises the quota of its own container repeatedly, one call at a time. The pool service's leader
is paused. The calls in flight succeed through other servers, and each connection then sets a final quota. The server
continues.
Expected: every container still has its final quota.
Promises: FM6 (delayed and duplicated messages do not affect order), FM1, LI7.
Fault: SIGSTOP and SIGCONT of one server. The control pauses it only after the final quotas are set.
"""

import signal
import subprocess
import time

from access_support import link_rust_program
from support import IS_CONTROL, assert_equal, assert_true, run_case

TIMEOUT_SECONDS = 900
ROUND_COUNT = 6


def run_round(pool, program):
    """Return the list of the quotas that differ from the final one, as text."""
    process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    leader = pool.get_status()["service_leader"]

    def read_quotas():
        print(file=process.stdin)
        return process.stdout.readline().strip()

    process.stdout.readline()
    time.sleep(1)
    if not IS_CONTROL:
        pool.signal_server(leader, signal.SIGSTOP)
    assert_equal(read_quotas(), "[]", "unexpected quotas before the server continues")
    if IS_CONTROL:
        pool.signal_server(leader, signal.SIGSTOP)
        time.sleep(5)
    pool.signal_server(leader, signal.SIGCONT)
    time.sleep(8)
    return read_quotas()


def check_behaviour(pool):
    program = link_rust_program("repeated_quota")
    for round_index in range(ROUND_COUNT):
        quotas = run_round(pool, program)
        assert_true(quotas == "[]", f"in round {round_index}, quotas of 1 TiB reverted to {quotas} bytes")
    return f"all quotas stayed in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    run_case(check_behaviour)
