"""A container of 15+3 on six racks must still survive the loss of a rack after one server has been drained.

The racks have four servers, so three members per rack remain possible. The control drains none.
Promises: OP7, OP26. Kind: loss of a tolerance after plain use.
"""

from rack_support import RackPool, wait_for_status
from support import IS_CONTROL, assert_equal, run_case

RACK_COUNT, RACK_SIZE = 6, 4


def get_domain_tolerance(status):
    return status["containers"][0]["tolerated_domain_failure_count"]


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(RACK_COUNT * RACK_SIZE)]
    servers = RackPool(pool).create_pool(racks, "--groups", len(racks))
    pool.run_command("container", "create", "arrays", "--redundancy", "15+3")
    servers.write_chunks(len(racks))
    wait_for_status(pool, lambda status: get_domain_tolerance(status) == 1)
    if not IS_CONTROL:
        servers.retire_servers([0])
    status = wait_for_status(pool, lambda status: status["tolerated_failure_count"] == 2)
    assert_equal(get_domain_tolerance(status), 1, f"with health={status['health']}, the tolerated domain failures")
    return "the container survives a rack"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
