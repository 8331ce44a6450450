"""A failed server must be marked down although three empty, drained servers were stopped before it.

CASE_CONTROL=1 excludes them first. Promise: FM1. Kind: servers without data count as failures.
"""

import signal

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, wait_until

DRAINED_INDEXES, FAILED_INDEX = [9, 10, 11], 0


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()

    def is_down(indexes):
        return set(indexes) <= set((servers.get_status() or {}).get("down_servers", []))

    pool.run_command("pool", "drain", *DRAINED_INDEXES)
    pool.run_command("wait", "--timeout", 90)
    if IS_CONTROL:
        pool.run_command("pool", "exclude", *DRAINED_INDEXES)
    servers.stop_servers(DRAINED_INDEXES)
    assert_true(IS_CONTROL or wait_until(lambda: is_down(DRAINED_INDEXES), 30), "the drained servers are not down")
    servers.stop_servers([FAILED_INDEX], signal.SIGKILL)
    assert_true(wait_until(lambda: is_down([FAILED_INDEX]), 10), "the failed server is not marked down")
    return "the failed server is down"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12, cluster_arguments=("--groups", 12))
