"""A server with a twentieth of the weight must get none of the fragments that writers move.

It is one of the two substitutes of the only group. Other servers pause for 0.15 s, until the second substitute has eight fragments.
The control pauses none.
Promises: OP26, LI2. Kind: failed writes.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import pause_servers_in_turn, write_until_moved
from support import MIB, assert_success, assert_true, run_case

SERVER_COUNT = 20
SHAPE = (4, 8, 2 * MIB)
MOVED_MIB_MIN = 1
WEIGHT = 0.05


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(range(SERVER_COUNT), "--groups", 1)
    pool.run_command("pool", "set-weight", WEIGHT, 0)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    array = pool.open_run().open_array("data", create=True)
    with pause_servers_in_turn(servers, range(1, SERVER_COUNT), 1), assert_success("a write"):
        write_until_moved(array, SHAPE, lambda: min(servers.list_stored_mib()[1:]) >= MOVED_MIB_MIN)
    first_mib, *other_mib = servers.list_stored_mib()
    summary = f"server 0 has weight={WEIGHT} and {first_mib} MiB, and the others have at least {min(other_mib)} MiB"
    assert_true(first_mib == 0, summary)
    return summary


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
