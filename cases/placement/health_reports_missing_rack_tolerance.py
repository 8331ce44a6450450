"""The health must not be `healthy` while stripes have yet to return to a rack.

Nine racks have had a maintenance window. Rack 1 fails, is rebuilt, and returns.
Promises: OP2, OP12, OP16.
"""

import signal
import time

from rack_support import RackPool, wait_for_status
from support import assert_true, run_case

RACK_COUNT, RACK_SIZE, GROUP_COUNT = 9, 3, 27
FAILED_SERVERS = list(range(RACK_SIZE, 2 * RACK_SIZE))


def fail_and_restart_rack(servers):
    servers.stop_servers(FAILED_SERVERS, signal.SIGKILL)
    wait_for_status(servers.pool, lambda status: status["down_servers"] == FAILED_SERVERS)
    servers.pool.run_command("wait", "--timeout", 120)
    servers.start_servers(FAILED_SERVERS)


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)]
    servers = RackPool(pool).create_pool(racks, "--groups", GROUP_COUNT)
    servers.write_chunks(GROUP_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.run_command("pool", "maintain", "rack0", "--for", "1h")
    pool.run_command("pool", "maintain", "rack0", "--end")
    fail_and_restart_rack(servers)
    deadline, report_count = time.monotonic() + 120, 0
    while (status := pool.get_status())["tolerated_domain_failure_count"] == 0:
        assert_true(time.monotonic() < deadline, f"the tolerance has not returned: {status['problems']}")
        # Every stripe needs rack 1. An unverified server lowers the tolerance too, and does not impair the health.
        if status["misplaced_stripe_count"] > 0 and not status["slow_servers"] and not status["down_servers"]:
            assert_true(status["health"] != "healthy", f"{status['misplaced_stripe_count']} stripes are misplaced")
        report_count += any("too many fragments in one fault domain" in problem for problem in status["problems"])
    assert_true(report_count > 0, "`status` has never reported the missing tolerance")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    wait_for_status(pool, lambda status: not any("in one fault domain" in problem for problem in status["problems"]))
    return f"{report_count} reports; {pool.get_status()['rebuilt_stripe_count']} moves of {GROUP_COUNT} stripes"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
