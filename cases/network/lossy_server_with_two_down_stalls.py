"""Checkpoints must succeed while one server of six loses 30% of its packets and two others are down.

Each checkpoint of 32 MiB, with its verification, has 80 s. The control omits the packet loss.
Promises: FM3 (a lossy server is no failure, so two others may fail meanwhile). Kind: two crashes and one lossy link.
"""

import signal
import time

from harness.namespaces import enter_network_namespace
from harness.packet_filters import mark_connections, run_client
from harness.servers import NetworkServers
from support import IS_CONTROL, MIB, assert_true, run_case, run_process, write_checkpoint

LOSS_PERCENT = 30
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
    mark_connections(servers, [[index] for index in indexes], f"ct mark 1 numgen random mod 100 < {LOSS_PERCENT} drop")


def check_behaviour(pool):
    run_process("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, check=True)
    servers = NetworkServers(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 0, 32 * MIB)
    leader = servers.get_status()["service_leader"]
    indexes = [(leader + offset) % pool.server_count for offset in (1, 2, 3)]
    servers.stop_servers(indexes[:2], signal.SIGKILL)
    time.sleep(5)
    if not IS_CONTROL:
        add_packet_loss(servers, indexes[2:])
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
    run_case(check_behaviour, server_count=6)
