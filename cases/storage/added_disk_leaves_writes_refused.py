"""A full pool must accept writes again after each server has received an empty second disk.

The pool is filled, and the disks are added as docs/operations/operations.md says. A client then writes 8 MB of small values, while 45% of the pool
is free. The control adds the disks before the pool is full, and stores the same data.
Promises: OP10, LI2. Kind: a documented procedure, without a failure.
"""

from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, CaseFailure, assert_equal, describe_error, make_values, run_case

CONTROL_ARRAY_COUNT = 150


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    if IS_CONTROL:
        add_disks(servers)
    run = pool.open_run()
    try:
        for index in range(CONTROL_ARRAY_COUNT if IS_CONTROL else 1000):
            run.open_array(f"array-{index}", create=True).write(0, make_values(index, MIB).tobytes())
    except epochstore.NoSpaceError:
        add_disks(servers)
    values = run.open_object(1)
    try:
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: values.put(str(index), "akey", bytes(1000)), range(8000)))
    except epochstore.NoSpaceError as error:
        available_mib = [server["storage"]["available_bytes"] // MIB for server in servers.get_status()["servers"]]
        raise CaseFailure(f"a put failed with available_mib={available_mib}: {describe_error(error)}") from error
    servers.stop_servers()
    servers.start_servers(range(pool.server_count))
    servers.run_command("wait", "--all-up", "--timeout", 60)
    values = pool.open_run().open_object(1)
    for index in range(0, 8000, 20):
        assert_equal(values.get(str(index), "akey").value.value, bytes(1000), f"value {index} after a restart")
        values.put(str(index), "other", bytes(1000))
    return "the pool accepts the values, also after a restart"


def add_disks(servers):
    for index in range(servers.pool.server_count):
        servers.stop_servers([index])
        servers.update_configuration(index, directories=[*servers.load_configuration(index)["directories"], "added"])
        servers.start_servers([index])
        servers.run_command("wait", "--all-up", "--timeout", 60)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--capacity", "64MiB"))
