"""Writers on a congested host must complete although its link to one server drops large packets.

100 processes each `put` 64 KiB through an uplink of 4 Mbit/s. The control has 200 Mbit/s.
Promises: FM6, FM15. Kind: two network faults of one client host.
"""

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, drop_packets
from harness.servers import NetworkServers
from support import IS_CONTROL, run_case
from uplink_support import put_through_uplink

MEGABITS_PER_SECOND = 200 if IS_CONTROL else 4
PROCESS_COUNT = 100


def check_behaviour(pool):
    port = NetworkServers(pool).adopt_cluster().get_port(2)
    with drop_packets([f"meta skgid {CLIENT_GROUP_ID} tcp dport {port} meta length gt 1400"]):
        return put_through_uplink(pool, PROCESS_COUNT, MEGABITS_PER_SECOND)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5)
