"""A pool of 72 servers that is a third full must accept writes after one failure, its rebuild, and two more failures.

The pool has 18 racks of four, and the three servers are in one rack. The control fails one server in each of three racks.
Promises: OP4, and "Two more fail after rebuild has finished" in docs/use/guarantees.md. Kind: failures within the model.
"""

import signal
import time

from rack_support import RackPool
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

SERVER_COUNT, RACK_SIZE = 72, 4
GROUP_COUNT = 72


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(SERVER_COUNT)]
    servers = RackPool(pool).create_pool(racks, "--groups", GROUP_COUNT, capacity="40MiB")
    servers.write_chunks(4 * GROUP_COUNT)
    for indexes in [[0], [24, 48]] if IS_CONTROL else [[0], [1, 2]]:
        pool.run_command("wait", "--timeout", 90)
        assert_true(pool.get_status()["tolerated_failure_count"] == 2, "`status` does not tolerate two failures")
        servers.stop_servers(indexes, signal.SIGKILL)
        time.sleep(2)
    pool.run_command("wait", "--timeout", 30, check=False)
    status = pool.get_status()
    detail = (
        f"{status['stored_bytes'] // MIB} MiB are stored, {status['available_bytes'] // MIB} MiB are available, "
        f"{status['degraded_stripe_count']} stripes are degraded, and problems={status['problems']}"
    )
    with assert_success(f"{detail}; a checkpoint"):
        write_checkpoint(pool.open_run(), 1, 16 * MIB)
        verify_checkpoint(pool.open_run(), 1)
    assert_true(status["degraded_stripe_count"] == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
