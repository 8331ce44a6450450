"""One of nine equal racks can be excluded while it runs, also after writes during which servers paused for 0.15 s.

No stripe has more than two fragments in a rack, but the only group has fragments on all three servers of the excluded one.
The control pauses no server.
Promises: OP2, OP13. Kind: a refused procedure.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import pause_servers_in_turn, verify_array, write_until_moved
from support import IS_CONTROL, MIB, CaseFailure, assert_true, run_case

RACKS = [index // 3 for index in range(27)]
SHAPE = (4, 8, 2 * MIB)
ROUND_COUNT_MAX = 10


def list_used_racks(servers):
    """Return the servers of each rack all of whose servers have fragments."""
    stored_mib = servers.list_stored_mib()
    racks = (range(first, first + 3) for first in range(0, len(RACKS), 3))
    return [rack for rack in racks if all(stored_mib[index] for index in rack)]


def move_fragments(pool, servers, array):
    """Write until a settled pool has fragments on all servers of a rack, and return that rack."""
    for _ in range(ROUND_COUNT_MAX):
        with pause_servers_in_turn(servers, range(len(RACKS)), 1):
            write_until_moved(array, SHAPE, lambda: len(list_used_racks(servers)) >= 2)
        # On a loaded host, a pause can cause a failover or a return, after which the fragments leave the substitutes.
        pool.run_command("wait", "--all-up", "--timeout", 90)
        if racks := [range(9, 12)] if IS_CONTROL else list_used_racks(servers):
            return racks[-1]
    raise CaseFailure(f"the moved fragments have left the substitutes in each of {ROUND_COUNT_MAX} rounds")


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(RACKS, "--groups", 1)
    array = pool.open_run().open_array("data", create=True)
    rack = move_fragments(pool, servers, array)
    result = pool.run_command("pool", "exclude", *rack, check=False)
    assert_true(result.returncode == 0, result.stderr)
    servers.stop_servers(rack)
    verify_array(array, *SHAPE)
    return "accepted"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
