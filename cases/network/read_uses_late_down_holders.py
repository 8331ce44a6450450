"""A read must succeed if enough holders answer, even if they are marked down and seconds late.

Three of 18 servers are paused until they are marked down. Two of them then resume, with a delay of 2 s that prevents their
readmission. Each stripe needs one of those two. In the control run they have no delay.
Promises: FM21, FM1, FM19. Kind: data on running servers is unreadable.
"""

import contextlib

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from rack_support import GroupedRackPool, wait_for_status
from support import IS_CONTROL, assert_success, run_case

SERVER_COUNT = 18
DELAY_SECONDS = 2
# The queue is full at once.
DELAY_GROWTH = 1000
CHUNK_COUNT = 2


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", SERVER_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    servers.write_chunks(CHUNK_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    paused_server, *late_servers = sorted(set(range(SERVER_COUNT)) - set(pool.get_status()["service_voters"]))[::4][:3]

    with servers.pause_servers([paused_server]), contextlib.ExitStack() as stack:
        with servers.pause_servers(late_servers):
            wait_for_status(pool, lambda status: {paused_server, *late_servers} <= set(status["down_servers"]))
            wait_for_status(pool, lambda status: status["unserved_group_count"] == 0)
            if not IS_CONTROL:
                stack.enter_context(delay_servers(servers, late_servers, DELAY_SECONDS, DELAY_GROWTH, is_lossless=True))
        with assert_success(f"with {paused_server=} and {late_servers=}, a read"):
            servers.verify_chunks(CHUNK_COUNT)
        return f"down_servers={pool.get_status()['down_servers']}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
