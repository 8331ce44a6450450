"""The pool must recover after two servers restart with each other's IP addresses, as after a DHCP or container reassignment.

Their host names, which are their identities, resolve to the new addresses before they start. Groups must be served again within
90 s, which is above the 60 s of the resolver's cache. In the control they get two unused addresses.
Promises: FM1, FM8, OP4. Kind: a restart of two servers.
"""

import time

from harness.host_names import NamedServers
from harness.namespaces import enter_mount_namespace, enter_network_namespace
from support import IS_CONTROL, MIB, assert_true, run_case, write_checkpoint


def check_behaviour(pool):
    servers = NamedServers(pool).create_pool()
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    servers.stop_servers([0, 1])
    time.sleep(2)
    addresses = ["127.0.2.1", "127.0.2.2"] if IS_CONTROL else [servers.addresses[1], servers.addresses[0]]
    servers.assign_addresses(dict(enumerate(addresses)))
    servers.start_servers([0, 1])
    has_settled = pool.run_command("wait", "--all-up", "--timeout", 90, check=False).returncode == 0
    status = servers.get_status()
    description = ", ".join(
        f"{name}={status[name]}" for name in ("health", "down_servers", "unserved_group_count", "group_count")
    )
    assert_true(has_settled, f"90 s after the restart: {description}")
    return description


if __name__ == "__main__":
    enter_mount_namespace()
    enter_network_namespace()
    run_case(check_behaviour, server_count=7, creates_cluster=False)
