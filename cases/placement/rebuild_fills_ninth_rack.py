"""After two servers of one of nine racks fail, the rebuild must not fill that rack's other two before they are avoided.

`nine_racks_fill_remaining_servers` checks the other racks too. The control fails one server in each of two racks.
Promises: OP4, OP26. Kind: failures within the model.
"""

import re
import signal
import time

from rack_support import RackPool
from support import IS_CONTROL, assert_true, run_case

SERVER_COUNT, RACK_SIZE = 36, 4
CHUNK_COUNT = 7 * SERVER_COUNT


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(SERVER_COUNT)]
    servers = RackPool(pool).create_pool(racks, "--groups", SERVER_COUNT, capacity="40MiB")
    servers.write_chunks(CHUNK_COUNT)
    servers.stop_servers([0, RACK_SIZE if IS_CONTROL else 1], signal.SIGKILL)
    deadline = time.monotonic() + 120
    while pool.run_command("wait", "--timeout", 1, check=False).returncode != 0:
        problems = pool.get_status()["problems"]
        is_full = any(re.match(r"no space.*server [23] ", problem) for problem in problems)
        assert_true(not is_full and time.monotonic() < deadline, f"the rebuild is incomplete: {problems}")
    servers.verify_chunks(CHUNK_COUNT)
    return f"the servers store {servers.list_stored_mib()} MiB"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
