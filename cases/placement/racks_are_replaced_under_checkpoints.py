"""Every rack can be replaced by servers of another size while a job writes and verifies checkpoints, with no failed call.

Each rack gives way to one with half as many servers of twice the weight. The pool service's leader is killed during one
change, and two other servers during another. `CASE_RACK_COUNT=18` gives 72 servers. The control replaces no rack.
Promises: OP6, OP26, FM1. Kind: a documented procedure, with failures within the model.
"""

import os
import signal

from rack_support import CHECKPOINT_BYTES, RackPool, run_checkpoints, wait_for_status
from support import IS_CONTROL, assert_true, run_case, verify_checkpoint, write_checkpoint

TIMEOUT_SECONDS = 900
RACK_COUNT, RACK_SIZE = int(os.environ.get("CASE_RACK_COUNT", "10")), 4
RACKS_PER_STEP = int(os.environ.get("CASE_RACKS_PER_STEP", "5"))


def replace_racks(pool, servers, racks):
    new_racks = [RACK_COUNT + rack for rack in racks]
    servers.extend_pool([rack for rack in new_racks for _ in range(RACK_SIZE // 2)])
    pool.run_command("pool", "set-weight", 2, *[f"--domain=rack{rack}" for rack in new_racks])
    old_domains = [f"--domain=rack{rack}" for rack in racks]
    if racks.start == 0:
        victims = [wait_for_status(pool, lambda status: status["service_leader"] is not None)["service_leader"]]
    else:
        victims = sorted(servers.processes)[-2:] if racks.stop >= RACK_COUNT else []
    pool.run_command("pool", "drain", *old_domains)
    servers.stop_servers(victims, signal.SIGKILL)
    verify_checkpoint(pool.open_run("stored"), 1)
    servers.start_servers(victims)
    pool.run_command("wait", "--all-up", "--timeout", 120)
    pool.run_command("pool", "exclude", *old_domains)
    servers.stop_servers([index for index in sorted(servers.processes) if servers.racks[index] in racks])


def check_behaviour(pool):
    servers = RackPool(pool).create_pool([index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)])
    write_checkpoint(pool.open_run("stored"), 1, 4 * CHECKPOINT_BYTES)
    with run_checkpoints(pool) as durations:
        for rack in range(0, 0 if IS_CONTROL else RACK_COUNT, RACKS_PER_STEP):
            replace_racks(pool, servers, range(rack, min(rack + RACKS_PER_STEP, RACK_COUNT)))
        pool.run_command("wait", "--all-up", "--timeout", 120)
    verify_checkpoint(pool.open_run("stored"), 1)
    status = wait_for_status(
        pool, lambda status: status["health"] == "healthy" and status["tolerated_domain_failure_count"] >= 1
    )
    detail = (
        f"{len(durations)} checkpoints took up to {max(durations):.1f} s; servers_up={status['servers_up']}, "
        f"imbalance={status['imbalance']:.3f}, map_version={status['map_version']}"
    )
    assert_true(status["imbalance"] <= 1.05, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
