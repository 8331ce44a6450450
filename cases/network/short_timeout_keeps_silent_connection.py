"""A client with a timeout below 12 s must also replace a silent connection, and then reach the server through another.

The packets of a running client to one of six servers are dropped. Its first calls may time out, but not those after 23 s.
Promises: FM14 (a client replaces a connection that is silent for 12 s), FM8, and docs/use/guarantees.md ("A client cannot
reach a server that the other servers reach"). Kind: one ordinary network fault. CASE_CONTROL=1 has a timeout of 14 s.
"""

import subprocess
import sys

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from harness.servers import NetworkServers
from support import IS_CONTROL, assert_true, run_case

CLIENT_TIMEOUT_SECONDS = 14 if IS_CONTROL else 3
CLIENT_SOURCE = f"""
import epochstore
from support import MIB, retry_call
array = epochstore.connect(timeout={CLIENT_TIMEOUT_SECONDS}).container("run", create=True).open_array("array", create=True)
array.write(0, bytes(MIB))
input("ready\\n")
retry_call(lambda: array.write(0, bytes(MIB)), "a write", 23)
"""


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", CLIENT_SOURCE], group=CLIENT_GROUP_ID, text=True, **pipes) as client:
        assert_true(client.stdout.readline() == "ready\n", "the client failed without a fault")
        set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} tcp dport {servers.get_port(0)} drop")
        error_lines = client.communicate("\n")[1].strip().splitlines()
    assert_true(client.returncode == 0, f"the client failed with {error_lines[-1:]}")
    return "the client recovered while its link was broken"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=6)
