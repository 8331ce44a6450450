"""A server with a tenth of the weight and of the capacity must not fill up in a pool that is half empty.

Other servers pause for 0.15 s, so writers move fragments to substitutes. The control pauses none.
Promises: OP26, LI2. Kind: failed writes.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import iter_writes, pause_servers_in_turn
from support import MIB, assert_success, assert_true, run_case

SERVER_COUNT = 20
GROUP_COUNT = 20
WEIGHT = 0.05


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(range(SERVER_COUNT), "--groups", GROUP_COUNT)
    pool.run_command("pool", "set-weight", WEIGHT, 0)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    array = pool.open_run().open_array("data", create=True)
    with pause_servers_in_turn(servers, range(1, SERVER_COUNT), 1), assert_success("a write"):
        for offset, data in iter_writes(GROUP_COUNT, 7, 2 * MIB):
            array.write(offset, data)
    first_mib, *other_mib = servers.list_stored_mib()
    summary = f"server 0 has weight={WEIGHT} and {first_mib} MiB, and the others have up to {max(other_mib)} MiB"
    assert_true(first_mib <= 2 * WEIGHT * max(other_mib), summary)
    return summary


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
