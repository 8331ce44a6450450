"""`credential revoke` fails while most servers of an earlier map are cut off, because they renew their access leases (SE5).

6 of 11 servers are cut off, and the pool is then extended by one. A repetition succeeds once they are connected.
Kind: one network partition. In the control the servers stay connected to the voters.
"""

import shutil
import subprocess

from partitioned_group_serves_revoked_credential import partition_pool

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from harness.servers import NetworkServers
from support import (
    IS_CONTROL,
    LocalPool,
    assert_equal,
    assert_true,
    choose_free_ports,
    describe_process,
    run_case,
    wait_until,
)


def add_server(pool: LocalPool) -> None:
    """Extend the pool by a server that reaches only the voters."""
    servers, index = NetworkServers(pool), pool.server_count
    address, directory = f"127.0.0.1:{choose_free_ports(1)[0]}", servers.get_server_directory(index)
    directory.mkdir()
    shutil.copy(servers.get_server_directory(0) / "server.toml", directory)
    servers.update_configuration(index, listen=address, advertise=address, directories=[str(directory / "data")])
    pool.run_command("pool", "extend", address, "--yes", group=CLIENT_GROUP_ID)
    with open(directory / "log", "a") as log_file:
        command = ["epochstore", "server", "--config", str(directory / "server.toml")]
        subprocess.Popen(command, stderr=log_file, group=CLIENT_GROUP_ID)
    assert_true(wait_until(lambda: "registered" in servers.read_log(index), 60), "the added server has not registered")


def check_behaviour(pool: LocalPool) -> str:
    credential_path, count_readable_elements = partition_pool(pool)
    add_server(pool)
    result = pool.run_command("credential", "revoke", credential_path, group=CLIENT_GROUP_ID, check=IS_CONTROL)
    if result.returncode == 0:
        assert_equal(count_readable_elements(), 0, "successful reads with the revoked credential")
    is_refused = result.returncode != 0 and "6 of 11 servers have not confirmed it" in result.stderr
    assert_true(IS_CONTROL or is_refused, describe_process(result))
    set_packet_rules()
    pool.run_command("credential", "revoke", credential_path)
    assert_equal(count_readable_elements(), 0, "successful reads with the revoked credential")
    return "the revocation fails without most servers of the earlier map, and its repetition succeeds"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=11, cluster_arguments=("--groups", 1))
