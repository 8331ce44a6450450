"""A client's link to one server that drops only large packets, as after an MTU mismatch, must fail no call.

Connects and handshakes still succeed. The client writes and reads a checkpoint.
Promises: FM1, FM6. Kind: one ordinary network fault.
CASE_CONTROL=1 drops all of the client's packets to that server, which is the larger fault.
"""

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, run_client, set_packet_rules
from harness.servers import NetworkServers
from support import IS_CONTROL, assert_true, run_case

CLIENT_SOURCE = """
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run", create=True)
write_checkpoint(run, 1, 4 * MIB)
verify_checkpoint(run, 1)
"""


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    length_filter = "" if IS_CONTROL else "meta length gt 1500"
    set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} tcp dport {servers.get_port(0)} {length_filter} drop")
    result = run_client(CLIENT_SOURCE, 150)
    assert_true(result is not None, "the client has not finished after 150 s")
    assert_true(result.returncode == 0, f"the client failed with {result.stderr.strip().splitlines()[-1:]}")
    return "the client wrote and read a checkpoint"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=6)
