"""If the pool service's leader can send no large packets, no call fails, and only that server is down until the fault ends.

Its probes, connects and small replies still succeed. A client writes and reads small ranges in all groups, and a checkpoint.
Promises: FM1 (one-way partition), FM3, FM8. Kind: one ordinary network fault.
CASE_CONTROL=1 drops the packets of every length, which is the larger fault.
"""

import time

from harness.namespaces import enter_network_namespace
from harness.packet_filters import set_packet_rules
from harness.servers import FIRST_SERVER_GROUP_ID, NetworkServers
from support import IS_CONTROL, MIB, assert_equal, assert_success, run_case, verify_checkpoint, write_checkpoint

# A commit contains such a write, so its group's leader sends the bytes to the backups.
DATA = b"x" * 3000
OFFSETS = range(0, 1024 * MIB, 16 * MIB)


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    run = pool.open_run()
    write_checkpoint(run, 1, 4 * MIB)
    array = run.open_array("array", create=True)
    index = pool.get_status()["service_leader"]
    verdict = "drop" if IS_CONTROL else "meta length gt 1500 drop"
    set_packet_rules(f"meta skgid {FIRST_SERVER_GROUP_ID + index} {verdict}")
    with assert_success("a read or write"):
        for offset in OFFSETS:
            array.write(offset, DATA)
            assert_equal(array.read(offset, len(DATA)).value, DATA, f"the bytes at offset={offset}")
        verify_checkpoint(run, 1)
        write_checkpoint(run, 2, 4 * MIB)
        verify_checkpoint(run, 2)
    for _ in range(10):
        time.sleep(1)
        assert_equal(pool.get_status()["down_servers"], [index], "the down servers")
    set_packet_rules()
    servers.run_command("wait", "--all-up", "--timeout", 90)
    return "no call failed"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8)
