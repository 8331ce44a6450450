"""A pool of nine racks that has over 30% free must rebuild after two servers of one rack fail.

The racks have four servers. The control fails one server in each of two racks.
Promises: OP4, OP26. Kind: failures within the model.
"""

import signal
import time

from rack_support import RackPool
from support import IS_CONTROL, assert_true, run_case

SERVER_COUNT, RACK_SIZE = 36, 4


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(SERVER_COUNT)]
    servers = RackPool(pool).create_pool(racks, "--groups", SERVER_COUNT, capacity="40MiB")
    servers.write_chunks(8 * SERVER_COUNT)
    servers.stop_servers([0, RACK_SIZE if IS_CONTROL else 1], signal.SIGKILL)
    deadline = time.monotonic() + 120
    while pool.run_command("wait", "--timeout", 2, check=False).returncode != 0:
        problems = pool.get_status()["problems"]
        is_full = any(problem.startswith("no space") for problem in problems)
        assert_true(not is_full and time.monotonic() < deadline, f"the rebuild is incomplete: {problems}")
    return f"the servers store up to {max(servers.list_stored_mib())} MiB"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
