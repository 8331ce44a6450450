"""While a rack in maintenance still runs, `status` must show the tolerances that remain once it has stopped.

Operators stop further servers on these figures, and the rack may stop at any moment. The control has no window.
Promises: OP18, OP28.
"""

import signal

from rack_support import wait_for_status
from support import IS_CONTROL, assert_equal, run_case
from window_support import WindowPool

NAMES = ("tolerated_failure_count", "tolerated_domain_failure_count")


def list_tolerances(status):
    return [[item[name] for name in NAMES] for item in (status, *status["containers"])]


def check_behaviour(pool):
    servers = WindowPool(pool).create_racks(rack_count=18, rack_size=1)
    healthy = wait_for_status(pool, lambda status: [status[name] for name in NAMES] == [2, 2])
    if not IS_CONTROL:
        servers.begin_maintenance(0)
        running = wait_for_status(pool, lambda status: status["tolerated_failure_count"] > 0)
        servers.stop_servers([0], signal.SIGKILL)
        servers.wait_until_stopped(0)
        stopped = wait_for_status(pool, lambda status: status["tolerated_failure_count"] > 0)
        assert_equal(list_tolerances(running), list_tolerances(stopped), "the tolerances before the stop")
        servers.start_servers([0])
        pool.run_command("wait", "--all-up", "--timeout", 60)
        pool.run_command("pool", "maintain", "rack0", "--end")
    wait_for_status(pool, lambda status: list_tolerances(status) == list_tolerances(healthy))
    return "the stop changes no tolerance"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
