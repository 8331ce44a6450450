"""Checkpoints must succeed while the packets of one rack of nine are 4 s late, and some are lost.

The queue of the rack's uplink fills over 20 s, so that the detector's timeouts grow with it. It is first the rack of the pool
service's leader, and then another. No checkpoint may fail or take over 15 s. The rack must be marked slow or down, and no other server.
Promises: FM1, FM3, FM13. Kind: one ordinary fault stalls or fails a job.
"""

import itertools
import time

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from rack_support import GroupedRackPool, list_avoided_servers, list_excluded_servers
from support import MIB, assert_equal, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

RACK_COUNT = 9
RACK_SIZE = 2
DELAY_SECONDS = 4
CHECKPOINT_SECONDS_MAX = 15
EXCLUSION_SECONDS_MAX = 50


def time_checkpoint(run, step):
    start_time = time.monotonic()
    with assert_success(f"step {step}"):
        write_checkpoint(run, step, 4 * MIB)
        verify_checkpoint(run, step)
    seconds = time.monotonic() - start_time
    assert_true(seconds <= CHECKPOINT_SECONDS_MAX, f"step {step} took {seconds:.0f} s")
    return seconds


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool([index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    run, steps, results = pool.open_run(), itertools.count(), []
    run.set_retention(1)
    time_checkpoint(run, next(steps))
    faulty_servers = list_excluded_servers(servers)
    for rack_offset in (0, 1):
        rack = (pool.get_status()["service_leader"] // RACK_SIZE + rack_offset) % RACK_COUNT
        indexes = range(rack * RACK_SIZE, (rack + 1) * RACK_SIZE)
        faulty_servers.update(indexes)
        with delay_servers(servers, indexes, DELAY_SECONDS):
            start_time, durations = time.monotonic(), []
            while not set(indexes) <= list_avoided_servers(servers.get_status()):
                durations.append(time_checkpoint(run, next(steps)))
                seconds = time.monotonic() - start_time
                assert_true(seconds < EXCLUSION_SECONDS_MAX, f"rack {rack} has delayed checkpoints for {seconds:.0f} s")
            later_seconds = min(time_checkpoint(run, next(steps)) for _ in range(3))
            assert_true(later_seconds < DELAY_SECONDS, f"later checkpoints take at least {later_seconds:.1f} s")
        pool.run_command("wait", "--all-up", "--timeout", 90)
        assert_equal(list_excluded_servers(servers) - faulty_servers, set(), "healthy servers that were marked down")
        results.append(f"{max(durations):.1f} s and then {later_seconds:.1f} s")
    return f"checkpoints took {results[0]}; with the leader's rack {results[1]}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
