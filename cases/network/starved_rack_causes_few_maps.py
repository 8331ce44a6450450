"""A rack whose servers are late for a while must leave and return in few maps, and never be down.

Three of the four servers of one rack of nine become 2 s late. Once they are avoided, the delay ends, as on a starved host that
has lost its load. The whole rack must be slow, and must return in one map.
Promises: FM21, FM19, OP12. Kind: the reaction to a fault interrupts a job.
"""

from harness.loopback_links import delay_servers
from harness.namespaces import enter_network_namespace
from rack_support import GroupedRackPool, list_avoided_servers, wait_for_status
from support import assert_equal, assert_true, run_case

RACK_COUNT = 9
RACK_SIZE = 4
DELAY_SECONDS = 2
CHUNK_COUNT = 4
MARKING_MAP_COUNT_MAX = 2


def list_change_maps(servers, indexes, message):
    """Return the map versions that follow a leader's `message` about one of `indexes`."""
    versions = set()
    for log in map(servers.read_log, servers.processes):
        is_pending = False
        for line in log.splitlines():
            is_pending |= any(message.format(index) in line + "\n" for index in indexes)
            if is_pending and "changed the pool map" in line:
                versions.add(line.split("map_version=")[1].split()[0])
                is_pending = False
    return sorted(versions)


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)]
    servers = GroupedRackPool(pool).create_pool(racks, "--groups", len(racks))
    pool.run_command("wait", "--all-up", "--timeout", 90)
    servers.write_chunks(CHUNK_COUNT)
    rack = min(set(racks) - {racks[voter] for voter in pool.get_status()["service_voters"]})
    indexes = set(range(rack * RACK_SIZE, (rack + 1) * RACK_SIZE))
    late_indexes = sorted(indexes)[1:]

    with delay_servers(servers, late_indexes, DELAY_SECONDS):
        status = wait_for_status(pool, lambda status: set(late_indexes) <= list_avoided_servers(status))
    assert_equal(indexes & set(status["slow_servers"]), indexes, "the rack's slow servers")
    servers.verify_chunks(CHUNK_COUNT)
    wait_for_status(pool, lambda status: indexes.isdisjoint(list_avoided_servers(status)), timeout_seconds=120)
    servers.verify_chunks(CHUNK_COUNT)

    marking_maps = list_change_maps(servers, indexes, "marking a late server slow server={}\n")
    assert_true(len(marking_maps) <= MARKING_MAP_COUNT_MAX, f"the rack was marked in maps {marking_maps}")
    return_maps = list_change_maps(servers, indexes, "server={} state=Recovered")
    assert_equal(len(return_maps), 1, f"the count of the maps {return_maps} in which the rack returned")
    assert_equal(list_change_maps(servers, indexes, "marking a server down server={} "), [], "maps that exclude it")
    return f"the rack was marked in maps {marking_maps}, and returned in {return_maps}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
