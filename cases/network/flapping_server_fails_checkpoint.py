"""Checkpoints must succeed while the link of one server of 20 flaps.

The link drops all packets for 0.9 s, and then works for 0.1 s. From 15 s after the first outage, one process writes
checkpoints of 16 MiB for 60 s. None may fail or take over 15 s. In the control the link stays down.
Promises: FM1, FM3, FM13. Kind: one ordinary fault stalls or fails a job.
"""

import threading
import time

import epochstore
from harness.namespaces import enter_network_namespace
from harness.packet_filters import mark_connections
from harness.servers import NetworkServers
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    describe_error,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)

OUTAGE_SECONDS = 0.9
SERVICE_SECONDS = 0.1
DETECTION_SECONDS = 15
LOAD_SECONDS = 60
CHECKPOINT_BYTES = 16 * MIB
CHECKPOINT_SECONDS_MAX = 15


def toggle_link():
    """Drop marked packets on arrival, so that the sender's TCP is not told."""
    while True:
        run_process("nft", "add rule inet faults input ct mark 1 drop", check=True)
        if IS_CONTROL:
            return
        time.sleep(OUTAGE_SECONDS)
        run_process("nft", "flush chain inet faults input", check=True)
        time.sleep(SERVICE_SECONDS)


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    run = pool.open_run()
    run.set_retention(1)
    write_checkpoint(run, 0, CHECKPOINT_BYTES)
    voters = servers.get_status()["service_voters"]
    mark_connections(servers, [[max(set(range(pool.server_count)) - set(voters))]])
    threading.Thread(target=toggle_link, daemon=True).start()
    time.sleep(DETECTION_SECONDS)
    durations, deadline = [], time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        step, start_time, outcome = len(durations) + 1, time.monotonic(), "succeeded"
        try:
            write_checkpoint(run, step, CHECKPOINT_BYTES)
        except epochstore.Error as error:
            outcome = f"failed with {describe_error(error)}"
        durations.append(time.monotonic() - start_time)
        assert_true(
            outcome == "succeeded" and durations[-1] <= CHECKPOINT_SECONDS_MAX,
            f"step {step} took {durations[-1]:.0f} s and {outcome}",
        )
        verify_checkpoint(run, step)
        time.sleep(1)
    return f"the slowest of {len(durations)} checkpoints took {max(durations):.1f} s"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=20)
