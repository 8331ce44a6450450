"""Rebuilt servers can be excluded, also while a group is not served and the pool has excluded servers long before.

Two servers are removed. One fails and is rebuilt, and is excluded while a temporary outage of six others leaves groups unserved.
After all seven have returned, three fail one by one, and each is rebuilt. Automatic exclusion is then paused, so a fourth failure
leaves groups unserved until the operator excludes a dead server. The control removes no server beforehand.
Promises: OP8, FM1, FM4. Kind: a temporary outage, then four failures with a complete rebuild between them.
"""

import signal
import time

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    describe_process,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

REMOVED_INDEXES = [0, 1]
REBUILT_INDEXES = [2, 3, 4]
LAST_FAILED_INDEX = 5


def exclude_during_outage(pool, servers, rebuilt_index):
    """Exclude a rebuilt server while groups lack their replicas, which no automatic exclusion can change."""
    servers.stop_servers([rebuilt_index], signal.SIGKILL)
    assert_true(
        wait_until(lambda: rebuilt_index in servers.get_status()["down_servers"], 30), "a server is not marked down"
    )
    pool.run_command("wait", "--timeout", 60)
    time.sleep(10)
    status = servers.get_status()
    # The pool service keeps at least three voters.
    voters = [index for index in status["service_voters"] if index != status["service_leader"]]
    stopped_indexes = [*(index for index in servers.processes if index not in status["service_voters"]), *voters][:6]
    servers.stop_servers(stopped_indexes, signal.SIGKILL)
    time.sleep(5)
    assert_true(
        servers.get_status()["unserved_group_count"] > 0, f"unexpected: all groups are served without {stopped_indexes}"
    )
    result = pool.run_command("pool", "exclude", rebuilt_index, check=False)
    label = f"while servers {stopped_indexes} are stopped, the exclusion of the rebuilt server {rebuilt_index}"
    assert_true(result.returncode == 0, f"{label} has {describe_process(result)}")
    servers.start_servers([*stopped_indexes, rebuilt_index])
    pool.run_command("pool", "reintegrate", rebuilt_index)
    pool.run_command("wait", "--all-up", "--timeout", 60)


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    if not IS_CONTROL:
        pool.run_command("pool", "drain", *REMOVED_INDEXES)
        pool.run_command("wait", "--all-up", "--timeout", 60)
        pool.run_command("pool", "exclude", *REMOVED_INDEXES)
        servers.stop_servers(REMOVED_INDEXES)
    exclude_during_outage(pool, servers, REBUILT_INDEXES[0])
    for index in REBUILT_INDEXES:
        servers.stop_servers([index], signal.SIGKILL)
        pool.run_command("wait", "--timeout", 60)
    tolerated_count = servers.get_status()["tolerated_failure_count"]
    servers.stop_servers([LAST_FAILED_INDEX], signal.SIGKILL)
    time.sleep(5)
    results = [
        pool.run_command("pool", "exclude", index, check=False) for index in [*REBUILT_INDEXES, LAST_FAILED_INDEX]
    ]
    wait_result = pool.run_command("wait", "--timeout", 30, check=False)
    label = f"`status` tolerated {tolerated_count} failures; after one, the exclusions have exit statuses"
    label += f" {[result.returncode for result in results]} ({results[0].stderr.strip()})"
    assert_true(wait_result.returncode == 0, f"{label}, and `wait` has {describe_process(wait_result)}")
    with assert_success(f"{label}; a read"):
        verify_checkpoint(pool.open_run(timeout=10), 1)
    return f"{label}, and the pool serves"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
