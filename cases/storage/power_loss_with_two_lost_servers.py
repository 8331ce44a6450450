"""A power loss of all servers under load must lose nothing acknowledged, also if two never return (FM2).

Unflushed blocks are torn, and directory entries without an `fsync` are lost. The control stops the servers normally.
"""

from harness.namespaces import enter_mount_namespace
from load_support import verify_loads
from power_support import PowerLossPool
from support import run_case


def check_behaviour(pool):
    servers = PowerLossPool(pool, seed=2)
    servers.start_servers()
    servers.cut_power_under_load()
    lost_indexes = servers.generator.sample(range(pool.server_count), 2)
    servers.start_servers("--skip", ",".join(map(str, lost_indexes)))
    verify_loads(servers.counts_by_name)
    return f"{servers.describe_rounds()} lost_indexes={lost_indexes}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
