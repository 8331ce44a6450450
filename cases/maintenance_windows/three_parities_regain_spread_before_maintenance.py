"""Under 15+3 on nine equal racks, data must survive a rack that `pool maintain` has accepted, and one more server.

Another rack has been down and rebuilt, so stripes have three fragments in some racks. It returns just before the
command, which may be refused until they have moved. The control has no such outage.
Promises: FM22, OP18, OP28. Kind: unreadable data after tolerated faults.
"""

import signal

from harness.namespaces import enter_network_namespace
from rack_support import RackPool, wait_for_status
from substitute_support import verify_array, write_array
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, wait_until

RACKS = [index // 3 for index in range(27)]
GROUP_COUNT = 27
SHAPE = (GROUP_COUNT, 1, MIB)


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(RACKS, "--groups", GROUP_COUNT)
    pool.run_command("container", "create", "run", "--redundancy", "15+3")
    array = pool.open_run().open_array("data", create=True)
    if not IS_CONTROL:
        servers.stop_servers([3, 4, 5], signal.SIGKILL)
        wait_for_status(pool, lambda status: status["down_servers"] == [3, 4, 5])
    write_array(array, *SHAPE)
    servers.start_servers([] if IS_CONTROL else [3, 4, 5])
    wait_for_status(pool, lambda status: not status["down_servers"])

    arguments = ("pool", "maintain", "rack2", "--for", "1h")
    is_accepted = wait_until(lambda: pool.run_command(*arguments, check=False).returncode == 0, 90)
    assert_true(is_accepted, "the maintenance was never accepted")
    status = pool.get_status()
    summary = {name: status[name] for name in ("misplaced_stripe_count", "problems")}
    servers.stop_servers([6, 7, 8, 26], signal.SIGKILL)
    with assert_success(f"with {summary} before the loss of rack 2 and server 26, a read"):
        verify_array(array, *SHAPE)
    return str(summary)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
