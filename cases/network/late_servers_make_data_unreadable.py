"""A read and a commit must succeed while three holders of their stripes are dead or 1.5 s late.

In nine racks, one server is killed, and the two servers of another rack become late. If the pool marked both down, stripes would
have three down holders, although 17 of their 18 fragments can be read. The late servers must return afterwards.
Promises: FM1, FM3. Kind: the reaction to a fault fails calls.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from rack_support import GroupedRackPool, list_avoided_servers, wait_for_status
from support import MIB, assert_success, make_values, run_case, verify_checkpoint, write_checkpoint

RACK_COUNT = 9
RACK_SIZE = 2
DELAY_SECONDS = 1.5
CHECKPOINT_BYTES = MIB


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool([index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    voter_racks = {voter // RACK_SIZE for voter in pool.get_status()["service_voters"]}
    dead_rack, late_rack = sorted(set(range(RACK_COUNT)) - voter_racks)[:2]
    dead_index, late_indexes = dead_rack * RACK_SIZE, range(late_rack * RACK_SIZE, (late_rack + 1) * RACK_SIZE)
    run, values = pool.open_run(), make_values(2, CHECKPOINT_BYTES)
    write_checkpoint(run, 1, CHECKPOINT_BYTES)
    checkpoint = run.begin_checkpoint(2)
    checkpoint.define("field", values.shape, "u8")[:] = values
    checkpoint.flush()

    servers.stop_servers([dead_index], signal.SIGKILL)
    wait_for_status(pool, lambda status: dead_index in status["down_servers"])
    with delay_servers(servers, late_indexes, DELAY_SECONDS, is_lossless=True), ThreadPoolExecutor(1) as executor:
        wait_for_status(pool, lambda status: set(late_indexes) <= list_avoided_servers(status))
        read_task = executor.submit(verify_checkpoint, pool.open_run(), 1)
        with assert_success("the commit"):
            checkpoint.commit()
        with assert_success("the read"):
            read_task.result()
    wait_for_status(pool, lambda status: list_avoided_servers(status).isdisjoint(late_indexes), timeout_seconds=120)
    verify_checkpoint(run, 2)
    return "no call failed"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
