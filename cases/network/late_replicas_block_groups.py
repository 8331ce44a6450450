"""Small writes to all groups must succeed while two racks of nine answer pings seconds late, and their TCP hardly advances.

A log record needs all four replicas, so each group with one in those racks waits until the map replaces it. Their servers
must be marked slow or down, and no other server. Writes must succeed under that map too.
The pool service's leader is in neither rack.
Promises: FM1, FM3, FM13. Kind: two overloaded hosts stop groups.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from harness.packet_filters import mark_connections, set_packet_rules
from rack_support import CHUNK_BYTES, GroupedRackPool, list_avoided_servers, list_excluded_servers
from support import assert_equal, assert_true, run_case

RACK_COUNT = 9
RACK_SIZE = 2
CHUNK_COUNT = 2 * RACK_COUNT * RACK_SIZE
DELAY_SECONDS = 4
DELAY_GROWTH = 0.4
TCP_LOSS_PERCENT = 60
EXCLUSION_SECONDS_MAX = 50


def write_all_groups(array, value):
    """Return the errors. Consecutive chunks are in consecutive groups."""

    def write_chunk(chunk):
        try:
            array.write(chunk * CHUNK_BYTES, value)
            assert_equal(array.read(chunk * CHUNK_BYTES, len(value)).value, value, f"chunk {chunk}")
        except epochstore.Error as error:
            return str(error)

    with ThreadPoolExecutor(CHUNK_COUNT) as executor:
        return sorted(filter(None, executor.map(write_chunk, range(CHUNK_COUNT))))


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool([index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    array = pool.open_run("arrays").open_array("data", create=True)
    assert_equal(write_all_groups(array, b"healthy"), [], "errors before the fault")
    leader_rack = pool.get_status()["service_leader"] // RACK_SIZE
    racks = [(leader_rack + offset) % RACK_COUNT for offset in (2, 5)]
    indexes = [rack * RACK_SIZE + offset for rack in racks for offset in range(RACK_SIZE)]
    faulty_servers, durations = list_excluded_servers(servers) | set(indexes), []
    with delay_servers(servers, indexes, DELAY_SECONDS, DELAY_GROWTH):
        start_time = time.monotonic()
        time.sleep(1 / DELAY_GROWTH)
        mark_connections(
            servers, [indexes], f"ct mark 1 meta l4proto tcp numgen random mod 100 < {TCP_LOSS_PERCENT} drop"
        )
        while not durations or not set(indexes) <= list_avoided_servers(servers.get_status()):
            write_time = time.monotonic()
            assert_equal(write_all_groups(array, b"round %d" % len(durations)), [], "errors")
            durations.append(time.monotonic() - write_time)
            seconds = time.monotonic() - start_time
            assert_true(seconds < EXCLUSION_SECONDS_MAX, f"servers {indexes} have delayed writes for {seconds:.0f} s")
        assert_equal(write_all_groups(array, b"marked"), [], "errors after the servers were marked")
    set_packet_rules()
    pool.run_command("wait", "--all-up", "--timeout", 90)
    assert_equal(write_all_groups(array, b"returned"), [], "errors after the fault")
    assert_equal(list_excluded_servers(servers) - faulty_servers, set(), "healthy servers that were marked down")
    return f"the writes took up to {max(durations):.1f} s"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
