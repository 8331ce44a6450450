"""A 4+2 container on three equal racks has two fragments in each, and must keep that while servers pause for 0.15 s.

The control pauses no server. Promises: OP2, OP18. Kind: loss of acknowledged data after the loss of one rack.
"""

import os
import signal

from harness.namespaces import enter_network_namespace
from rack_support import RackPool, wait_for_status
from substitute_support import pause_servers_in_turn, verify_array, write_array
from support import MIB, assert_success, run_case

RACK_COUNT, RACK_SIZE, REDUNDANCY = os.environ.get("LAYOUT", "3 4 4+2").split()
RACK_COUNT, RACK_SIZE = int(RACK_COUNT), int(RACK_SIZE)
GROUP_COUNT = 6
SHAPE = (GROUP_COUNT, 8, 2 * MIB)


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)]
    servers = RackPool(pool).create_pool(racks, "--groups", GROUP_COUNT)
    pool.run_command("container", "create", "run", "--redundancy", REDUNDANCY)
    array = pool.open_run().open_array("data", create=True)
    version = pool.get_status()["map_version"]
    with pause_servers_in_turn(servers, range(len(racks)), 1):
        write_array(array, *SHAPE)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    status = pool.get_status()
    summary = {name: status[name] for name in ("health", "problems", "tolerated_domain_failure_count")}
    summary["new_map_count"] = status["map_version"] - version
    rack = next(rack for rack in racks if sum(racks[voter] == rack for voter in status["service_voters"]) < 3)
    indexes = [index for index, other in enumerate(racks) if other == rack]
    servers.stop_servers(indexes, signal.SIGKILL)
    wait_for_status(pool, lambda status: status["down_servers"] == indexes)
    with assert_success(f"with {summary} before the loss of rack {rack}, a read"):
        verify_array(array, *SHAPE)
    return str(summary)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
