"""A running client must recover after the whole pool restarts with its IP addresses assigned to other servers.

The host names resolve to the new addresses before the servers start, and a new process works at once. The running client must read
again within 100 s, which is above the 60 s of the resolver's cache. In the control the servers get unused addresses.
Promises: OP5, FM8, OB12. Kind: a full stop, after which DHCP or a container runtime assigns the addresses in another order.
"""

from harness.host_names import NamedServers
from harness.namespaces import enter_mount_namespace, enter_network_namespace
from support import IS_CONTROL, MIB, retry_call, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    servers, indexes = NamedServers(pool).create_pool(), range(pool.server_count)
    run = pool.open_run(timeout=10)
    write_checkpoint(run, 1, 16 * MIB)
    servers.stop_servers()
    rotated = {index: servers.addresses[(index + 1) % pool.server_count] for index in indexes}
    servers.assign_addresses({index: f"127.0.2.{index + 1}" for index in indexes} if IS_CONTROL else rotated)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    retry_call(
        lambda: verify_checkpoint(run, 1),
        f"with health={servers.get_status()['health']}, the running client's read",
        100,
    )
    return "the running client reads the checkpoint"


if __name__ == "__main__":
    enter_mount_namespace()
    enter_network_namespace()
    run_case(check_behaviour, server_count=6, creates_cluster=False)
