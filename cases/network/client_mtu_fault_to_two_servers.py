"""A client host's links to two servers that drop only large packets, as after an MTU mismatch, must fail no call.

Connects and handshakes still succeed. Six clients each write and read three checkpoints.
Promises: FM1, FM6, and the changelog ("a link that drops only large packets" stops no job). Kind: two network faults.
CASE_CONTROL=1 drops all packets on those links, which is the larger fault.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, run_client, set_packet_rules
from harness.servers import NetworkServers
from support import IS_CONTROL, assert_true, run_case

LINK_COUNT = int(os.environ.get("CASE_LINK_COUNT", 2))
CLIENT_SOURCE = """
import os
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container(f"run-{os.getpid()}", create=True)
for step in range(3):
    write_checkpoint(run, step, 4 * MIB)
    verify_checkpoint(run, step)
"""


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    length_filter = "" if IS_CONTROL else "meta length gt 1500"
    ports = ", ".join(str(servers.get_port(index)) for index in [5, 2][:LINK_COUNT])
    set_packet_rules(
        f"meta skgid {CLIENT_GROUP_ID} tcp dport {{ {ports} }} ct mark set 1", f"ct mark 1 {length_filter} drop"
    )
    results = list(ThreadPoolExecutor(6).map(lambda _: run_client(CLIENT_SOURCE, 150), range(6)))
    assert_true(None not in results, "a client has not finished after 150 s")
    errors = [result.stderr.strip().splitlines()[-1] for result in results if result.returncode != 0]
    assert_true(not errors, f"{len(errors)} of 6 clients failed, the first with {errors[:1]}")
    return "no call failed"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8)
