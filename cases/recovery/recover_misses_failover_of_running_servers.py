"""`pool recover` must restore a failover that only the lost voters recorded, or refuse, also while the servers run.

A server fails, and two voters get that map. They then stop receiving the log, while the groups record their failovers.
The other three voters are lost. The servers are not restarted before the command, as the manual demands.
In the control run, the two voters receive the whole log.
Promises: OP14, B1. Kind: the documented recovery loses groups whose index replicas are intact.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.namespaces import enter_network_namespace
from harness.packet_filters import format_sets, replace_table
from rack_support import GroupedRackPool
from recovery_support import run_recovery
from support import IS_CONTROL, assert_true, describe_error, is_command_refusal, run_case, wait_until

SERVER_COUNT = 20
VALUE_COUNT = 200
LAG_SECONDS = 2.5


def drop_connections(*matches):
    replace_table("drops", output=[f"{match} drop" for match in matches])


def count_unreadable_values(pool):
    """Return the count of failed reads, and the first error."""
    values = pool.open_run(timeout=3).open_object(1)

    def read_value(index):
        try:
            entry = values.get(str(index), "akey").value
            return None if entry and bytes(entry.value) == b"value" else f"wrong value {entry}"
        except epochstore.Error as error:
            return describe_error(error)

    with ThreadPoolExecutor(VALUE_COUNT) as executor:
        errors = list(filter(None, executor.map(read_value, range(VALUE_COUNT))))
    return len(errors), errors[:1]


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", SERVER_COUNT)
    values = pool.open_run().open_object(1)
    for index in range(VALUE_COUNT):
        values.put(str(index), "akey", b"value")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    status = pool.get_status()
    leader = status["service_leader"]
    followers = [voter for voter in status["service_voters"] if voter != leader]
    lost_voters, surviving_voters = [leader, *followers[:2]], followers[2:]
    others = [index for index in range(SERVER_COUNT) if index not in status["service_voters"]]
    failed_server = others.pop(1)

    # This delays the failovers until both voters have the new map, as the copy of a large index does.
    drop_connections(f"meta skgid {format_sets(servers, others)[0]} tcp dport {servers.get_port(leader)}")
    servers.stop_servers([failed_server], signal.SIGKILL)
    assert_true(wait_until(lambda: "map_version=3" in servers.read_log(leader), 10, poll_seconds=0.01), "no new map")
    time.sleep(0.2)
    lagging_match = (
        f"meta skgid {format_sets(servers, [leader])[0]} tcp dport {format_sets(servers, surviving_voters)[1]}"
    )
    drop_connections(*[] if IS_CONTROL else [lagging_match])
    time.sleep(LAG_SECONDS)
    servers.stop_servers(lost_voters, signal.SIGKILL)
    lost_addresses = ",".join(servers.addresses[index] for index in [*lost_voters, failed_server])
    result = run_recovery(pool, "--lost", lost_addresses)
    if is_command_refusal(result) and not IS_CONTROL:
        return f"the recovery is refused: {result.stderr}"
    assert_true(result.returncode == 0, f"the recovery failed: {result.stderr}")
    pool.run_command("wait", "--timeout", 25, check=False)
    results = [count_unreadable_values(pool)]
    if results[0][0]:
        # These are the remaining remedies: a restart, and the command that the groups' errors advise.
        running_servers = list(servers.processes)
        servers.stop_servers()
        servers.start_servers(running_servers)
        pool.run_command("wait", "--timeout", 15, check=False)
        results.append(count_unreadable_values(pool))
        run_recovery(pool, "--lost", lost_addresses, "--accept-loss")
        pool.run_command("wait", "--timeout", 15, check=False)
        results.append(count_unreadable_values(pool))
    assert_true(
        not results[0][0],
        f"`pool recover` succeeded; failed reads of {VALUE_COUNT} after it, a restart, and --accept-loss: {results}",
    )
    return "all values are readable"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
