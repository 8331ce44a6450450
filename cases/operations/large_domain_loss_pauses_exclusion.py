"""A pool of nine equal fault domains must, after an accepted extension, tolerate and survive the loss of a domain.

Nine racks of two servers get six more servers in the first rack. No group has over two members in it.
That rack then becomes silent, as after a power loss: its servers are paused, so no connection is refused.

Promises: OP2 (losing a domain is survived if no group has over two members in it), OP6 (an extension keeps that), OP18.
Kind: a documented procedure, then the loss of one fault domain. CASE_CONTROL=1 adds three servers instead of six.
"""

import signal
import time

from harness.racks import format_racked_pool
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    is_command_refusal,
    retry_call,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)


def check_behaviour(pool):
    racks = [index % 9 for index in range(18)] + [0] * (3 if IS_CONTROL else 6)
    names, servers = format_racked_pool(pool, racks, 18)
    if is_command_refusal(pool.run_command("pool", "extend", *names[18:], check=False)):
        return "the extension is refused"
    servers += [pool.spawn_server(f"server-{index}.toml") for index in range(18, len(racks))]
    pool.run_command("wait", "--all-up", "--timeout", 60)
    run = pool.open_run(timeout=15)
    write_checkpoint(run, 1, 32 * MIB)
    time.sleep(5)
    tolerated_count = pool.get_status()["tolerated_domain_failure_count"]
    assert_true(tolerated_count > 0, "the extension was accepted, but tolerated_domain_failure_count is 0")

    for server, rack in zip(servers, racks):
        if rack == 0:
            server.send_signal(signal.SIGSTOP)
    time.sleep(15)
    status = pool.get_status()
    description = (
        f"tolerated_domain_failure_count was {tolerated_count}; of the rack's {racks.count(0)} servers "
        f"{status['servers_down']} are marked down, and {status['unserved_group_count']} groups are not served"
    )
    # Under load, it takes up to 42 s to mark several silent servers down (FM13).
    retry_call(lambda: write_checkpoint(run, 2, MIB), f"{description}; a checkpoint", timeout_seconds=30)
    for step in (1, 2):
        retry_call(lambda: verify_checkpoint(run, step), f"{description}; a read", timeout_seconds=15)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
