"""One server that restarts with `listen = "[::]:PORT"` in an IPv4 pool must serve, exit or be marked down.

The other five servers must then accept a checkpoint. The control uses `0.0.0.0`.
Promises: FM1, FM8, OP5. Kind: a documented setting on one server, without a failure.
"""

import time

from harness.namespaces import enter_network_namespace
from harness.servers import NetworkServers
from recovery_support import assert_pool_serves
from support import IS_CONTROL, MIB, run_case, write_checkpoint


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, MIB)
    port = servers.get_port(0)
    servers.stop_servers([0])
    servers.update_configuration(
        0, listen=f"{'0.0.0.0' if IS_CONTROL else '[::]'}:{port}", advertise=f"127.0.0.1:{port}"
    )
    servers.start_servers([0])
    time.sleep(30)
    return assert_pool_serves(servers)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=6)
