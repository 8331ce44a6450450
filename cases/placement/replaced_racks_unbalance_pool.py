"""After the old servers are replaced by as many new ones, no server may store over 1.25 times the mean.

The pool has nine racks of four. The operator adds nine more, and then drains and excludes the first nine, as documented. One
array then puts the same amount in every group. The control keeps the old racks.
Promises: OP6, and "Servers get equal shares" in docs/operations/operations.md. Kind: a documented procedure.
"""

import statistics

from rack_support import RackPool
from support import IS_CONTROL, assert_true, run_case

TIMEOUT_SECONDS = 400
SERVER_COUNT, RACK_SIZE = 36, 4
GROUP_COUNT = 72


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(SERVER_COUNT)]
    servers = RackPool(pool).create_pool(racks, "--groups", GROUP_COUNT)
    servers.extend_pool([index // RACK_SIZE for index in range(SERVER_COUNT, 2 * SERVER_COUNT)])
    if not IS_CONTROL:
        servers.retire_servers(range(SERVER_COUNT))
    servers.write_chunks(GROUP_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 120)
    stored_mib = servers.list_stored_mib()
    ratio = max(stored_mib) / statistics.mean(stored_mib)
    detail = (
        f"health={pool.get_status()['health']}; {len(stored_mib)} servers store {min(stored_mib)} to "
        f"{max(stored_mib)} MiB, up to {ratio:.2f} times the mean"
    )
    assert_true(ratio <= 1.25, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
