"""A server that fails while a rack is stopped for maintenance is rebuilt, so that all data survives one more failure.

The pool has 18 racks, so the stopped rack has at most one fragment of a stripe. Its own fragments must not move.
Promises: OP28, FM1. Kind: failures within the model.
"""

import signal

from rack_support import run_checkpoints, wait_for_status
from support import assert_equal, assert_true, run_case
from window_support import WindowPool

TIMEOUT_SECONDS = 400
RACK, RACK_COUNT = 0, 18


def is_repaired(status):
    return status["tolerated_failure_count"] == 1 and status["degraded_stripe_count"] == status["deferred_stripe_count"]


def check_behaviour(pool):
    servers = WindowPool(pool).create_racks(RACK_COUNT, rack_size=2)
    servers.begin_maintenance(RACK)
    servers.stop_servers(servers.list_servers(RACK))
    deferred_count = servers.wait_until_stopped(RACK)["deferred_stripe_count"]
    with run_checkpoints(pool):
        victim = wait_for_status(pool, is_repaired)["service_leader"]
        servers.stop_servers([victim], signal.SIGKILL)
        status = wait_for_status(pool, lambda status: victim in status["down_servers"] and is_repaired(status), 120)
    assert_true(status["rebuilt_stripe_count"] > 0, "no stripe was rebuilt")
    assert_equal(status["deferred_stripe_count"], deferred_count, "the stripes that wait for the rack")
    servers.stop_servers([max(servers.processes)], signal.SIGKILL)
    servers.verify_stored_data()
    return f"{status['rebuilt_stripe_count']} stripes were rebuilt, and {deferred_count} wait for the rack"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
