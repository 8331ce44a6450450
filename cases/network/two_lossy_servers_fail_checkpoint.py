"""Checkpoints must succeed while the links of two servers of eight lose 30% of their packets.

One of the two is the pool service's leader. Each checkpoint of 32 MiB, with its verification, has 80 s. The control loses all packets
of the same links, which is the larger fault, and takes a few seconds.
Promises: FM3, FM1, FM8. Kind: two lossy links.
"""

import time

from harness.namespaces import enter_network_namespace
from harness.packet_filters import mark_connections, run_client
from harness.servers import NetworkServers
from support import IS_CONTROL, MIB, assert_true, run_case, run_process, write_checkpoint

LOSS_PERCENT = 100 if IS_CONTROL else 30
CHECKPOINT_COUNT = 2
CHECKPOINT_SECONDS_MAX = 80
CLIENT_SOURCE = """
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run")
write_checkpoint(run, {step}, 32 * MIB)
verify_checkpoint(run, {step})
"""


def add_packet_loss(servers, indexes):
    """Drop packets on arrival, so that the sender's TCP is not told. A server's connections to itself lose nothing."""
    loss = "" if LOSS_PERCENT == 100 else f"numgen random mod 100 < {LOSS_PERCENT}"
    mark_connections(servers, [[index] for index in indexes], f"ct mark 1 {loss} drop")


def check_behaviour(pool):
    run_process("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, check=True)
    servers = NetworkServers(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 0, 32 * MIB)
    leader = servers.get_status()["service_leader"]
    add_packet_loss(servers, [leader, (leader + 1) % pool.server_count])
    durations = []
    for step in range(1, CHECKPOINT_COUNT + 1):
        start_time = time.monotonic()
        result = run_client(CLIENT_SOURCE.format(step=step), CHECKPOINT_SECONDS_MAX)
        durations.append(round(time.monotonic() - start_time))
        if result is None or result.returncode != 0:
            run_process("nft", "delete", "table", "inet", "faults", check=True)
            status = servers.get_status() or {}
            outcome = "has not ended" if result is None else f"failed with {result.stderr.strip().splitlines()[-1]}"
            assert_true(
                False,
                f"step {step} {outcome}; seconds={durations}, down={status.get('down_servers')}, slow={status.get('slow_servers')}",
            )
    status = servers.get_status() or {}
    return f"the checkpoints took {durations} s, down={status.get('down_servers')}, slow={status.get('slow_servers')}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8)
