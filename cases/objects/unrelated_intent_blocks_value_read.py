"""While some groups are unavailable, values that no pending write touches must stay readable in the other groups.

Writers update the akey `busy` of many dkeys while four of twelve servers are killed. If the akey `idle` of two dkeys
can be read separately, one `get_many` of both must succeed too.
Promise: FM4 (other data stays readable).
Fault: more than two failures. With CASE_CONTROL=1 the writers update another object.
"""

import signal
import subprocess

from access_support import link_rust_program
from support import IS_CONTROL, assert_true, run_case

TIMEOUT_SECONDS = 600


def check_behaviour(pool):
    program, voters = link_rust_program("value_pairs"), pool.get_status()["service_voters"]
    process = subprocess.Popen([program, str(IS_CONTROL)], stdout=subprocess.PIPE, text=True)
    process.stdout.readline()
    for index in [index for index in range(pool.server_count) if index not in voters][:4]:
        pool.signal_server(index, signal.SIGKILL)
    output = process.stdout.read()
    pair_count, failure_count = output.count("[true, true,"), output.count("[true, true, false]")
    assert_true(pair_count, "unexpected: no pair has two readable values")
    summary = f"{failure_count} of {pair_count} pairs of readable values could not be read together"
    assert_true(failure_count == 0, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
