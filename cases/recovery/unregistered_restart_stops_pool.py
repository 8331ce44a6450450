"""One server that restarts and cannot register must be marked down, so that its groups fail over.

Its TCP connections to the pool service's leader are dropped, and everything else works. Its previous process is stopped and the new
one started at once, as a service manager does. The control has the restart without the link fault.
Promises: FM1 (a partition, also one way), FM8, FM13. Kind: one server with one broken link and a restart.
"""

import time

from harness.namespaces import enter_network_namespace
from harness.packet_filters import set_packet_rules
from harness.servers import FIRST_SERVER_GROUP_ID, NetworkServers
from recovery_support import assert_pool_serves
from support import IS_CONTROL, MIB, run_case, write_checkpoint


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, MIB)
    leader = servers.get_status()["service_leader"]
    index = (leader + 1) % pool.server_count
    if not IS_CONTROL:
        set_packet_rules(f"meta skgid {FIRST_SERVER_GROUP_ID + index} tcp dport {servers.get_port(leader)} drop")
    servers.stop_servers([index])
    servers.start_servers([index])
    time.sleep(30)
    return assert_pool_serves(servers)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=7)
