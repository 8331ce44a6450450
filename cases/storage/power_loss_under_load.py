"""Repeated power losses of all servers under load must lose no acknowledged data or catalog change (FM2).

Unflushed blocks are torn, and directory entries without an `fsync` are lost. The control stops the servers normally.
"""

import os

from harness.namespaces import enter_mount_namespace
from load_support import verify_loads
from power_support import PowerLossPool
from support import run_case


def check_behaviour(pool):
    servers = PowerLossPool(pool, seed=1)
    servers.start_servers()
    for _ in range(int(os.environ.get("CASE_ROUND_COUNT", 2))):
        servers.cut_power_under_load()
        servers.start_servers()
        verify_loads(servers.counts_by_name)
    return servers.describe_rounds()


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
