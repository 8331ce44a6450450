"""After `credential revoke` has returned, servers that are cut off together serve no read to that credential (SE5).

A client with an open checkpoint reaches only the servers that are no voters. They are half of the pool, and reach each other.
Kind: one network partition. In the control they stay connected to the voters.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from access_support import create_team, open_team_container
from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from harness.servers import FIRST_SERVER_GROUP_ID, NetworkServers
from support import (
    IS_CONTROL,
    MIB,
    LocalPool,
    assert_equal,
    assert_true,
    make_values,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

BYTE_COUNT, READ_COUNT = 32 * MIB, 32


def partition_pool(pool: LocalPool) -> tuple[Path, Callable[[], int]]:
    """Cut off the servers that are no voters. Return a credential, and a function that counts its reads from them."""
    servers = NetworkServers(pool).adopt_cluster()
    credential_path = create_team(pool, "run")
    write_checkpoint(pool.open_run(), 1, BYTE_COUNT)
    values = make_values(1, BYTE_COUNT)
    checkpoint = retry_call(lambda: open_team_container(credential_path, timeout=3).open_checkpoint(), "the open", 60)
    variable = checkpoint["field"]
    retry_call(lambda: variable[:], "the read before the partition", 60)

    def is_element_readable(index: int) -> bool:
        try:
            return bool(variable[index] == values[index])
        except epochstore.Error:
            return False

    def count_readable_elements() -> int:
        with ThreadPoolExecutor(READ_COUNT) as executor:
            return sum(executor.map(is_element_readable, range(0, len(values), len(values) // READ_COUNT + 1009)))

    voters = pool.get_status()["service_voters"]
    sides = voters, [index for index in range(pool.server_count) if index not in voters]
    voter_ports, other_ports = (", ".join(str(servers.get_port(index)) for index in side) for side in sides)
    voter_groups, other_groups = (", ".join(str(FIRST_SERVER_GROUP_ID + index) for index in side) for side in sides)
    server_rules = [
        f"meta skgid {{ {other_groups} }} th dport {{ {voter_ports} }} drop",
        f"meta skgid {{ {CLIENT_GROUP_ID}, {voter_groups} }} th dport {{ {other_ports} }} drop",
    ]
    client_rule = f"meta skgid < {CLIENT_GROUP_ID} th dport {{ {voter_ports} }} drop"
    set_packet_rules(client_rule, *([] if IS_CONTROL else server_rules))
    assert_true(count_readable_elements() > 0, "the servers that are cut off serve no read before the revocation")
    return credential_path, count_readable_elements


def check_behaviour(pool: LocalPool) -> str:
    credential_path, count_readable_elements = partition_pool(pool)
    pool.run_command("credential", "revoke", credential_path, group=CLIENT_GROUP_ID)
    assert_equal(count_readable_elements(), 0, "successful reads with the revoked credential")

    set_packet_rules()
    verify_checkpoint(pool.open_run(), 1)
    return "servers that are cut off together refuse the revoked credential"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=10, cluster_arguments=("--groups", 1))
