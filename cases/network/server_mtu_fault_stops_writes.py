"""One server that receives no large packets, as after an MTU mismatch at its switch port, must fail no call.

Its probes, connects and small requests still succeed. A client writes a checkpoint, and repeats that once after a failure.
Promises: FM1 (one-way partition), FM3 (a lossy server causes no error), FM8, FM13. Kind: one ordinary network fault.
CASE_CONTROL=1 drops the packets of every length, which is the larger fault.
"""

import epochstore
from harness.namespaces import enter_network_namespace
from harness.packet_filters import set_packet_rules
from harness.servers import FIRST_SERVER_GROUP_ID, NetworkServers
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case, verify_checkpoint, write_checkpoint

SERVER_INDEX = 5


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    run = pool.open_run()
    write_checkpoint(run, 1, 4 * MIB)
    verdict = "drop" if IS_CONTROL else "meta length gt 1500 drop"
    set_packet_rules(
        f"meta skgid {FIRST_SERVER_GROUP_ID + SERVER_INDEX} meta l4proto tcp ct state new ct mark set 1",
        f"ct mark 1 ct direction reply {verdict}",
        f"th dport {servers.get_port(SERVER_INDEX)} {verdict}",
    )
    errors = [capture_refusal(lambda: write_checkpoint(run, 2, 4 * MIB), epochstore.Error) for _ in range(2)]
    status = pool.get_status()
    states = [server["state"] for server in status["servers"]]
    assert_true(not any(errors), f"checkpoints failed with {errors}; health={status['health']}, states={states}")
    verify_checkpoint(run, 2)
    return f"no call failed; states={states}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8)
