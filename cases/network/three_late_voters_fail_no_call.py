"""Checkpoints must succeed while three voters of the pool service, with its leader, are seconds late.

Their queue fills gradually to CASE_DELAY seconds, and drops nothing. All three must be replaced as voters.
Promises: FM1, FM3. Kind: late servers fail a job.
"""

import itertools
import os
import time

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from rack_support import GroupedRackPool, wait_for_status
from support import assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

SERVER_COUNT = 24
DELAY_SECONDS = float(os.environ.get("CASE_DELAY", 2))
REPLACEMENT_SECONDS_MAX = 90


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", 24)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    status, run = wait_for_status(pool, lambda status: len(status["service_voters"]) == 5), pool.open_run()
    late_voters = sorted(status["service_voters"], key=lambda index: index != status["service_leader"])[:3]
    run.set_retention(1)
    start_time, durations = time.monotonic(), []
    with delay_servers(servers, late_voters, DELAY_SECONDS, is_lossless=True):
        for step in itertools.count():
            step_time = time.monotonic()
            with assert_success(f"step {step}"):
                write_checkpoint(run, step)
                verify_checkpoint(run, step)
            durations.append(time.monotonic() - step_time)
            if all("discarding the state of a replaced voter" in servers.read_log(index) for index in late_voters):
                break
            assert_true(time.monotonic() < start_time + REPLACEMENT_SECONDS_MAX, "a late server is still a voter")
    return f"the voters were replaced after {time.monotonic() - start_time:.0f} s; the slowest step took {max(durations):.1f} s"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
