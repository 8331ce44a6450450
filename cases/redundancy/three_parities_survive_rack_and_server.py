"""A 15+3 container stays readable and writable when one of nine racks and a voter in another rack die at once.

The rack has the pool service's leader, and two members of every group. Its servers return with empty disks.
Promises: OP1, OP6. Kind: failures within the redundancy.
"""

import shutil
import signal

from harness.racks import RackServers
from rack_support import wait_for_status
from redundancy_support import assert_stored_ratio, choose_victims, list_tolerances, verify_step, write_step
from support import MIB, assert_equal, run_case

TIMEOUT_SECONDS = 300
RACKS = [index // 3 for index in range(27)]


def check_behaviour(pool):
    servers = RackServers(pool).create_pool(RACKS, "--groups", len(RACKS))
    pool.run_command("container", "create", "run", "--redundancy", "15+3")
    write_step("run", 1, 96 * MIB)
    pool.run_command("wait", "--timeout", 90)
    status = wait_for_status(pool, lambda status: list_tolerances(status) == {"run": 3})
    assert_equal(list_tolerances(status, "tolerated_domain_failure_count"), {"run": 1}, "tolerated domains")

    leader, voter = choose_victims(status, 2)
    victims = [voter, *(index for index, rack in enumerate(RACKS) if rack == RACKS[leader])]
    servers.stop_servers(victims, signal.SIGKILL)
    verify_step("run", 1)
    write_step("run", 2, 16 * MIB)
    pool.run_command("wait", "--timeout", 90)

    for index in victims:
        shutil.rmtree(pool.directory / f"data-{index}-0")
    servers.start_servers(victims)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    wait_for_status(pool, lambda status: list_tolerances(status) == {"run": 3})
    assert_stored_ratio(pool, "run", 1.2, 1.3)
    verify_step("run", 1)
    verify_step("run", 2)
    return f"servers {victims} failed at once"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
