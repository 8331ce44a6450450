"""`status` must not announce a move that restores the tolerance of a rack while the ninth rack is drained.

Rack 0 of nine is drained, and its servers then stop without an exclusion. The control leaves them running.
Promises: OP7, OP12. Kind: a wrong problem in `status`.
"""

from rack_support import RackPool, wait_for_status
from support import IS_CONTROL, assert_equal, run_case

RACK_COUNT, RACK_SIZE = 9, 3


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)]
    servers = RackPool(pool).create_pool(racks, "--groups", RACK_COUNT)
    pool.run_command("pool", "drain", "--domain", "rack0")
    pool.run_command("wait", "--timeout", 60)
    if not IS_CONTROL:
        servers.stop_servers(range(RACK_SIZE))
        wait_for_status(pool, lambda status: len(status["down_servers"]) == RACK_SIZE)
    pool.run_command("wait", "--timeout", 60)
    problems = [problem for problem in pool.get_status()["problems"] if "in one fault domain" in problem]
    assert_equal(problems, [], "the problems after `wait`")
    return "no move is announced"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
