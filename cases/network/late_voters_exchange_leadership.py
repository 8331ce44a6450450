"""The pool service must keep a leader while the datagrams to four voters are 2 s late.

Their connections are prompt, so they win elections at once. The fifth voter finds each of them late. It has the lowest id,
which loses a tie in an election. Promise: FM1. Kind: overload stops the pool service.
"""

import re
import time

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from harness.packet_filters import format_sets, replace_table
from rack_support import GroupedRackPool, wait_for_status
from support import assert_success, assert_true, run_case

SERVER_COUNT = 24
FAULT_SECONDS = 20
LEADER_COUNT_MAX = 4


def count_leaders(servers):
    return sum(servers.read_log(index).count("leading the pool service") for index in servers.processes)


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", 8)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    status, initial_count = (
        wait_for_status(pool, lambda status: len(status["service_voters"]) == 5),
        count_leaders(servers),
    )
    followers = set(status["service_voters"]) - {status["service_leader"]}
    prompt_voter = min(
        followers, key=lambda index: int(re.findall(r"a voter voter=(\d+)", servers.read_log(index))[-1])
    )
    late_voters = sorted(set(status["service_voters"]) - {prompt_voter})
    with delay_servers(servers, late_voters, 2):
        _, ports = format_sets(servers, late_voters)
        replace_table("delays", output=[f"udp dport {ports} meta priority set 1:1"])
        time.sleep(FAULT_SECONDS)
        leader_count = count_leaders(servers) - initial_count
        assert_true(
            leader_count <= LEADER_COUNT_MAX, f"the pool service had {leader_count} leaders in {FAULT_SECONDS} s"
        )
        wait_for_status(pool, lambda status: not set(status["service_voters"]) & set(late_voters), 30)
        with assert_success("the creation of a container"):
            pool.open_run()
    return f"{leader_count} leaders"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
