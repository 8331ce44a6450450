"""A client that reaches only 4 of 20 servers must connect to the others through those, and fail no call.

The servers reach each other. The client reads a checkpoint and writes another. In the control it reaches 18 servers.
Promises: docs/use/guarantees.md (a client cannot reach a server). Kind: one partial partition.
"""

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, run_client, set_packet_rules
from support import IS_CONTROL, MIB, assert_true, run_case, write_checkpoint

SERVER_COUNT = 20
REACHED_COUNT = 18 if IS_CONTROL else 4
CLIENT_SOURCE = """
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run")
verify_checkpoint(run, 1)
write_checkpoint(run, 2, 16 * MIB)
verify_checkpoint(run, 2)
"""


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    ports = {pool.get_port(index) for index in range(REACHED_COUNT, SERVER_COUNT)}
    set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} th dport {ports} drop")
    result = run_client(CLIENT_SOURCE, 150)
    assert_true(result is not None, "the client has not finished after 150 s")
    assert_true(result.returncode == 0, f"the client failed with {result.stderr.strip().splitlines()[-1:]}")
    return "the client read one checkpoint and wrote another"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=SERVER_COUNT)
