"""A maintenance window survives the death of the pool service's leader and a power loss, and then expires by itself.

One server of the rack has returned by then, and gets its roles back. The other is still down, and is rebuilt.
Promises: OP28. Kind: failures within the model.
"""

import signal
import time

from rack_support import wait_for_status
from support import assert_equal, assert_true, run_case
from window_support import STOP_SECONDS, WindowPool

TIMEOUT_SECONDS = 400
RACK, DURATION_SECONDS = 0, 3600


def check_behaviour(pool):
    servers = WindowPool(pool).create_racks(rack_count=5, rack_size=2)
    start_time = time.monotonic()
    servers.begin_maintenance(RACK, DURATION_SECONDS)
    servers.stop_servers(servers.list_servers(RACK))
    leader = servers.wait_until_stopped(RACK)["service_leader"]
    servers.stop_servers([leader], signal.SIGKILL)
    wait_for_status(pool, lambda status: status["service_leader"] not in (None, leader))
    others = [leader, *servers.stop_servers(signal_number=signal.SIGKILL)]
    servers.start_servers(others)
    pool.run_command("wait", "--timeout", STOP_SECONDS, check=False)
    wait_for_status(servers, lambda status: status and status["servers_up"] == len(others))
    status = servers.wait_until_stopped(RACK)
    elapsed_seconds = DURATION_SECONDS - status["maintenance"]["remaining_seconds"]
    assert_true(STOP_SECONDS <= elapsed_seconds <= time.monotonic() - start_time + 2, f"unexpected {elapsed_seconds=}")
    assert_true(status["deferred_stripe_count"] > 0, "the rack was rebuilt during its window")
    servers.verify_stored_data()

    returned, failed = servers.list_servers(RACK)
    servers.start_servers([returned])
    wait_for_status(pool, lambda status: status["maintenance"]["stopped_servers"] == [failed])
    # The command fails if the window expires before it has seen the rack without roles.
    pool.run_command("pool", "maintain", f"rack{RACK}", "--for", 3, check=False)
    wait_for_status(pool, lambda status: status["maintenance"] is None)
    pool.run_command("wait", "--timeout", 120)
    status = pool.get_status()
    assert_equal((status["down_servers"], status["degraded_stripe_count"]), ([failed], 0), "down servers and stripes")
    assert_true(status["servers"][returned]["led_group_count"] > 0, f"server {returned} leads no group")
    servers.stop_servers(others[-2:], signal.SIGKILL)
    servers.verify_stored_data()
    return f"{status['rebuilt_stripe_count']} stripes were rebuilt after the expiry"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
