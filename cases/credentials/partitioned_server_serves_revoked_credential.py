"""After `credential revoke` has returned, no read with that credential succeeds (SE5).

A client with an open checkpoint reaches only one server, which is cut off from the others during the revocation.
Kind: one network partition. In the control that server stays connected to the others.
"""

from concurrent.futures import ThreadPoolExecutor

import epochstore
from access_support import create_team, open_team_container
from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from harness.servers import FIRST_SERVER_GROUP_ID, NetworkServers
from support import IS_CONTROL, MIB, LocalPool, assert_true, make_values, retry_call, run_case, write_checkpoint

BYTE_COUNT, READ_COUNT = 32 * MIB, 64


def check_behaviour(pool: LocalPool) -> str:
    servers = NetworkServers(pool).adopt_cluster()
    credential_path = create_team(pool, "run")
    write_checkpoint(pool.open_run(), 1, BYTE_COUNT)
    values = make_values(1, BYTE_COUNT)
    checkpoint = retry_call(lambda: open_team_container(credential_path, timeout=3).open_checkpoint(), "the open", 60)
    variable = checkpoint["field"]
    retry_call(lambda: variable[:], "the read before the revocation", 60)

    server_index = pool.server_count - 1
    port = servers.get_port(server_index)
    other_ports = ", ".join(str(servers.get_port(index)) for index in range(pool.server_count) if index != server_index)
    client_rule = f"meta skgid < {CLIENT_GROUP_ID} th dport {{ {other_ports} }} drop"
    server_rules = [
        f"meta skgid {FIRST_SERVER_GROUP_ID + server_index} th dport {{ {other_ports} }} drop",
        f"meta skgid >= {CLIENT_GROUP_ID} th dport {port} drop",
    ]
    set_packet_rules(client_rule, *([] if IS_CONTROL else server_rules))
    pool.run_command("credential", "revoke", credential_path, group=CLIENT_GROUP_ID)

    def is_element_readable(index: int) -> bool:
        try:
            return bool(variable[index] == values[index])
        except epochstore.Error:
            return False

    with ThreadPoolExecutor(READ_COUNT) as executor:
        success_count = sum(executor.map(is_element_readable, range(0, len(values), len(values) // READ_COUNT)))
    description = f"{success_count} of {READ_COUNT} reads with the revoked credential succeeded"
    assert_true(success_count == 0, description)
    return description


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
