"""A read at a snapshot's epoch must not wait for a late leader, because the group's backups have the same state.

Three voters of the pool service are paused, so no group can fail over. Each of them leads groups. The values are inline, and
were overwritten after the snapshot. The control pauses nothing.
Promises: OP12, FM19. Kind: one ordinary fault stalls a job.
"""

import epochstore
from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from support import IS_CONTROL, assert_equal, assert_success, run_case

SERVER_COUNT = 10
KEYS = [f"key{index}" for index in range(40)]


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(list(range(SERVER_COUNT)))
    pool.run_command("wait", "--all-up", "--timeout", 60)
    run = pool.open_run()
    values = run.open_object(1)
    for key in KEYS:
        values.put(key, "akey", key.encode())
    epoch = run.create_snapshot("before").epoch
    for key in KEYS:
        values.put(key, "akey", b"newer")
    values = epochstore.connect(timeout=10).container("run").open_object(1)
    paused_servers = [] if IS_CONTROL else pool.get_status()["service_voters"][:3]

    with servers.pause_servers(paused_servers), assert_success(f"with {paused_servers=}, a read"):
        results = [values.get(key, "akey", epoch=epoch).value[1] for key in KEYS]
    assert_equal(results, [key.encode() for key in KEYS], "the values at the snapshot")
    return f"{paused_servers=}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
