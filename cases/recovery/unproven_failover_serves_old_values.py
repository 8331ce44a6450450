"""A group must not continue from superseded logs while all replicas of its later failover are stopped.

Two replicas fail, the group fails over, and a value is overwritten. The pool restarts with `pool/` directories from
before the failover, with both failed servers, and without the group's current replicas. The read may fail.
In the control run, the servers keep their directories.
Promise: B1. Kind: beyond two failures.
"""

import re
import shutil
import signal
import time

import epochstore
from harness.namespaces import enter_network_namespace
from harness.packet_filters import format_sets, replace_table
from rack_support import GroupedRackPool
from recovery_support import get_pool_directory
from support import IS_CONTROL, assert_equal, assert_true, run_case, wait_until

# With this count, no replica of the group is a voter.
SERVER_COUNT = 18


def list_replicas(pool):
    return [server["id"] for server in pool.get_status()["servers"] if server["index_memory_bytes"]]


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", 1)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    values = pool.open_run().open_object(1)
    values.put("dkey", "akey", b"old")
    leader, failed_servers = pool.get_status()["service_leader"], list_replicas(pool)[:2]
    running_servers = [index for index in range(SERVER_COUNT) if index not in failed_servers]

    # This delays the failover, as the copy of a large index does.
    others = format_sets(servers, [index for index in running_servers if index != leader])[0]
    replace_table("drops", output=[f"meta skgid {others} tcp dport {servers.get_port(leader)} drop"])
    log_length = len(servers.read_log(leader))
    servers.stop_servers(failed_servers, signal.SIGKILL)
    pattern = re.compile("marking a server down.*" * 2 + "map_version=", re.DOTALL)
    assert_true(wait_until(lambda: pattern.search(servers.read_log(leader), log_length), 20, 0.01), "no new map")
    time.sleep(0.2)
    with servers.pause_servers(running_servers):
        for index in running_servers:
            shutil.copytree(get_pool_directory(servers, index), pool.directory / f"old-{index}")
    replace_table("drops", output=[])
    values.put("dkey", "akey", b"new")
    current_replicas = list_replicas(pool)

    servers.stop_servers(signal_number=signal.SIGKILL)
    for index in [] if IS_CONTROL else running_servers:
        shutil.rmtree(get_pool_directory(servers, index))
        shutil.move(pool.directory / f"old-{index}", get_pool_directory(servers, index))
    servers.start_servers(index for index in range(SERVER_COUNT) if index not in current_replicas)
    try:
        entry = pool.open_run().open_object(1).get("dkey", "akey").value
    except epochstore.UnavailableError:
        return f"the group does not serve without servers {current_replicas}"
    assert_equal(entry and bytes(entry.value), b"new", "the value after the restart")
    return "the value is current"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
