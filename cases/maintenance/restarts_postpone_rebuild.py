"""The rebuild of a dead server must start after its delay, also if the other servers restart meanwhile.

Each server stores about 250 MiB, so the delay is about 16 s. One server is killed, and the others restart every 10 s for a minute.
Its stripes keep one parity for all that time. The control restarts them once.
Promises: OP4 (docs/operations/operations.md has the caveat). Kind: one crash, and repeated restarts.
"""

import signal
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case, write_checkpoint

ROUND_COUNT = 6
ROUND_SECONDS = 10


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    for step in range(12):
        write_checkpoint(pool.open_run(), step, 64 * MIB)
    servers.stop_servers([0], signal.SIGKILL)
    start_time, obstacles = time.monotonic(), []
    for round_index in range(ROUND_COUNT):
        time.sleep(ROUND_SECONDS)
        status = servers.get_status()
        obstacles.append(status["rebuild_obstacle"])
        if status["rebuilt_stripe_count"] > 0:
            return f"the rebuild has started within {time.monotonic() - start_time:.0f} s"
        if round_index == 0 or not IS_CONTROL:
            servers.stop_servers()
            servers.start_servers(range(1, pool.server_count))
    assert_true(
        False,
        f"{time.monotonic() - start_time:.0f} s after the crash, no stripe is rebuilt and {status['degraded_stripe_count']} are "
        f"degraded; rebuild_obstacle was {obstacles[0]!r} at first and {obstacles[-1]!r} at last",
    )


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
