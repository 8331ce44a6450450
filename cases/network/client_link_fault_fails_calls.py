"""One broken link, between a client and one server, must fail no call.

The client's packets to one of six servers are dropped. All other links work. The client reads a checkpoint and writes another.
Promises: FM1, FM6. Kind: one ordinary network fault.
The control drops everybody's packets to that server, which is the larger fault.
"""

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, run_client, set_packet_rules
from harness.servers import NetworkServers
from support import IS_CONTROL, MIB, assert_true, run_case, write_checkpoint

CLIENT_SOURCE = """
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run")
verify_checkpoint(run, 1)
write_checkpoint(run, 2, 32 * MIB)
verify_checkpoint(run, 2)
"""


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, 32 * MIB)
    sender = "" if IS_CONTROL else f"meta skgid {CLIENT_GROUP_ID}"
    set_packet_rules(f"{sender} th dport {servers.get_port(0)} drop")
    result = run_client(CLIENT_SOURCE, 150)
    assert_true(result is not None, "the client has not finished after 150 s")
    assert_true(result.returncode == 0, f"the client failed with {result.stderr.strip().splitlines()[-1:]}")
    return "the client read one checkpoint and wrote another"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=6)
