"""After `pool recover` on running servers, a read must return the acknowledged value, unless the command is refused.

A server pauses and is marked down. Two voters get that map, and then receive no log entries for 3.5 s, in which
the groups record their failovers and acknowledge writes. The other three voters are then lost, and the paused server
resumes. No server is restarted before the command, as the manual demands. In the control run, no voter lags.
Promises: OP14, B1, B3. Kind: the documented recovery silently loses acknowledged writes.
"""

import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait

import epochstore
from harness.namespaces import enter_network_namespace
from harness.packet_filters import format_sets, replace_table
from rack_support import GroupedRackPool
from recovery_support import run_recovery
from support import IS_CONTROL, assert_equal, assert_true, is_command_refusal, run_case, wait_until

SERVER_COUNT = 20
VALUE_COUNT = 200
# Longer than the 2 s after which a voter is marked as lagging.
LAG_SECONDS = 3.5


def drop_connections(servers, sources, destinations):
    """Drop TCP from `sources` to `destinations`, and end the previous such fault."""
    groups, ports = format_sets(servers, sources)[0], format_sets(servers, destinations)[1]
    replace_table("drops", output=[f"meta skgid {groups} tcp dport {ports} drop"] if destinations else [])


def put_values(values, value, timeout_seconds):
    """Return the keys whose put is acknowledged within `timeout_seconds`."""
    executor = ThreadPoolExecutor(VALUE_COUNT)
    keys = {executor.submit(values.put, key, "akey", value): key for key in map(str, range(VALUE_COUNT))}
    return [keys[future] for future in wait(keys, timeout_seconds).done if not future.exception()]


def count_read_results(pool, keys):
    values = pool.open_run(timeout=5).open_object(1)

    def read_value(key):
        try:
            return bytes(values.get(key, "akey").value.value)
        except epochstore.Error as error:
            return type(error).__name__

    with ThreadPoolExecutor(VALUE_COUNT) as executor:
        return dict(Counter(executor.map(read_value, keys)))


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool(list(range(SERVER_COUNT)), "--groups", SERVER_COUNT)
    values = pool.open_run().open_object(1)
    assert_equal(len(put_values(values, b"first", 60)), VALUE_COUNT, "count of acknowledged puts")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    status = pool.get_status()
    leader = status["service_leader"]
    followers = [voter for voter in status["service_voters"] if voter != leader]
    lost_voters, lagging_voters = [leader, *followers[:2]], followers[2:]
    others = [index for index in range(SERVER_COUNT) if index not in status["service_voters"]]
    # The successor in the group that this server leads is no voter.
    paused_server = others.pop(1)

    # This delays the failovers until all voters have the new map, as the copy of a large index does.
    drop_connections(servers, others, [leader])
    with servers.pause_servers([paused_server]):
        pattern = f"marking a server down server={paused_server} .*changed the pool map"
        has_map = wait_until(lambda: re.search(pattern, servers.read_log(leader), re.DOTALL), 20, poll_seconds=0.01)
        assert_true(has_map, f"server {paused_server} is not marked down")
        time.sleep(0.2)
        drop_connections(servers, [leader], [] if IS_CONTROL else lagging_voters)
        keys = put_values(values, b"second", LAG_SECONDS)
        servers.stop_servers(lost_voters, signal.SIGKILL)

    result = run_recovery(pool, "--lost", ",".join(servers.addresses[index] for index in lost_voters))
    if is_command_refusal(result) and not IS_CONTROL:
        return f"the recovery is refused: {result.stderr}"
    assert_equal(result.returncode, 0, f"exit status of the recovery ({result.stderr})")
    wait_until(lambda: paused_server not in pool.get_status()["down_servers"], 20)
    pool.run_command("wait", "--timeout", 10, check=False)
    assert_equal(count_read_results(pool, keys), {b"second": len(keys)}, "the reads after a successful `pool recover`")
    return "all values are current"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
