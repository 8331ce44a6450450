"""Checkpoints must succeed beside one lossy link while two other servers answer late.

Two servers of eight are 1.5 s late, and so become slow. That uses up the pool's limit of slow servers. The link of a third then
loses 30% of its packets. Each checkpoint of 32 MiB, with its verification, has 80 s. The control kills the two late servers first.
Promises: FM3 (a lossy server is no failure, so two others may fail meanwhile). Kind: two late servers and one lossy link.
"""

import signal
import time

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from harness.packet_filters import mark_connections, run_client
from harness.servers import NetworkServers
from rack_support import list_avoided_servers, wait_for_status
from support import IS_CONTROL, MIB, assert_true, run_case, run_process, write_checkpoint

LOSS_PERCENT = 30
DELAY_SECONDS = 1.5
DELAY_GROWTH = 0.5
FAILOVER_SECONDS = 3
CHECKPOINT_COUNT = 2
CHECKPOINT_SECONDS_MAX = 80
CLIENT_SOURCE = """
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run")
write_checkpoint(run, {step}, 32 * MIB)
verify_checkpoint(run, {step})
"""


def check_behaviour(pool):
    run_process("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, check=True)
    servers = NetworkServers(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 0, 32 * MIB)
    status = servers.get_status()
    late_servers = sorted(set(range(pool.server_count)) - set(status["service_voters"]))[:2]
    lossy_servers = [voter for voter in status["service_voters"] if voter != status["service_leader"]][:1]
    with delay_servers(servers, late_servers, DELAY_SECONDS, DELAY_GROWTH, is_lossless=True):
        wait_for_status(pool, lambda status: set(late_servers) <= list_avoided_servers(status))
        if IS_CONTROL:
            servers.stop_servers(late_servers, signal.SIGKILL)
        time.sleep(FAILOVER_SECONDS)
        write_checkpoint(pool.open_run("degraded"), 0, 32 * MIB)
        loss_rule = f"ct mark 1 numgen random mod 100 < {LOSS_PERCENT} drop"
        mark_connections(servers, [[index] for index in lossy_servers], loss_rule)
        durations = []
        for step in range(1, CHECKPOINT_COUNT + 1):
            start_time = time.monotonic()
            result = run_client(CLIENT_SOURCE.format(step=step), CHECKPOINT_SECONDS_MAX)
            durations.append(round(time.monotonic() - start_time))
            if result is None or result.returncode != 0:
                run_process("nft", "delete", "table", "inet", "faults", check=True)
                outcome = "has not ended" if result is None else f"failed with {result.stderr.strip().splitlines()[-1]}"
                avoided = list_avoided_servers(servers.get_status())
                assert_true(
                    False, f"step {step} {outcome}; seconds={durations}, {avoided=}, {late_servers=}, {lossy_servers=}"
                )
        return f"the checkpoints took {durations} s"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=8)
