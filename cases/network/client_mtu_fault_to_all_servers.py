"""A client host whose links to all servers drop only large packets, as after an MTU mismatch, must write a checkpoint.

Connects and handshakes still succeed, and no tunnel avoids the fault.
Promises: FM1, FM6. Kind: one ordinary network fault.
CASE_CONTROL=1 drops no packets.
"""

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, run_client, set_packet_rules
from harness.servers import NetworkServers
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process

CLIENT_TIMEOUT_SECONDS = 70
CLIENT_SOURCE = """
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run", create=True)
write_checkpoint(run, 1, 4 * MIB)
verify_checkpoint(run, 1)
"""


def check_behaviour(pool):
    # A link drops packets after their segmentation. The filter would otherwise see several small ones as one.
    run_process("ip", "link", "set", "lo", "gso_max_segs", 1, check=True)
    NetworkServers(pool).adopt_cluster()
    if not IS_CONTROL:
        set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} ct mark set 1", "ct mark 1 meta length gt 1500 drop")
    result = run_client(CLIENT_SOURCE, CLIENT_TIMEOUT_SECONDS)
    assert_true(result is not None, f"the client has no checkpoint after {CLIENT_TIMEOUT_SECONDS} s")
    assert_true(result.returncode == 0, f"the client has no checkpoint: {describe_process(result)}")
    return "no call failed"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
