"""A server with a twentieth of the weight and of the capacity must refuse no write while another one is in maintenance.

The pool stays under a tenth full. The control has no maintenance.
Promises: OP26, OP28. Kind: failed writes.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import iter_writes
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case

SERVER_COUNT = 19
WEIGHT = 0.05
CAPACITY_MIB = 640
ROUND_COUNT = 12


def check_behaviour(pool):
    servers = RackPool(pool)
    pool.run_command("pool", "create", "--output", pool.directory, *servers.list_specifications(range(SERVER_COUNT)))
    servers.install_servers([0], capacity=f"{round(CAPACITY_MIB * WEIGHT)}MiB")
    servers.install_servers(range(1, SERVER_COUNT), capacity=f"{CAPACITY_MIB}MiB")
    pool.run_command("pool", "format", "--groups", SERVER_COUNT)
    pool.run_command("pool", "set-weight", WEIGHT, 0)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    if not IS_CONTROL:
        pool.run_command("pool", "maintain", "rack7", "--for", "1h")
    array = pool.open_run().open_array("data", create=True)
    for index, (offset, data) in enumerate(iter_writes(SERVER_COUNT * ROUND_COUNT, 1, 2 * MIB)):
        with assert_success(f"write {index}"):
            array.write(offset, data)
    first_mib, *other_mib = servers.list_stored_mib()
    summary = f"server 0 has weight={WEIGHT} and {first_mib} MiB, and the others have up to {max(other_mib)} MiB"
    assert_true(first_mib <= 2 * WEIGHT * max(other_mib), summary)
    return summary


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
