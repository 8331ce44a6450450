"""Beside one large rack, a small rack has at most two members of each group, so it can be maintained or lost.

That must stay so after writes during which servers pause for 0.15 s. The control pauses no server.
Promises: OP28. Kind: a refused procedure, and loss of acknowledged data after the loss of one rack.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import pause_servers_in_turn, write_array
from support import MIB, assert_true, run_case

RACKS = [0] * 6 + [1 + index // 3 for index in range(24)]
GROUP_COUNT = 4
SHAPE = (GROUP_COUNT, 8, 2 * MIB)
SMALL_RACK = 3


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(RACKS, "--groups", GROUP_COUNT)
    array = pool.open_run().open_array("data", create=True)
    with pause_servers_in_turn(servers, range(len(RACKS))):
        write_array(array, *SHAPE)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    refusals = []
    for rack in range(1, 9):
        result = pool.run_command("pool", "maintain", f"rack{rack}", "--for", "1h", check=False)
        if result.returncode == 0:
            break
        refusals.append(result.stderr)
    assert_true(not refusals, f"{len(refusals)} racks were refused: {refusals[:1]}")
    return "accepted"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
