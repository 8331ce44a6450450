"""One of nine equal racks can be excluded while it runs, also after writes during which servers paused for 0.15 s.

No stripe has more than two fragments in a rack. The control pauses no server.
Promises: OP2, OP13. Kind: a refused procedure.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import pause_servers_in_turn, verify_array, write_array
from support import MIB, assert_true, run_case

RACKS = [index // 3 for index in range(27)]
GROUP_COUNT = 4
SHAPE = (GROUP_COUNT, 24, MIB // 2)


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(RACKS, "--groups", GROUP_COUNT)
    array = pool.open_run().open_array("data", create=True)
    with pause_servers_in_turn(servers, range(len(RACKS)), 1):
        write_array(array, *SHAPE)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    result = pool.run_command("pool", "exclude", 9, 10, 11, check=False)
    assert_true(result.returncode == 0, result.stderr)
    servers.stop_servers([9, 10, 11])
    verify_array(array, *SHAPE)
    return "accepted"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
